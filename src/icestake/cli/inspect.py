"""`icestake inspect`"""

from pathlib import Path

import click

from icestake.cli._field import TIME, describe, progress, runs_argument
from icestake.errors import UserError


@click.command()
@runs_argument
@click.option(
    "--area",
    required=True,
    type=click.Path(exists=True, path_type=Path),
    help="A GeoJSON, GeoPackage, Shapefile or KML file of polygons: the ground that was found sound.",
)
@click.option("--note", required=True, help="Who looked, and what they found.")
@click.option("--for", "span_s", required=True, type=TIME, metavar="SPAN", help="How long it holds, as 12h or 30d.")
@click.option("--at", metavar="TIME", help="When the crew was there, as 10d, -3h or a date. Default: the present.")
def command(runs: tuple[Path, ...], area: Path, note: str, span_s: float, at: str | None) -> None:
    """Record that a crew found some ground sound.

    That lifts its bars until the span ends, or there is newer evidence of opening. Rock, steep ice and ground that
    no stake vouches for stay closed. Give the folders of all machines: it is saved in each.
    """
    import shapely

    from icestake.api import open_run
    from icestake.field.gis.avoid import read_polygons
    from icestake.field.survey import time_text
    from icestake.field.zones.inspections import file_of, record_inspection

    if not note.strip():
        raise UserError("--note is empty; say who looked, and what they found")
    if not note.replace("\n", " ").replace("\t", " ").isprintable():
        raise UserError("--note has characters that cannot be printed")
    if not span_s:
        raise UserError("--for must be longer than no time")
    survey = (run := open_run(runs)).survey
    sound = read_polygons(area, survey.crs, survey.box)
    t_s = run.seconds(at)
    if t_s > survey.present_s:
        raise UserError(f"--at is in the future: the run has reached {time_text(survey.present_s)}")
    with progress(survey, 2) as step:
        step("drawing zones")
        before = run.at().ground
        name = record_inspection(runs, t_s, t_s + span_s, note, sound)
        step("drawing them again")
        after = (moment := open_run(runs).at(before.t_s).moment).ground()
    hectares = 1e-4 / survey.map_scale**2
    click.echo(
        f"Recorded inspection {name}: {sound.area * hectares:,.2f} hectares, "
        f"from {time_text(t_s)} until {time_text(t_s + span_s)}."
    )
    describe(moment, after)
    closed = shapely.union_all([each.area for each in after.inspected if each.name == name]).difference(after.clear)
    if t_s + span_s <= after.t_s:
        click.echo("It has ended already, and counts only for earlier times.")
    else:
        click.echo(
            f"It opens {after.clear.difference(before.clear).area * hectares:,.2f} hectares; "
            f"{closed.area * hectares:,.2f} of it stay closed."
        )
    click.echo(f"To withdraw it, remove {', '.join(str(file_of(each, name)) for each in runs)}.")
