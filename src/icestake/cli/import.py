"""`icestake import`: what real stakes know, as a run folder."""

from pathlib import Path

import click

from icestake.errors import IncompleteError


@click.command("import")
@click.argument("sources", metavar="SOURCE...", nargs=-1, required=True, type=click.Path(path_type=Path))
@click.option("--scenario", "name", metavar="FILE", required=True, help="The survey's scenario.")
@click.option("--out", required=True, type=click.Path(file_okay=False, path_type=Path), help="The office's run folder.")
def command(sources: tuple[Path, ...], name: str, out: Path) -> None:
    """Add gateways' folders, stakes' data folders and crews' lists of readings to an office's run folder.

    The field tools, status and readings take that folder. Any order and any repeat give the same rows. Once readings
    are synced there, their receipts are left in the gateway's folder, under receipts/.

    Exits 1 if a file is damaged or of another survey. It is named, and all the rest is taken.
    """
    from icestake.office.importing import import_sources
    from icestake.world.scenario import load_scenario

    done = import_sources(sources, load_scenario(name), out)
    for problem in done.problems:
        click.echo(problem, err=True)
    click.echo(f"Took {done.files:,} new or changed files into {out}, and left {done.receipts:,} receipts for them.")
    if done.problems:
        raise IncompleteError("the files named above were not taken whole")
