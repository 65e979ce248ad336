"""What a moment looks like as layers of features."""

import json
import math
from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import shapely

from icestake.field.crevasses.inventory import Crevasse
from icestake.field.gis.coordinates import Box, to_degrees
from icestake.field.gis.formats import Layer
from icestake.field.ground import Ground
from icestake.field.links.rates import Rates
from icestake.field.shapes import polygons_of, region_polygons
from icestake.field.survey import STATES, Moment, Survey, time_text
from icestake.field.tracks import Tracks
from icestake.record.alarms import standing_alarms
from icestake.record.tables import SCHEMAS
from icestake.stake.ports import DAY_S

_CREVASSE_COLUMNS = pa.schema(
    {"id": pa.string(), "state": pa.string(), "first_seen_s": pa.float64(), "first_seen": pa.string()}
    | dict.fromkeys(("opening_m", "opening_low_m", "opening_high_m"), pa.float64())
    | dict.fromkeys(("rate_m_per_day", "low_m_per_day", "high_m_per_day", "length_m"), pa.float64())
    | {"links": pa.int64(), "history": pa.string(), "has_rate": pa.bool_(), "unmeasured_s": pa.float64()}
    | {"includes": pa.string()}
)
_INSPECTION_COLUMNS = pa.schema(
    {"id": pa.string(), "note": pa.string(), "t_s": pa.float64(), "until_s": pa.float64()}
    | dict.fromkeys(("inspected", "until"), pa.string())
)
_HAZARD_COLUMNS = pa.schema({"id": pa.string(), "note": pa.string(), "t_s": pa.float64(), "seen": pa.string()})


def stake_layer(moment: Moment) -> Layer:
    stakes = moment.stakes
    points = shapely.points(stakes.x, stakes.y)
    columns = {
        "id": _texts(stakes.ids),
        "t_s": np.full(len(stakes), float(moment.t_s)),
        "x": stakes.x.round(3),
        "y": stakes.y.round(3),
        **degree_columns(points, moment.survey.crs, moment.survey.box),
        "state": _texts([STATES[state] for state in moment.states]),
        "usable": moment.usable,
        "reach_m": np.ceil(stakes.reach_m * 1000) / 1000,
        "lobes": stakes.lobes,
        "epoch": stakes.epoch,
        "age_s": stakes.age_s.round(1),
        "vx_m_per_day": (stakes.vx * DAY_S).round(4),
        "vy_m_per_day": (stakes.vy * DAY_S).round(4),
        "gps": np.isin(stakes.stake, np.flatnonzero(moment.survey.gps)),
    }
    return Layer("stakes", "Point", points, pa.table(columns))


def waypoint_layer(moment: Moment) -> Layer:
    """The stakes for a handheld, which shows a point and no region. A lost stake's point means nothing."""
    layer, placed = stake_layer(moment), moment.states != STATES.index("lost")
    table = layer.table.select(["id", "state", "reach_m", "epoch", "age_s"]).filter(placed)
    return layer._replace(geometry=layer.geometry[placed], table=table)


def region_layer(moment: Moment) -> Layer:
    table = stake_layer(moment).table.select(["id", "state", "usable", "reach_m", "lobes"])
    return Layer("regions", "MultiPolygon", region_polygons(moment.stakes), table)


def zone_layer(ground: Ground) -> Layer:
    """All the ground of the survey box that is not clear: what is uncertain, largest first, and then each hazard."""
    uncertain = ground.uncertain[np.argsort(-shapely.area(ground.uncertain), kind="stable")]
    zones = [(f"uncertain {number}", "uncertain", polygon) for number, polygon in enumerate(uncertain, 1)]
    zones += [(name, kind, polygon) for kind, name, area in ground.hazards for polygon in polygons_of(area)]
    names, kinds, polygons = zip(*zones, strict=True)
    areas_m2 = (shapely.area(polygons) / ground.map_scale**2).round(1)
    table = pa.table({"id": _texts(names), "state": _texts(kinds), "area_m2": areas_m2})
    return Layer("zones", "Polygon", np.array(polygons, object), table)


