"""Stakes that fell quiet while their neighbours carried on. They may have fallen in."""

from collections.abc import Callable, Mapping, Sequence

import numpy as np
import shapely

from icestake.field.crevasses.drift import ridden
from icestake.field.ground import Hazard
from icestake.field.links.histories import Histories
from icestake.field.places import PAD_M, REGION_SCALE, TIGHT_M, likely_places, longest_axis_m
from icestake.field.shapes import polygons_of
from icestake.field.zones.trail import Trail
from icestake.record.alarms import Standing
from icestake.record.estimates import Estimates
from icestake.stake.clock.logbook import UNKNOWN_DOWNTIME_S
from icestake.stake.ports import DAY_S, DataSheet
from icestake.world.scenario import FieldReadings

GRACE_ROUNDS = 2  # after a storm, stakes are not all heard again in the same round
_QUIET_S, _QUIET_ROUNDS = 3600.0, (2, 8)  # an hour, but within so many rounds; the grace comes on top
_STORM_SHARE = 0.75  # of a stake's neighbours: if so many fell quiet with it, it is inside a storm
_STORM_NEIGHBOURS = 3
_FRINGE_HOPS = 2
_FAR_OFF = 2.0  # in radio ranges
_RADIUS = 0.4  # in radio ranges, like the strip beside a crevasse
_RIM_M = 6.0  # round the place of one that no gap took: the hole or snow bridge that did may be so much wider


def find_vanished(
    stakes: Estimates,
    before: Estimates,
    links: Histories,
    t_s: float,
    round_s: float,
    log: FieldReadings | None = None,
    is_full: np.ndarray | None = None,
    sleep_s: float = 0.0,
) -> np.ndarray:
    """A mask over `stakes`, which are carried to `t_s`. `before` is the survey `GRACE_ROUNDS` earlier.

    With a field `log`, a stake has evidence only as often as it has rows, so a neighbour must have rows since. A row
    that it acknowledged shows that it was heard, even if its few links gave no position.
    A storm silences a whole patch, whose stakes go on running. A stake that stops running is never excused by it.
    A link gets few readings if either end `is_full`, or nearly. That excuses a stake whose ground is closed anyway.
    Where stakes sleep for `sleep_s`, the last evidence of two that fell quiet together may lie so much further apart.
    """
    stop_s, before_s = _quiet_s(round_s) + max(sleep_s - round_s, 0.0), t_s - GRACE_ROUNDS * round_s
    ranged_s, gap_s = (np.inf, 0.0) if log is None else _pace(log, before_s, len(stakes.names))
    apart_s = max(1.5 * gap_s, stop_s)
    heard_s = np.full(len(stakes.names), np.nan)
    heard_s[before.stake] = before_s - before.age_s
    known = links.counts_until(t_s) > 0
    own, peer = np.append(links.a[known], links.b[known]), np.append(links.b[known], links.a[known])
    later_s = heard_s[peer] - heard_s[own]
    last_s = heard_s.copy()
    if log is not None:
        np.maximum.at(last_s, own, np.tile(links.newest_s(t_s)[known], 2))
    ranged_later_s = np.minimum(heard_s, ranged_s)[peer] - last_s[own]
    together = np.abs(later_s) <= apart_s
    outlived, shared = (np.bincount(own[mask], minlength=len(heard_s)) for mask in (ranged_later_s > apart_s, together))
    storm = (shared >= _STORM_NEIGHBOURS) & (shared >= _STORM_SHARE * (shared + outlived))
    for _ in range(_FRINGE_HOPS):
        storm[own[together & storm[peer]]] = True
    unheard_since = t_s - stakes.age_s <= heard_s[stakes.stake] + stop_s
    if is_full is not None:
        is_rationed = np.bincount(own, is_full[own] | is_full[peer], len(heard_s)) > 0
        unheard_since &= stakes.usable | ~is_rationed[stakes.stake]
    return has_stopped(stakes, round_s) | (((outlived > 0) & ~storm)[stakes.stake] & unheard_since)


