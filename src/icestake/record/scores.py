"""Every stake's measures at the end of every round, and the figures that follow from them."""

from dataclasses import dataclass, fields

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from icestake.record.estimates import USABLE_REACH_M, Estimates
from icestake.record.run import Run

GRACE_ROUNDS = 2
MISLEADING_ERROR_M = 10.0
MAPPED_SHARE = 0.9
STEADY_ROUNDS = 10
SETTLING_ROUNDS = 50
EPSILON = 1e-9  # keeps a share that is exactly on a limit from failing by rounding


@dataclass(frozen=True)
class Scores:
    """Arrays of (rounds, stakes), in the scenario's order of stakes.

    Error and reach are infinite until a stake publishes. Without the truth, `error_m` and `covered` mean nothing.
    """

    counted: np.ndarray  # planted, and in the folders given
    covered: np.ndarray
    error_m: np.ndarray
    reach_m: np.ndarray

    @staticmethod
    def blank(rounds: int, stakes: int) -> "Scores":
        shape = rounds, stakes
        return Scores(np.zeros(shape, bool), np.zeros(shape, bool), np.full(shape, np.inf), np.full(shape, np.inf))

    @staticmethod
    def joined(parts: "list[Scores]") -> "Scores":
        return Scores(*(np.concatenate([getattr(part, each.name) for part in parts]) for each in fields(Scores)))

    @property
    def usable(self) -> np.ndarray:
        return self.counted & (self.reach_m <= USABLE_REACH_M)

    @property
    def misleading(self) -> np.ndarray:
        return self.usable & (self.error_m > MISLEADING_ERROR_M)

    def part(self, rounds: slice = slice(None), stakes: np.ndarray | slice = slice(None)) -> "Scores":
        return Scores(*(table[rounds][:, stakes] for table in (self.counted, self.covered, self.error_m, self.reach_m)))

    def share(self, flags: np.ndarray) -> np.ndarray:
        """For each round; NaN where no stake counts."""
        with np.errstate(invalid="ignore"):
            return (flags & self.counted).sum(axis=1) / self.counted.sum(axis=1)

    def median(self, values: np.ndarray) -> np.ndarray:
        """For each round; NaN where no stake counts."""
        rows = zip(values, self.counted, strict=True)
        return np.array([np.median(row[counted]) if counted.any() else np.nan for row, counted in rows])

    def score_round(self, run: Run, index: int, t_s: float, newest: Estimates) -> None:
        counted = self.counted[index] = (run.scenario.stakes.planted_s <= t_s) & (run.recorded_from_s <= t_s)
        if len(newest) < len(run.ids):
            self.covered[index] = run.running_s(t_s, run.recorded_from_s) < GRACE_ROUNDS * run.round_s
        now = newest.carried(t_s)
        self.reach_m[index, now.stake] = now.reach_m
        if run.has_truth:
            x, y = run.scenario.ice.positions(t_s, now.stake).T
            self.covered[index, now.stake] = now.covers(x, y)
            self.error_m[index, now.stake] = np.nan_to_num(np.hypot(now.x - x, now.y - y), nan=np.inf, posinf=np.inf)
        self.covered[index] &= counted


class Excerpt:
    """Keeps the scores of the rounds from `first` up to `stop`, as the spans go by."""

    def __init__(self, run: Run, first: int, stop: int) -> None:
        self._first, self._stop, self._parts = first, stop, [Scores.blank(0, len(run.ids))]
        self.is_whole = False

    def see(self, first: int, scores: Scores) -> None:
        stop = first + len(scores.counted)
        if first < self._stop and self._first < stop:  # it is copied, or it would keep its whole span alive
            self._parts.append(Scores.joined([scores.part(slice(max(self._first - first, 0), self._stop - first))]))
        self.is_whole = stop >= self._stop

    @property
    def scores(self) -> Scores:
        return Scores.joined(self._parts)


def round_totals(run: Run, scores: Scores) -> dict[str, np.ndarray]:
    """For each round: counts of stakes, and medians."""
    usable = scores.usable
    flags = {"stakes": scores.counted, "usable": usable, "covered": scores.covered, "open": usable & scores.covered}
    flags |= {"misleading": scores.misleading, "mapped": usable & (run.recorded_from_s == 0)}
    medians = {"median_reach_m": scores.median(scores.reach_m), "median_error_m": scores.median(scores.error_m)}
    return {name: each.sum(axis=1) for name, each in flags.items()} | medians


def first_steady(good: np.ndarray) -> int | None:
    """Where the first 10 good rounds running begin."""
    if len(good) < STEADY_ROUNDS:
        return None
    starts = np.flatnonzero(sliding_window_view(good, STEADY_ROUNDS).all(axis=1))
    return int(starts[0]) if len(starts) else None


def calm_rounds(run: Run) -> int:
    """How many rounds end before the first fault begins."""
    return min(run.rounds, run.rounds_by(run.incidents[0].fault.start_s)) if run.incidents else run.rounds


def settled_round(run: Run) -> int:
    """The last round of the first fault-free stretch that is long enough to settle in, or else of the longest."""
    firsts = [0, *(run.rounds_begun(episode.end_s) for episode in run.episodes)]
    lasts = [*(min(run.rounds_by(episode.start_s), run.rounds) for episode in run.episodes), run.rounds]
    lengths = np.minimum(np.subtract(lasts, firsts), SETTLING_ROUNDS)
    return lasts[lengths.argmax()] if lengths.max() > 0 else run.rounds


def rounds_to_map(run: Run, usable: np.ndarray) -> int | None:
    """Of all stakes, planted yet or not. `usable` counts, by round, those that are on record from the start."""
    recorded = run.recorded_from_s == 0
    mapped = usable[: calm_rounds(run)] >= MAPPED_SHARE * recorded.sum() - EPSILON
    if not len(mapped) or not mapped[-1] or not recorded.any():
        return None
    return int(np.flatnonzero(~mapped).max(initial=-1)) + 2
