"""Whether each running stake publishes in each round or by its `next_s`, and what its machine says if not."""

from functools import cached_property

import numpy as np

from icestake.record.machines import UNKNOWN, Life
from icestake.record.run import DOWN, Run
from icestake.record.verdict import Verdict

DECLARED_SLACK_ROUNDS = 2  # a real crash or pause may begin and end this far from its declared times


class Gaps:
    """A set of stake-rounds, as each stake's unbroken runs of rounds from `first` up to `stop`, in order."""

    def __init__(self, rounds: int, pieces: list[np.ndarray]) -> None:
        """Each piece has three rows: stakes, firsts and stops. Runs may touch or overlap."""
        stake, first, stop = np.hstack([np.empty((3, 0), np.int64), *pieces])
        self._width = width = rounds + 1  # so all stakes' rounds lie on one line, and never touch
        starts, stops = np.sort(stake * width + first), np.sort(stake * width + stop)
        is_apart = np.ones(len(starts) + 1, bool)
        is_apart[1:-1] = starts[1:] > stops[:-1]
        self._starts, self._stops = starts[is_apart[:-1]], stops[is_apart[1:]]
        self._before = np.append(0, np.cumsum(self._stops - self._starts))
        (self.stake, self.first), self.stop = np.divmod(self._starts, width), self._stops % width
        self.total = int(self._before[-1])

    def count(self, stakes: np.ndarray, first: np.ndarray | int, stop: np.ndarray | int) -> np.ndarray:
        """Of each stake's rounds from `first` up to `stop`."""
        return self._below(stakes * self._width + stop) - self._below(stakes * self._width + first)

    def _below(self, places: np.ndarray) -> np.ndarray:
        begun = np.searchsorted(self._starts, places)
        return self._before[begun] - np.maximum(np.append(0, self._stops)[begun] - places, 0)


class Attendance:
    """Give it every span, in order, before reading anything."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self.rounds_published, self._last_published = np.zeros(len(run.ids), np.int64), np.full(len(run.ids), -1)
        self._early = np.zeros(len(run.ids), bool)  # has a row of the next span's first round
        self._absences: list[np.ndarray] = []
        losses_s = (incident.fault.start_s for incident in run.incidents if incident.loses_disk)
        self._publishing: dict[float, set[int]] = {t_s: set() for t_s in losses_s}  # machines, about that time

    def see(self, first: int, published: np.ndarray, present: np.ndarray) -> None:
        run = self._run
        published[0] |= self._early
        present[0] |= self._early
        published, self._early = published[:-1], published[-1].copy()
        self.rounds_published += published.sum(axis=0)
        for index, row in enumerate(published, first):
            self._last_published[row] = index
        for t_s, machines in self._publishing.items():
            near = slice(*np.maximum(run.rounds_by(t_s) - first + np.array([-1, 2]), 0))
            machines.update(np.unique(run.machines.of_stake[published[near].any(axis=0)]).tolist())
        ends_s = run.ends_s[first : first + len(published), None]
        absent = self._due(ends_s) & ~(present[:-1] & (published | self._is_machine_on(ends_s)))
        stakes = np.flatnonzero(absent.any(axis=0))
        which, edges = np.nonzero(np.diff(absent[:, stakes], axis=0, prepend=False, append=False).T)
        self._absences.append(np.array([stakes[which[::2]], first + edges[::2], first + edges[1::2]]))

    @cached_property
    def absent(self) -> Gaps:
        """It was planted, on record and under no crash or pause all round, and has no row, though one was due."""
        return Gaps(self._run.rounds, self._absences)

    @cached_property
    def silent(self) -> Gaps:
        """It is absent, though its machine ran and reports no such loss."""
        run, absent = self._run, self.absent
        gaps = np.array([absent.stake, absent.first, absent.stop])
        if not run.machines.lives:
            return Gaps(run.rounds, [gaps[:, (self._last_published[absent.stake] >= absent.stop) | run.complete]])
        hosts = run.machines.of_stake[absent.stake]
        return Gaps(run.rounds, [_unreported(run, gaps[:, hosts == life.host], life) for life in run.machines.lives])

    @property
    def excused_total(self) -> int:
        return self.absent.total - self.silent.total

    def count_excused(self, stakes: np.ndarray, first: np.ndarray, stop: np.ndarray) -> np.ndarray:
        """The rounds in which it is absent and not silent."""
        return self.absent.count(stakes, first, stop) - self.silent.count(stakes, first, stop)

    def is_excused(self, stakes: np.ndarray, rounds: np.ndarray) -> np.ndarray:
        return self.count_excused(stakes, rounds, rounds + 1) > 0

    def was_machine_off(self, t_s: float) -> np.ndarray:
        """By stake: its machine neither reported nor published from a round before a disk's loss to a round after."""
        run = self._run
        running = [life.host for life in run.machines.lives if life.first_s <= t_s <= life.last_s + run.round_s]
        running += self._publishing[t_s]
        return np.isin(run.machines.of_stake, np.setdiff1d([life.host for life in run.machines.lives], running))

    def _is_machine_on(self, ends_s: np.ndarray) -> np.ndarray | bool:
        """Flags of (rounds, stakes). No stake sleeps on while its machine is off."""
        if not (lives := self._run.machines.lives):
            return True
        hosts, places = np.unique(self._run.machines.of_stake, return_inverse=True)
        is_on = np.zeros((len(ends_s), len(hosts)), bool)
        for life in lives:
            is_on[:, hosts == life.host] |= (life.first_s < ends_s) & (ends_s - self._run.round_s <= life.last_s)
        return is_on[:, places]

    def _due(self, ends_s: np.ndarray) -> np.ndarray:
        """Flags of (rounds, stakes): a row is due in the round."""
        run, starts_s = self._run, ends_s - self._run.round_s
        due = (run.scenario.stakes.planted_s <= starts_s) & (run.recorded_from_s <= starts_s)
        # A real process that is still at work on one wake when it is stopped never reports that wake.
        unreported_s = run.round_s * bool(run.machines.lives)
        for _, fault, stakes, declared in run.incidents:
            if fault.acts_as in DOWN:
                slack_s = declared * DECLARED_SLACK_ROUNDS * run.round_s
                is_down = (ends_s > fault.start_s - slack_s - unreported_s) & (starts_s < fault.end_s + slack_s)
                if is_down.any():
                    due[:, stakes] &= ~is_down
        due[ends_s[:, 0] > run.scenario.rounds * run.round_s - unreported_s] = False
        return due


