"""What has changed between two times: crevasses, clear ground, and the stakes that a crew should visit."""

import math
from collections.abc import Iterator
from datetime import datetime
from typing import Any

import numpy as np
import shapely
from scipy.sparse.csgraph import connected_components
from scipy.spatial import cKDTree

from icestake.field.crevasses.inventory import Crevasse
from icestake.field.export import crevasse_facts, degree_columns, unmeasured_text
from icestake.field.ground import KINDS, Ground
from icestake.field.routing.route import walkable_ground
from icestake.field.routing.trip import Stop, Trip
from icestake.field.shapes import polygons_of
from icestake.field.status import NEARLY_FULL
from icestake.field.survey import STATES, Moment, Survey
from icestake.record.alarms import standing_alarms
from icestake.record.energy import LOW_DAYS, Drawn
from icestake.stake.ports import DAY_S
from icestake.stake.uplink.periods import lease_s, period_s
from icestake.times import time_text, when_text

# Most urgent first: what may be a hazard, what loses readings, and then what only closes ground.
CAUSES = {
    "vanished": "vanished, and may have fallen in",
    "gap": "beside a possible gap; probe before you go near",
    "overdue": "long unheard at the office; check the gateway too",
    "disk": "disk is full or failing, and takes no readings; make room on it, or replace it",
    "full": "log full, and taking no readings",
    "flat": "battery is flat",
    "battery": f"battery will be flat within {LOW_DAYS:.0f} days",
    "gateway": "a gateway that has stopped; replace it",
    "receiver": "a GPS stake that has stopped; replace it",
    "moved": "moved",
    "speed": "faster than the speed bound; raise that",
    "gps": "GPS receiver gives no fixes, or wrong ones; check its aerial and cable",
    "ranging": "ranges disagree",
    "nearly_full": "log nearly full",
    "silent": "hearing nothing",
    "lost": "without a place",
    "clock": "clock is wrong",
    "unproven": "no mark has proven its receiver; take one with `icestake mark`",
}
_LOSSES = KINDS | {"gap": "a possible gap", "overdue": "overdue reports", "uncertain": "uncertain ground"}
_SLIVER_M = 5.0  # half the width of what the drift of the ice and the wander of estimates add to every border
_THIN_M = 0.5  # the same for shapes of one time
_BESIDE_M = 20.0  # by which the bars of a listed crevasse's own links mostly overlap its strip
_OWN_RANGES = 0.8  # ... and the most, in radio ranges
_SAME_LINKS = 1 / 3  # of those across a crevasse, for one of another id to be the same
_VISIT_RANGES = 2.0  # stakes within so many radio ranges of each other are one visit
_LONG_LEASES, _LONG_S = 2, 6 * 3600.0  # a report that is less late than both needs no crew
_SHOWN, _NAMED = 8, 3

Data = dict[str, Any]


def changes(then: Moment, now: Moment, after: Ground) -> Data:
    """As `icestake status --since --json` prints them. Each list is ranked. `after` is the ground `now`."""
    before = then.ground()
    gaps = possible_gaps(after, now.survey.range_m)
    return {
        "from_s": then.t_s,
        "t_s": now.t_s,
        "hazards": [row | {"new": row["t_s"] > then.t_s} for row in hazard_rows(now)],
        "crevasses": _crevasses(then, now, after),
        "enough_readings": now.slowest_shown is not None,
        "possible_gaps": _gap_rows(then, now, before, gaps),
        "inspections": _inspections(then, now, after),
        "clear_km2": {"then": before.clear_km2, "now": after.clear_km2},
        "ground_lost": _ground_lost(then, now, before, after, gaps),
        "visits": _visits(then, now, before, after),
        "late": now.stakes.take(now.overdue & ~_are_unheard(now) & ~np.isin(now.stakes.stake, now.written_off)).ids,
    }


def place_of(point: shapely.Point, survey: Survey | Ground) -> Data:
    degrees = degree_columns(np.array([point]), survey.crs, survey.box)
    return {"x": round(point.x, 1), "y": round(point.y, 1)} | {name: each.item() for name, each in degrees.items()}


