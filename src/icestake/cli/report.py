"""`icestake report`"""

from pathlib import Path

import click

from icestake.cli._field import describe, progress, runs_argument


@click.command()
@runs_argument
@click.option("--out", required=True, type=click.Path(file_okay=False, path_type=Path), help="A folder for both files.")
@click.option("--from", "start", default="0", metavar="TIME", help="When its span begins. Default: the survey's start.")
@click.option("--at", metavar="TIME", help="When it ends, as 30d, -1d or a date. Default: the end of the record.")
@click.option("--title", help="Default: the survey's name.")
def command(runs: tuple[Path, ...], out: Path, start: str, at: str | None, title: str | None) -> None:
    """Write the client's report: crevasse growth, strain and flow.

    \b
    report.html  a page to print, with maps, and a chart of each crevasse's width and rate
    survey.gpkg  an export's layers with styles for QGIS, and crevasse_history, strain and velocities
    """
    from icestake.api import open_run
    from icestake.field.report.folder import LAYERS, PAGE, STEPS, write_report

    figures = (run := open_run(runs)).figures(start, at)
    with progress(run.survey, STEPS) as step:
        write_report(out, figures, title, step)
    describe(figures.moment)
    click.echo(f"Open crevasses: {figures.moment.crevasse_count(figures.moment.crevasses)}.")
    if not run.start:
        click.echo("Its times have no dates. For those, add the survey's `start` to scenario/scenario.toml in RUN.")
    click.echo(f"Wrote {out / PAGE} and {out / LAYERS}.")
