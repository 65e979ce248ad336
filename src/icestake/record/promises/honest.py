"""honest: the regions hold the truth, in every round and in every group."""

from collections.abc import Iterator

import numpy as np

from icestake.record.containment import covers_box
from icestake.record.estimates import Estimates
from icestake.record.moves import unaware
from icestake.record.run import Run
from icestake.record.scores import EPSILON, Scores
from icestake.record.verdict import Verdict
from icestake.stake.ports import DAY_S, LEAST_GROWTH
from icestake.world.dozing import longest_sleep_s

LEAST_COVERAGE = 0.9
MOST_MISLEADING_SHARE = 0.001
MOST_MISLEADING_ROUNDS = 10
LEAST_GROUP = 30
LAST_ROUNDS = 30
MOST_ELLIPSES = 8


def check_form(run: Run, rows: Estimates, verdict: Verdict) -> None:
    """An estimate that is not one, by the contract, cannot be honest."""
    numbers = rows.age_s + rows.x + rows.y + rows.vx + rows.vy + rows.growth_m_per_s + rows.slack_m
    bad = ~np.isfinite(numbers) | (rows.growth_m_per_s < 0) | (rows.lobes < 1) | (rows.lobes > MOST_ELLIPSES)
    bad |= (rows.slack_m < 0) | (rows.age_s < 0)
    _, _, a, b, _ = rows.ellipses.T
    bad[rows.owner[~np.isfinite(rows.ellipses @ np.ones(5)) | (a < 0) | (b < 0)]] = True
    for row in np.flatnonzero(bad)[: verdict.room("form", int(bad.sum()))]:
        message = (
            f"an estimate needs finite numbers, no negative size, age or growth, and 1 to {MOST_ELLIPSES} ellipses"
        )
        verdict.name("form", run.round_of(rows.t_s[row]), run.ids[rows.stake[row]], message)
    sleep_s = rows.next_s - rows.t_s
    least_growth = LEAST_GROWTH * run.scenario.sheet.terrain.max_speed_m_per_day / DAY_S
    bad = (sleep_s > run.round_s) & (rows.growth_m_per_s < least_growth * (1 - EPSILON))
    if bad.any():
        bad[bad] = ~covers_box(rows.take(bad), run.scenario.box)
    bad |= (sleep_s < 0) | (sleep_s > longest_sleep_s(run.round_s))
    for row in np.flatnonzero(bad)[: verdict.room("sleep", int(bad.sum()))]:
        message = "next_s must be within an hour, and if it is over a round away, growth a tenth of the speed bound"
        verdict.name("sleep", run.round_of(rows.t_s[row]), run.ids[rows.stake[row]], message)


