"""honest: the regions hold the truth, in every round and in every group."""

from collections.abc import Iterator

import numpy as np

from icestake.record.estimates import Estimates
from icestake.record.moves import unaware
from icestake.record.run import Run
from icestake.record.scores import EPSILON, Scores
from icestake.record.verdict import Verdict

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
    bad |= rows.slack_m < 0
    _, _, a, b, _ = rows.ellipses.T
    bad[rows.owner[~np.isfinite(rows.ellipses @ np.ones(5)) | (a < 0) | (b < 0)]] = True
    for row in np.flatnonzero(bad)[: verdict.room("form", int(bad.sum()))]:
        message = f"an estimate needs finite numbers, no negative size or growth, and 1 to {MOST_ELLIPSES} ellipses"
        verdict.name("form", run.round_of(rows.t_s[row]), run.ids[rows.stake[row]], message)


def check_honest(run: Run, scores: Scores, verdict: Verdict) -> Verdict:
    if not run.has_truth:
        verdict.checked = False
        verdict.unchecked.append("some stakes have no true position, so coverage and error cannot be judged")
        return verdict
    coverage = scores.share(scores.covered)
    for index in np.flatnonzero(coverage < LEAST_COVERAGE - EPSILON).tolist():
        worst = np.where(scores.counted[index] & ~scores.covered[index], scores.error_m[index], -1).argmax()
        verdict.breach("coverage", index + 1, run.ids[worst], f"coverage is {coverage[index]:.2%}, under 90%")
    misleading, excused = scores.misleading, unaware(run)
    verdict.figures["moved_and_misleading"] = int((misleading & excused).sum())
    _check_misleading(run, scores, misleading & ~excused, verdict)
    verdict.figures["groups"] = {
        name: _check_group(run, scores, name, stakes, verdict)
        for name, stakes in _groups(run)
        if len(stakes) >= LEAST_GROUP
    }
    return verdict


def _check_misleading(run: Run, scores: Scores, misleading: np.ndarray, verdict: Verdict) -> None:
    def claim(index: int, stake: int) -> str:
        return f"claims {scores.reach_m[index, stake]:.2f} m and is {scores.error_m[index, stake]:.1f} m off"

    counts = misleading.sum(axis=1)
    allowed = np.maximum(1, np.floor(MOST_MISLEADING_SHARE * scores.counted.sum(axis=1) + EPSILON)).astype(int)
    for index in np.flatnonzero(counts > allowed).tolist():
        worst = int(np.where(misleading[index], scores.error_m[index], -1).argmax())
        message = f"{counts[index]} stakes are misleading, and {allowed[index]} may be; this one {claim(index, worst)}"
        verdict.breach("misleading", index + 1, run.ids[worst], message)
    suspects = np.flatnonzero(misleading.sum(axis=0) > MOST_MISLEADING_ROUNDS)
    running = np.zeros(len(suspects), int)
    for index, flags in enumerate(misleading[:, suspects]):
        running = (running + 1) * flags
        for stake in suspects[running == MOST_MISLEADING_ROUNDS + 1].tolist():
            message = f"misleading for more than {MOST_MISLEADING_ROUNDS} rounds running; it {claim(index, stake)}"
            verdict.breach("misleading_for_long", index + 1, run.ids[stake], message)


def _groups(run: Run) -> Iterator[tuple[str, np.ndarray]]:
    members: dict[str, list[int]] = {}
    for row, names in enumerate(run.scenario.stakes.groups):
        for name in set(names):
            members.setdefault(name, []).append(row)
    yield from ((f"group {name}", np.array(members[name])) for name in sorted(members))
    yield from ((incident.name, incident.stakes) for incident in run.incidents)


def _check_group(run: Run, scores: Scores, name: str, stakes: np.ndarray, verdict: Verdict) -> dict[str, float]:
    figures: dict[str, float] = {"stakes": len(stakes)}
    for key, span, first in (
        ("coverage", "the whole run", 0),
        ("last_coverage", f"the last {LAST_ROUNDS} rounds", max(0, run.rounds - LAST_ROUNDS)),
    ):
        counted = scores.counted[first:, stakes]
        missed = counted & ~scores.covered[first:, stakes]
        if not counted.any():
            continue
        figures[key] = 1 - missed.sum() / counted.sum()
        if figures[key] < LEAST_COVERAGE - EPSILON:
            worst_round, worst = first + missed.sum(axis=1).argmax(), stakes[missed.sum(axis=0).argmax()]
            message = f"coverage of {name} is {figures[key]:.2%} over {span}, under 90%"
            verdict.breach(f"group_{key}", worst_round + 1, run.ids[worst], message)
    return figures