def staleness(moment: Moment) -> Iterator[str]:
    """Why an answer for this moment may be out of date."""
    survey = moment.survey
    if survey.behind_s:
        why = "nothing newer has been imported" if survey.news else "no host has published to these folders since"
        yield f"STOPPED {time_text(survey.behind_s)} ago: {why}."
    elif survey.has_stopped:
        yield "STOPPED before its end: nothing runs in this folder, so it gets no news."
    if moment.t_s > survey.latest_s:
        yield f"The record ends at {survey.when(survey.latest_s)}; every stake is carried forward and widened."


def way_remarks(moment: Moment, ground: Ground, way: shapely.LineString) -> Iterator[str]:
    """What a team should know of a way that is clear."""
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
            ago, note = _age_text(ground.t_s - each.t_s), " ".join(each.note.split())
            yield f"The way crosses ground that a crew found sound {ago} ago: {note}"


def _age_text(age_s: float) -> str:
    return time_text(math.ceil(age_s / 60) * 60)


def _inspections(then: Moment, now: Moment, ground: Ground) -> list[Data]:
    """Those in force, with what each lifts and where newer evidence has overtaken it; then those that have ended."""
    survey, rows = now.survey, []
    ended = [each for each in survey.inspections if then.t_s < each.until_s <= now.t_s and not each.stakes]
    for each in (*sorted(ground.inspected, key=lambda each: each.until_s), *ended):
        row: Data = {"id": each.name, "note": each.note, "t_s": each.t_s, "until_s": each.until_s}
        row |= {"until": survey.when(each.until_s), "ended": each in ended, "lifts": [], "overtaken": []}
        if not row["ended"]:
            names = {"crevasse": "{}", "vanished": "the vanished stake {!r}", "uncertain": "grown or torn links"}
            row["lifts"] = list(dict.fromkeys(names[kind].format(name) for kind, name, _ in now.lifted_by(each)))
            (sound,) = (own.area for own in ground.found_sound if own.name == each.name)
            row["overtaken"] = [_extent(piece, survey) for piece in _pieces(each.area.difference(sound), _THIN_M)]
        rows.append(row)
    return rows


def hazard_rows(moment: Moment) -> list[Data]:
    """Those that crews have recorded, newest first, with the ground that each closes now."""
    survey = moment.survey
    return [
        {"id": each.name, "note": each.note, "t_s": each.t_s, "seen": survey.when(each.t_s)}
        | _extent(each.area, survey)
        | {"pieces": [place_of(piece.representative_point(), survey) for piece in polygons_of(each.area)]}
        for each in reversed(moment.seen)
    ]


def pieces_text(row: Data) -> str:
    """Where each separate piece of a hazard is."""
    return " and ".join(map(place_text, row["pieces"] or [row["at"]]))


def hazard_text(row: Data) -> str:
    where = f"closes {row['hectares']:,.2f} ha at {pieces_text(row)}"
    return f"{row['id']}{' (new)' * row.get('new', False)} {where}; seen {row['seen']}: {row['note']!r}"


def _crevasses(then: Moment, now: Moment, ground: Ground) -> list[Data]:
    """Those that are new, opening, in another state than they were, or open to routes by an inspection."""
    rows = []
    for crevasse in now.crevasses:
        old = _earlier(crevasse, then.listed)
        is_wider = old is not None and crevasse.opening_m.low > old.opening_m.high
        opened_by = ground.opened_by(crevasse.hazard) * (crevasse.state != "closed")
        if old is None or is_wider or crevasse.state == "opening" or crevasse.state != old.state or opened_by:
            change = "new" if old is None else "growing" if is_wider or crevasse.state == "opening" else crevasse.state
            facts = crevasse_facts(crevasse, now.survey)
            facts |= {"change": change, "earlier_opening_m": round(old.opening_m.value, 3) if old else None}
            at = place_of(crevasse.line.interpolate(0.5, normalized=True), now.survey)
            rows.append(facts | {"opened_by": opened_by, "at": at})
    return sorted(rows, key=lambda row: (not row["opened_by"], row["change"] != "new", -row["rate_m_per_day"]))


