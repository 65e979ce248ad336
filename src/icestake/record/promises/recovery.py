"""recovery: after each episode of faults the map returns to what it was."""

from typing import Any

import numpy as np

from icestake.record.promises.honest import LEAST_COVERAGE, LEAST_GROUP
from icestake.record.run import Episode, Run
from icestake.record.scores import EPSILON, STEADY_ROUNDS, Scores, first_steady, rounds_to_reopen
from icestake.record.verdict import Verdict

BEFORE_ROUNDS = 10
WITHIN_ROUNDS = 50
AFTER_ROUNDS = 60
COVERAGE_DROP = 0.03
ERROR_RATIO, ERROR_SLACK_M = 1.1, 0.1
REACH_RATIO = 1.25


def check_recovery(run: Run, scores: Scores) -> Verdict:
    verdict = Verdict()
    episodes: list[dict[str, Any]] = []
    next_starts_s = [episode.start_s for episode in run.episodes[1:]] + [np.inf]
    for episode, next_s in zip(run.episodes, next_starts_s, strict=False):
        calm_until_s = min(next_s, run.rounds * run.round_s)
        label = f"the episode from {episode.start_s:g} s to {episode.end_s:g} s"
        status, rounds = "unchecked", None
        if run.rounds_by(episode.start_s) < BEFORE_ROUNDS:
            verdict.unchecked.append(f"{label} has fewer than {BEFORE_ROUNDS} rounds before it")
        elif run.rounds_by(calm_until_s - episode.end_s) < AFTER_ROUNDS:
            verdict.unchecked.append(f"{label} has fewer than {AFTER_ROUNDS} fault-free rounds after it")
        elif not len(stakes := _eligible(run, episode)):
            verdict.unchecked.append(
                f"{label} has no recorded stake that was planted before it and is free of endless faults"
            )
        else:
            rounds = _rounds_to_recover(run, scores, episode, stakes, calm_until_s, verdict)
            status = "broken" if rounds is None else "recovered"
            if _was_unmapped(run, scores, episode, stakes):
                verdict.unchecked.append(
                    f"{label} came before most stakes were placed, so its limits are too wide to tell"
                )
        episodes.append(
            {
                "start_s": episode.start_s,
                "end_s": episode.end_s,
                "faults": episode.names,
                "stakes": len(episode.stakes),
                "status": status,
                "rounds_to_recover": rounds,
                "rounds_to_reopen": rounds_to_reopen(run, scores, episode),
            }
        )
    verdict.checked = not episodes or any(episode["status"] != "unchecked" for episode in episodes)
    if episodes and verdict.checked and not run.has_truth:
        verdict.unchecked.append("without the truth only reach is judged, not coverage or error")
    verdict.figures["episodes"] = episodes
    return verdict


def _eligible(run: Run, episode: Episode) -> np.ndarray:
    """The stakes planted and on record before the episode, less those that an endless fault has struck by its end."""
    before_s = run.rounds_by(episode.start_s) * run.round_s
    eligible = run.recorded_from_s <= before_s - BEFORE_ROUNDS * run.round_s
    eligible &= run.scenario.stakes.planted_s <= before_s
    for _, fault, stakes, _ in run.incidents:
        if fault.duration_s is None and fault.start_s <= episode.end_s:
            eligible[stakes] = False
    return np.flatnonzero(eligible)


def _was_unmapped(run: Run, scores: Scores, episode: Episode, stakes: np.ndarray) -> bool:
    before = run.rounds_by(episode.start_s)
    was = scores.part(slice(before - BEFORE_ROUNDS, before), stakes)
    return bool(np.nanmean(was.median(was.reach_m)) > run.scenario.hardware.radio.range_m)


def _rounds_to_recover(
    run: Run, scores: Scores, episode: Episode, stakes: np.ndarray, calm_until_s: float, verdict: Verdict
) -> int | None:
    before = run.rounds_by(episode.start_s)
    first = run.rounds_begun(episode.end_s)
    stop = min(run.rounds_by(episode.end_s) + WITHIN_ROUNDS + STEADY_ROUNDS, run.rounds_by(calm_until_s))
    cohorts = {"all stakes": stakes}
    if len(own := np.intersect1d(stakes, episode.stakes)) >= LEAST_GROUP:
        cohorts["the episode's stakes"] = own
    good = np.ones(stop - first, bool)
    last_miss = (-1, "", "")
    for who, rows in cohorts.items():
        was, now = scores.part(slice(before - BEFORE_ROUNDS, before), rows), scores.part(slice(first, stop), rows)
        for what, values, limit, met, blame in _conditions(run, was, now):
            good &= met
            if not met.all() and (index := int(np.flatnonzero(~met)[-1])) > last_miss[0]:
                message = f"{what} of {who} is {values[index]:.3f}, against a limit of {limit:.3f}"
                last_miss = index, run.ids[rows[blame[index].argmax()]], message
    steady = first_steady(good)
    if steady is None:
        index, stake, message = last_miss
        verdict.breach("recovery", first + index + 1, stake, f"no recovery after {episode.end_s:g} s: {message}")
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