def inspection_layer(ground: Ground, survey: Survey) -> Layer:
    """Those in force, where their ice is now."""
    parts = [(each, polygon) for each in ground.inspected for polygon in polygons_of(each.area)]
    rows = [
        (each.name, each.note, each.t_s, each.until_s, survey.date(each.t_s), survey.date(each.until_s))
        for each, _ in parts
    ]
    named = [dict(zip(_INSPECTION_COLUMNS.names, row, strict=True)) for row in rows]
    polygons = np.array([polygon for _, polygon in parts], object)
    return Layer("inspections", "Polygon", polygons, pa.Table.from_pylist(named, _INSPECTION_COLUMNS))


def hazard_layer(moment: Moment) -> Layer:
    """Those that crews have recorded, with the ground that each closes now."""
    rows = [
        {"id": each.name, "note": each.note, "t_s": each.t_s, "seen": moment.survey.date(each.t_s)}
        for each in moment.seen
    ]
    areas = np.array([shapely.MultiPolygon(polygons_of(each.area).tolist()) for each in moment.seen], object)
    return Layer("hazards", "MultiPolygon", areas, pa.Table.from_pylist(rows, _HAZARD_COLUMNS))


def crevasse_layer(crevasses: Sequence[Crevasse], survey: Survey) -> Layer:
    """A table has no lists, so the history is JSON text."""
    rows = [crevasse_facts(crevasse, survey) for crevasse in crevasses]
    table = pa.Table.from_pylist([row | {"history": json.dumps(row["history"])} for row in rows], _CREVASSE_COLUMNS)
    return Layer("crevasses", "LineString", np.array([crevasse.line for crevasse in crevasses], object), table)


def crevasse_facts(crevasse: Crevasse, survey: Survey) -> dict[str, Any]:
    """Each row of the history is a time in seconds, and the opening with its interval in metres."""
    values = (
        crevasse.id,
        crevasse.state,
        crevasse.first_seen_s,
        survey.date(crevasse.first_seen_s),
        *(round(end, 3) for end in crevasse.opening_m),
        *(round(end, 4) for end in crevasse.m_per_day),
        round(crevasse.line.length / survey.map_scale, 1),
        len(crevasse.links),
        [[t_s, *(round(end, 3) for end in opening_m)] for t_s, opening_m in crevasse.history],
        crevasse.has_rate,
        float(round(crevasse.unmeasured_s)),
        ", ".join(crevasse.includes),
    )
    return dict(zip(_CREVASSE_COLUMNS.names, values, strict=True))


def unmeasured_text(unmeasured_s: float) -> str:
    """What goes with a width that has a part missing."""
    span = time_text(3600 * math.ceil(unmeasured_s / 3600))
    return f"not measured for {span} while its stakes were moved" if unmeasured_s else ""


def track_layers(tracks: Tracks, survey: Survey) -> list[Layer]:
    """Every place of every stake, then a line for each stake with its last velocity."""
    stake, at = np.nonzero(np.isfinite(tracks.t_s).T)
    t_s, xy, reach_m, from_s, m_per_day, error = (column[at, stake] for column in tracks)
    points = shapely.points(xy)
    place = {"x": xy[:, 0].round(3), "y": xy[:, 1].round(3), **degree_columns(points, survey.crs, survey.box)}
    place["reach_m"] = np.ceil(reach_m * 1000) / 1000
    velocity = {"from_s": from_s}
    for name, mean in {"vx": m_per_day[:, 0], "vy": m_per_day[:, 1], "speed": np.hypot(*m_per_day.T)}.items():
        low = np.maximum(mean - error, 0 if name == "speed" else -np.inf)
        velocity |= {f"{name}_m_per_day": mean, f"{name}_low_m_per_day": low, f"{name}_high_m_per_day": mean + error}
    known = {name: pa.array(column.round(4), from_pandas=True) for name, column in velocity.items()}
    table = pa.table({"id": _texts(survey.record.names).take(stake), "t_s": t_s, **place, **known})
    long = np.bincount(stake)[stake] > 1
    last = long & (np.diff(stake, append=-1) != 0)
    lines = shapely.linestrings(xy[long], indices=np.unique(stake[long], return_inverse=True)[1]) if long.any() else []
    return [
        Layer("positions", "Point", points, table),
        Layer("tracks", "LineString", np.array(lines, object), table.drop_columns(list(place)).filter(last)),
    ]