def _ran_s(stakes: Estimates, round_s: float) -> np.ndarray:
    """Until when each may have run without a further row."""
    return np.fmax(stakes.t_s, stakes.next_s - round_s)


def has_stopped(stakes: Estimates, round_s: float) -> np.ndarray:
    return _ran_s(stakes, round_s) < stakes.t_s.max(initial=0) - _quiet_s(round_s) - GRACE_ROUNDS * round_s


def reported_lost(stakes: Estimates, alarms: Sequence[Standing], round_s: float, range_m: float) -> np.ndarray:
    """Stakes that a neighbour's `lost` alarm names. One with GPS may have fresh evidence and a dead radio.

    A neighbour that is silent, or now stands far off, cannot take its alarm back. So its word counts only while the
    stake is silent too.
    """
    lost = [alarm for alarm in alarms if alarm.kind == "lost"]
    if not lost:
        return np.zeros(len(stakes), bool)
    heard = {*stakes.take(stakes.unheard_s <= _quiet_s(round_s)).ids}
    usable = stakes.take(stakes.usable)
    places = dict(zip(usable.ids, (usable.x + 1j * usable.y).tolist(), strict=True))

    def could_hear(alarm: Standing) -> bool:
        apart_m = abs(places.get(alarm.stake, np.nan) - places.get(alarm.about, np.nan))
        return alarm.stake in heard and not apart_m > _FAR_OFF * range_m

    named = {alarm.about for alarm in lost if could_hear(alarm) or alarm.about not in heard}
    return np.array([name in named for name in stakes.ids], bool)


def vanished_since_s(
    stakes: Estimates,
    vanished: np.ndarray,
    links: Histories,
    alarms: Sequence[Standing],
    t_s: float,
    round_s: float,
    visits_s: Sequence[float],
    was_gone: Callable[[str, float], bool],
) -> dict[str, float]:
    """By id: from when a crew's visit can have seen what became of each `vanished` stake.

    That is its last evidence; or if its receiver runs on, when it was called lost. But a stake that is silent, asleep
    or between two reports stands on long after its last evidence. So it must also have been gone at the visit.
    """
    gone = stakes.take(vanished)
    since_s = dict(zip(gone.ids, (t_s - gone.age_s).tolist(), strict=True))
    for alarm in alarms:
        if alarm.kind == "lost" and alarm.about in since_s:
            since_s[alarm.about] = min(since_s[alarm.about], alarm.t_s)
    stood_s = np.full(len(stakes.names), -np.inf)
    stood_s[stakes.stake] = np.where(has_stopped(stakes, round_s), _ran_s(stakes, round_s), -np.inf)
    if visits_s and since_s:  # readings outlast the estimates of a machine that was lost
        np.maximum.at(stood_s, np.append(links.a, links.b), np.tile(links.newest_s(t_s), 2))
    for name, own_s in zip(gone.ids, stood_s[gone.stake].tolist(), strict=True):
        since_s[name] = max(since_s[name], own_s)
        for visit_s in sorted(each for each in visits_s if each >= since_s[name]):
            if was_gone(name, visit_s):
                break
            since_s[name] = np.nextafter(visit_s, np.inf)
    return since_s


