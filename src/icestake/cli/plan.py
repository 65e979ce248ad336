"""`icestake plan`."""

import shlex
from pathlib import Path
from typing import Any

import click

from icestake.cli._field import SLOPE
from icestake.errors import UserError

_FILE = click.Path(dir_okay=False, path_type=Path)


@click.command("plan")
@click.argument("outline", type=click.Path(exists=True, path_type=Path))
@click.option("--stakes", required=True, type=int, help="How many stakes, those with GPS included.")
@click.option("--gps", required=True, type=int, help="How many of them carry GPS.")
@click.option("--gateways", type=int, default=0, help="How many of them have an uplink to the office.")
@click.option("--out", required=True, type=click.Path(file_okay=False, path_type=Path), help="Folder for the plan.")
@click.option(
    "--elevation",
    "elevations",
    type=_FILE,
    multiple=True,  # or all but the last would be dropped in silence
    help="One GeoTIFF, NetCDF FILE[:VARIABLE], or CSV table of x, y and z.",
)
@click.option(
    "--velocity",
    type=_FILE,
    multiple=True,
    help="A GeoTIFF, NetCDF or CSV file with vx and vy. Give it twice for one FILE[:VARIABLE] of vx and one of vy.",
)
@click.option(
    "--velocity-unit",
    type=click.Choice(["m/yr", "m/day"]),
    help="For files that state none. Needed unless the speeds are too high for m/day.",
)
@click.option(
    "--max-speed",
    "max_speed_m_per_day",
    type=float,
    help="Metres a day that no ice will pass, even in a surge.  [default: twice the fastest of --velocity]",
)
@click.option("--range-m", type=float, default=90.0, show_default=True, help="The radio's range.")
@click.option(
    "--max-slope",
    "max_slope_deg",
    type=SLOPE,
    default=25.0,
    show_default=True,
    help="Degrees. Stakes and routes keep off steeper ice.",
)
@click.option(
    "--avoid",
    multiple=True,
    type=click.Path(exists=True, path_type=Path),
    help="No-go areas, in a file as for `route`. Stakes and routes keep off them. May be repeated.",
)
@click.option(
    "--within",
    type=click.Path(exists=True, path_type=Path),
    help="Plant only the ice in this file's polygons, or along its lines, such as a GPX track.",
)
@click.option("--width", "width_m", type=float, help="Metres across a corridor along a line.  [default: 300]")
@click.option("--days", type=float, help="Plan for so long on batteries, and say whether they will last.")
@click.option("--battery-wh", type=float, help="Each stake's battery, with --days.  [default: 80]")
@click.option("--round-s", type=float, help="Seconds in a round, with --days.  [default: 60]")
@click.option("--crs", help="The CRS of the outline and of CSV tables.  [default: the one that the outline states]")
@click.option(
    "--ice",
    multiple=True,
    metavar="ATTRIBUTE=VALUE|all",
    help="Which of the outline's polygons are ice, where it has several. May be repeated.",
)
@click.option("--seed", type=int, default=1, show_default=True, help="Draws the layout, and is the scenario's seed.")
@click.option("--overwrite", is_flag=True, help="Replace a plan that is already in the folder.")
def command(
    outline: Path, out: Path, elevations: tuple[Path, ...], velocity: tuple[Path, ...], overwrite: bool, **options: Any
) -> None:
    """Lay a survey on a glacier, place its GPS stakes, warn of weak parts and write a scenario.

    OUTLINE is a GeoJSON, GeoPackage, Shapefile or KML file of polygons, in any CRS.
    """
    from icestake import api
    from icestake.field.plan.folder import FILES, refuse_to_replace
    from icestake.field.plan.picture import draw

    if len(elevations) > 1:
        raise UserError("--elevation takes one file; join tiles first, as with gdalwarp east.tif west.tif whole.tif")
    elevation = elevations[0] if elevations else None
    inputs = outline, elevation, *velocity, *options["avoid"], options["within"]
    refuse_to_replace(out, filter(None, inputs), overwrite)
    if options["days"]:
        click.echo("Planning, and trying a sample of the stakes on batteries. That takes about a minute.", err=True)
    plan = api.plan(outline, elevation=elevation, velocity=velocity, **options)
    try:
        scenario = plan.write(out, overwrite)
        draw(plan, out / "plan.png")
    except OSError as error:
        raise UserError(f"cannot write {error.filename or out}: {error.strerror}") from error
    click.echo(plan.summary())
    click.echo(plan.margins_text())
    click.echo(plan.forecast_text())
    click.echo(plan.crevasse_text())
    click.echo(plan.endurance.text() if plan.endurance else "Give --days to learn whether the batteries will last.")
    for warning in plan.warnings:
        click.echo(f"Warning: {warning}")
    click.echo(f"Wrote {', '.join(FILES if elevation else FILES[:-1])} in {out}. To try it:")
    click.echo(f"  icestake run {shlex.quote(str(scenario))} --out {shlex.quote(str(out / 'run'))} --engine sim")
