"""`icestake readings`: what the stakes' own disks hold."""

from pathlib import Path

import click

from icestake.errors import UserError


@click.command("readings")
@click.argument("runs", metavar="RUN [RUN ...]", nargs=-1, required=True, type=click.Path(path_type=Path))
@click.option("--out", required=True, type=click.Path(dir_okay=False, path_type=Path), help="The CSV file to write.")
def command(runs: tuple[Path, ...], out: Path) -> None:
    """Write every reading on the stakes' own disks to a CSV file.

    The columns are stake,reading,a,b,t_s,range_m, with one row for each disk that holds the reading. The run may be
    finished, killed or in progress. Give the folders of several machines together.
    """
    from icestake.record.journal import recover_where_possible
    from icestake.storage.csv_file import write_csv
    from icestake.storage.holdings import read_holdings
    from icestake.world.run_folder import load_run_scenario, read_run

    if len({read_run(run)["digest"] for run in runs}) > 1:
        raise UserError("these folders are from runs of different scenarios")
    recover_where_possible(runs)
    ids = load_run_scenario(runs[0]).stakes.ids
    holdings = read_holdings(runs, ids)
    write_csv(holdings.table, out)
    for problem in holdings.problems:
        click.echo(f"Left out a disk that cannot be read: {problem}", err=True)
    if holdings.from_backup:
        click.echo(f"{len(holdings.from_backup):,} disks are gone; another machine's backups stand in.", err=True)
    disks = f"the disks of {len(holdings.stakes):,} of {len(ids):,} stakes"
    click.echo(f"Wrote {len(holdings.table):,} rows to {out}, from {disks}.")
