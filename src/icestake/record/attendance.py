"""Whether each running stake has an estimate in each round, and what its machine says of the rounds without one."""

from functools import cached_property

import numpy as np

from icestake.record.estimates import Estimates
from icestake.record.machines import Life
from icestake.record.run import DOWN, Run
from icestake.record.verdict import Verdict

DECLARED_SLACK_ROUNDS = 2  # a real crash or pause may begin and end this far from its declared times


class Attendance:
    """Flags of (rounds, stakes). Give it every estimate before reading any of them."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self.published = np.zeros((run.rounds, len(run.ids)), bool)

    def see(self, rows: Estimates) -> None:
        index = np.floor(rows.t_s / self._run.round_s)
        within = (index >= 0) & (index < self._run.rounds)
        self.published[index[within].astype(np.int64), rows.stake[within]] = True

    @cached_property
    def absent(self) -> np.ndarray:
        """It was planted, on record and under no crash or pause for the whole round, and has no row."""
        run = self._run
        starts_s, ends_s = run.ends_s[:, None] - run.round_s, run.ends_s[:, None]
        due = (run.scenario.stakes.planted_s <= starts_s) & (run.recorded_from_s <= starts_s)
        # A real process that is still at work on one wake when it is stopped never reports that wake.
        unreported_s = run.round_s * bool(run.machines.lives)
        for _, fault, stakes, declared in run.incidents:
            if fault.acts_as in DOWN:
                slack_s = declared * DECLARED_SLACK_ROUNDS * run.round_s
                is_down = (ends_s > fault.start_s - slack_s - unreported_s) & (starts_s < fault.end_s + slack_s)
                due[:, stakes] &= ~is_down
        due[ends_s[:, 0] > run.scenario.rounds * run.round_s - unreported_s] = False
        return due & ~self.published

    @cached_property
    def silent(self) -> np.ndarray:
        """It is absent, though its machine ran and reports no such loss."""
        run, silent = self._run, np.zeros_like(self.absent)
        if not run.machines.lives:
            later = np.logical_or.accumulate(self.published[::-1])[::-1]
            return self.absent & (later | run.complete)
        for life in run.machines.lives:
            rounds = slice(run.rounds_begun(life.first_s), run.rounds_by(min(life.counted_s, run.rounds * run.round_s)))
            stakes = np.flatnonzero(run.machines.of_stake == life.host)
            silent[rounds, stakes] |= _unreported(self.absent[rounds, stakes], life)
        return silent

    @property
    def excused(self) -> np.ndarray:
        return self.absent & ~self.silent

    def was_machine_off(self, t_s: float) -> np.ndarray:
        """By stake: its machine neither reported nor published anything from a round before then to a round after."""
        run = self._run
        near = slice(max(run.rounds_by(t_s) - 1, 0), run.rounds_by(t_s) + 2)
        running = [life.host for life in run.machines.lives if life.first_s <= t_s <= life.last_s + run.round_s]
        running += np.unique(run.machines.of_stake[self.published[near].any(axis=0)]).tolist()
        return np.isin(run.machines.of_stake, np.setdiff1d([life.host for life in run.machines.lives], running))


def _unreported(absent: np.ndarray, life: Life) -> np.ndarray:
    """The absences in one life, of the stakes that have more than it skipped, unless its lost wakes cover the rest."""
    gaps = (np.diff(absent, axis=0, prepend=False) & absent).sum(axis=0)
    skipped = life.skipped_rounds + np.minimum(gaps, life.skipped_rounds)  # a skip may take part of one more round
    excess = np.maximum(absent.sum(axis=0) - skipped, 0)
    return absent & (excess > 0) & (excess.sum() > life.lost_wakes)


def check_attendance(run: Run, attendance: Attendance, verdict: Verdict) -> None:
    silent, excused = attendance.silent, attendance.excused
    stakes = np.flatnonzero(silent.any(axis=0))
    for stake in stakes[: verdict.room("silent", len(stakes))]:
        message = f"has no estimate in {silent[:, stake].sum():,} rounds in which it should have been running"
        verdict.name("silent", int(silent[:, stake].argmax()) + 1, run.ids[stake], message)
    verdict.figures["stake_rounds_not_run"] = count = int(excused.sum())
    if count:
        verdict.unchecked.append(
            f"{count:,} stake-rounds, the first in round {excused.any(axis=1).argmax() + 1}, have no estimate because "
            "a machine skipped them or was off; as in a pause, older estimates are carried through them"
        )
