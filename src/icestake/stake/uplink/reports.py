"""Keeps the office's copy of a stake's estimate true and its lease running, with as few bytes as will do."""

import math

from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, USABLE_REACH_M, Estimate, reach_m
from icestake.stake.uplink import parcels, renewals
from icestake.stake.uplink.frames import BULK, PROMPT, ROUTINE, URGENT
from icestake.stake.uplink.parcels import Report
from icestake.stake.uplink.relay import Relay

# journal/office/the-offices-lease.md has the arithmetic behind these.
REPORT_S = DAY_S  # between reports, while renewals do in between
# After a report whose loss would void later renewals, or between those of a stake that cannot renew. The longer counts.
AGAIN_S, AGAIN_PERIODS = 3 * 3600.0, 3
GROWTH_RATIO = 2.5  # a change of the growth that needs a report. Learning the ice's velocity changes it by less
FILLS = 0.8, 1.0  # so does a log that passes one of these, at which `status` names the stake
NEWS_ROUNDS = 10  # between reports that only a change of the estimate calls for
FIRST_REPORT_ROUNDS = 60  # at the latest. A cold start has a use for every byte of its first hour


class Reports:
    def __init__(self, model: Model, relay: Relay) -> None:
        self._model, self._relay = model, relay
        self._last: Report | None = None  # as the office reads it
        self._shown: Report | None = None  # the same, or as it was last renewed
        self._period_s, self._again_s, self._is_debutant = renewals.period_s(model.round_s), math.inf, False
        self._wait_s = max(AGAIN_S, AGAIN_PERIODS * self._period_s)
        self._plain = b""  # the newest report that no alarm called for
        self._renewal = b""  # the newest, unless that is urgent
        self._complete_s = self._tick_s = -math.inf
        self.warning_s = math.inf  # when it next renews ahead of its news
        self._warned_s = -math.inf

    @property
    def has_begun(self) -> bool:
        return self._last is not None

    @property
    def _is_shown_placed(self) -> bool:
        return self._shown is not None and reach_m(self._shown.estimate) <= USABLE_REACH_M

    def note(self, parcel: bytes) -> None:
        """Takes a report that is on its way."""
        self._last = self._shown = parcels.unpack_report(parcel, self._model)
        if self._last.is_complete:
            self._complete_s = self._last.t_s

    def warn(self, state: Report, is_wanted: bool) -> None:
        """Renews at the next tick, and again while that is wanted. An office that lacks the news closes the ground."""
        if not (is_wanted and self._last):
            self.warning_s, self._warned_s = math.inf, -math.inf
            return
        if state.t_s >= self.warning_s:
            self.warning_s, self._warned_s = math.inf, state.t_s
            if state.is_complete and (renewal := renewals.pack(state, self._last)):
                self._post_renewal(renewal, URGENT, state, self._last)
            else:
                self._again_s = state.t_s + self._wait_s
                self._post_report(state, URGENT)
        self.warning_s = min(self.warning_s, _tick_after(max(state.t_s, self._warned_s + self._period_s / 3)))

    def send(self, state: Report, is_busy: bool, rounds: int) -> None:
        """Posts whatever is due, so many `rounds` after the boot."""
        rank = self._rank_of(state, self._shown) if self._shown else None
        if not self._last and (
            rounds > FIRST_REPORT_ROUNDS or (not is_busy and _will_last(state.estimate, self._model))
        ):
            rank = PROMPT
        if rank is not None:
            if not (self._last and renewals.pack(state, self._last)):
                self._again_s = state.t_s + self._wait_s
            self._post_report(state, rank, is_debut=self._last is None)
        elif self._last and (rounds > FIRST_REPORT_ROUNDS or self._is_shown_placed) and self._is_renewal_due(state):
            self._renew(state, self._last)

    def _renew(self, state: Report, last: Report) -> None:
        if not state.is_complete:
            if state.t_s - max(last.t_s, self._complete_s) >= self._wait_s:
                self._post_report(state, PROMPT)
        elif not (renewal := renewals.pack(state, last)):
            self._again_s = state.t_s + self._wait_s
            self._post_report(state, PROMPT)
        elif state.t_s >= self._again_s:
            self._again_s = math.inf
            self._post_report(state, PROMPT if self._is_debutant else ROUTINE, self._is_debutant)
        elif _is_outdated(last, state):
            self._post_report(state, ROUTINE)
        else:
            self._post_renewal(renewal, PROMPT if self._is_placed_again(state) else ROUTINE, state, last)

    def _post_renewal(self, renewal: bytes, rank: int, state: Report, last: Report) -> None:
        self._relay.queue.remove(self._renewal)
        self._relay.post(renewal, rank)
        self._renewal = b"" if rank == URGENT else renewal
        self._complete_s, self._shown = state.t_s, renewals.applied(renewal, last)

    def _is_placed_again(self, state: Report) -> bool:
        return not self._is_shown_placed and _will_last(state.estimate, self._model)

    def _post_report(self, state: Report, rank: int, is_debut: bool = False) -> None:
        """After a debut, the whole report gets only what room there is."""
        self._relay.queue.remove(self._plain)
        self._plain = parcels.with_serial(parcels.pack_report(state, self._model)[0], state.serial)
        self.note(self._plain)
        debut = renewals.pack_debut(state, self._model) if is_debut else None
        if debut:
            self._relay.post(debut, rank)
            self._last = renewals.unpack_debut(debut, self._model)._replace(origin=state.origin, fill=state.fill)
        self._relay.post(self._plain, BULK if debut else rank)
        self._is_debutant = bool(debut)

    def _is_renewal_due(self, state: Report) -> bool:
        """All stakes renew together, so that their renewals share frames. One that cannot tries again at each tick."""
        if (now_s := state.t_s) < self._tick_s:
            return False
        self._tick_s = _tick_after(now_s)
        if self._is_placed_again(state):
            return True
        return self._complete_s < (now_s // self._period_s - 1 / 3) * self._period_s

    def _rank_of(self, state: Report, last: Report) -> int | None:
        """Of a report, if one is due. It is urgent if the office's map has the stake where it may no longer be."""
        estimate, model, now_s = state.estimate, self._model, state.t_s
        if (age_s := now_s - last.t_s) < 1:
            return None
        told = last.estimate
        told_m = told.region[0].a + told.grown_m(age_s, model.bound_m_per_s)
        if told_m <= USABLE_REACH_M:
            off_m = math.hypot(told.x + told.vx * age_s - estimate.x, told.y + told.vy * age_s - estimate.y)
            if off_m > told_m or reach_m(estimate) > 2 * USABLE_REACH_M:
                return URGENT
        if age_s < NEWS_ROUNDS * model.round_s:
            return None
        if told_m <= USABLE_REACH_M:
            return ROUTINE if reach_m(estimate) > USABLE_REACH_M else None
        return PROMPT if _will_last(estimate, model) and told.region[0].a > 2 * USABLE_REACH_M else None


def _tick_after(t_s: float) -> float:
    return (t_s // renewals.TICK_S + 1) * renewals.TICK_S


def _will_last(estimate: Estimate, model: Model) -> bool:
    """Whether a report of it would keep the stake usable in the office for a period."""
    grown_m = estimate.grown_m(renewals.period_s(model.round_s), model.bound_m_per_s)
    return 1.02 * (reach_m(estimate) + grown_m) <= USABLE_REACH_M  # with a report's rounding


def _is_outdated(last: Report, now: Report) -> bool:
    """Whether the office needs anew what a renewal leaves out. Each stake has its own time of day for that."""
    phase_s = now.origin % 1024 / 1024 * REPORT_S
    if (now.t_s + phase_s) // REPORT_S > (last.t_s + REPORT_S / 2 + phase_s) // REPORT_S:
        return True
    less, more = sorted(each.estimate.growth_m_per_s for each in (last, now))
    return more > GROWTH_RATIO * less or any((last.fill or 0) < share <= (now.fill or 0) for share in FILLS)
