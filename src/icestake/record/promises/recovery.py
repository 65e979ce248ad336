"""recovery: after each episode of faults the map returns to what it was."""

from typing import Any

import numpy as np

from icestake.record.promises.honest import LEAST_COVERAGE, LEAST_GROUP
from icestake.record.run import Episode, FlatBatteries, Run
from icestake.record.scores import EPSILON, MAPPED_SHARE, STEADY_ROUNDS, Excerpt, Scores, first_steady
from icestake.record.verdict import Verdict

BEFORE_ROUNDS = 10
WITHIN_ROUNDS = 50
AFTER_ROUNDS = 60
COVERAGE_DROP = 0.03
ERROR_RATIO, ERROR_SLACK_M = 1.1, 0.1
REACH_RATIO = 1.25
MOST_FLAT_SHARE = 0.1  # of the stakes may go flat after an episode, and the others are still judged


class Recovery:
    """Takes the scores of every span, in order. Each episode is judged as soon as its rounds have gone by."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self._trials = [_Trial(run, episode, _calm_until_s(run, episode)) for episode in run.episodes]
        self._reopenings = [_Reopening(run, episode) for episode in run.episodes]

    def see(self, first: int, scores: Scores) -> None:
        for trial, reopening in zip(self._trials, self._reopenings, strict=True):
            trial.see(first, scores)
            reopening.see(first, scores)

    def finish(self) -> Verdict:
        verdict = Verdict()
        episodes: list[dict[str, Any]] = []
        for episode, trial, reopening in zip(self._run.episodes, self._trials, self._reopenings, strict=True):
            if has_begun := self._run.complete or episode.start_s <= self._run.ran_s:
                verdict.absorb(trial.verdict)
            episodes.append(
                {
                    "start_s": episode.start_s,
                    "end_s": episode.end_s,
                    "has_begun": has_begun,
                    "faults": episode.names,
                    "stakes": len(episode.stakes),
                    "status": trial.status,
                    "rounds_to_recover": trial.rounds,
                    "rounds_to_reopen": reopening.rounds,
                }
            )
        if to_come := sum(not episode["has_begun"] for episode in episodes):
            verdict.unchecked.append(f"episodes after the record's end: {to_come:,}")
        verdict.checked = not episodes or any(episode["status"] != "unchecked" for episode in episodes)
        if episodes and verdict.checked and not self._run.has_truth:
            verdict.unchecked.append("without the truth only reach is judged, not coverage or error")
        verdict.figures["episodes"] = episodes
        return verdict


class _Trial:
    """One episode's rounds before and after."""

    def __init__(self, run: Run, episode: Episode, next_s: float) -> None:
        self._run, self._episode, self.verdict, self.status = run, episode, Verdict(), "unchecked"
        self.rounds: int | None = None
        self._excerpts: list[Excerpt] = []
        calm_until_s, before = min(next_s, run.rounds * run.round_s), run.rounds_by(episode.start_s)
        if before < BEFORE_ROUNDS:
            self._note(f"has fewer than {BEFORE_ROUNDS} rounds before it")
        elif run.rounds_by(calm_until_s - episode.end_s) < AFTER_ROUNDS:
            self._note(f"has fewer than {AFTER_ROUNDS} fault-free rounds after it")
        elif not len(_eligible(run, episode)):
            self._note("has no recorded stake that was planted before it and is free of endless faults")
        else:
            stop = min(run.rounds_by(episode.end_s) + WITHIN_ROUNDS + STEADY_ROUNDS, run.rounds_by(calm_until_s))
            spans = (before - BEFORE_ROUNDS, before), (run.rounds_begun(episode.end_s), stop)
            self._excerpts = [Excerpt(run, *span) for span in spans]

    def see(self, first: int, scores: Scores) -> None:
        for excerpt in self._excerpts:
            excerpt.see(first, scores)
        if self._excerpts and self._excerpts[-1].is_whole:
            run, stakes = self._run, _eligible(self._run, self._episode)
            (before, after), self._excerpts = [excerpt.scores for excerpt in self._excerpts], []
            self.rounds = _rounds_to_recover(run, before, after, self._episode, stakes, self.verdict)
            self.status, was = "broken" if self.rounds is None else "recovered", before.part(stakes=stakes)
            if np.nanmean(was.median(was.reach_m)) > run.scenario.hardware.radio.range_m:
                self._note("came before most stakes were placed, so its limits are too wide to tell")

    def _note(self, why: str) -> None:
        self.verdict.unchecked.append(
            f"the episode from {self._episode.start_s:.10g} s to {self._episode.end_s:.10g} s {why}"
        )


