"""Judges the handhelds' maps by the stakes that truly stand on the ground which they show as clear."""

from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import numpy as np
import shapely
from scipy.sparse import coo_array
from scipy.sparse.csgraph import shortest_path
from scipy.spatial import KDTree

from icestake.record.ahead_share import Drive
from icestake.record.handhelds import TABLE, handheld_rows, most_held_rounds
from icestake.record.machines import UNKNOWN
from icestake.record.promises.budget import WINDOW_S
from icestake.record.run import Run
from icestake.record.scores import Scores
from icestake.world.guests import nearest_stake
from icestake.world.settings import HandheldTable
from icestake.world.trips import trip_of

MOST_UNSAFE = 1e-3  # of the stake-rounds on a handheld's clear ground
NEWS_ROUNDS, HOPS_A_ROUND, MOST_NEWS_ROUNDS = 2, 2, 15  # that the news of an unusable stake may take to a handheld
NEARBY_M = 500.0
CLEAR_SAMPLES = 6  # the central map is dear to draw, so the clear share is a mean over so many rounds, evenly spread
_COUNTS = (
    "stake_rounds",  # on clear ground, without those that are `awaiting_news`
    "unsafe",  # unusable, or outside their regions
    "unusable",
    "restarted",
    "outside_region",
    "awaiting_news",
    "usable_nearby",
    "usable_nearby_shown",
)


class _Round(NamedTuple):
    """Flags by stake."""

    xy: np.ndarray
    counted: np.ndarray
    covered: np.ndarray
    seeking: np.ndarray  # it has restarted where it stood, and has not been usable since
    usable: np.ndarray
    sound: np.ndarray  # usable or not yet planted, in this round and up to `MOST_NEWS_ROUNDS` before it, oldest first


class ClearGround:
    """Takes the scores of every span, in order."""

    def __init__(self, run: Run) -> None:
        self._run, self._teams = run, {table.id: _Team(run, table) for table in run.scenario.handhelds}
        rows = handheld_rows(run.record.runs if self._teams and run.rounds else [])
        self._rows = (row for row in rows if row["handheld"] in self._teams)
        self._next = next(self._rows, None)
        self._earlier = np.zeros((0, len(run.ids)), bool)  # usable or not yet planted, in the last rounds
        self._seeking = np.zeros(len(run.ids), bool)
        self._usable = self._usable_outside = 0
        self._last: _Round | None = None  # of the span before

    def see(self, first: int, scores: Scores) -> None:
        if not self._teams:
            return
        run, usable = self._run, scores.usable
        is_unplanted = run.scenario.stakes.planted_s > run.ends_s[first : first + len(usable), None]
        seeking, history = self._seek(first, usable), np.vstack([self._earlier, usable | is_unplanted])
        rounds: dict[tuple[int, str], list[dict[str, Any]]] = {}
        while (row := self._next) and (index := run.rounds_by(row["t_s"]) - first) < len(usable):
            self._teams[row["handheld"]].take(row)
            rounds.setdefault((index, row["handheld"]), []).append(row)
            self._next = next(self._rows, None)

        def at_end(index: int) -> _Round:
            recent = history[: len(self._earlier) + index + 1][-MOST_NEWS_ROUNDS - 1 :]
            xy = run.scenario.ice.positions(float(run.ends_s[first + index]))
            return _Round(xy, scores.counted[index], scores.covered[index], seeking[index], usable[index], recent)

        for (index, name), rows in rounds.items() if run.has_truth else ():
            before = None if len(rows) == 1 else at_end(index - 1) if index else self._last
            self._teams[name].judge(rows, before, at_end(index))
        self._last = _Round(*map(np.copy, at_end(len(usable) - 1))) if run.has_truth and len(usable) else self._last
        self._earlier = history[-MOST_NEWS_ROUNDS:].copy()
        self._usable += int(usable.sum())
        self._usable_outside += int((usable & ~scores.covered).sum())

    def finish(self) -> dict[str, Any] | None:
        """None unless the scenario has handhelds. Counts are of stakes in rounds, and need the truth."""
        if not (self._teams and self._run.rounds):
            return None
        for row in (self._next, *self._rows) if self._next else ():
            self._teams[row["handheld"]].take(row)
        each = [team.figures() for team in self._teams.values()]
        total = {name: sum(one[name] for one in each) for name in _COUNTS}
        return total | {
            "safe": all(one["safe"] for one in each),
            "within_budget": all(one["within_budget"] for one in each),
            "unchecked": _unchecked(self._run, each),
            "unjudged": [
                f"{TABLE}/ lacks rows of handheld {team.id!r} that the run wrote; copy the folder again, whole"
                for team, one in zip(self._run.scenario.handhelds, each, strict=True)
                if one["rounds_missing"] > _unwritten_rounds(self._run, team.x, team.y)
            ],
            "worst_unsafe_share": max(one["unsafe"] / max(one["stake_rounds"], 1) for one in each),
            "worst_unusable_share": max(one["unusable"] / max(one["stake_rounds"], 1) for one in each),
            "usable_outside_region_share": self._usable_outside / max(self._usable, 1),
            "each": each,
        }

    def _seek(self, first: int, usable: np.ndarray) -> np.ndarray:
        run, seeking = self._run, np.zeros_like(usable)
        for incident in run.incidents:
            if incident.fault.kind == "crash" and incident.fault.end_s < run.rounds * run.round_s:
                back = run.rounds_by(incident.fault.end_s) - first
                seeking[max(back, 0) : max(back + 2, 0), incident.stakes] = True  # its first wake is in one of the two
        for index in range(len(usable)):
            self._seeking = seeking[index] = (seeking[index] | self._seeking) & ~usable[index]
        return seeking