class Honest:
    """Takes the scores of every span, in order."""

    def __init__(self, run: Run) -> None:
        self._run, self._moves = run, unaware(run) if run.has_truth else []
        self._groups = [_Group(run, name, stakes) for name, stakes in _groups(run) if len(stakes) >= LEAST_GROUP]
        self._coverage, self._misleading, self._for_long = Verdict(), Verdict(), Verdict()
        self._moved_and_misleading = 0
        self._running = np.zeros(len(run.ids), int)  # rounds for which each stake has been misleading

    def see(self, first: int, scores: Scores) -> None:
        if not (run := self._run).has_truth:
            return
        coverage, missed = scores.share(scores.covered), scores.counted & ~scores.covered
        for index in np.flatnonzero(coverage < LEAST_COVERAGE - EPSILON).tolist():
            worst = run.ids[np.where(missed[index], scores.error_m[index], -1).argmax()]
            self._coverage.breach("coverage", first + index + 1, worst, f"coverage is {coverage[index]:.2%}, under 90%")
        misleading, rounds = scores.misleading, first + np.arange(len(missed))[:, None]
        for moved, stakes, stops in self._moves:
            excused = misleading[:, stakes] & (moved <= rounds) & (rounds < stops)
            misleading[:, stakes] &= ~excused
            self._moved_and_misleading += int(excused.sum())
        self._see_misleading(first, scores, misleading)
        for group in self._groups:
            group.see(first, scores.counted, missed)

    def finish(self, verdict: Verdict) -> Verdict:
        if not self._run.has_truth:
            verdict.checked = False
            verdict.unchecked.append("some stakes have no true position, so coverage and error cannot be judged")
            return verdict
        for clause in (self._coverage, self._misleading, self._for_long):
            verdict.absorb(clause)
        verdict.figures["moved_and_misleading"] = self._moved_and_misleading
        verdict.figures["groups"] = {group.name: group.finish(verdict) for group in self._groups}
        return verdict

    def _see_misleading(self, first: int, scores: Scores, misleading: np.ndarray) -> None:
        def claim(index: int, stake: int) -> str:
            return f"claims {scores.reach_m[index, stake]:.2f} m and is {scores.error_m[index, stake]:.1f} m off"

        counts, ids = misleading.sum(axis=1), self._run.ids
        allowed = np.maximum(1, np.floor(MOST_MISLEADING_SHARE * scores.counted.sum(axis=1) + EPSILON)).astype(int)
        for index in np.flatnonzero(counts > allowed).tolist():
            worst = int(np.where(misleading[index], scores.error_m[index], -1).argmax())
            message = f"{counts[index]} stakes are misleading, and {allowed[index]} may be; this one "
            self._misleading.breach("misleading", first + index + 1, ids[worst], message + claim(index, worst))
        suspects = np.flatnonzero(misleading.any(axis=0) | (self._running > 0))
        for index, flags in enumerate(misleading[:, suspects] if len(suspects) else ()):
            self._running[suspects] = running = (self._running[suspects] + 1) * flags
            for stake in suspects[running == MOST_MISLEADING_ROUNDS + 1].tolist():
                message = f"misleading for more than {MOST_MISLEADING_ROUNDS} rounds running; it {claim(index, stake)}"
                self._for_long.breach("misleading_for_long", first + index + 1, ids[stake], message)


def _groups(run: Run) -> Iterator[tuple[str, np.ndarray]]:
    members: dict[str, list[int]] = {}
    for row, names in enumerate(run.scenario.stakes.groups):
        for name in set(names):
            members.setdefault(name, []).append(row)
    yield from ((f"group {name}", np.array(members[name])) for name in sorted(members))
    yield from ((incident.name, incident.stakes) for incident in run.incidents)


class _Misses:
    """A group's stake-rounds that are not covered, from round `first` on."""

    def __init__(self, first: int, stakes: int) -> None:
        self.first, self.counted, self.by_stake = first, 0, np.zeros(stakes, np.int64)
        self.most, self.worst_round = 0, first

    def see(self, first: int, counted: np.ndarray, missed: np.ndarray) -> None:
        skipped = max(self.first - first, 0)
        self.counted += int(counted[skipped:].sum())
        self.by_stake += missed[skipped:].sum(axis=0)
        if (by_round := missed[skipped:].sum(axis=1)).max(initial=0) > self.most:
            self.most, self.worst_round = by_round.max(), first + skipped + int(by_round.argmax())


class _Group:
    def __init__(self, run: Run, name: str, stakes: np.ndarray) -> None:
        self.name, self._ids, self._stakes = name, run.ids, stakes
        self._spans = [
            ("coverage", "the whole run", _Misses(0, len(stakes))),
            ("last_coverage", f"the last {LAST_ROUNDS} rounds", _Misses(run.rounds - LAST_ROUNDS, len(stakes))),
        ]

    def see(self, first: int, counted: np.ndarray, missed: np.ndarray) -> None:
        counted, missed = counted[:, self._stakes], missed[:, self._stakes]
        for _, _, misses in self._spans:
            misses.see(first, counted, missed)

    def finish(self, verdict: Verdict) -> dict[str, float]:
        figures: dict[str, float] = {"stakes": len(self._stakes)}
        for key, span, misses in self._spans:
            if not misses.counted:
                continue
            figures[key] = 1 - misses.by_stake.sum() / misses.counted
            if figures[key] < LEAST_COVERAGE - EPSILON:
                worst = self._ids[self._stakes[misses.by_stake.argmax()]]
                message = f"coverage of {self.name} is {figures[key]:.2%} over {span}, under 90%"
                verdict.breach(f"group_{key}", misses.worst_round + 1, worst, message)
        return figures
