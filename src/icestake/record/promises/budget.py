"""budget: no stake sends more than its allowance in any sliding hour."""

from typing import NamedTuple

import numpy as np

from icestake.record.attendance import Attendance
from icestake.record.run import Run
from icestake.record.verdict import Verdict

WINDOW_S = 3600.0
MUTE_ROUNDS = 10  # a stake sends something in this many rounds, if its budget has paid for two whole frames
_TICK_S = 1e-6
_STAKES_PER_BLOCK = 4096  # keeps the sort small, and stake and time within one 64-bit key for 70 years


class Traffic(NamedTuple):
    t_s: np.ndarray
    stake: np.ndarray
    size_bytes: np.ndarray


def read_traffic(run: Run) -> Traffic:
    parts = [(np.empty(0), np.empty(0, np.int32), np.empty(0, np.int32))]
    for rows in run.record.batches("traffic"):
        stakes = run.rows_of(rows["stake"]).astype(np.int32)
        parts.append((rows["t_s"].to_numpy(), stakes, rows["bytes"].to_numpy().astype(np.int32)))
    return Traffic(*map(np.concatenate, zip(*parts, strict=True)))


def check_budget(run: Run, traffic: Traffic, attendance: Attendance) -> Verdict:
    """A window holds its end but not its start, so frames exactly an hour apart never share one."""
    verdict = Verdict()
    budget = run.scenario.hardware.radio.budget_bytes_per_hour
    peak = 0
    blocks = traffic.stake // _STAKES_PER_BLOCK
    for block in np.flatnonzero(np.bincount(blocks)):
        t_s, stake, size_bytes = (column[blocks == block] for column in traffic)
        ticks, window = np.round((t_s - t_s.min()) / _TICK_S).astype(np.int64), round(WINDOW_S / _TICK_S)
        keys = (stake % _STAKES_PER_BLOCK).astype(np.int64) * (ticks.max() + window + 1) + ticks
        order = np.argsort(keys)
        keys, total = keys[order], np.concatenate([[0], np.cumsum(size_bytes[order], dtype=np.int64)])
        in_hour = total[1:] - total[np.searchsorted(keys, keys - window, side="right")]
        peak = max(peak, int(in_hour.max()))
        over = np.flatnonzero(in_hour > budget)
        firsts = over[np.unique(stake[order[over]], return_index=True)[1]]
        for place in firsts[: verdict.room("budget", len(firsts))]:
            row = order[place]
            message = f"sent {in_hour[place]:,} bytes in the hour up to {t_s[row]:.1f} s; the budget is {budget:,}"
            verdict.name("budget", run.round_of(t_s[row]), run.ids[stake[row]], message)
    verdict.figures = {"budget_bytes_per_hour": budget, "peak_bytes_per_hour": peak}
    _check_logged(run, traffic, attendance, verdict)
    return verdict


def _check_logged(run: Run, traffic: Traffic, attendance: Attendance, verdict: Verdict) -> None:
    """Without its traffic, a stake would keep any budget."""
    radio = run.scenario.hardware.radio
    rounds = attendance.published.sum(axis=0)
    is_mute = (np.bincount(traffic.stake, minlength=len(run.ids)) == 0) & (rounds > 0)
    paid_bytes = rounds * run.round_s / WINDOW_S * radio.budget_bytes_per_hour
    is_due = (rounds >= MUTE_ROUNDS) & (paid_bytes >= 2 * radio.max_frame_bytes)
    stakes = np.flatnonzero(is_mute & is_due)
    for stake in stakes[: verdict.room("unlogged", len(stakes))]:
        message = f"ran for {rounds[stake]:,} rounds, and none of its traffic is in the record"
        verdict.name("unlogged", run.rounds, run.ids[stake], message)
    if count := int((is_mute & ~is_due).sum()):
        verdict.unchecked.append(f"{count:,} stakes have no traffic in the record, in the short time that they ran")