def _unreported(run: Run, gaps: np.ndarray, life: Life) -> np.ndarray:
    """The absences in one life, of the stakes that have more than its skips, unless its lost wakes cover the rest."""
    first, stop = run.rounds_begun(life.first_s), run.rounds_by(min(life.counted_s, run.rounds * run.round_s))
    gaps = np.array([gaps[0], np.maximum(gaps[1], first), np.minimum(gaps[2], stop)])
    gaps = gaps[:, gaps[1] < gaps[2]]
    # A skip may take part of one more round.
    skipped = life.skipped_rounds + np.minimum(np.bincount(gaps[0]), life.skipped_rounds)
    spans = [(0, run.rounds_by(from_s), run.rounds_by(to_s) + 1) for from_s, to_s in life.skips_s]  # and the next step
    skips = Gaps(run.rounds, [np.array(spans, np.int64).reshape(-1, 3).T.clip(max=run.rounds)])
    in_skips = np.bincount(gaps[0], skips.count(0 * gaps[0], gaps[1], gaps[2]))
    excess = np.bincount(gaps[0], gaps[2] - gaps[1]) - np.minimum(in_skips, skipped)
    return gaps[:, (excess[gaps[0]] > 0) & (excess.sum() > life.lost_wakes)]


def check_attendance(run: Run, attendance: Attendance, verdict: Verdict) -> None:
    absent, silent = attendance.absent, attendance.silent
    firsts = np.unique(silent.stake, return_index=True)[1]
    for gap in firsts[: verdict.room("silent", len(firsts))]:
        rounds = silent.count(silent.stake[gap], 0, run.rounds)
        message = f"has no estimate in {rounds:,} rounds in which it should have been running"
        verdict.name("silent", silent.first[gap] + 1, run.ids[silent.stake[gap]], message)
    is_lacking = run.machines.of_stake == UNKNOWN
    for incident in run.incidents:
        if incident.declared and incident.fault.kind == "crash":
            is_lacking[incident.stakes] &= not (incident.loses_disk or incident.fault.duration_s is None)
    if is_lacking.any():
        verdict.unjudged.append(
            f"{is_lacking.sum():,} stakes are in none of these folders; give their machine's, or declare its loss"
        )
    verdict.figures["stake_rounds_not_run"] = count = attendance.excused_total
    if count:
        stakes, rounds = np.append(absent.stake, silent.stake), np.append(absent.first, silent.stop)
        first = rounds[attendance.is_excused(stakes, rounds)].min()
        verdict.unchecked.append(
            f"{count:,} stake-rounds, the first in round {first + 1}, have no estimate because "
            "a machine skipped them or was off; as in a pause, older estimates are carried through them"
        )
