"""When a stake ranges which link, and which results become readings.

One end of a link ranges it at fixed times, and records the mean of an interval. Both ends also watch it in between.
A result that only agrees with the link's trend changes no range: it shows that the trend still holds.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from itertools import islice

import numpy as np

from icestake.stake.core.arrays import Floats
from icestake.stake.ledger.dedup import Twins
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ledger.packing import TICK_S
from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, Logged, Reading
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority
from icestake.stake.radio.link import LinkRange, noise_m
from icestake.stake.radio.neighbours import CHECKED, MAX_PEERS, MODES, MUTUAL, NO_SLOT, UNLUCKY_TRIES, Neighbours, Peer
from icestake.stake.schedule.interval import Interval, Result
from icestake.stake.schedule.ration import Ration
from icestake.stake.schedule.speaker import HEARTBEAT_ROUNDS, RESUMING_ROUNDS, Speaker

YOUNG_RESULTS, SOON = 3, 0.45  # a trend with fewer is ranged after this share of the time that makes a peer absent
EARLY_SHARE = 0.24  # of the time between a link's results
TAKE_OVER = 1.6  # the other end acts when the asker is this many times late
WATCH_ROUNDS = 12  # a stake has a result at least this often, so that it notices a move or a gap ...
PULSE_EARLY_ROUNDS, PULSE_LATE_ROUNDS = 5, 3  # on a pulse it takes one so much sooner, and wakes for one so much later
WATCH_SHARE = 0.1  # ... unless that would take more of its budget than this
WATCH_LINKS = 3  # in that time, if it wakes anyway: all on one pulse. See journal/crevasses/close-on-the-first-doubt.md
DUTY_SHARE = 0.12  # on duty for a handheld it has one in every round, for at most this much of its budget
DUTY_CHOICE = 3  # of links for that, or the one with the first appointment in the round would always win
UNCHECKED_M = 2.0  # it checks a link that the other end keeps once the ice could have moved this far: ranging may fail
CARRY_ROUNDS = 10  # ranges are carried forward this often
STIR_SHARE = 0.25  # of the time that makes a peer absent, between checks of all links: they must leave bytes for frames
FEW_LINKS = 4  # see journal/radio/a-storm-of-answers.md
TOLERANCE_M, MOST_TOLERANCE_M = 0.1, 0.4  # by which a link may leave its trend; more as the logs fill
TREND_SIGMAS = 1.5  # ... or by so many of the trend's own deviations, or each false departure would breed the next
GROWN_SIGMAS = 2.0  # of one result, on top of the most tolerance. See journal/crevasses/a-full-log-hid-gaps.md
GROWN_TRIES = 4  # such a result counts as so many failed exchanges, since loss does not explain it
SURELY_GROWN = 3  # results running. After fewer, the limit stays whole, or one noisy result would lead to an alarm
BLURRED = 0.4  # of a link's whole error, bias included: a trend that is this sure needs no early reading
SUSPECT, MAX_PROBES, PROBE_ROUNDS = 0.55, 4, 2  # results this near to being off the trend are soon followed by more
PROBING_ROUNDS = 7  # by appointments, a quiet peer is tried from so long before it would be suspect: twice at least
APPOINTMENTS = 3  # about so many fit into a round
NOISE_RESULTS = 30  # the radio's own noise is learnt over about so many
REPLAN_ROUNDS = 60
MOST_REST_ROUNDS = 30  # between tries of a link that keeps failing
BEYOND_REST_ROUNDS = 30, 480  # the same for a stake that seems out of reach: at first, and at most
PRESSING_CHECKS, CHECKING_ROUNDS = 3, 4.5  # after a boot; or in each wake near a handheld, for so long after a doubt
LONG_ROUND_S = 7200.0  # such rounds leave bytes for both ends to range a link in each


class Ranger:
    def __init__(
        self, neighbours: Neighbours, ledger: Ledger, budget: Budget, speaker: Speaker, model: Model, replayed: bool
    ) -> None:
        """If ranges are `replayed` from the field, each is a reading."""
        self._neighbours, self._ledger, self._budget, self._speaker = neighbours, ledger, budget, speaker
        self._model, self._replayed, self._ration = model, replayed, Ration(neighbours, ledger)
        self.results: list[tuple[Peer, float]] = []  # of this wake
        self._asked: list[Peer] = []
        self._unready: list[Peer] = []  # stakes that it would have ranged in this wake, had their radios been on
        self._probed: list[Peer] = []
        self._tries: list[int] = []  # of each that was asked
        self._vain_repeats: list[Peer] = []
        self._intervals: dict[Peer, Interval] = {}
        ticks = [count for count in range(1, 25) if count * TICK_S <= neighbours.range_again_s and 288 % count == 0]
        self._period_s = ticks[-1] * TICK_S if ticks else neighbours.range_again_s  # a whole number of them in a day
        affordable_s = model.sheet.ranging.exchange_bytes * model.round_s / (WATCH_SHARE * ledger.means.round_bytes)
        self._watch_s = self.usual_watch_s = max((WATCH_ROUNDS - 0.5) * model.round_s, affordable_s)
        self._most_watched = 1 if replayed else int(min(self._watch_s / max(affordable_s, 1.0), WATCH_LINKS)) or 1
        duty_rounds = max(math.ceil(affordable_s * WATCH_SHARE / DUTY_SHARE / model.round_s), 1)
        duty_rounds *= 2 if model.sheet.power else 1  # an appointment takes two tries
        self._duty_watch_s, self._is_on_duty = (duty_rounds - 0.5) * model.round_s, False
        self._unchecked_s = max(UNCHECKED_M / model.bound_m_per_s, affordable_s * MAX_PEERS / 2)
        self._noise_m2 = self._least_noise_m2 = noise_m(model) ** 2
        self._blurred_m2 = max(noise_m(model), BLURRED * model.link_sigma_m) ** 2
        self._terms: object = None  # that the intervals' `due_s` were worked out on
        self._booted_s = self._result_s = math.inf
        self._stirred_s = self._sampled_s = -math.inf  # when it last began to check all its links, and a few
        self.quiet: Mapping[int, Sequence[float]] = {}  # see `FailureDetector.quiet`. An answer spares its questions
        self.is_pulsing = False  # the next wake may be ten rounds away
        self._is_idle = True  # it has no link that it may try
        self._free_round = 0  # since which it may date readings. Its peers' turns to ask first count from then
        self._checks = 0  # results in this life

    def choose(
        self, now_s: float, has_gps: bool, may_date: bool = True, is_ready: Callable[[int], bool] | None = None
    ) -> list[int]:
        """The addresses to range in this wake. Their exchanges are paid for. A radio answers only if it `is_ready`."""
        neighbours = self._neighbours
        self._asked, self._tries, self._unready = [], [], []
        if not may_date:
            self._free_round = neighbours.round + 1
        if neighbours.round < neighbours.review_round or not (wanted := self._review(now_s, has_gps)) or not may_date:
            return []
        if is_ready:
            self._unready = [peer for peer in wanted if peer.link is None and not is_ready(peer.address)]
            if not (wanted := [peer for peer in wanted if is_ready(peer.address)]):
                return []
        free = self._free(wanted, now_s)
        cost = self._model.sheet.ranging.question_bytes
        is_resuming = neighbours.round < RESUMING_ROUNDS < self._booted_s / self._model.round_s
        if is_resuming:
            wanted.sort(key=lambda peer: neighbours.table[peer.slot, MODES] != 1)  # these links can place it
        is_pressing = self._checks < PRESSING_CHECKS or is_resuming or self._is_checking(now_s)
        share = 0.8 if wanted[0].link is None or is_pressing else 0.4
        spare = max(self._budget.available - self._speaker.kept_bytes(now_s), 0)
        paid = int(share * spare) // max(cost, 1)
        chosen = [peer for peer in wanted if peer.address in free][:paid]
        failing = [peer for peer in chosen if peer in self._probed and peer.tries >= UNLUCKY_TRIES]
        twice = failing[: 0 if self._replayed else paid - len(chosen)]
        return self._ask({peer: 1 + (peer in twice) for peer in chosen}, now_s)

    def take(self, now_s: float, ranges_m: Sequence[float | None], seat: Callable[[Peer, float], bool]) -> bool:
        """Takes one result for each address chosen. Returns whether the ledger has new readings to sync.

        `seat` tries to make a peer of a candidate that has answered.
        """
        self.results, ranges_m, is_new = [], self._first_answers(ranges_m), False
        if self._asked:
            self._neighbours.note_exchanges(zip(self._asked, [each is not None for each in ranges_m], strict=True))
        for peer, range_m in sorted(zip(self._asked, ranges_m, strict=True), key=lambda pair: pair[0].slot == NO_SLOT):
            if peer.slot == NO_SLOT and not (peer.is_proven and seat(peer, now_s)):
                continue
            if isinstance(range_m, Logged):
                is_new |= self._take_logged(peer, now_s, range_m)
            elif range_m is not None and self._neighbours.plausible(range_m):
                self.results.append((peer, range_m))
                self._neighbours.links_changed |= self._neighbours.is_stale(peer)  # it may now be listed
                peer.tries, self._result_s, self._checks = 0, now_s, self._checks + 1
                for reading in self._digest(peer, now_s, range_m):
                    self._ledger.record(reading)
                    is_new = True
                self._intervals[peer].due_s = None
        self.results = [each for each in self.results if each[0].address in self._neighbours.peers]
        return is_new

    def _first_answers(self, ranges_m: Sequence[float | None]) -> list[float | None]:
        """One for each peer that was asked, however often."""
        rest, firsts_m, self._vain_repeats = iter(ranges_m), [], []
        for peer, tries in zip(self._asked, self._tries, strict=True):
            its_m = list(islice(rest, tries))
            lost = next((n for n, each in enumerate(its_m) if each is not None), tries - 1)
            self._vain_repeats += [peer] * lost
            firsts_m.append(its_m[lost])
        return firsts_m

    def departures_m(self, now_s: float) -> tuple[Floats, float]:
        """By slot, how far the newest results are off their trends, or NaN. Also what noise would give one of them."""
        offs_m, variances = np.full(MAX_PEERS, math.nan), []
        for peer, interval, link in self._departing(now_s):
            offs_m[peer.slot] = sum(interval.offs_m) / len(interval.offs_m)
            variances.append(self._noise_m2 / len(interval.offs_m) + link.variance_m2(now_s))
        return offs_m, math.sqrt(sum(variances) / max(len(variances), 1))

    def record_departures(self, now_s: float) -> None:
        """Makes readings of the results behind `departures_m`, since an estimate is about to rest on them."""
        for _, interval, _ in self._departing(now_s):
            if newest := min(len(interval.offs_m), len(interval.results)):
                for reading in interval.close(newest):
                    self._ledger.record(reading)
            interval.offs_m, interval.due_s = [], None

    def _departing(self, now_s: float) -> list[tuple[Peer, Interval, LinkRange]]:
        peers, since_s = self._neighbours.peers, now_s - 2 * max(self._period_s, self._model.round_s)
        return [
            (peer, interval, peer.link)
            for peer, interval in self._intervals.items()
            if peer.link and interval.offs_m and interval.off_s > since_s and peers.get(peer.address) is peer
        ]

    def _take_logged(self, peer: Peer, now_s: float, logged: Logged) -> bool:
        """A row of a field log is a reading of its own time. The other end may have been handed it too."""
        reading, range_m = logged.reading(self._neighbours.address, peer.address), float(logged)
        is_held = any(Twins(self._model.sheet.radio).match(each, reading) for each in peer.readings)
        if is_held or not self._neighbours.plausible(range_m):
            return False
        if now_s - logged.age_s >= self._booted_s:  # an earlier one cannot show where the stake stands now
            self.results.append((peer, range_m))
        interval = self._interval(peer, now_s)
        interval.probe_s, interval.due_s, interval.slot_s = math.inf, None, self._next_slot_s(peer, now_s)
        peer.tries, self._result_s, self._checks = 0, now_s, self._checks + 1
        self._ledger.record(reading)
        return True

    def _checks_anyway(self, wanted: list[Peer], now_s: float) -> set[int]:
        """Refills hold up new readings, but not the few results that show whether the stake was moved."""
        load, is_scarce = self._ledger.load, self._ledger.means.is_scarce
        if (load.hushed and self._neighbours.listens and not load.is_eased) or (load.pressed and is_scarce):
            return set()  # these would crowd them out
        is_due, unanswered = now_s >= self._result_s + self._watch_s, self._ledger.unconfirmed_with
        linked = [peer for peer in wanted if peer.link and not unanswered(peer.address)]
        after_boot = [peer for peer in linked if self._intervals[peer].probe_s == -math.inf]
        count = PRESSING_CHECKS if self._is_checking(now_s) else is_due
        return {peer.address for peer in after_boot[: 2 * (not load.pressed)] or linked[:count]}

    def _is_checking(self, now_s: float) -> bool:
        """Whether a doubt has just made it check all its links, while a handheld may be showing its ground."""
        return self._is_on_duty and now_s < self._stirred_s + CHECKING_ROUNDS * self._model.round_s

    @property
    def _watch_links(self) -> int:
        """Where answers have a cost, a crowd's few hubs pay for all of them, and would have no bytes left to speak."""
        return 1 if self._neighbours.crowded and self._model.sheet.ranging.answer_bytes else self._most_watched

    @property
    def _watch_due_s(self) -> float:
        if self._is_on_duty:
            return self._result_s + self._watch_s
        if self.is_pulsing:
            return self._result_s + self._watch_s - PULSE_EARLY_ROUNDS * self._model.round_s
        return self._result_s + self._watch_s / self._watch_links

    def wake_s(self, now_s: float) -> float:
        """When it cannot wait for a beat or a pulse: the watch has failed so far, or a link is in doubt."""
        if self._is_idle:
            return math.inf
        watch_s, peers, absent = self._result_s + self._watch_s, self._neighbours.peers, self._neighbours.absent
        watch_s += PULSE_LATE_ROUNDS * self._model.round_s * (now_s < watch_s and not self._is_on_duty)
        probes_s = [
            interval.probe_s
            for peer, interval in self._intervals.items()
            if interval.probe_s < watch_s and not peer.tries and peer.address in peers and not absent(peer, now_s)
        ]
        return min([watch_s, *probes_s])

    def hold_bytes(self) -> None:
        """Keeps this wake's frames from taking what the next appointments need.

        A full bucket holds none back, since the longest message may need all of it.
        """
        wanted = APPOINTMENTS * self._model.sheet.ranging.question_bytes
        self._budget.agenda.post_bytes(Priority.APPOINTMENT, wanted * (not self._budget.is_full))

    def upcoming(self, now_s: float) -> list[tuple[float, int]]:
        """From when it wants a range to each address. Any link will do for the watch."""
        if self._budget.limit(Priority.APPOINTMENT) < self._model.sheet.ranging.question_bytes:
            return []
        due, watch_s = self._due(self._neighbours.present(now_s), now_s)[0], self._result_s + self._watch_s
        lead_s = PROBING_ROUNDS * self._model.round_s
        rested = self._rested(due)
        soon = [peer for peer in rested if self._is_mine(peer) and self._is_slot(self._intervals[peer], watch_s)]
        watched = rested[:DUTY_CHOICE] if self._is_on_duty else soon or rested
        wanted = {
            peer: max(min(due_s, watch_s if peer in watched else math.inf, self._suspect_s(peer) - lead_s), 0.0)
            for due_s, _, peer in due
            if peer in rested
        }
        wanted |= {peer: -math.inf for peer in self._probed if peer in wanted}
        wanted |= {peer: now_s for peer in self._unready if self._find(peer.address) is peer}
        free = self._free([*wanted], now_s) if wanted else ()
        return [(due_s, peer.address) for peer, due_s in wanted.items() if peer.address in free]

    def keep_appointment(self, now_s: float, address: int, tries: int) -> list[int]:
        """In place of `choose`, for one of `upcoming`. Of so many tries running, `take` keeps the first answer."""
        cost, spare = self._model.sheet.ranging.question_bytes, self._budget.limit(Priority.APPOINTMENT)
        if not (peer := self._find(address)) or spare < cost:  # it may have relayed a frame since
            return self._ask({}, now_s)
        return self._ask({peer: max(min(tries, spare // max(cost, 1)), 1)}, now_s)

    def _suspect_s(self, peer: Peer) -> float:
        return self.quiet.get(peer.address, (math.inf,))[0]

    def _find(self, address: int) -> Peer | None:
        return self._neighbours.peers.get(address) or self._neighbours.candidates.get(address)

    def _free(self, wanted: list[Peer], now_s: float) -> set[int]:
        return self._ledger.may_range([peer.address for peer in wanted], now_s) or self._checks_anyway(wanted, now_s)

    def _ask(self, tries: dict[Peer, int], now_s: float) -> list[int]:
        self._asked, self._tries = list(tries), list(tries.values())
        self._unready = [peer for peer in self._unready if peer not in tries]
        self._budget.spend(self._model.sheet.ranging.question_bytes * sum(self._tries), Priority.APPOINTMENT)
        for peer in tries:
            peer.asked, peer.asked_s, peer.tries = self._neighbours.round, now_s, peer.tries + 1
        return [peer.address for peer, count in tries.items() for _ in range(count)]

    def _review(self, now_s: float, has_gps: bool) -> list[Peer]:
        """The peers whose link wants a result, most pressing first. Also sets the round of the next review."""
        neighbours, round_s = self._neighbours, self._model.round_s
        if self._booted_s == math.inf:
            self._booted_s = self._result_s = now_s
        step_s = CARRY_ROUNDS * round_s
        neighbours.carry(
            now_s // step_s * step_s + min(step_s / 2, TICK_S)
        )  # on a grid, so that both ends of a link agree
        present = neighbours.present(now_s)
        due, new = self._due(present, now_s)
        wanted = [peer for due_s, _, peer in due if due_s <= now_s and self._may_try(peer)]
        if self._replayed:  # or links that wait for their next row would keep all others from being asked
            wanted.sort(key=lambda peer: peer.asked_s)
        if self.is_pulsing and self.quiet:
            soon_s = now_s + (HEARTBEAT_ROUNDS - 1) * round_s
            quiet = [peer for due_s, _, peer in due if due_s > now_s and self._suspect_s(peer) < soon_s]
            wanted += filter(self._may_try, quiet)
        count = self._watch_links if self.is_pulsing and not self._is_on_duty else 1
        if (more := count - len(wanted)) > 0 and now_s >= self._watch_due_s:
            wanted += [peer for peer in self._rested(due) if peer not in wanted][:more]
        if new:
            free = self._free_round
            ready = sorted((max(peer.met, free) + 2 * (not self._asks_first(peer)), peer.slot, peer) for peer in new)
            new = [
                peer
                for since, _, peer in ready
                if (since <= neighbours.round or peer in self._probed) and self._may_try(peer)
            ]
            wanted = self._ration.first_readings(new, now_s, has_gps) + wanted
        if neighbours.candidates and self._ration.wants_links():
            wanted += filter(self._may_try, neighbours.worth_probing(now_s))
            wanted.sort(key=lambda peer: 0 if peer.is_proven else peer.tries)
        self._is_idle = not any(self._may_try(peer) for _, _, peer in due)
        is_new = len(due) < len(present) and any(neighbours.round - peer.met < 2 * CARRY_ROUNDS for peer in present)
        is_new |= neighbours.backbone.is_listener and len(due) < self._ration.wanted_links
        next_s = min(due[0][0] if due else math.inf, self._watch_due_s, (now_s // step_s + 1) * step_s)
        rounds = math.ceil((next_s - now_s) / round_s - 0.3) if next_s > now_s else 2
        neighbours.review_round = neighbours.round + (1 if wanted or is_new else rounds)
        return wanted

    def _rested(self, due: list[tuple[float, int, Peer]]) -> list[Peer]:
        """Those that may be tried, from the one that was looked at longest ago."""
        checked_s = self._neighbours.table[:, CHECKED].tolist()
        peers = (peer for _, _, peer in due if self._may_try(peer))
        return sorted(peers, key=lambda peer: (max(peer.asked_s, checked_s[peer.slot]), peer.slot))

    def _due(self, present: list[Peer], now_s: float) -> tuple[list[tuple[float, int, Peer]], list[Peer]]:
        """When each link next wants a result, soonest first, and the peers without a link."""
        noticed = self._neighbours.peers.keys() & self._ledger.senders.notices.keys()
        terms = self._neighbours.round // REPLAN_ROUNDS, self._ledger.load.notice, noticed
        is_stale, self._terms = terms != self._terms, terms
        due, new = [], []
        for peer in present:
            if (link := peer.link) is None:
                new.append(peer)
                continue
            interval = self._intervals.get(peer)
            if interval is None or interval.link is not link:
                interval = self._interval(peer, now_s)
            if interval.due_s is None or is_stale:
                interval.due_s = self._due_s(peer, link, interval)
            due.append((interval.due_s, peer.slot, peer))
        due.sort()
        return due, new

    def _interval(self, peer: Peer, now_s: float) -> Interval:
        """The peer's, brought up to date with any new reading."""
        interval, link = self._intervals.get(peer), peer.link
        if interval is None:
            peers = self._neighbours.peers
            self._intervals = {each: its for each, its in self._intervals.items() if peers.get(each.address) is each}
            interval = self._intervals[peer] = Interval(self._neighbours.address, peer.address, now_s - 1)
            interval.slot_s = self._next_slot_s(peer, link.t_s if link else now_s)
            if link and link.t_s < self._booted_s and not self._replayed:
                interval.probe_s = -math.inf  # the stake may have been moved while it was off
        elif link and link is not interval.link:
            interval.forget_before(link.since_s)
            if link.t_s > self._booted_s and (link.jump_m or link.disputed):
                self.stir(now_s)
        interval.link, interval.due_s = link, None
        return interval

    def _due_s(self, peer: Peer, link: LinkRange, interval: Interval) -> float:
        peer.is_full = (gap_s := self._ration.gap_s(peer)) == math.inf
        if peer.is_full:  # it gets no reading, but a result that agrees keeps its range in use
            looked_s = max(self._neighbours.table.item(peer.slot, CHECKED), peer.asked_s)
            return min(interval.probe_s, math.inf if self._replayed else looked_s + self._unchecked_s)
        is_mine, round_s = self._is_mine(peer), self._model.round_s
        if link.disputed:
            return min(interval.probe_s, link.t_s + round_s * (0.5 if peer.readings[-1].b == peer.address else 5))
        wait_s = self._period_s if self._replayed else math.inf
        if link.results < YOUNG_RESULTS and self._ration.affords_single(peer):
            wait_s = min(SOON * self._neighbours.absent_s, self._period_s)
        wait_s *= 0.8 + (peer.address & 7) / 17
        if not is_mine:
            unchecked_s = self._neighbours.table.item(peer.slot, CHECKED) + self._unchecked_s
            return min(interval.probe_s, link.t_s + TAKE_OVER * wait_s + 4 * round_s, unchecked_s)
        slot_s = interval.slot_s if self._replayed else max(interval.slot_s, link.t_s + gap_s - DAY_S)
        return min(interval.probe_s, link.t_s + wait_s, slot_s)

    def _digest(self, peer: Peer, now_s: float, range_m: float) -> list[Reading]:
        """The readings that a result completes."""
        link, interval, gap_s = peer.link, self._interval(peer, now_s), self._ration.gap_s(peer)
        is_mine, is_slot = self._is_mine(peer), self._is_slot(interval, now_s)
        interval.probe_s = math.inf
        if is_slot:
            interval.slot_s = self._next_slot_s(peer, now_s)
        if gap_s == math.inf:
            off_m = interval.note_drift(range_m - link.at(now_s)) if link else math.inf
            if off_m < TOLERANCE_M + TREND_SIGMAS * math.sqrt(self._noise_m2):
                self._neighbours.table[peer.slot, CHECKED] = now_s
            return []
        interval.add(Result(now_s, range_m, is_slot or not is_mine))
        if not interval.results:
            return []
        if link and not link.disputed:
            interval.note_lead(link, now_s, range_m)
        is_young = link and link.results < YOUNG_RESULTS and self._ration.affords_single(peer)
        if link is None or link.disputed or is_young:
            return interval.close(1)
        tolerance_m = min(TOLERANCE_M * max(gap_s / DAY_S, 1.0), MOST_TOLERANCE_M)
        tolerance_m = max(tolerance_m, min(TREND_SIGMAS * math.sqrt(link.variance_m2(now_s)), MOST_TOLERANCE_M))
        departure, newest = interval.departure(link, self._learn_noise_m(interval, link), tolerance_m)
        if departure > 1.0:
            return interval.close(newest)
        interval.probes = interval.probes + 1 if departure > SUSPECT else 0
        if 0 < interval.probes <= MAX_PROBES:
            interval.probe_s = now_s + (PROBE_ROUNDS - 0.5) * self._model.round_s
        self._neighbours.table[peer.slot, CHECKED] = now_s
        if self._is_blurred(peer, interval, link, gap_s):
            return interval.close(int(interval.pause_s > 2 * self._period_s))
        return interval.close() if self._is_over(interval, link, gap_s, is_mine) else []

    def _is_blurred(self, peer: Peer, interval: Interval, link: LinkRange, gap_s: float) -> bool:
        """Whether a young trend has been carried so far that the newest result alone would give the range better."""
        newest = interval.results[-1]
        if not (newest.is_regular and self._is_mine(peer) and link.t_s - link.since_s < gap_s <= DAY_S):
            return False
        return link.variance_m2(newest.t_s) > self._blurred_m2 and self._ration.affords_single(peer)

    def _is_over(self, interval: Interval, link: LinkRange, gap_s: float, is_mine: bool) -> bool:
        """Whether the newest result ends a routine interval."""
        regular, period_s = [each.t_s for each in interval.results if each.is_regular], self._period_s
        if not interval.results[-1].is_regular:
            return False
        if not is_mine:
            return regular[-1] - link.t_s > TAKE_OVER * gap_s + 2 * period_s
        if gap_s <= max(period_s, self._model.round_s):
            return True
        if gap_s > DAY_S:
            return regular[-1] - link.t_s >= gap_s
        gap_s = min(gap_s, link.t_s - link.since_s)  # a young trend cannot be carried far
        return len(regular) > 1 and regular[-1] - min(link.t_s, regular[0] - period_s) >= gap_s - period_s / 2

    def _learn_noise_m(self, interval: Interval, link: LinkRange) -> float:
        """A radio may be noisier than its data sheet, and would then fill the logs with false departures."""
        if len(interval.results) > 1:
            before, newest = (each.range_m - link.at(each.t_s) for each in interval.results[-2:])
            self._noise_m2 += (min((newest - before) ** 2 / 2, 9 * self._noise_m2) - self._noise_m2) / NOISE_RESULTS
        return math.sqrt(max(0.8 * self._noise_m2, self._least_noise_m2))

    def stir(self, now_s: float, is_own_doubt: bool = True) -> None:
        """Has all the links checked soon. A crowd checks only a few each for a doubt that others share, such as failed
        exchanges, if its hubs could not pay for more answers or has no air for them. Those would fail in turn."""
        sheet, neighbours = self._model.sheet, self._neighbours
        is_jammed = neighbours.crowded and sheet.radio.collisions and sheet.power
        is_few = not is_own_doubt and (is_jammed or (neighbours.listens and sheet.ranging.answer_bytes))
        if (
            now_s
            < max(self._stirred_s, self._sampled_s if is_few else -math.inf) + STIR_SHARE * self._neighbours.absent_s
        ):
            return
        self._neighbours.review_round, stalest = 0, sorted(self._intervals, key=lambda peer: peer.asked_s)
        if is_few:
            self._sampled_s, stalest = now_s, stalest[:FEW_LINKS]
        else:
            self._stirred_s = now_s
        for peer in stalest:
            if peer.asked_s < now_s - PROBE_ROUNDS * self._model.round_s:
                interval = self._intervals[peer]
                interval.probe_s, interval.due_s = min(interval.probe_s, now_s), None

    def follow_duty(self, is_on_duty: bool) -> bool:
        """Returns whether its closer watch begins now."""
        was_on_duty, self._is_on_duty = self._is_on_duty, is_on_duty and not self._replayed
        self._watch_s = self._duty_watch_s if self._is_on_duty else self.usual_watch_s
        if begins := self._is_on_duty and not was_on_duty:
            self._neighbours.review_round = 0
        return begins

    def probe_too(self, peers: list[Peer], now_s: float) -> None:
        """In this very wake, whether or not they have links."""
        if peers:
            self.probe([*self._probed, *peers], now_s)
            self._neighbours.review_round = 0

    def is_probed(self, address: int) -> bool:
        return self._neighbours.peers.get(address) in self._probed

    def probe(self, peers: list[Peer], now_s: float) -> None:
        """Has these links tried in the next wake, however often they have failed."""
        self._probed = peers
        for interval in filter(None, map(self._intervals.get, peers)):
            interval.probe_s, interval.due_s, self._neighbours.review_round = min(interval.probe_s, now_s), None, 0

    @property
    def exchanges(self) -> tuple[list[Peer], list[Peer]]:
        """The peers that were asked by radio in this wake, and those whose links could be read."""
        read = [peer for peer, range_m in self.results if not self._has_grown_unread(peer, range_m)]
        grown = [peer for peer, _ in self.results if peer not in read]
        asked = self._asked + self._vain_repeats + grown * (GROWN_TRIES - 1)
        return [] if self._replayed else asked, read

    def unstored(self, now_s: float) -> list[Reading]:
        """This wake's results, if the disk takes no reading."""
        results = self.results if self._ledger.is_failing else []
        return [Reading(self._neighbours.address, peer.address, float(round(now_s)), each) for peer, each in results]

    def _has_grown_unread(self, peer: Peer, range_m: float) -> bool:
        """Neither a full log nor a failing disk takes the reading that would show a gap.

        Such a link is as good as cut. It stays so until it is back within half the limit, or one near the limit would
        raise alarm after alarm.
        """
        if not (peer.link and (peer.is_full or self._ledger.is_failing)):
            return False
        allowed_m = MOST_TOLERANCE_M + GROWN_SIGMAS * math.sqrt(self._noise_m2)
        interval = self._intervals[peer]
        has_grown = range_m - peer.link.at(peer.asked_s) > allowed_m / (1 + (interval.grown >= SURELY_GROWN))
        interval.grown = (interval.grown + 1) * has_grown
        return has_grown

    def _is_slot(self, interval: Interval, now_s: float) -> bool:
        """On a battery a result takes a wake, so one that is a little early serves for the link's fixed time."""
        return now_s >= interval.slot_s - EARLY_SHARE * self._period_s * bool(self._model.sheet.power)

    def _next_slot_s(self, peer: Peer, after_s: float) -> float:
        """Each link has its own fixed times, so that a day's normal point is much like the last."""
        period_s = self._period_s
        phase_s = ((self._neighbours.address ^ peer.address) >> 8) * TICK_S % period_s
        return (after_s + period_s / 4 - phase_s) // period_s * period_s + period_s + phase_s

    def _may_try(self, peer: Peer) -> bool:
        """A log has no new row at most tries, but must be asked as often as a link is ranged."""
        rounds, round_s, most = self._neighbours.round, self._model.round_s, MOST_REST_ROUNDS
        if self._replayed:
            if self._ledger.unconfirmed_with(peer.address):
                return False
            most = min(int(self._period_s / round_s), most)
        odds = self._neighbours.rangeability
        if peer.is_beyond:
            first, most = BEYOND_REST_ROUNDS
            return rounds >= peer.asked + min(first << max(peer.tries - odds.vain_tries, 0), most) + peer.address % 16
        if odds.is_doubted and not peer.is_proven and peer.tries < odds.vain_tries:
            return True
        return peer.tries < 3 or peer in self._probed or rounds >= peer.asked + min(2 ** (peer.tries - 2), most)

    def _is_mine(self, peer: Peer) -> bool:
        """Whether this end keeps the link's regular times. Long rounds leave bytes for both ends."""
        own = self._neighbours.address
        if self._model.round_s >= LONG_ROUND_S or not self._neighbours.table[peer.slot, MUTUAL]:
            return True
        return ((own ^ peer.address) >> 20 & 1) == (own > peer.address)

    def _asks_first(self, peer: Peer) -> bool:
        """In a crowd it is the higher address, which the lower may not count as a peer."""
        neighbours = self._neighbours
        if neighbours.crowded and neighbours.table[peer.slot, MUTUAL] and self._model.round_s < LONG_ROUND_S:
            return neighbours.address > peer.address
        return self._is_mine(peer)