def link_table(names: Sequence[str], rates: Rates, crevasses: Sequence[Crevasse]) -> pa.Table:
    """Every link that has a rate."""
    crossed = np.full(len(rates.a), "", object)
    for crevasse in reversed(crevasses):
        crossed[crevasse.links] = crevasse.id
    columns = {
        "a": _texts(names).take(rates.a),
        "b": _texts(names).take(rates.b),
        "rate_m_per_day": rates.m_per_day.round(6),
        "low_m_per_day": np.floor(rates.low * 1e6) / 1e6,
        "high_m_per_day": np.ceil(rates.high * 1e6) / 1e6,
        "readings": rates.readings,
        "from_s": rates.from_s,
        "to_s": rates.to_s,
        "crevasse": _texts(crossed.tolist()),
    }
    return pa.table(columns).filter(np.isfinite(rates.m_per_day))


def link_layer(moment: Moment) -> Layer:
    """Every link that has a rate, between the places where its ends were last known to be."""
    rates, xy = moment.rates, moment.last_places
    table = link_table(moment.survey.record.names, rates, moment.crevasses)
    ends = np.stack([xy[rates.a], xy[rates.b]], axis=1)[np.isfinite(rates.m_per_day)]
    lines, is_placed = np.full(len(ends), None), np.isfinite(ends).all(axis=(1, 2))
    lines[is_placed] = shapely.linestrings(ends[is_placed])
    return Layer("links", "LineString", lines, table)


def alarm_table(moment: Moment) -> pa.Table:
    """Those that stand, with the time at which each was raised."""
    rows = [each._asdict() for each in standing_alarms(moment.survey.record, moment.t_s)]
    return pa.Table.from_pylist(rows, SCHEMAS["alarms"]).drop_columns("raised")


def alarm_layer(moment: Moment) -> Layer:
    """Each is where the stake that it is about was last known to be, or else the stake that raised it."""
    table = alarm_table(moment).select(["kind", "about", "stake", "t_s"])
    places = zip(moment.stakes.names, moment.last_places, strict=True)
    point = {name: shapely.Point(xy) for name, xy in places if np.isfinite(xy[0])}
    points = [point.get(row["about"], point.get(row["stake"])) for row in table.to_pylist()]
    dates = pa.array(map(moment.survey.date, table["t_s"].to_pylist()), pa.string())
    return Layer("alarms", "Point", np.array(points, object), table.append_column("raised", dates))


def route_layer(
    way: shapely.LineString, ground: Ground, margin_m: float | None = None, **expiry: float | str | None
) -> Layer:
    row = {"id": "route", "length_m": round(way.length / ground.map_scale, 1), "margin_m": margin_m, "t_s": ground.t_s}
    row = {name: value for name, value in (row | expiry).items() if value is not None}
    return Layer("route", "LineString", np.array([way], object), pa.Table.from_pylist([row]))


def stop_layer(stops: Sequence[tuple[str, str, tuple[float, float] | None]]) -> Layer:
    """Of their names, notes and places."""
    names, notes, places = zip(*stops, strict=True)
    return Layer("stops", "Point", shapely.points(places), pa.table({"id": _texts(names), "note": _texts(notes)}))


def corner_table(way: shapely.LineString, ground: Ground) -> pa.Table:
    xy = shapely.get_coordinates(way)
    walked_m = np.concatenate([[0], np.cumsum(np.hypot(*np.diff(xy, axis=0).T))]) / ground.map_scale
    columns = {
        "x": xy[:, 0].round(3),
        "y": xy[:, 1].round(3),
        **degree_columns(shapely.points(xy), ground.crs, ground.box),
    }
    return pa.table({**columns, "walked_m": walked_m.round(1)})


def degree_columns(points: np.ndarray, crs: str | None, box: Box) -> dict[str, np.ndarray]:
    if crs is None:
        return {}
    longitude, latitude = shapely.get_coordinates(to_degrees(points, crs, box)).round(8).T
    return {"lat": latitude, "lon": longitude}


def _texts(texts: Sequence[str]) -> pa.Array:
    return pa.array(texts, pa.string())
