"""`icestake readings`: what the stakes' own disks hold."""

from pathlib import Path

import click

from icestake.errors import IncompleteError


@click.command("readings")
@click.argument("runs", metavar="RUN [RUN ...]", nargs=-1, required=True, type=click.Path(path_type=Path))
@click.option("--out", required=True, type=click.Path(dir_okay=False, path_type=Path), help="The CSV file to write.")
@click.option(
    "--accept-loss", is_flag=True, help="Note that lost machines' folders are gone, and doubt them no longer."
)
def command(runs: tuple[Path, ...], out: Path, accept_loss: bool) -> None:
    """Write every reading on the stakes' own disks, and every collected one, to a CSV file.

    The columns are stake,reading,a,b,t_s,range_m,source,count,first_s,last_s,survey,check.

    A reading has one row for each disk that holds it (source disk), and one for each stake that it was collected from
    (source collected). The run may be finished, killed or in progress. Give the folders of several machines together,
    and any old or restored ones too.

    A reading that is only in a host's log of acknowledgements has source log.

    Exits 1, with the file written, if confirmed readings may be missing from it. Machines that were lost together may
    have had a reading's only copies. Once you have given every folder that still exists, --accept-loss ends that doubt
    for good. It covers no later loss, and no reading that is known to be missing.
    """
    import pyarrow as pa

    from icestake.record.gathering import gather
    from icestake.storage.csv_file import count_lacking, keep_earlier, refuse_other_table, write_csv
    from icestake.storage.lists import as_list
    from icestake.world.run_folder import refuse_own_file

    refuse_own_file(out, runs)
    refuse_other_table(out)
    found = gather(runs, accept_loss)
    sources = {"disk": found.on_disks, "collected": found.collected, "log": found.logged}
    at = found.on_disks.column_names.index("range_m") + 1
    tables = [rows.add_column(at, "source", pa.repeat(name, len(rows))) for name, rows in sources.items()]
    for note in found.notes:
        click.echo(note, err=True)
    table = as_list(pa.concat_tables(tables), found.survey)
    if (found.doubts or count_lacking(out, table)) and (earlier := keep_earlier(out)):
        click.echo(f"The file that was there is now {earlier}.", err=True)
    write_csv(table, out)
    disks = f"the disks of {found.stakes_read:,} of {found.stakes:,} stakes"
    more = f", and {count:,} from collections" if (count := len(found.collected)) else ""
    click.echo(f"Wrote {len(found.on_disks):,} rows to {out}, from {disks}{more}.")
    if found.doubts:
        advice = ". If no other folder exists, see --accept-loss" * (bool(found.losses) and not accept_loss)
        raise IncompleteError(f"confirmed readings may be missing: {'; '.join(found.doubts)}{advice}")
