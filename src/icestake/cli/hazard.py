"""`icestake hazard`"""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from icestake.cli._field import printable, progress, runs_argument

if TYPE_CHECKING:
    from icestake.field.survey import Survey


@click.command()
@runs_argument
@click.option(
    "--area",
    type=click.Path(exists=True, path_type=Path),
    help="A GPX, GeoJSON, GeoPackage, Shapefile or KML file of points, lines or polygons. A loop closes all inside it.",
)
@click.option("--point", metavar="PLACE", help="In place of --area: X,Y in the survey's metres, or LAT,LON.")
@click.option("--width", "width_m", type=float, metavar="METRES", help="How wide it is, if points or lines mark it.")
@click.option("--note", help="What was seen, and by whom.")
@click.option("--at", metavar="TIME", help="When the crew marked it, as 10d, -3h, a date, or now.")
@click.option("--withdraw", metavar="ID", help="Take back that hazard, for good. It needs no other option.")
def command(
    runs: tuple[Path, ...],
    area: Path | None,
    point: str | None,
    width_m: float | None,
    note: str | None,
    at: str | None,
    withdraw: str | None,
) -> None:
    """Record a hazard that a crew saw. It takes --area or --point, --note and --at.

    It rides with the ice, and closes its ground in every output until it is withdrawn. No inspection lifts it. Give
    the folders of all machines: it is saved in each. With no option, this lists the hazards.
    """
    from icestake.api import open_run, withdraw_hazard
    from icestake.field.gis.avoid import read_avoided
    from icestake.field.gis.coordinates import parse_point

    if all(each is None for each in (area, point, width_m, note, at)):
        if withdraw is None:
            return _list(open_run(runs).survey)
        withdraw_hazard(runs, withdraw)
        return click.echo(f"Withdrew hazard {withdraw}. Handhelds keep it until they get a new ground.json.")
    if withdraw is not None:
        raise click.UsageError("--withdraw goes with no other option")
    if (area is None) == (point is None):
        raise click.UsageError("Give either --area or --point.")
    if note is None:
        raise click.UsageError("Missing option '--note'.")
    if at is None:
        raise click.UsageError("Missing option '--at'. Say when the crew marked it, since the ice has moved on.")
    survey = (run := open_run(runs)).survey
    marked = read_avoided(area, survey.crs, survey.box) if area else None
    shape = marked.hazard.area if marked else parse_point(str(point), "--point", survey.crs, survey.box)
    name = run.record_hazard(shape, note, at, width_m=width_m or 0.0)
    click.echo(f"Recorded hazard {name}.")
    if marked and marked.outside:
        click.echo(f"{marked.outside:,} of the file's {marked.features:,} features lie outside the survey.")
    if not survey.recorded.damaged:
        _list(survey, name)
    click.echo("Find any saved routes again, and give handhelds a new ground.json (`icestake handheld --ground`).")
    click.echo(f"To take it back, run this command on the same folders with only --withdraw {name}.")


def _list(survey: "Survey", name: str | None = None) -> None:
    from icestake.field.briefing import hazard_rows, hazard_text

    with progress(survey, 1) as step:
        step("following the ice")
        rows = hazard_rows(survey.at())
    for row in rows:
        if name in (None, row["id"]):
            click.echo(hazard_text(row))
    for each in survey.recorded.withdrawn if name is None else ():
        click.echo(f"{each.name}, withdrawn; seen {survey.when(each.t_s)}: {printable(each.note)}")
    if not rows and name is None:
        click.echo("No recorded hazard stands.")