def clear_shares(run: Run, central: Callable[[list[float]], Iterable[shapely.Geometry]]) -> dict[str, Any]:
    """The share of planted stakes that truly stand on clear ground: of the `central` map, and of each handheld.

    A standing handheld's is of the stakes within `NEARBY_M`, in those of the rounds in which it was on.
    One that drives has its ahead share instead, for which the central map is drawn in as many more rounds.
    """
    scenario = run.scenario
    rounds = np.unique(((np.arange(CLEAR_SAMPLES) + 0.5) * run.rounds / CLEAR_SAMPLES).astype(int)).tolist()
    trips = {table.id: trip_of(table, scenario.map_scale) for table in scenario.handhelds if table.route}
    drawn, driving = {}, []
    for row in handheld_rows(run.record.runs if scenario.handhelds else []):
        if (index := run.rounds_by(row["t_s"])) in rounds and row["handheld"] not in trips:
            drawn[row["handheld"], index] = row["clear"]
        elif index < run.rounds and row["handheld"] in trips and trips[row["handheld"]].is_driving(row["t_s"]):
            driving.append(row)
    middles = ((np.arange(CLEAR_SAMPLES if driving else 0) + 0.5) * len(driving) / CLEAR_SAMPLES).astype(int)
    all_rounds = sorted({*rounds, *(run.rounds_by(driving[each]["t_s"]) for each in middles)})
    drives = {name: Drive(trip, scenario.map_scale) for name, trip in trips.items()}
    whole, nearby = np.zeros(2), {table.id: np.zeros(3) for table in scenario.handhelds}
    times_s = run.ends_s[all_rounds].tolist()
    for index, t_s, clear in zip(all_rounds, times_s, central(times_s), strict=True):
        for drive in drives.values():
            drive.see_central(t_s, clear)
        if index not in rounds:
            continue
        xy = scenario.ice.positions(t_s)[scenario.stakes.planted_s <= t_s]
        is_clear = shapely.contains_xy(clear, *xy.T)
        whole += is_clear.sum(), len(xy)
        for table in scenario.handhelds:
            if shown := drawn.get((table.id, index)):
                near = np.hypot(*(xy - (table.x, table.y)).T) <= NEARBY_M * scenario.map_scale
                is_shown = shapely.contains_xy(shapely.from_wkb(shown), *xy[near].T)
                nearby[table.id] += is_shown.sum(), is_clear[near].sum(), near.sum()
    handhelds = [
        {"id": name, "share": own / stakes, "central": due / stakes}
        for name, (own, due, stakes) in nearby.items()
        if stakes
    ]
    ahead = [
        {"id": name, **figures}
        for name, drive in drives.items()
        if (figures := drive.figures(row for row in driving if row["handheld"] == name))
    ]
    shares = {"central": whole[0] / max(whole[1], 1), "times_s": run.ends_s[rounds].tolist(), "handhelds": handhelds}
    return shares | ({"ahead": ahead} if trips else {})


def _unwritten_rounds(run: Run, x: float, y: float) -> int:
    """The most rounds for which a handheld there may have no row: its host did not run them, or still holds them."""
    host = run.machines.of_stake[nearest_stake(run.scenario, x, y)]
    held = 0 if run.complete else most_held_rounds(run.rounds)
    if host != UNKNOWN and not run.machines.lives:
        return held
    unwritten = run.rounds
    for life in (each for each in run.machines.lives if each.host == host):
        stop = run.rounds_by(min(life.counted_s, run.rounds * run.round_s))
        unwritten -= max(stop - run.rounds_begun(life.first_s) - life.skipped_rounds - 1, 0)  # it may end in a round
    return held + max(unwritten, 0)