def _earlier(crevasse: Crevasse, known: list[Crevasse]) -> Crevasse | None:
    """A new crevasse's id is provisional, so it may have had another."""
    same = [old for old in known if old.id == crevasse.id]
    same += [old for old in known if np.isin(old.links, crevasse.links).sum() >= max(_SAME_LINKS * len(old.links), 1)]
    return same[0] if same else None


def _carried(ice: shapely.Geometry, then: Moment, now: Moment) -> shapely.Geometry:
    """Each corner of it moves as the nearest stake did."""
    shift = now.places - then.places
    if not (is_placed := np.isfinite(shift[:, 0])).any() or ice.is_empty:
        return ice
    tree, dense = cKDTree(then.places[is_placed]), ice.segmentize(now.survey.range_m)
    moved = shapely.transform(dense, lambda xy: xy + shift[is_placed][tree.query(xy)[1]])
    return shapely.make_valid(moved, method="structure")


def _pieces(area: shapely.Geometry, sliver_m: float = _SLIVER_M) -> list[shapely.Polygon]:
    """The largest first, and no slivers."""
    return sorted(polygons_of(area.buffer(-sliver_m).buffer(sliver_m)), key=lambda piece: -piece.area)


def _extent(piece: shapely.Polygon, survey: Survey) -> Data:
    hectares = round(piece.area / survey.map_scale**2 / 1e4, 2)
    return {"hectares": hectares, "at": place_of(piece.representative_point(), survey)}


def possible_gaps(ground: Ground, range_m: float) -> list[shapely.Polygon]:
    """The pieces of ground in which links show a gap that may be there, away from every listed crevasse."""
    listed = shapely.union_all([hazard.area for hazard in ground.of_kind("crevasse")])
    own = listed.buffer(_OWN_RANGES * range_m)
    return [piece for piece in _pieces(ground.gaping.difference(listed.buffer(_BESIDE_M))) if not own.covers(piece)]


def _gap_rows(then: Moment, now: Moment, before: Ground, gaps: list[shapely.Polygon]) -> list[Data]:
    """One is new if any of its ground is."""
    known = _carried(before.gaping, then, now)
    rows = [_extent(piece, now.survey) | {"new": bool(_pieces(piece.difference(known)))} for piece in gaps]
    return sorted(rows, key=lambda row: not row["new"])


def _ground_lost(then: Moment, now: Moment, before: Ground, after: Ground, gaps: list[shapely.Polygon]) -> list[Data]:
    """Ice that was clear and is not."""
    fixed = shapely.union_all([hazard.area for hazard in now.survey.fixed_hazards])
    lost = _carried(before.clear, then, now).difference(after.clear).difference(fixed)
    named = [hazard for hazard in after.hazards if hazard.kind in ("hazard", "crevasse", "vanished")]
    areas, late = [hazard.area for hazard in named] + gaps, {*now.stakes.take(now.overdue).ids}
    kinds = ["overdue" if kind == "vanished" and name in late else kind for kind, name, _ in named]
    tree, kinds = shapely.STRtree([*areas, after.forsaken]), [*kinds, *["gap"] * len(gaps), "vanished"]
    return [
        _extent(piece, now.survey)
        | {"causes": sorted({kinds[row] for row in tree.query(piece, "intersects")}) or ["uncertain"]}
        for piece in _pieces(lost)
    ]


def _are_unheard(moment: Moment) -> np.ndarray:
    """The stakes of which an office has long had no word at all, or whose nearest gateway has fallen quiet."""
    survey, stakes = moment.survey, moment.stakes
    unheard_s = moment.t_s - stakes.t_s
    is_unheard = unheard_s > max(_LONG_LEASES * lease_s(survey.round_s), _LONG_S)
    xy, gateways = moment.last_places[stakes.stake], np.isin(stakes.stake, survey.gateways)
    is_placed = np.isfinite(xy[:, 0])
    if survey.news and (gateways := gateways & is_placed).any():
        is_quiet = (moment.overdue & (unheard_s > period_s(survey.round_s)))[gateways]
        is_unheard[is_placed] |= is_quiet[cKDTree(xy[gateways]).query(xy[is_placed])[1]]
    return is_unheard


