"""`icestake import`: what real stakes know, as a run folder."""

from pathlib import Path

import click

from icestake.errors import IncompleteError, noted_in


@click.command("import")
@click.argument("sources", metavar="SOURCE...", nargs=-1, required=True, type=click.Path(path_type=Path))
@click.option("--scenario", "name", metavar="FILE", required=True, help="The survey's scenario.")
@click.option("--out", required=True, type=click.Path(file_okay=False, path_type=Path), help="The office's run folder.")
@click.option(
    "--of-this-survey",
    "ours",
    metavar="SOURCE",
    multiple=True,
    type=click.Path(path_type=Path),
    help="Take this one's lists and disks even if they name no survey.",
)
@click.option("--take-over", is_flag=True, help="Make --out the fleet's office: the one folder that gives receipts.")
def command(sources: tuple[Path, ...], name: str, out: Path, ours: tuple[Path, ...], take_over: bool) -> None:
    """Add gateways' folders, stakes' data folders and crews' lists of readings to an office's run folder.

    The field tools, status and readings take that folder. Any order and any repeat give the same rows. Once readings
    are synced there, their receipts are left in the gateway's folder, under receipts/, if it is the fleet's office.
    That is the one last given --take-over, so add that to your office's first import.

    A crew's taped ranges are a CSV file with the columns t_s (seconds or a date), a, b and range_m. Give it by name.

    Exits 1 if a file is damaged, incomplete, of another survey, or gives a reading another value. It is named, and all
    the rest is taken.
    """
    from icestake.field.zones.inspections import carry_inspections
    from icestake.office.importing import import_sources
    from icestake.world.scenario import load_scenario

    done = import_sources(sources, load_scenario(name), out, ours, take_over)
    for office in done.offices:
        with noted_in(done.problems):
            for path in carry_inspections(office, out):
                done.problems.append(f"{path} is damaged, or was removed and put back; record it again if it holds")
    for line in *done.notes, *done.problems:
        click.echo(line, err=True)
    click.echo(f"Took {done.files:,} new or changed files into {out}, and left {done.receipts:,} receipts for them.")
    if done.problems:
        raise IncompleteError("the files named above were not taken whole")