class _Reopening:
    """`rounds` is 0 if an episode's stakes are still usable as it ends. None if none was before, or they never are."""

    def __init__(self, run: Run, episode: Episode) -> None:
        self._run, self._episode = run, episode
        self.rounds: int | None = None
        self._stakes = episode.stakes[:0]  # that were usable before
        self._good = np.zeros(0, bool)  # the last few rounds: whether enough of those were usable

    def see(self, first: int, scores: Scores) -> None:
        run, episode, stop = self._run, self._episode, first + len(scores.counted)
        if first <= (before := run.rounds_by(episode.start_s) - 1) < stop:
            then = scores.part(slice(before - first, before - first + 1), episode.stakes)
            self._stakes = episode.stakes[then.usable[0]]
        if self.rounds is None and len(self._stakes):
            after = scores.part(slice(max(run.rounds_begun(episode.end_s) - 1 - first, 0), None), self._stakes)
            good = np.append(self._good, after.share(after.usable) >= MAPPED_SHARE - EPSILON)
            if (steady := first_steady(good)) is not None:
                self.rounds = run.rounds_begun((stop - len(good) + steady + 1) * run.round_s - episode.end_s)
            self._good = good[-STEADY_ROUNDS:]


def _calm_until_s(run: Run, episode: Episode) -> float:
    """When the next fault starts. Flat batteries end the calm only once they have changed the survey."""
    flat = 0
    for later in (each for each in run.incidents if each.fault.start_s > episode.end_s):
        flat += len(later.stakes)
        if not isinstance(later, FlatBatteries) or flat > MOST_FLAT_SHARE * len(run.ids):
            return later.fault.start_s
    return np.inf


def _eligible(run: Run, episode: Episode) -> np.ndarray:
    """The stakes planted and on record before the episode, less those that an endless fault has struck by its end."""
    before_s = run.rounds_by(episode.start_s) * run.round_s
    eligible = run.recorded_from_s <= before_s - BEFORE_ROUNDS * run.round_s
    eligible &= run.scenario.stakes.planted_s <= before_s
    for each in run.incidents:
        until_s = episode.end_s + isinstance(each, FlatBatteries) * AFTER_ROUNDS * run.round_s
        if each.fault.duration_s is None and each.fault.start_s <= until_s:
            eligible[each.stakes] = False
    return np.flatnonzero(eligible)


def _rounds_to_recover(
    run: Run, before: Scores, after: Scores, episode: Episode, stakes: np.ndarray, verdict: Verdict
) -> int | None:
    first = run.rounds_begun(episode.end_s)
    cohorts = {"all stakes": stakes}
    if len(own := np.intersect1d(stakes, episode.stakes)) >= LEAST_GROUP:
        cohorts["the episode's stakes"] = own
    good = np.ones(len(after.counted), bool)
    last_miss = (-1, "", "")
    for who, rows in cohorts.items():
        was, now = before.part(stakes=rows), after.part(stakes=rows)
        for what, values, limit, met, blame in _conditions(run, was, now):
            good &= met
            if not met.all() and (index := int(np.flatnonzero(~met)[-1])) > last_miss[0]:
                message = f"{what} of {who} is {values[index]:.3f}, against a limit of {limit:.3f}"
                last_miss = index, run.ids[rows[blame[index].argmax()]], message
    steady = first_steady(good)
    if steady is None:
        index, stake, message = last_miss
        verdict.breach("recovery", first + index + 1, stake, f"no recovery after {episode.end_s:.10g} s: {message}")
    return steady


def _conditions(run: Run, was: Scores, now: Scores) -> list[tuple[str, np.ndarray, float, np.ndarray, np.ndarray]]:
    """For each: its name, its value by round, its limit, where it is met, and each stake's part in missing it."""
    reach_m, limit = now.median(now.reach_m), REACH_RATIO * float(np.nanmean(was.median(was.reach_m)))
    conditions = [("median reach", reach_m, limit, reach_m <= limit + EPSILON, now.reach_m)]
    if run.has_truth:
        error_m, usual_m = now.median(now.error_m), float(np.nanmean(was.median(was.error_m)))
        limit = max(ERROR_RATIO * usual_m, usual_m + ERROR_SLACK_M)
        conditions.append(("median error", error_m, limit, error_m <= limit + EPSILON, now.error_m))
        coverage = now.share(now.covered)
        limit = max(LEAST_COVERAGE, float(np.nanmean(was.share(was.covered))) - COVERAGE_DROP)
        conditions.append(("coverage", coverage, limit, coverage >= limit - EPSILON, ~now.covered))
    return conditions