def _unchecked(run: Run, each: list[dict[str, Any]]) -> list[str]:
    unchecked = [
        f"handheld {one['id']!r} has no row in {one['rounds_missing']:,} of its rounds"
        for one in each
        if one["rounds_missing"]
    ]
    return unchecked if run.has_truth else [*unchecked, "without the truth, the handhelds' ground cannot be judged"]


def news_rounds(xy: np.ndarray, place: tuple[float, float], range_m: float) -> np.ndarray:
    """For each stake, by its fewest hops to a handheld at `place`. Links go by level distance, whatever the faults."""
    radios = np.vstack([xy, place])
    a, b = KDTree(radios).query_pairs(range_m, output_type="ndarray").T
    links = coo_array((np.ones(len(a)), (a, b)), shape=(len(radios),) * 2).tocsr()
    hops = shortest_path(links, directed=False, unweighted=True, indices=len(xy))[:-1]
    return np.minimum(NEWS_ROUNDS + np.floor(hops / HOPS_A_ROUND), MOST_NEWS_ROUNDS)


def _unusable_rounds(usable: np.ndarray, stakes: np.ndarray) -> np.ndarray:
    """For how many rounds, up to the last, each has been unusable. Infinite if it was not usable just before them."""
    recent = usable[::-1, stakes]
    return np.where(recent.any(axis=0), recent.argmax(axis=0), np.inf)


class _Team:
    def __init__(self, run: Run, table: HandheldTable) -> None:
        self._run, self._table, self._counts = run, table, np.zeros(len(_COUNTS), np.int64)
        self._trip = trip_of(table, run.scenario.map_scale)
        self._times_s, self._spent = list[float](), [0]
        self._drawn, self._clear = b"", shapely.MultiPolygon()

    def take(self, row: dict[str, Any]) -> None:
        self._times_s.append(row["t_s"])
        self._spent.append(row["bytes"])

    def judge(self, rows: list[dict[str, Any]], before: _Round | None, now: _Round) -> None:
        """A stake counts once if any of a round's rows shows it. The last is judged by the round's end.

        The others lie between two ends, so one is at fault for a stake only if it would be at both.
        """
        on_it, is_news, is_unsafe = np.zeros((3, len(now.xy)), bool)
        for row in rows:
            shown, late, faulty = self._shown(row, now)
            if row is not rows[-1] and faulty.any():
                is_since = faulty & ~self._shown(row, before)[2] if before else faulty
                shown, late, faulty = shown & ~is_since, late | is_since, faulty & ~is_since
            on_it, is_news, is_unsafe = on_it | shown, is_news | late, is_unsafe | faulty
        place, near_m = self._trip.place(rows[-1]["t_s"]), NEARBY_M * self._run.scenario.map_scale
        nearby = now.usable & (np.hypot(*(now.xy - place).T) <= near_m)
        faults = is_unsafe, on_it & ~now.usable, on_it & now.seeking, on_it & ~now.covered
        self._counts += [each.sum() for each in (on_it, *faults, is_news & ~on_it, nearby, nearby & on_it)]

    def _shown(self, row: dict[str, Any], then: _Round) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Flags by stake: it counts as on the row's clear ground; it is left out for its news; it is unsafe there."""
        if row["clear"] != self._drawn:
            self._drawn, self._clear = row["clear"], shapely.from_wkb(row["clear"])
            shapely.prepare(self._clear)
        shown, is_news = shapely.contains_xy(self._clear, *then.xy.T) & then.counted, np.zeros(len(then.xy), bool)
        unusable_rounds = _unusable_rounds(then.sound, stakes := np.flatnonzero(shown))
        is_late = (unusable_rounds > 0) & then.covered[stakes]
        if (is_late & (unusable_rounds > NEWS_ROUNDS)).any():
            place = self._trip.place(row["t_s"])
            is_late &= unusable_rounds <= news_rounds(then.xy, place, self._run.scenario.map_range_m)[stakes]
        is_news[stakes] = is_late
        shown &= ~is_news
        return shown, is_news, shown & ~(then.usable & then.covered)

    def figures(self) -> dict[str, Any]:
        run, t_s, spent = self._run, np.array(self._times_s), np.cumsum(self._spent)
        peak = (spent[1:] - spent[np.searchsorted(t_s, t_s - WINDOW_S, side="right")]).max(initial=0)
        figures = dict(zip(_COUNTS, self._counts.tolist(), strict=True))
        due = np.arange(run.rounds_begun(self._table.at_s), run.rounds)
        return {
            "id": self._table.id,
            **figures,
            "rounds": len(np.unique(t_s // run.round_s)),
            "rounds_missing": len(np.setdiff1d(due, t_s // run.round_s)),
            "peak_bytes_per_hour": int(peak),
            "safe": figures["unsafe"] <= MOST_UNSAFE * figures["stake_rounds"],
            "within_budget": bool(peak <= run.scenario.hardware.radio.budget_bytes_per_hour),
        }
