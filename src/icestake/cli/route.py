"""`icestake route`"""

import math
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import TYPE_CHECKING

import click

from icestake.cli._field import (
    OUT_FILE,
    SLOPE,
    TIME,
    at_option,
    describe,
    describe_saved,
    progress,
    runs_argument,
    saved_map,
)
from icestake.errors import UserError
from icestake.times import survey_s

if TYPE_CHECKING:
    from shapely import LineString

    from icestake.api import Snapshot
    from icestake.field.handheld_map import HandheldMap


@click.command()
@runs_argument
@click.option(
    "--from", "start", required=True, metavar="PLACE", help="X,Y in the survey's metres, LAT,LON, or a stake."
)
@click.option("--to", "end", required=True, metavar="PLACE", help="Likewise.")
@click.option("--via", multiple=True, metavar="PLACE", help="A stop on the way. May be given several times, in order.")
@click.option("--for", "for_s", type=TIME, default=0, metavar="SPAN", help="The way must stay clear so long, as 8h.")
@click.option("--latlon", is_flag=True, help="Read all points as LAT,LON even if they could be X,Y.")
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
    via: tuple[str, ...],
    for_s: float,
    latlon: bool,
    out: Path | None,
    margin_m: float,
    avoid: tuple[Path, ...],
    max_slope_deg: float | None,
    at: str | None,
) -> None:
    """Find the shortest way over clear ground, around crevasses, vanished stakes, rock and steep ice.

    If there is none, it says why and exits with 1. RUN may be a file from `icestake handheld`.
    """
    from icestake.api import open_run
    from icestake.field.export import corner_table, route_layer, stop_layer
    from icestake.field.gis.avoid import read_avoided
    from icestake.field.gis.coordinates import parse_point, parse_stop
    from icestake.field.gis.formats import SUFFIXES, check_destination, write_layers, write_table
    from icestake.field.lasting_route import route_over
    from icestake.field.routing.route import NoRouteError, check_margin, route_through
    from icestake.world.run_folder import refuse_own_file

    check_margin(margin_m, "--margin")
    saved = saved_map(runs)
    if saved and max_slope_deg is not None:
        raise UserError(
            "--max-slope needs the run: a handheld's map holds the steep ground of the scenario's own limit"
        )
    survey = saved or (run := open_run(runs, max_slope_deg=max_slope_deg)).survey
    files = [read_avoided(path, survey.crs, survey.box) for path in avoid]
    avoided = [file.hazard for file in files]
    if out:
        refuse_own_file(out, runs, avoid)
    suffix = check_destination(out, SUFFIXES, survey.crs) if out else None
    given = [(start, "--from"), *((each, "--via") for each in via), (end, "--to")]
    if saved:
        points = [parse_point(*each, survey.crs, survey.box, latlon) for each in given]
        describe_saved(saved, ground := saved.ground(survey_s(at, saved.start, saved.present_s)).avoiding(avoided))
    else:
        stops = [parse_stop(*each, run.survey.record.names, survey.crs, survey.box, latlon) for each in given]
        with progress(run.survey, 3) as step:
            step("reading estimates")
            now = run.at(at)
            step("looking for crevasses")
            caution = now.moment.caution(now.moment.listed)
            step("drawing zones")
            ground = now.ground.avoiding(avoided)
        describe(now.moment, ground)
    for path, file in zip(avoid, files, strict=True):
        outside = f"; {file.outside:,} more lie wholly outside the survey" * bool(file.outside)
        click.echo(f"Avoiding {file.features - file.outside:,} features of {path}{outside}.")
    until_s = ground.t_s + for_s
    try:
        if saved:
            way = route_over(
                [ground, saved.ground(until_s)], partial(route_through, stops=points, margin_m=margin_m), saved.start
            )
        else:
            points = list(map(now.place, stops))
            way = now.route(stops[0], stops[-1], via=stops[1:-1], lasting=for_s, margin_m=margin_m, avoid=avoided)
    except NoRouteError as reason:
        click.echo(f"No route: {reason}.")
        if out and out.exists():
            click.echo(f"{out} is left as it was, and is not a route for this time.")
        raise SystemExit(1) from None

    corners, straight_m = corner_table(way, ground), sum(math.dist(*each) for each in pairwise(points))
    click.echo(
        f"Route: {way.length / ground.map_scale:,.0f} m in {len(corners) - 1} legs with a {margin_m:g} m margin "
        f"({straight_m / ground.map_scale:,.0f} m in a straight line)."
    )
    expiry = {"until_s": until_s, "until": None if saved else run.survey.date(until_s)} if for_s else {}
    if expiry:
        click.echo(f"By all that is known now, it stays clear until {survey.when(until_s)}.")
    click.echo("\n".join(_saved_remarks(saved, way, ground.t_s) if saved else [caution, *_remarks(now, way, stops)]))
    if out is None:
        for row in [corners.column_names, *(corner.values() for corner in corners.to_pylist())]:
            click.echo(" ".join(f"{cell:>14}" for cell in row))
        return
    if suffix == ".csv":
        write_table(out, corners)
    else:
        layers = [route_layer(way, ground, margin_m, **expiry)]
        if suffix == ".gpx":  # a receiver shows only names
            marks = [
                (f"{number} {text}", "", xy) for number, ((text, _), xy) in enumerate(zip(given, points, strict=True))
            ]
            layers = [layers[0].named(f"{out.stem} {survey.when(ground.t_s)}"), stop_layer(marks[1:])]
        write_layers(out, layers, survey.crs, survey.box)
    click.echo(f"Wrote {out}.")


def _remarks(now: "Snapshot", way: "LineString", stops: Sequence[object]) -> Iterator[str]:
    from shapely import Point

    from icestake.field.briefing import way_remarks

    for name in dict.fromkeys(each for each in stops if isinstance(each, str)):
        if (short_m := way.distance(Point(now.place(name)))) >= 1:
            yield f"The way stops {short_m:.0f} m short of stake {name!r}, whose own ground does not stay clear."
    yield from way_remarks(now.moment, now.ground, way)


def _saved_remarks(saved: "HandheldMap", way: "LineString", t_s: float) -> list[str]:
    from icestake.field.handheld_map import CAUTION

    return [f"Stakes vouch for this way until {saved.when(saved.lasts_until_s(way, t_s))}.", CAUTION]
