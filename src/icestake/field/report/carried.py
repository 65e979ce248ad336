"""What a team takes onto the ice: the briefing as a page, its trip, and the bars for its handheld."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import shapely

from icestake.errors import UserError
from icestake.field.briefing import CAUSES, Data, briefing_sections, place_of, place_text, staleness, way_remarks
from icestake.field.export import route_layer, stop_layer
from icestake.field.gis.earlier import refuse_others_work
from icestake.field.gis.formats import Layer, write_layers
from icestake.field.ground import Ground
from icestake.field.handheld_map import office_file, read_handheld_map
from icestake.field.printed import bullets, image, refuse_other_page, table, tag, write_page
from icestake.field.report.charts import overview
from icestake.field.routing.trip import Stop, Trip
from icestake.field.shapes import polygons_of
from icestake.field.survey import Moment
from icestake.files import make_folder
from icestake.world.compass import compass_point
from icestake.world.run_folder import refuse_own_file

PAGE, GROUND = "briefing.html", "ground.json"
_MOST_LINES = 40  # of a part, on the page
_MARKS_APART_M, _MOST_MARKS = 50.0, 20  # round one piece of a hazard; a receiver holds only so many waypoints


def write_briefing(
    out: Path, moment: Moment, ground: Ground, found: Data, trip: Trip | None, until_s: float, refusal: str = ""
) -> list[Path]:
    """An earlier trip is removed first, since a team would take it for this briefing's."""
    survey = moment.survey
    page, bars, way = paths = [out / PAGE, out / GROUND, out / ("trip.gpx" if survey.crs else "trip.gpkg")]
    for path in paths:
        refuse_own_file(path, survey.runs)
    try:
        make_folder(out)
        refuse_other_page(page)
        refuse_others_work(way, {})
        if bars.exists():
            read_handheld_map(bars)  # refuses any other file
        way.unlink(missing_ok=True)
    except OSError as error:
        raise UserError(f"cannot write the briefing to {out}: {error.strerror}") from error
    office_file(survey, (moment, ground)).save(bars)
    write_page(page, f"Briefing: {survey.name}", _parts(moment, ground, found, trip, until_s, refusal))
    if not (trip and trip.way):
        return [page, bars]
    stops = [("base", "", trip.way.coords[0])]
    stops += [(f"{number} {each.name}", _remark(each, ground), each.at) for number, each in enumerate(trip.stops, 1)]
    route = route_layer(trip.way, ground, until_s=until_s, until=survey.date(until_s))
    route = route.named(f"trip {survey.when(moment.t_s)}") if survey.crs else route
    write_layers(way, [stop_layer(stops), _hazard_marks(moment), route], survey.crs, survey.box)
    return paths


def trip_lines(trip: Trip, moment: Moment, ground: Ground, until_s: float) -> Iterator[str]:
    if trip.way:
        length_km, count = trip.way.length / moment.survey.map_scale / 1000, len(trip.stops)
        yield (
            f"Trip: {length_km:,.2f} km with {count} stop{'s' * (count != 1)}. "
            f"By all that is known now, it stays clear until {moment.survey.when(until_s)}."
        )
        yield from (moment.caution(moment.listed), *way_remarks(moment, ground, trip.way))
    elif not trip.left_out:
        yield "There is no trip, since no stake needs a visit."
    if trip.left_out:
        names = ", ".join(repr(each.name) for each in trip.left_out[:5]) + ", ..." * (len(trip.left_out) > 5)
        yield f"No way from the base comes near {len(trip.left_out):,} of the places to visit: {names}."


def _parts(
    moment: Moment, ground: Ground, found: Data, trip: Trip | None, until_s: float, refusal: str
) -> Iterator[str]:
    survey = moment.survey
    yield tag("p", f"As of {survey.when(moment.t_s)}. New means since {survey.when(found['from_s'])}.")
    yield from (tag("p", tag("strong", each)) for each in (*staleness(moment), refusal) if each)
    sections = briefing_sections(found, _MOST_LINES)
    visits = sections.pop("to visit")
    for name, lines in ({"hazards": ["none is recorded"]} | {k: v for k, v in sections.items() if v}).items():
        yield from (tag("h2", name.capitalize()), bullets(lines))
    lines = list(trip_lines(trip, moment, ground, until_s)) if trip else [moment.caution(moment.listed)]
    drawn = image(overview(moment, ground, trip), "Map of closed ground, and any trip")
    yield tag("section", tag("h2", "Trip" if trip else "Map"), *(tag("p", each) for each in lines), drawn)
    if trip and trip.stops:
        rows = [
            (str(number), each.name, place_text(place_of(shapely.Point(each.at), ground)), _remark(each, ground))
            for number, each in enumerate(trip.stops, 1)
        ]
        yield table(("Stop", "For", "The way ends at", "Why"), rows)
    yield tag("h2", "To visit")
    for line in visits:
        yield tag("p", line.strip()) if line.startswith(" ") or not found["visits"] else tag("h3", line)


def _remark(stop: Stop, ground: Ground) -> str:
    at = complex(*(stop.at or stop.goal))
    away_m = abs(way := complex(*stop.goal) - at) / ground.map_scale
    short = f"It is {away_m:,.0f} m further {compass_point(ground.crs, at, way)}, off the route." * (away_m >= 1)
    why = CAUSES.get(stop.why, stop.why)
    return f"{why[:1].upper()}{why[1:]}{'. ' * bool(why)}{short}".strip()


def _hazard_marks(moment: Moment) -> Layer:
    marks = [
        (f"HAZARD {each.name[:4]}" + f" {number}" * (number > 1), each.note, point)
        for each in moment.seen
        for number, point in enumerate((at for piece in polygons_of(each.area) for at in _marks_of(piece)), 1)
    ]
    columns = {"id": [mark[0] for mark in marks], "note": [mark[1] for mark in marks]}
    points = np.array([mark[2] for mark in marks], object)
    return Layer("hazards", "Point", points, pa.table(columns, pa.schema(dict.fromkeys(columns, pa.string()))))


def _marks_of(piece: shapely.Polygon) -> list[shapely.Point]:
    """One inside it, and if it is large, more along its edge."""
    is_large = 2 * shapely.minimum_bounding_radius(piece) > _MARKS_APART_M
    count = min(int(piece.exterior.length // _MARKS_APART_M) + 1, _MOST_MARKS) * is_large
    return [
        piece.representative_point(),
        *(piece.exterior.interpolate(at / count, normalized=True) for at in range(count)),
    ]
