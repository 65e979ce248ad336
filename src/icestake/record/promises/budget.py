"""budget: no stake sends more than its allowance in any sliding hour."""

import math
from typing import NamedTuple

import numpy as np

from icestake.record.attendance import Attendance
from icestake.record.estimates import Estimates
from icestake.record.run import Run
from icestake.record.verdict import Verdict
from icestake.world.draws import stake_keys
from icestake.world.schedule import is_wake

WINDOW_S = 3600.0
MUTE_ROUNDS = 10  # a stake sends something in this many rounds, if its budget has paid for two whole frames
_TICK_S = 1e-6
_STAKES_PER_BLOCK = 4096  # keeps the sort small, and stake and time within one 64-bit key for 70 years


class Traffic(NamedTuple):
    t_s: np.ndarray
    stake: np.ndarray
    size_bytes: np.ndarray


class Sent(NamedTuple):
    """What the traffic of some rounds comes to."""

    by_round: np.ndarray  # bytes
    rows: np.ndarray  # by stake, as are ...
    exchanges: np.ndarray  # ... those that it began
    peak_bytes: int  # of any stake in an hour
    overruns: dict[int, tuple[float, int]]  # by stake: when it first passed its budget, and with how many bytes

    @staticmethod
    def nothing(run: Run) -> "Sent":
        return Sent(np.zeros(0, np.int64), np.zeros(len(run.ids), np.int64), np.zeros(len(run.ids), np.int64), 0, {})

    def followed_by(self, later: "Sent") -> "Sent":
        counts = np.append(self.by_round, later.by_round), self.rows + later.rows, self.exchanges + later.exchanges
        return Sent(*counts, max(self.peak_bytes, later.peak_bytes), later.overruns | self.overruns)


def read_traffic(run: Run, since_s: float = -math.inf, until_s: float = math.inf) -> Traffic:
    parts: list[tuple[np.ndarray, ...]] = [(np.empty(0), np.empty(0, np.int32), np.empty(0, np.int32))]
    for rows in run.record.batches("traffic", since_s, until_s):
        t_s, stakes = rows["t_s"].to_numpy(), run.rows_of(rows["stake"]).astype(np.int32)
        within = (since_s <= t_s) & (t_s <= until_s)
        parts.append((t_s[within], stakes[within], rows["bytes"].to_numpy()[within].astype(np.int32)))
    return Traffic(*map(np.concatenate, zip(*parts, strict=True)))


def sent_in(run: Run, rounds: range, wakes: np.ndarray) -> Sent:
    """The first rounds have whatever is earlier too, and the last whatever is later."""
    first, stop = rounds.start or -math.inf, rounds.stop if rounds.stop < run.rounds else math.inf
    traffic = read_traffic(run, first * run.round_s - WINDOW_S - 1, stop * run.round_s + 1)
    index = np.maximum(traffic.t_s // run.round_s, 0).astype(np.int64)
    is_own = (first <= index) & (index < stop)
    own = Traffic(*(column[is_own] for column in traffic))
    by_round = np.bincount(index[is_own] - rounds.start, own.size_bytes, len(rounds))[: len(rounds)]
    counts = by_round.astype(np.int64), np.bincount(own.stake, minlength=len(run.ids)), exchanges_begun(run, own, wakes)
    return Sent(*counts, *_worst_hours(run, traffic, is_own))


def wakes_of(rows: Estimates) -> np.ndarray:
    """Each row's stake and time, as one number."""
    return rows.stake + 1j * rows.t_s


def exchanges_begun(run: Run, traffic: Traffic, wakes: np.ndarray | tuple[()] = ()) -> np.ndarray:
    """By stake. An answer may have a question's size, but only a question bears the time of its stake's own wake.

    That is the instant in its slot, or one of its own choosing, and then among `wakes`.
    """
    ranging = run.scenario.hardware.ranging
    t_s, stakes, _ = (column[traffic.size_bytes == ranging.question_bytes] for column in traffic)
    if ranging.answer_bytes == ranging.question_bytes > 0:
        is_asked = is_wake(stake_keys(run.scenario.seed, run.scenario.addresses)[stakes], t_s, run.round_s)
        known, others = np.sort(np.append(wakes, np.inf)), (stakes + 1j * t_s)[~is_asked]
        is_asked[~is_asked] = known.take(known.searchsorted(others), mode="clip") == others  # `np.isin` is far slower
        stakes = stakes[is_asked]
    return np.bincount(stakes, minlength=len(run.ids))


def _worst_hours(run: Run, traffic: Traffic, is_own: np.ndarray) -> tuple[int, dict[int, tuple[float, int]]]:
    """Of the hours that end with one of these rows. Frames exactly an hour apart never share one."""
    budget, peak, overruns = run.scenario.hardware.radio.budget_bytes_per_hour, 0, {}
    blocks = traffic.stake // _STAKES_PER_BLOCK
    for block in np.flatnonzero(np.bincount(blocks)):
        t_s, stake, size_bytes, ends_one = (column[blocks == block] for column in (*traffic, is_own))
        ticks, window = np.round((t_s - np.floor(t_s.min())) / _TICK_S).astype(np.int64), round(WINDOW_S / _TICK_S)
        keys = (stake % _STAKES_PER_BLOCK).astype(np.int64) * (ticks.max() + window + 1) + ticks
        order = np.argsort(keys, kind="stable")
        keys, total = keys[order], np.concatenate([[0], np.cumsum(size_bytes[order], dtype=np.int64)])
        in_hour = (total[1:] - total[np.searchsorted(keys, keys - window, side="right")]) * ends_one[order]
        peak = max(peak, int(in_hour.max()))
        over = np.flatnonzero(in_hour > budget)
        for place in over[np.unique(stake[order[over]], return_index=True)[1]]:
            overruns[int(stake[order[place]])] = float(t_s[order[place]]), int(in_hour[place])
    return peak, overruns


def check_budget(run: Run, sent: Sent, attendance: Attendance) -> Verdict:
    verdict, budget = Verdict(), run.scenario.hardware.radio.budget_bytes_per_hour
    for stake, (t_s, in_hour) in sorted(sent.overruns.items()):
        message = f"sent {in_hour:,} bytes in the hour up to {t_s:.1f} s; the budget is {budget:,}"
        verdict.breach("budget", run.round_of(t_s), run.ids[stake], message)
    verdict.figures = {"budget_bytes_per_hour": budget, "peak_bytes_per_hour": sent.peak_bytes}
    _check_logged(run, sent, attendance, verdict)
    return verdict


def _check_logged(run: Run, sent: Sent, attendance: Attendance, verdict: Verdict) -> None:
    """Without its traffic, a stake would keep any budget."""
    radio = run.scenario.hardware.radio
    rounds = attendance.rounds_published
    is_mute = (sent.rows == 0) & (rounds > 0)
    paid_bytes = rounds * run.round_s / WINDOW_S * radio.budget_bytes_per_hour
    is_due = (rounds >= MUTE_ROUNDS) & (paid_bytes >= 2 * radio.max_frame_bytes)
    stakes = np.flatnonzero(is_mute & is_due)
    for stake in stakes[: verdict.room("unlogged", len(stakes))]:
        message = f"ran for {rounds[stake]:,} rounds, and none of its traffic is in the record"
        verdict.name("unlogged", run.rounds, run.ids[stake], message)
    if count := int((is_mute & ~is_due).sum()):
        verdict.unchecked.append(f"{count:,} stakes have no traffic in the record, in the short time that they ran")
