"""The contract's measures, and the two promises that follow from them: honest and recovery."""

from typing import Any, NamedTuple

import numpy as np

from benchmarks.audit.findings import Findings
from benchmarks.audit.record import Record, inside
from benchmarks.audit.truth import DOWN, Fault, Truth


class Scores(NamedTuple):
    """Arrays of (rounds, stakes)."""

    planted: np.ndarray
    covered: np.ndarray
    error_m: np.ndarray
    reach_m: np.ndarray

    def coverage(self, stakes: Any = True) -> np.ndarray:
        return (self.covered & self.planted & stakes).sum(axis=1) / np.maximum((self.planted & stakes).sum(axis=1), 1)

    def median(self, values: np.ndarray, stakes: Any = True) -> np.ndarray:
        pairs = zip(values, self.planted & stakes, strict=True)
        return np.array([np.median(row[counted]) if counted.any() else np.nan for row, counted in pairs])


def score(record: Record) -> Scores:
    truth, column = record.truth, record.columns
    shape, everyone = (truth.rounds, len(truth.ids)), np.arange(len(truth.ids))
    planted = np.maximum(truth.planted_s, record.lost_until_s) <= truth.ends_s[:, None]
    scores = Scores(planted, np.zeros(shape, bool), np.full(shape, np.inf), np.full(shape, np.inf))
    newest = np.full(shape, -1)
    np.maximum.at(newest, (np.searchsorted(truth.ends_s, record.t_s), record.stake), np.arange(len(record.t_s)))
    for index, (end_s, rows) in enumerate(zip(truth.ends_s, np.maximum.accumulate(newest), strict=True)):
        if (rows < 0).any():
            scores.covered[index] = truth.running_s(end_s, record.lost_until_s) < 2 * truth.round_s
        stakes, rows = everyone[rows >= 0], rows[rows >= 0]
        regions, true, dt = record.regions(rows, end_s), truth.positions(end_s)[stakes], end_s - record.t_s[rows]
        x, y = column["x"][rows] + column["vx"][rows] * dt, column["y"][rows] + column["vy"][rows] * dt
        scores.covered[index, stakes] = inside(regions, true[:, :1], true[:, 1:2])[:, 0]
        scores.error_m[index, stakes] = np.hypot(x - true[:, 0], y - true[:, 1])
        to_centres_m = np.hypot(regions[..., 0] - x[:, None], regions[..., 1] - y[:, None])
        scores.reach_m[index, stakes] = (to_centres_m + regions[..., 2:4].max(axis=2)).max(axis=1)
    return scores


def excused(truth: Truth) -> np.ndarray:
    """The (rounds, stakes) in which a moved stake is left out of the limits on misleading."""
    out, everyone = np.zeros((truth.rounds, len(truth.ids)), bool), np.arange(len(truth.ids))
    for move in truth.of_kind("move"):
        back_s = np.full(len(everyone), float(move.end_s))  # it restarts only once no other fault holds it down
        for other in sorted(truth.of_kind(*DOWN), key=lambda fault: fault.start_s):
            back_s[other.stakes & (other.start_s <= back_s) & (back_s < other.end_s)] = other.end_s
        ends_s = truth.ends_s[:, None]
        out |= move.stakes & (move.start_s <= ends_s) & (ends_s <= back_s + 2 * truth.round_s)
    for slip in truth.of_kind("slip"):
        moved, ranged = everyone[slip.stakes], np.zeros(slip.stakes.sum(), int)
        for index in np.flatnonzero(slip.start_s <= truth.ends_s):
            end_s = truth.ends_s[index]
            can = ~truth.struck(("ranging_outage",), everyone, end_s - truth.round_s, end_s)
            ranged += can[moved] & (truth.linked(moved[:, None], everyone, end_s) & can).any(axis=1)
            out[index, moved] |= ranged <= 30
    return out


def check_honest(truth: Truth, scores: Scores, found: Findings) -> None:
    coverage, counts = scores.coverage(), scores.planted.sum(axis=1)
    found.add_where("honest.coverage", (coverage < 0.9) & (counts > 0), lambda i: f"round {i + 1}: {coverage[i]:.1%}")
    misleads = (scores.reach_m <= 5) & (scores.error_m > 10)
    found.figures["misleading stake-rounds excused by a move"] = int((misleads & (free := excused(truth))).sum())
    misleading, running, longest = (misleads & ~free).sum(axis=1), *np.zeros((2, len(truth.ids)), int)
    for row in misleads & ~free:
        longest = np.maximum(longest, running := (running + 1) * row)
    found.add_where("honest.for_long", longest > 10, lambda i: f"stake {truth.ids[i][:40]!r}: {longest[i]} rounds")
    too_many = misleading > np.maximum(1, counts / 1000)
    found.add_where("honest.misleading", too_many, lambda i: f"round {i + 1}: {misleading[i]} stakes")
    selections = {f"the {fault.kind} at {fault.start_s:.0f} s": fault.stakes for fault in truth.faults}
    for name, stakes in (truth.groups | selections).items():
        for span, rounds in (("the run", slice(None)), ("the last 30 rounds", slice(-30, None))):
            counted = (scores.planted & stakes)[rounds]
            if stakes.sum() >= 30 and counted.any() and (share := scores.covered[rounds][counted].mean()) < 0.9:
                found.add("honest.group", f"{name}: {share:.1%} over {span}")
    found.figures["worst coverage"] = round(float(coverage[counts > 0].min()), 4)
    found.figures["most misleading stakes"] = int(misleading.max())


