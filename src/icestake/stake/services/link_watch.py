"""Ranges a stake's links, and notices those that fall silent, cannot be ranged, or have been torn."""

import math
from collections.abc import Callable, Sequence

from icestake.stake.clock.timekeeper import Timekeeper
from icestake.stake.core.alarms import Alarms
from icestake.stake.hazard_map.mapper import Mapper
from icestake.stake.integrity.displacement import OVERDUE
from icestake.stake.integrity.failure_detector import FailureDetector
from icestake.stake.integrity.gaps.outage import Outage
from icestake.stake.integrity.gaps.unranged import UnrangedLinks
from icestake.stake.model import Model
from icestake.stake.radio.demands import Action
from icestake.stake.radio.neighbours import Neighbours, Peer
from icestake.stake.radio.wire import Message
from icestake.stake.schedule.pings import Pings
from icestake.stake.schedule.planner import Effort, Planner
from icestake.stake.schedule.ranging import Ranger
from icestake.stake.schedule.vigil import Vigil
from icestake.stake.services.locator import Locator


class LinkWatch:
    """In each wake: `hear`; and unless the survey sleeps on, `choose`, `take` and `demand`."""

    def __init__(
        self,
        neighbours: Neighbours,
        ranger: Ranger,
        vigil: Vigil,
        pings: Pings,
        detector: FailureDetector,
        mapper: Mapper,
        clock: Timekeeper,
        planner: Planner,
        alarms: Alarms,
        model: Model,
    ) -> None:
        self._neighbours, self._ranger, self._vigil, self._detector = neighbours, ranger, vigil, detector
        self._mapper, self._clock, self._planner, self._alarms, self._model = mapper, clock, planner, alarms, model
        self._unranged = UnrangedLinks(neighbours, alarms, model, detector.sought)
        self._pings, self._outage = pings, Outage(neighbours, model, ranger.usual_watch_s)
        ranger.quiet, detector.has_pulsed = detector.quiet, mapper.vicinity.has_heard

    @property
    def _keeps_vigil(self) -> bool:
        """Never for a field log, whose rows come once and must become readings."""
        return not (self._clock.is_proven or self._model.replayed)

    def hear(self, now_s: float, messages: list[Message]) -> None:
        mapper, ranger = self._mapper, self._ranger
        has_errand = self._detector.look(now_s, messages)
        has_errand |= not self._planner.is_on_battery and bool(self._detector.to_ping())
        mapper.read(now_s)
        if mapper.is_check_asked:
            mapper.is_check_asked, has_errand = False, True
            ranger.stir(now_s, is_own_doubt=False)
        is_jammed = self._neighbours.listens and self._model.sheet.radio.collisions
        if ranger.follow_duty(mapper.is_on_duty and not is_jammed) or has_errand:
            self._planner.rouse(Effort.ERRAND)

    def choose(self, now_s: float, has_gps: bool) -> list[int]:
        """The addresses to range in this wake."""
        if self._mapper.is_on_duty:
            self._ranger.probe_too(self._mapper.spot_checks.to_range(), now_s)
        is_ready = timetable.is_ready if (timetable := self._planner.timetable) else None
        pinged = self._pings.choose(self._detector.to_ping(), is_ready)
        chosen = self._ranger.choose(now_s, has_gps, self._clock.may_date, is_ready)
        return pinged + (self._vigil.choose(now_s, is_ready) if self._keeps_vigil else chosen)

    def upcoming(self, now_s: float) -> list[tuple[float, int]]:
        """From when it wants an appointment with each address."""
        pings = [(-math.inf, each) for each in self._detector.to_ping() if self._pings.is_affordable]
        if self._keeps_vigil:
            return pings + self._vigil.upcoming(now_s)
        return pings + (self._ranger.upcoming(now_s) if self._clock.may_date else [])

    def keep_appointment(self, now_s: float, address: int) -> list[int]:
        """In place of `choose`."""
        if address in self._detector.to_ping() and not self._ranger.is_probed(address):
            return self._pings.keep_appointment(address) + self._ranger.keep_appointment(now_s, -1, 0)
        if self._keeps_vigil:
            return self._vigil.keep_appointment(now_s, address)
        peer = self._neighbours.peers.get(address)
        is_silent = peer is not None and self._neighbours.missed_s(peer) > OVERDUE * self._neighbours.absent_s
        return self._ranger.keep_appointment(now_s, address, self._unranged.tries_wanted(address, is_silent))

    def take(
        self, now_s: float, ranges_m: Sequence[float | None], locator: Locator, seat: Callable[[Peer, float], bool]
    ) -> bool:
        """Takes one result for each address chosen. Returns whether the ledger has new readings to sync."""
        ranger, mapper, unranged = self._ranger, self._mapper, self._unranged
        pinged = len(self._pings.asked)
        exchanges, ranges_m = self._pings.take(ranges_m[:pinged]), ranges_m[pinged:]
        if self._keeps_vigil:
            mapper.take_undated(self._vigil.take(now_s, ranges_m), now_s)
            ranges_m = ()
        has_readings = ranger.take(now_s, ranges_m, seat)
        if unstored := ranger.unstored(now_s):
            mapper.take_undated(unstored, now_s)
        was_in_doubt = locator.displacement.is_in_doubt
        locator.displacement.take(now_s, ranger.results)
        asked, read = ranger.exchanges
        is_back = bool(ranger.results) and self._outage.is_unchecked(now_s)
        mapper.note_watch(now_s, bool(ranger.results) and not is_back, locator.displacement.is_in_doubt)
        if mapper.is_on_duty:
            if is_back:
                ranger.stir(now_s, is_own_doubt=False)
            if locator.displacement.is_in_doubt and not was_in_doubt:  # a team cannot wait for a second result
                ranger.stir(now_s)
            unbarred = [each for each in ranger.results if (each[0].address, "cut") not in self._alarms.standing]
            mapper.spot_checks.take(now_s, asked, unbarred, unranged.failing())
        unranged.review(now_s, asked, read)
        ranger.probe(unranged.to_probe, now_s)
        if unranged.doubts_own_links:
            ranger.stir(now_s, is_own_doubt=False)
        mapper.herald.asks_check |= unranged.doubts_neighbours_links
        answered = [peer for peer, _ in ranger.results]
        exchanges += [(peer.address, int(peer not in answered)) for peer in asked]
        for address, failures in exchanges:
            self._detector.note_exchanges(address, failures, now_s)
        lag = locator.belief.errors.lag
        if ranger.results and lag.is_watchful and lag.heeds(*ranger.departures_m(now_s)):
            ranger.record_departures(now_s)
            has_readings = True
        return has_readings

    def demand(self, now_s: float, is_pulsing: bool) -> None:
        """Ends a wake. On a battery it needs no other, since it ranges by appointments."""
        self._ranger.is_pulsing = is_pulsing
        if not self._planner.is_on_battery:
            due_s = -math.inf if self._unranged.to_probe or self._detector.to_ping() else self._ranger.wake_s(now_s)
            if self._keeps_vigil:
                due_s = min([due_s, *(each_s for each_s, _ in self._vigil.upcoming(now_s))])
            self._planner.agenda.post_due("ranges", Action.RANGE, due_s)
