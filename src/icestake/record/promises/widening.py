"""widening: without new evidence a region may only grow, and an epoch never falls.

A stake has no new evidence while it is silenced, and at its first wake after a restart or a pause, when its inbox is
empty. From there on it has none for as long as its own `age_s` says so, or it has no live link and no receiver.
"""

from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from icestake.record.containment import TOLERANCE_M, contains, covers_box
from icestake.record.estimates import Estimates
from icestake.record.promises.reach import Reach
from icestake.record.run import DOWN, Incident, Run
from icestake.record.scores import Scores
from icestake.record.verdict import Verdict
from icestake.stake.ports import DAY_S, LEAST_GROWTH

PARTITION_AFTER_ROUNDS = 30
PARTITION_STEP_ROUNDS = 10
AGE_TOLERANCE_S = 0.01
GAP_ROUNDS = 1.5  # a longer wait between estimates shows where a declared crash or pause really was


class WideningState(NamedTuple):
    """What a span of the record has shown."""

    verdict: Verdict
    binding: set[str]
    flags: np.ndarray  # (2, stakes), at its end: unheard, and blank


class Widening:
    """Takes every estimate in time order, and compares it with the same stake's one before."""

    def __init__(self, run: Run) -> None:
        self.run, self._reach = run, Reach(run)
        self.verdict = Verdict(figures={"estimates_without_evidence": 0})
        self.least_growth = LEAST_GROWTH * run.scenario.sheet.terrain.max_speed_m_per_day / DAY_S
        count = len(run.ids)
        self._t_s = np.full(count, -np.inf)
        self._age_s, self._next_s = np.full((2, count), np.nan)
        self._epoch = np.full(count, np.iinfo(np.int64).min)
        self._unheard = np.zeros(count, bool)  # restarted or resumed, and has claimed no evidence since
        self._blank = np.zeros(count, bool)  # lost its disk, and has published the survey box ever since
        self._binding: set[str] = set()  # the incidents that some estimate was judged under

    @property
    def state(self) -> WideningState:
        return WideningState(self.verdict, self._binding, np.array([self._unheard, self._blank]))

    def resume(self, newest: Estimates, flags: np.ndarray) -> None:
        """Goes on from every stake's newest estimate, and the flags of the span before."""
        stake, (self._unheard, self._blank) = newest.stake, flags.copy()
        self._t_s[stake], self._age_s[stake], self._epoch[stake] = newest.t_s, newest.age_s, newest.epoch
        self._next_s[stake] = newest.next_s

    def see(self, rows: Estimates, earlier: Estimates) -> None:
        """`rows` has each stake at most once. `earlier` is every stake's newest estimate before them, by stake."""
        stake = rows.stake
        before_s, old_epoch, due_age_s = self._t_s[stake], self._epoch[stake], self._age_s[stake]
        due_age_s = due_age_s + (rows.t_s - before_s)
        counting = rows.age_s >= due_age_s - AGE_TOLERANCE_S
        silenced, woken, wiped = self._circumstances(rows, before_s)
        claims_news = self._unheard[stake] & ~counting & ~(woken | wiped)
        claims_news[claims_news] = self._may_have_heard(
            stake[claims_news], before_s[claims_news], rows.t_s[claims_news]
        )
        self._unheard[stake] = unheard = woken | wiped | (self._unheard[stake] & ~claims_news)
        blank = wiped | self._blank[stake]
        blank[blank] = covers_box(rows.take(blank), self.run.scenario.box)
        self._blank[stake] = blank
        quiet = silenced | unheard
        follows = quiet & ~wiped & np.isfinite(before_s)
        shrunk = follows & ~blank
        regained = np.zeros(len(rows), bool)
        if (compared := shrunk | (counting & ~blank & (rows.slack_m > 0))).any():
            now, last = rows.take(compared), earlier.take(np.searchsorted(earlier.stake, stake[compared]))
            last = last.carried(now.t_s)
            unabsorbed_m = np.maximum((_axes_m(now) - _axes_m(last)).min(axis=1), 0) * ~quiet[compared]
            regained[compared] = now.slack_m > last.slack_m + unabsorbed_m + TOLERANCE_M
            if (bound := shrunk[compared]).any():
                shrunk[shrunk] = ~contains(now.take(bound), last.take(bound))
        slow = quiet & ~blank & ~(rows.growth_m_per_s >= self.least_growth * (1 - 1e-9))

        def report(clause: str, broken: np.ndarray, describe: Callable[[int], str]) -> None:
            for row in np.flatnonzero(broken)[: self.verdict.room(clause, int(broken.sum()))]:
                self.verdict.name(clause, self.run.round_of(rows.t_s[row]), self.run.ids[stake[row]], describe(row))

        report("epoch", rows.epoch < old_epoch, lambda row: f"epoch fell from {old_epoch[row]} to {rows.epoch[row]}")
        report("box", wiped & ~blank, lambda _: "after losing its disk it did not start from the survey box")
        report("containment", shrunk, lambda _: "with no new evidence, its region does not contain the one before")
        report("slack", regained, lambda _: "with no new evidence, slack_m is not less by the growth it absorbed")
        report(
            "growth",
            slow,
            lambda row: (
                f"with no new evidence, growth is {rows.growth_m_per_s[row]:.3g}, under {self.least_growth:.3g}"
            ),
        )
        report(
            "age",
            follows & ~counting,
            lambda row: f"with no new evidence, age_s is {rows.age_s[row]:.2f} and should be {due_age_s[row]:.2f}",
        )
        self.verdict.figures["estimates_without_evidence"] += int(quiet.sum())
        self._t_s[stake], self._age_s[stake], self._epoch[stake] = rows.t_s, rows.age_s, rows.epoch
        self._next_s[stake] = rows.next_s

    def _circumstances(self, rows: Estimates, before_s: np.ndarray) -> np.ndarray:
        """Which rows are silenced, the first after a restart or a pause, and the first after a lost disk."""
        flags = silenced, woken, wiped = np.zeros((3, len(rows)), bool)
        row_of = np.full(len(self.run.ids), -1)
        row_of[rows.stake] = np.arange(len(rows))
        earliest_s, latest_s = before_s.min(), rows.t_s.max()
        for incident in self.run.incidents:
            fault = incident.fault
            if fault.acts_as not in ("silence", *DOWN) or fault.start_s > latest_s or fault.end_s <= earliest_s:
                continue
            if fault.acts_as in DOWN and not incident.declared and fault.end_s > latest_s:
                continue  # it binds no row before its end
            own = row_of[incident.stakes]
            own = own[own >= 0]
            bound = self._binds(incident, rows.stake[own], rows.t_s[own], before_s[own])
            (silenced if fault.acts_as == "silence" else wiped if incident.loses_disk else woken)[own] |= bound
            if bound.any():
                self._binding.add(incident.name)
        for life in self.run.machines.lives:  # a restart that nobody declared, which may have been without disks
            if earliest_s < life.first_s <= latest_s:
                is_first = np.isfinite(before_s) & (before_s < life.first_s) & (life.first_s <= rows.t_s)
                own = np.flatnonzero(is_first & (self.run.machines.of_stake[rows.stake] == life.host) & ~woken)
                woken[own] = True
                wiped[own] |= covers_box(rows.take(own), self.run.scenario.box)
        return flags

    def _may_have_heard(self, stakes: np.ndarray, before_s: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        run = self.run
        may = run.scenario.stakes.gps[stakes].copy()
        for _, fault, selected, declared in run.incidents:
            if fault.acts_as == "gps_outage" and not declared:
                may &= ~(np.isin(stakes, selected) & (fault.start_s <= before_s) & (t_s < fault.end_s))
        radio = run.scenario.hardware.radio
        last = t_s // run.round_s
        first = np.where(np.isnan(self._next_s[stakes]), last - 1, np.minimum(before_s // run.round_s, last - 1))
        first -= run.rounds_begun(radio.delay_s + radio.jitter_s + 1)  # a frame may be in flight
        for offset in range(int((last - first).max(initial=-2)) + 2):
            if (is_open := ~may & (first + offset <= last + 1)).any():
                rounds = np.maximum(first[is_open] + offset, 0).astype(np.int64)
                may[is_open] = self._reach.has_any(stakes[is_open], rounds)
        return may

    def _binds(self, incident: Incident, stakes: np.ndarray, t_s: np.ndarray, last_s: np.ndarray) -> np.ndarray:
        """Decided from times alone: nothing that a stake claims can excuse it."""
        run, fault = self.run, incident.fault
        if fault.acts_as == "silence":
            # Frames that arrive just before a real silence are still evidence at the next wake.
            since_s = last_s if incident.declared else t_s
            return (fault.start_s <= since_s) & (t_s < run.in_force_until_s(incident, stakes))
        first = (last_s < fault.end_s) & (run.scenario.stakes.planted_s[stakes] < fault.end_s)
        if not incident.declared:
            return first & (t_s >= fault.end_s) & (run.recorded_from_s[stakes] <= fault.end_s)
        waited_s = t_s - np.fmax(last_s, self._next_s[stakes] - run.round_s)
        after_gap = (t_s >= (fault.start_s + fault.end_s) / 2) & (waited_s > GAP_ROUNDS * run.round_s)
        restarted = (fault.acts_as == "crash") & (last_s < fault.start_s) & (t_s >= fault.end_s)
        return first & (after_gap | restarted)


def _axes_m(rows: Estimates) -> np.ndarray:
    """Each region's least semi-axes. Growth that went into those was not absorbed by its slack."""
    axes_m = np.full((len(rows), 2), np.inf)
    np.minimum.at(axes_m, rows.owner, rows.ellipses[:, 2:4])
    return axes_m


class WideningVerdict:
    """Takes every span in order: what its estimates showed, and its scores for the clause on partitions."""

    def __init__(self, run: Run) -> None:
        self.run, self.verdict = run, Verdict()
        self._binding: set[str] = set()
        self._partitions = [_Partition(run, each) for each in run.incidents if each.fault.acts_as == "partition"]

    def absorb(self, span: WideningState) -> None:
        self.verdict.absorb(span.verdict)
        self._binding |= span.binding

    def see(self, first: int, scores: Scores) -> None:
        for partition in self._partitions:
            partition.see(first, scores)

    def finish(self) -> Verdict:
        for partition in self._partitions:
            self.verdict.absorb(partition.verdict)
        for incident in self.run.incidents:
            if incident.declared and incident.fault.duration_s is not None:
                self._note_unchecked(incident)
        return self.verdict

    def _note_unchecked(self, incident: Incident) -> None:
        kind, end_s = incident.fault.acts_as, incident.fault.end_s
        lag_s = end_s - self.run.in_force_until_s(incident, incident.stakes).min(initial=end_s)
        if kind in ("silence", *DOWN) and incident.name not in self._binding:
            self.verdict.unchecked.append(f"{incident.name}: no estimate is known to have been made without evidence")
        elif kind in ("silence", "partition") and lag_s:
            self.verdict.unchecked.append(f"up to the last {lag_s:.0f} s of {incident.name}: a machine ran that late")


class _Partition:
    def __init__(self, run: Run, incident: Incident) -> None:
        self._run, self._incident, self.verdict = run, incident, Verdict()
        members, fault = incident.stakes, incident.fault
        self._is_wiped = any(other.loses_disk and np.isin(other.stakes, members).any() for other in run.incidents)
        self._reach_m: deque[np.ndarray] = deque(maxlen=PARTITION_STEP_ROUNDS + 1)  # its members', in the last rounds
        end_s = run.in_force_until_s(incident, members).min(initial=min(fault.end_s, run.rounds * run.round_s))
        self._numbers = range(run.rounds_begun(fault.start_s), run.rounds_by(end_s) + 1)  # of its rounds, from 1
        self._is_judged: list[bool] = []  # for each of those
        receivers, without_gps = members[run.scenario.stakes.gps[members]], 0  # rounds running
        for number in self._numbers:
            t_s = min(number * run.round_s, np.nextafter(end_s, 0))
            working = (run.scenario.stakes.planted_s <= t_s) & ~run.struck(("gps_outage", "silence", *DOWN), t_s)
            without_gps = 0 if working[receivers].any() else without_gps + 1
            self._is_judged.append(without_gps > PARTITION_AFTER_ROUNDS + PARTITION_STEP_ROUNDS)

    def see(self, first: int, scores: Scores) -> None:
        start, stop = self._numbers.start, self._numbers.stop
        for number in range(max(start, first + 1), min(stop, first + len(scores.reach_m) + 1)):
            self._reach_m.append(scores.reach_m[number - 1 - first, self._incident.stakes])
            if self._is_judged[number - start]:
                self._judge(number, self._reach_m[0], self._reach_m[-1])

    def _judge(self, number: int, then_m: np.ndarray, now_m: np.ndarray) -> None:
        if not (known := np.isfinite(then_m)).any():
            return
        x0, y0, x1, y1 = self._run.scenario.box
        was_m, is_m = np.median(then_m[known]), np.median(now_m[known])
        if is_m <= was_m and not (self._is_wiped and is_m >= np.hypot(x1 - x0, y1 - y0) / 2):
            worst = self._incident.stakes[known][(now_m[known] - then_m[known]).argmin()]
            message = (
                f"median reach in the partition of {self._incident.name} went from {was_m:.4f} m to {is_m:.4f} m "
                f"in {PARTITION_STEP_ROUNDS} rounds"
            )
            self.verdict.breach("partition", number, self._run.ids[worst], message)
