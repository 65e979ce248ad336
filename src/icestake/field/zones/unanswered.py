"""The `opening` and `cut` alarms that no stake has taken back. One that went with a disk still counts."""

import math
from collections.abc import Sequence
from functools import partial
from itertools import groupby

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import shapely

from icestake.field.crevasses.detect import places_of
from icestake.field.links.histories import Histories
from icestake.field.links.stepped import Suspects, level_m
from icestake.field.past import Past
from icestake.field.zones.bars import Bar, link_bars
from icestake.field.zones.trail import Trail
from icestake.record.alarms import Standing
from icestake.stake.integrity.gaps.cracks import CLOSED_M
from icestake.stake.ports import DAY_S

_KINDS = pa.array(["opening", "cut"])
_OPENING_DAYS = 30.0  # a slow crack may have opened for so long before its alarm
_APART_ROUNDS = 60  # the estimates between two rounds further apart are not read

_Key = tuple[str, str, str]  # stake, about and kind


class LinkAlarms:
    """The record clears an alarm that a new life does not raise again. A stake has no place in that first wake."""

    def __init__(self, past: Past, round_s: float, range_m: float, gps: np.ndarray) -> None:
        self._record, self._round_s, self._range_m, self._gps = past.record, round_s, range_m, gps
        table = past.record.table("alarms")
        table = table.filter(pc.is_in(table["kind"], _KINDS)).sort_by("t_s")
        self._rows = list(zip(*(column.to_pylist() for column in table.columns), strict=True))
        cleared: dict[float, list[tuple[float, str]]] = {}
        for t_s, stake, _, _, raised in self._rows:
            if not raised:
                cleared.setdefault(math.ceil(t_s / round_s) * round_s, []).append((t_s, stake))
        self._meant: set[tuple[float, str]] = set()
        for day, ends_s in groupby(cleared, lambda end_s: end_s // DAY_S):
            own = {end_s: cleared[end_s] for end_s in ends_s}
            sources = past.mark(max(own)), own, np.flatnonzero(gps).tolist()
            self._meant |= past.kept.value("alarms", day, sources, partial(self._by_placed_stakes, own))

    def _by_placed_stakes(self, cleared: dict[float, list[tuple[float, str]]]) -> set[tuple[float, str]]:
        """Of these times and stakes, which are given by the end of their round."""
        record, ends_s, meant = self._record, np.array([*cleared]), set()
        place = {name: row for row, name in enumerate(record.names)}
        for run_s in np.split(ends_s, np.flatnonzero(np.diff(ends_s) > _APART_ROUNDS * self._round_s) + 1):
            for end_s, stakes in zip(run_s, record.snapshots(run_s, run_s[0] - self._round_s), strict=True):
                has_place = np.isfinite(places_of(stakes, self._range_m)[stakes.stake, 0])
                has_place &= stakes.usable | ~np.isin(stakes.stake, np.flatnonzero(self._gps))  # one fix is rough
                published_s = np.full(len(stakes.names), -np.inf)
                published_s[stakes.stake[has_place]] = stakes.t_s[has_place]
                meant |= {(t_s, stake) for t_s, stake in cleared[end_s] if published_s[place[stake]] >= t_s}
        return meant

    def raised(self, t_s: float) -> list[Standing]:
        """Also those that were taken back."""
        return [Standing(*row[:4]) for row in self._rows if row[4] and row[0] <= t_s]

    def unanswered(self, t_s: float) -> list[Standing]:
        """Either end of a link can answer a forgotten one."""
        raised_s: dict[_Key, float] = {}
        forgotten: set[_Key] = set()
        for at_s, stake, about, kind, raised in self._rows:
            key, mirrored = (stake, about, kind), (about, stake, kind)
            if at_s > t_s:
                break
            if raised:
                raised_s[key] = at_s
                forgotten.discard(key)
            elif (at_s, stake) not in self._meant:
                forgotten.add(key)
            else:
                for each in {key} | ({mirrored} & forgotten):
                    raised_s.pop(each, None)
        return [Standing(at_s, *key) for key, at_s in raised_s.items()]


def raised_s(alarms: Sequence[Standing], links: Histories, names: Sequence[str]) -> np.ndarray:
    """For each link, the newest of these alarms by one end about the other; or minus infinity."""
    place = {name: row for row, name in enumerate(names)}
    newest_s = {
        frozenset((place[alarm.stake], place[alarm.about])): alarm.t_s
        for alarm in sorted(alarms)
        if alarm.stake in place and alarm.about in place
    }
    since_s = np.full(len(links), -np.inf)
    for link in np.flatnonzero(np.isin([links.a, links.b], list(set().union(*newest_s))).all(axis=0)):
        since_s[link] = newest_s.get(frozenset((links.a[link], links.b[link])), -np.inf)
    return since_s


def unread_links(
    alarms: Sequence[Standing], links: Histories, names: Sequence[str], t_s: float
) -> tuple[np.ndarray, np.ndarray]:
    """The ends and times of these alarms whose links have no readings by then. Those reach an office later."""
    place, is_read = {name: row for row, name in enumerate(names)}, links.counts_until(t_s) > 0
    ends = np.sort(np.array([(place[each.stake], place[each.about]) for each in alarms], int).reshape(-1, 2))
    is_new = ~np.isin(ends @ (len(names), 1), links.a[is_read] * len(names) + links.b[is_read])
    return ends[is_new], np.array([each.t_s for each in alarms])[is_new]


def awaited_bars(pairs: np.ndarray, since_s: np.ndarray, trail: Trail, shows_a_gap: bool) -> list[Bar]:
    """Of those of these pairs of stakes that have a time, since when an office has awaited their readings."""
    pairs, since_s = pairs[np.isfinite(since_s)], since_s[np.isfinite(since_s)]
    suspects = Suspects(np.arange(len(pairs)), since_s, since_s)
    bars = link_bars(suspects, Histories.unread(*pairs.T), trail, shapely.Polygon()) if len(pairs) else []
    return [Bar(each.area, each.since_s, shows_a_gap=shows_a_gap) for each in bars]


def opened_links(
    unanswered: Sequence[Standing], standing: Sequence[Standing], links: Histories, names: Sequence[str], t_s: float
) -> Suspects:
    """Under an `opening` alarm. Stakes see gaps that the searches miss. A forgotten one ends when its link is back."""
    since_s, held_s = (
        raised_s([alarm for alarm in alarms if alarm.kind == "opening"], links, names)
        for alarms in (unanswered, standing)
    )
    link = np.flatnonzero(np.isfinite(since_s))
    own, since_s = links.take(link).until(t_s), since_s[link]
    first, stop = own.offsets[:-1], own.offsets[1:]
    earlier_s = np.repeat(since_s, stop - first) - own.t_s

    def rows_by(days: float) -> np.ndarray:
        """One past each link's last reading from so long before its alarm."""
        return first + np.diff(np.append(0, np.cumsum(earlier_s >= days * DAY_S))[own.offsets])

    alarmed = rows_by(0)
    before_m = level_m(own, np.maximum(rows_by(_OPENING_DAYS), np.minimum(first + 1, stop)), first)[0]
    alarmed_m, now_m = level_m(own, alarmed, np.maximum(alarmed - 1, first))[0], level_m(own, stop, alarmed)[0]
    is_back = (np.abs(now_m - before_m) < CLOSED_M) & (np.abs(now_m - alarmed_m) > CLOSED_M)
    return Suspects(link, since_s, since_s).take(np.isfinite(held_s[link]) | ~is_back)