def vanished_hazards(
    stakes: Estimates,
    vanished: np.ndarray,
    links: Histories,
    t_s: float,
    sheet: DataSheet,
    past: Mapping[float, np.ndarray] | None = None,
    held: Mapping[int, shapely.Geometry] | None = None,
    enclosed: Mapping[int, shapely.Geometry] | None = None,
) -> list[Hazard]:
    """The ground around wherever each may be. One that has no place at all gives none.

    Its last ranges mislead once its neighbours are replanted, so its last place also rides on with the ice. `past` has
    every stake's place at rising times, up to `t_s`. `held` has places that are known without those ranges.
    Of the ground that is `enclosed` round a stake, only its place is barred.
    """
    places = dict(held or {})
    places |= likely_places(stakes, np.setdiff1d(np.flatnonzero(vanished), [*places]), links, t_s, sheet)
    rows = np.array([*places], int)
    if len(rows := rows[_has_widened(stakes)[rows]]):
        own = stakes.take(rows)
        velocity = np.column_stack([own.vx, own.vy])
        then = np.column_stack([own.x, own.y]) - velocity * own.age_s[:, None]
        now = ridden(then, velocity * DAY_S, t_s - own.age_s, past or {t_s: np.empty((0, 2))})
        for row, disc in zip(rows.tolist(), shapely.buffer(shapely.points(now), PAD_M, quad_segs=2), strict=True):
            places[row] = disc.union(places[row])
    hazards = []
    for row, place in sorted(places.items()):
        stake, area = stakes.stake[row], place.buffer(_RADIUS * sheet.radio.range_m, quad_segs=3)
        if enclosed and stake in enclosed:
            left, hole = polygons_of(area.difference(enclosed[stake])), place.buffer(_RIM_M, quad_segs=3)
            area = shapely.union_all([hole, *left[shapely.intersects(left, hole)]])
        hazards.append(Hazard("vanished", stakes.names[stake], area))
    return hazards


def held_places(stakes: Estimates, vanished: np.ndarray, trail: Trail) -> dict[int, shapely.Geometry]:
    """By row: where each stands whose region has only grown since, if its old neighbours have kept their pattern."""
    rows, places = np.flatnonzero(vanished & _has_widened(stakes)), dict[int, shapely.Geometry]()
    stops = np.searchsorted(trail.times_s, trail.times_s[-1] - stakes.age_s[rows])
    for stop in np.unique(stops[stops < len(trail.times_s) - 1]).tolist():
        own, back_s = stakes.take(rows[stops == stop]), trail.times_s[-1] - trail.times_s[stop]
        xy = trail.among_neighbours(np.column_stack([own.x - own.vx * back_s, own.y - own.vy * back_s]), stop)
        is_held, radius_m = np.isfinite(xy[:, 0]), np.maximum(_last_reach_m(own) * REGION_SCALE, PAD_M)
        discs = shapely.buffer(shapely.points(xy[is_held]), radius_m[is_held], quad_segs=2)
        places.update(zip(rows[stops == stop][is_held].tolist(), discs, strict=True))
    return places


def _last_reach_m(stakes: Estimates) -> np.ndarray:
    return stakes.reach_m - stakes.growth_m_per_s * stakes.age_s


def _has_widened(stakes: Estimates) -> np.ndarray:
    """Whether each had a place at its last evidence, and has since outgrown the pad round a place."""
    is_known = stakes.age_s < UNKNOWN_DOWNTIME_S  # a stake that has restarted may not know its age
    return is_known & (_last_reach_m(stakes) <= TIGHT_M) & (longest_axis_m(stakes) > PAD_M)


def _pace(log: FieldReadings, t_s: float, stakes: int) -> tuple[np.ndarray, float]:
    """Up to `t_s`: each stake's newest row, and the median time between a pair's rows."""
    times_s, a, b, _ = (column[log.t_s <= t_s] for column in log)
    newest_s = np.full(stakes, -np.inf)
    np.maximum.at(newest_s, np.append(a, b), np.tile(times_s, 2))
    order = np.argsort(pairs := a * stakes + b, kind="stable")
    gaps_s = np.diff(times_s[order])[np.diff(pairs[order]) == 0]
    return newest_s, float(np.median(gaps_s)) if len(gaps_s) else 0.0


def _quiet_s(round_s: float) -> float:
    return float(np.clip(_QUIET_S, *np.multiply(_QUIET_ROUNDS, round_s)))