def _causes(moment: Moment, ground: Ground) -> dict[str, np.ndarray]:
    """The rows of the stakes that have each cause."""
    stakes, survey = moment.stakes, moment.survey
    rows = {state: stakes.stake[moment.states == STATES.index(state)] for state in ("silent", "lost")}
    rows["lost"] = np.union1d(rows["lost"], moment.unpublished)
    gaps = shapely.MultiPolygon(possible_gaps(ground, survey.range_m))
    rows["gap"] = np.flatnonzero(shapely.intersects_xy(gaps, *moment.last_places.T))
    fill = survey.log_fills.at(moment.t_s)
    rows["full"] = np.flatnonzero(np.isfinite(fill) & (fill >= 1))
    rows["nearly_full"] = np.flatnonzero((fill >= NEARLY_FULL) & (fill < 1))
    row_of, alarms = {name: row for row, name in enumerate(stakes.names)}, standing_alarms(survey.record, moment.t_s)
    rows["vanished"] = stakes.stake[moment.vanished & ~moment.overdue]
    rows["gateway"] = np.intersect1d(rows["vanished"], survey.gateways)
    rows["receiver"] = np.intersect1d(rows["vanished"], np.flatnonzero(survey.gps))
    rows["flat"] = rows["battery"] = np.empty(0, int)
    if drawn := survey.drawn:
        rows["flat"] = np.flatnonzero(drawn.flat_s <= moment.t_s)
        if survey.news:  # a flat stake cannot tell the office so. It fell silent when its last word said that it would
            is_spent = drawn.empty_s < np.minimum(drawn.last.t_s + 2 * DAY_S, moment.t_s + DAY_S)
            rows["flat"] = np.intersect1d(np.flatnonzero(is_spent), rows["vanished"])
        rows["battery"] = _low_rows(moment, drawn)
        rows["vanished"] = np.setdiff1d(rows["vanished"], rows["flat"])
    rows["overdue"] = stakes.stake[moment.overdue & _are_unheard(moment)]
    for kind in ("moved", "speed", "gps", "ranging", "clock", "unproven", "disk"):
        about = {row_of[alarm.about] for alarm in alarms if alarm.kind == kind and alarm.about in row_of}
        rows[kind] = np.array(sorted(about), int)
    return {cause: np.setdiff1d(own, moment.written_off) for cause, own in rows.items()}


def low_batteries(moment: Moment) -> list[str]:
    """The running stakes that need one within `LOW_DAYS`, the soonest first."""
    if not (drawn := moment.survey.drawn):
        return []
    return [moment.stakes.names[row] for row in sorted(_low_rows(moment, drawn), key=drawn.empty_s.__getitem__)]


def _low_rows(moment: Moment, drawn: Drawn) -> np.ndarray:
    return np.intersect1d(np.flatnonzero(drawn.are_low(moment.t_s)), moment.stakes.stake[~moment.vanished])


def _visits(then: Moment, now: Moment, earlier: Ground, ground: Ground) -> list[Data]:
    """By cause; then those with more new stakes first, and then the larger."""
    survey, before, after, xy = now.survey, _causes(then, earlier), _causes(now, ground), now.last_places
    walkable = shapely.MultiPolygon(walkable_ground(ground).tolist())
    visits = []
    for cause in CAUSES:
        own = []
        for rows in _groups(after[cause], xy, _VISIT_RANGES * survey.range_m):
            visit: Data = {"cause": cause, "stakes": [now.stakes.names[row] for row in rows]}
            visit |= {"new": len(np.setdiff1d(rows, before[cause])), "at": None, "nearest_clear": None}
            if np.isfinite(middle := xy[rows].mean(axis=0)).all():
                point = shapely.Point(xy[rows[np.hypot(*(xy[rows] - middle).T).argmin()]])
                visit["at"] = place_of(point, survey)
                if not walkable.is_empty:
                    visit["nearest_clear"] = place_of(
                        shapely.get_point(shapely.shortest_line(point, walkable), 1), survey
                    )
            own.append(visit)
        visits += sorted(own, key=lambda visit: (-visit["new"], -len(visit["stakes"])))
    return visits


