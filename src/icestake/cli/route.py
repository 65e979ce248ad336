"""`icestake route`"""

import math
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import click

from icestake.cli._field import (
    OUT_FILE,
    SLOPE,
    at_option,
    describe,
    describe_saved,
    printable,
    progress,
    runs_argument,
    saved_map,
)
from icestake.errors import UserError

if TYPE_CHECKING:
    from shapely import LineString

    from icestake.field.ground import Ground, Hazard
    from icestake.field.handheld_map import HandheldMap
    from icestake.field.survey import Survey

    Remarks = Callable[[LineString], Iterator[str]]  # on a way that was found


@click.command()
@runs_argument
@click.option("--from", "start", required=True, metavar="X,Y", help="In the survey's metres, or LAT,LON in degrees.")
@click.option("--to", "end", required=True, metavar="X,Y", help="Likewise.")
@click.option("--latlon", is_flag=True, help="Read both points as LAT,LON even if they could be X,Y.")
@click.option("--out", type=OUT_FILE, help="A .gpx, .geojson, .gpkg or .csv file. Default: print the corners.")
@click.option(
    "--margin",
    "margin_m",
    default=5.0,
    show_default=True,
    help="Metres to keep from uncertain ground and from every hazard.",
)
@click.option(
    "--avoid",
    multiple=True,
    type=click.Path(exists=True, path_type=Path),
    help="A GeoJSON, GeoPackage, Shapefile, KML or GPX file of no-go areas. May be given several times.",
)
@click.option("--max-slope", "max_slope_deg", type=SLOPE, help="Default: the scenario's ground.max_slope_deg.")
@at_option
def command(
    runs: tuple[Path, ...],
    start: str,
    end: str,
    latlon: bool,
    out: Path | None,
    margin_m: float,
    avoid: tuple[Path, ...],
    max_slope_deg: float | None,
    at_s: float | None,
) -> None:
    """Find the shortest way over clear ground, around crevasses, vanished stakes, rock and steep ice.

    If there is none, it says why and exits with 1. RUN may be a file from `icestake handheld`.
    """
    from icestake.field.export import corner_table, route_layer
    from icestake.field.gis.avoid import read_avoided
    from icestake.field.gis.coordinates import parse_point
    from icestake.field.gis.formats import SUFFIXES, check_destination, write_layers
    from icestake.field.routing.route import NoRouteError, check_margin, find_route
    from icestake.field.survey import Survey
    from icestake.storage.csv_file import write_csv
    from icestake.world.run_folder import refuse_own_file

    check_margin(margin_m, "--margin")
    survey = saved_map(runs) or Survey(runs, max_slope_deg)
    if max_slope_deg is not None and not isinstance(survey, Survey):
        raise UserError(
            "--max-slope needs the run: a handheld's map holds the steep ground of the scenario's own limit"
        )
    if max_slope_deg is not None and isinstance(survey, Survey) and survey.terrain.elevation is None:
        raise UserError("--max-slope needs elevations, and the run's scenario has no ground.elevation")
    files = [read_avoided(path, survey.crs, survey.box) for path in avoid]
    avoided = [file.hazard for file in files]
    if out:
        refuse_own_file(out, runs, avoid)
    suffix = check_destination(out, SUFFIXES, survey.crs) if out else None
    first = parse_point(start, "--from", survey.crs, survey.box, latlon)
    last = parse_point(end, "--to", survey.crs, survey.box, latlon)
    ground, remarks = _of_run(survey, at_s, avoided) if isinstance(survey, Survey) else _of_saved(survey, at_s, avoided)
    for path, file in zip(avoid, files, strict=True):
        outside = f"; {file.outside:,} more lie wholly outside the survey" * bool(file.outside)
        click.echo(f"Avoiding {file.features - file.outside:,} features of {path}{outside}.")
    try:
        way = find_route(ground, first, last, margin_m)
    except NoRouteError as reason:
        click.echo(f"No route: {reason}.")
        if out and out.exists():
            click.echo(f"{out} is left as it was, and is not a route for this time.")
        raise SystemExit(1) from None

    corners = corner_table(way, ground)
    click.echo(
        f"Route: {way.length / ground.map_scale:,.0f} m in {len(corners) - 1} legs with a {margin_m:g} m margin "
        f"({math.dist(first, last) / ground.map_scale:,.0f} m in a straight line)."
    )
    click.echo("\n".join(remarks(way)))
    if out is None:
        for row in [corners.column_names, *(corner.values() for corner in corners.to_pylist())]:
            click.echo(" ".join(f"{cell:>14}" for cell in row))
        return
    if suffix == ".csv":
        write_csv(corners, out)
    else:
        write_layers(out, [route_layer(way, ground, margin_m)], survey.crs, survey.box)
    click.echo(f"Wrote {out}.")


def _of_run(survey: "Survey", at_s: float | None, avoided: "list[Hazard]") -> "tuple[Ground, Remarks]":
    with progress(survey, 3) as step:
        step("reading estimates")
        moment = survey.at(at_s)
        step("looking for crevasses")
        caution = moment.caution(moment.crevasses)
        step("drawing zones")
        ground = moment.ground().avoiding(avoided)
    describe(moment, ground)

    def remarks(way: "LineString") -> Iterator[str]:
        yield caution
        if math.isfinite(age_s := moment.readings_age_s(way)):
            yield f"Readings along the way are up to {_age_text(age_s)} old. A gap that has opened since may not show."
        else:
            yield "No range has been read along part of the way, so no gap would show there."
        if silent := moment.silent_near(way):
            yield (
                f"The way passes {len(silent):,} silent stakes, unheard for up to {_age_text(silent.age_s.max())}, "
                "which would not report a new crevasse."
            )
        for each in ground.inspected:
            if each.area.intersects(way):
                ago, note = _age_text(ground.t_s - each.t_s), printable(each.note)
                yield f"The way crosses ground that a crew found sound {ago} ago: {note}"

    return ground, remarks


def _age_text(age_s: float) -> str:
    from icestake.field.survey import time_text

    return time_text(math.ceil(age_s / 60) * 60)


def _of_saved(saved: "HandheldMap", at_s: float | None, avoided: "list[Hazard]") -> "tuple[Ground, Remarks]":
    from icestake.field.handheld_map import CAUTION
    from icestake.field.survey import time_text

    describe_saved(saved, ground := saved.ground(at_s).avoiding(avoided))

    def remarks(way: "LineString") -> Iterator[str]:
        yield f"Stakes vouch for this way until {time_text(saved.lasts_until_s(way, ground.t_s))}."
        yield CAUTION

    return ground, remarks
