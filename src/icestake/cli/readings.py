"""`icestake readings`: what the stakes' own disks hold."""

from pathlib import Path

import click


@click.command("readings")
@click.argument("runs", metavar="RUN [RUN ...]", nargs=-1, required=True, type=click.Path(path_type=Path))
@click.option("--out", required=True, type=click.Path(dir_okay=False, path_type=Path), help="The CSV file to write.")
def command(runs: tuple[Path, ...], out: Path) -> None:
    """Write every reading on the stakes' own disks, and every collected one, to a CSV file.

    The columns are stake,reading,a,b,t_s,range_m,source,count,first_s,last_s. A reading has one row for each disk that
    holds it (source disk), and one for each stake that it was collected from (source collected). The run may be
    finished, killed or in progress. Give the folders of several machines together, and any old or restored ones too.

    Exits 1 if some file or folder could not be read, so that readings may be missing from what it wrote.
    """
    import pyarrow as pa

    from icestake.record.folders import holdings_of, refuse_other_runs
    from icestake.record.journal import recover_where_possible
    from icestake.storage.collected import read_collected
    from icestake.storage.csv_file import refuse_other_table, write_csv
    from icestake.world.run_folder import load_run_scenario, refuse_own_file

    refuse_other_runs(runs)
    refuse_own_file(out, runs)
    recover_where_possible(runs)
    ids = load_run_scenario(runs[0]).stakes.ids
    holdings = holdings_of(runs, ids, salvage=True)
    sources = {"disk": holdings.table, "collected": read_collected(runs)}
    at = holdings.table.column_names.index("range_m") + 1
    tables = [rows.add_column(at, "source", pa.repeat(name, len(rows))) for name, rows in sources.items()]
    for problem in holdings.problems:
        click.echo(f"Readings may be missing, since this cannot be read whole: {problem}", err=True)
    refuse_other_table(out, is_partial=bool(holdings.problems))
    write_csv(pa.concat_tables(tables), out)
    if holdings.from_backup:
        click.echo(f"{len(holdings.from_backup):,} disks are gone; another machine's backups stand in.", err=True)
    disks = f"the disks of {len(holdings.stakes):,} of {len(ids):,} stakes"
    more = f", and {count:,} from collections" if (count := len(sources["collected"])) else ""
    click.echo(f"Wrote {len(holdings.table):,} rows to {out}, from {disks}{more}.")
    raise SystemExit(1 if holdings.problems else 0)