def visit_stops(found: Data, moment: Moment) -> list[Stop]:
    """The most urgent first. A visit's stakes may form a long chain, so each stop is for those within one radio range.

    A stake that has several causes gets one stop.
    """
    names, stops = moment.stakes.names, []
    row_of, xy = {name: row for row, name in enumerate(names)}, moment.last_places.copy()
    for visit in found["visits"]:
        rows = np.array([row_of[name] for name in visit["stakes"]])
        while len(rows := rows[np.isfinite(xy[rows, 0])]):
            middle = rows[np.hypot(*(xy[rows] - xy[rows].mean(axis=0)).T).argmin()]
            near = rows[np.hypot(*(xy[rows] - xy[middle]).T) <= moment.survey.range_m]
            name = names[middle] + f" +{len(near) - 1}" * (len(near) > 1)
            stops.append(Stop(name, visit["cause"], (float(xy[middle, 0]), float(xy[middle, 1]))))
            xy[near] = np.nan
    return stops


def with_trip(found: Data, trip: Trip, survey: Survey) -> Data:
    """Each visit that the trip was asked to make says where its way ends, or that none comes near."""
    ends = {(round(each.goal[0], 1), round(each.goal[1], 1)): each.at for each in (*trip.left_out, *trip.stops)}

    def told(visit: Data) -> Data:
        if not (at := visit["at"]) or (goal := (at["x"], at["y"])) not in ends:
            return visit
        return visit | {"trip_ends": ends[goal] and place_of(shapely.Point(ends[goal]), survey)}

    return found | {"visits": list(map(told, found["visits"]))}


def _groups(rows: np.ndarray, xy: np.ndarray, within_m: float) -> list[np.ndarray]:
    """Stakes that were never placed are one group."""
    is_placed = np.isfinite(xy[rows, 0])
    groups = [rows[~is_placed]]
    if is_placed.any():
        tree = cKDTree(xy[rows[is_placed]])
        count, group = connected_components(tree.sparse_distance_matrix(tree, within_m, output_type="coo_matrix"))
        groups += [rows[is_placed][group == number] for number in range(count)]
    return [each for each in groups if len(each)]


def describe_changes(found: Data, start: datetime | None) -> str:
    """Worded for a terminal."""
    lines = [f"From {when_text(found['from_s'], start)} to {when_text(found['t_s'], start)}:", ""]
    for name, texts in briefing_sections(found).items():
        lines += [f"{name * (not number):<12}{text}" for number, text in enumerate(texts)]
    return "\n".join(lines)