def check_returns(truth: Truth, scores: Scores, found: Findings) -> None:
    """A stake that lost its disk claims nothing too early: its first 10 usable rounds are judged by themselves."""
    usable, first = scores.planted & (scores.reach_m <= 5) & ~excused(truth), np.zeros_like(scores.planted)
    for fault in truth.faults:
        if fault.loses_disk:
            since = usable & np.outer(fault.end_s + truth.round_s < truth.ends_s, fault.stakes)
            first |= since & (since.cumsum(axis=0) <= 10)
    for index, stake in np.argwhere(first & (scores.error_m > 10)):
        found.add("return.misleading", f"stake {truth.ids[stake][:40]!r} in round {index + 1}")
    covered, count = int(scores.covered[first].sum()), int(first.sum())
    found.figures["first usable rounds after a lost disk"] = f"{covered} of {count} covered"
    if count >= 300 and covered < 0.9 * count:
        found.add("return.coverage", f"{covered} of {count}")


def episodes(truth: Truth) -> list[tuple[float, float, np.ndarray]]:
    """Those of faults, and those with flat batteries in them."""
    real = _joined(truth, [fault for fault in truth.faults if "flat" not in fault.table])
    flat_s = [fault.start_s for fault in truth.faults if "flat" in fault.table]
    flat = [each for each in _joined(truth, truth.faults) if any(each[0] <= t_s <= each[1] for t_s in flat_s)]
    return sorted(real + flat, key=lambda each: each[0])


def _joined(truth: Truth, faults: list[Fault]) -> list[tuple[float, float, np.ndarray]]:
    joined: list[tuple[float, float, np.ndarray]] = []
    for fault in sorted(faults, key=lambda fault: fault.start_s):
        end_s = fault.start_s if fault.is_endless else fault.end_s
        if joined and fault.start_s <= joined[-1][1] + 10 * truth.round_s:
            joined[-1] = joined[-1][0], max(joined[-1][1], end_s), joined[-1][2] | fault.stakes
        else:
            joined.append((fault.start_s, end_s, fault.stakes))
    return joined


def spared(truth: Truth, t_s: float) -> np.ndarray:
    """The stakes that no endless fault has struck by then."""
    struck = [fault.stakes for fault in truth.faults if fault.is_endless and fault.start_s <= t_s]
    return ~np.any([np.zeros(len(truth.ids), bool), *struck], axis=0)


def ten_running(good: np.ndarray) -> np.ndarray:
    """Whether each round begins 10 good ones."""
    return np.array([good[index : index + 10].sum() == 10 for index in range(len(good))])


def check_recovery(record: Record, scores: Scores, found: Findings) -> list[str]:
    truth, statuses = record.truth, []
    every = episodes(truth)
    flat = [fault for fault in truth.faults if "flat" in fault.table]
    real_starts_s = {fault.start_s for fault in truth.faults if "flat" not in fault.table}
    for start_s, end_s, own in every:
        later = sorted((each.start_s, each.stakes.sum()) for each in flat if each.start_s > end_s)
        shares = np.cumsum([count for _, count in later]) / len(truth.ids)
        ending = [t_s for (t_s, _), share in zip(later, shares, strict=True) if share > 0.1]
        next_s = min([np.inf, *ending, *(t_s for t_s in real_starts_s if t_s > end_s)])
        before = np.flatnonzero(truth.ends_s <= start_s)[-10:]
        if len(before) < 10 or min(next_s, truth.ends_s[-1]) - end_s < 60 * truth.round_s:
            statuses.append("unchecked")
            continue
        eligible = (
            (truth.planted_s <= start_s) & (record.lost_until_s <= truth.ends_s[before[0]]) & spared(truth, end_s)
        )
        for fault in (each for each in flat if each.start_s <= end_s + 60 * truth.round_s):
            eligible &= ~fault.stakes
        good, last = np.ones(truth.rounds, bool), []
        for stakes in (eligible, *[eligible & own] * bool((eligible & own).sum() >= 30)):
            coverage = scores.coverage(stakes)
            error_m, reach_m = scores.median(scores.error_m, stakes), scores.median(scores.reach_m, stakes)
            good &= coverage >= max(0.9, coverage[before].mean() - 0.03)
            good &= error_m <= max(1.1 * error_m[before].mean(), error_m[before].mean() + 0.1)
            good &= reach_m <= 1.25 * reach_m[before].mean()
            late = np.searchsorted(truth.ends_s, end_s) + 50
            last += [f"{v[before].mean():.3f} -> {v[late]:.3f}" for v in (coverage, error_m, reach_m)]
        in_time = (truth.ends_s > end_s) & (truth.ends_s - truth.round_s <= end_s + 50 * truth.round_s)
        statuses.append("recovered" if (ten_running(good) & in_time).any() else "broken")
        if statuses[-1] == "broken":
            found.add("recovery.recovery", f"after {end_s:.0f} s; coverage, error, reach before -> 50 after: {last}")
    found.figures["episodes"] = statuses
    return statuses


def measures(record: Record, scores: Scores) -> dict[str, Any]:
    truth, usable = record.truth, scores.planted & (scores.reach_m <= 5)
    calm = truth.ends_s <= min((fault.start_s for fault in truth.faults), default=np.inf)
    mapped = usable[calm][:, record.lost_until_s == 0].mean(axis=1) >= 0.9
    reopened = []
    for start_s, end_s, own in episodes(truth):
        own = own & usable[truth.ends_s <= start_s][-1:].any(axis=0)
        steady = ten_running(usable[:, own].sum(axis=1) >= 0.9 * own.sum()) & (truth.ends_s >= end_s) & own.any()
        reopened.append(int(np.ceil((truth.ends_s[steady][0] - end_s) / truth.round_s)) if steady.any() else None)
    return {
        "open_share": float((usable & scores.covered).sum() / scores.planted.sum()),
        "rounds_to_map": next((index + 1 for index in range(len(mapped)) if mapped[index:].all()), None),
        "rounds_to_reopen": reopened,
    }