def briefing_sections(found: Data, most: int = _SHOWN) -> dict[str, list[str]]:
    """The lines of each part, with at `most` so many of a kind. No hazard is left out."""
    clear = f"{found['clear_km2']['now']:,.2f} km² clear, from {found['clear_km2']['then']:,.2f}"
    crevasses = [*_first(list(map(_crevasse_text, found["crevasses"])), most)]
    crevasses += _first(list(map(_gap_text, found["possible_gaps"])), most)
    late = f"{len(found['late']):,} stakes' reports are only late; their ground reopens when those arrive"
    return {
        "hazards": list(map(hazard_text, found["hazards"])),
        "crevasses": crevasses
        or ["none is new or growing" if found["enough_readings"] else "too few readings to tell"],
        "inspections": list(_first(list(map(_inspection_text, found["inspections"])), most)),
        "ground": [clear, *_first(list(map(_loss_text, found["ground_lost"])), most), *[late] * bool(found["late"])],
        "to visit": list(_visit_lines(found["visits"], most * _NAMED // _SHOWN)) or ["none"],
    }


def _first(lines: list[str], count: int = _SHOWN, indent: str = "") -> Iterator[str]:
    yield from (indent + line for line in lines[:count])
    if len(lines) > count:
        yield f"{indent}and {len(lines) - count:,} more, which `status --json` lists"


def place_text(place: Data) -> str:
    """In a form that `route` takes."""
    if "lat" not in place:
        return f"{place['x']:.0f},{place['y']:.0f}"
    lat, lon = place["lat"], place["lon"]
    return f"{abs(lat):.5f}{'NS'[lat < 0]},{abs(lon):.5f}{'EW'[lon < 0]}"


def _crevasse_text(row: Data) -> str:
    was = "" if row["earlier_opening_m"] is None else f", from {row['earlier_opening_m']:.2f}"
    change = row["change"] + ", suspected" * (row["state"] == "suspected" != row["change"])
    rate = f"{100 * row['rate_m_per_day']:.1f} cm/day" if row["has_rate"] else "its rate is not known"
    remarks = [rate, unmeasured_text(row["unmeasured_s"]), row["includes"] and f"includes {row['includes']}"]
    remarks += [f"OPEN TO ROUTES by inspection {name}" for name in row["opened_by"]]
    return (
        f"{row['id']} ({change}) at {place_text(row['at'])}: opened {row['opening_m']:.2f} m "
        f"({row['opening_low_m']:.2f} to {row['opening_high_m']:.2f}){was}; {'; '.join(filter(None, remarks))}"
    )


def _gap_text(row: Data) -> str:
    where = f"{' (new)' * row['new']} at {place_text(row['at'])}"
    return f"a possible gap{where}: links have grown or torn over {row['hectares']:,.2f} ha; no width is measured"


def _inspection_text(row: Data) -> str:
    if row["ended"]:
        return f"{row['id']} ENDED {row['until']}, so its bars are back: {row['note']!r}"
    lifts = ", ".join(row["lifts"][:_SHOWN]) + ", and more" * (len(row["lifts"]) > _SHOWN)
    overtaken = [f"{each['hectares']:,.2f} ha at {place_text(each['at'])}" for each in row["overtaken"][:_NAMED]]
    again = f"; OVERTAKEN by newer evidence, and closed again: {', '.join(overtaken)}" * bool(overtaken)
    return f"{row['id']} until {row['until']} lifts {lifts or 'nothing'}{again}; {row['note']!r}"


def _loss_text(row: Data) -> str:
    causes = " and ".join(_LOSSES[cause] for cause in row["causes"])
    return f"{row['hectares']:,.2f} ha lost at {place_text(row['at'])}, to {causes}"


def _visit_lines(visits: list[Data], most: int) -> Iterator[str]:
    for cause, words in CAUSES.items():
        if own := [visit for visit in visits if visit["cause"] == cause]:
            stakes, new = sum(len(visit["stakes"]) for visit in own), sum(visit["new"] for visit in own)
            yield f"{words}: {stakes:,} ({new:,} new)"
            yield from _first([_visit_text(each, most) for each in own], most, "  ")


def _visit_text(visit: Data, most: int) -> str:
    names = visit["stakes"]
    text = ", ".join(map(repr, names[:most])) + f" and {len(names) - most:,} more" * (len(names) > most)
    if not (at := visit["at"]):
        return f"{text}: never placed"
    text += f" at {place_text(at)}"
    if "trip_ends" in visit and not visit["trip_ends"]:
        return f"{text}; no way from the base comes near"
    end = visit.get("trip_ends") or visit["nearest_clear"] or at
    if (away_m := math.dist((end["x"], end["y"]), (at["x"], at["y"]))) < 1:
        return text
    if "trip_ends" in visit:
        return f"{text}; from the base, routes end {away_m:,.0f} m short, at {place_text(end)}"
    return f"{text}; {away_m:,.0f} m from any clear ground"  # which may be an island, so no crew is sent to it
