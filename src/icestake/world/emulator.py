"""The link emulator: all that lies between the stakes of one share and the rest of the world. It does no I/O.

For each step an engine calls `wake`, `relays`, `measure`, `rest` and `send`, and gives what was sent to `hear`, here
and in the shares that `route` names. Nothing that a stake experiences depends on how the stakes are shared out.
"""

import math
from collections import deque
from collections.abc import Iterator, Sequence
from itertools import chain, compress
from typing import NamedTuple

import numpy as np

from icestake.stake.ports import ADDRESS_BYTES, Fix, Frame, Gauges, Logged, Pattern, Sleep, frames_of
from icestake.stake.radio.bucket import can_sprint
from icestake.world import lifecycle, schedule
from icestake.world.answers import Answers
from icestake.world.channel import Channel
from icestake.world.clocks import Clocks
from icestake.world.conditions import NO_RADIO, STOPPED, Conditions
from icestake.world.dozing import check_sleep
from icestake.world.draws import Of, derive, link_keys, stake_keys, uniform
from icestake.world.energy import Batteries
from icestake.world.inbox import Inbox, Signals
from icestake.world.instruments import RangeFinder, Receivers, altitudes_m
from icestake.world.links import FieldLinks, IceLinks, ever_linked
from icestake.world.patterns import Patterns
from icestake.world.radio_windows import RadioWindows
from icestake.world.ragged import find, split, spread
from icestake.world.scenario import Scenario
from icestake.world.transmissions import NO_ANSWER, NO_READING, Transmissions, blank_headers, objects
from icestake.world.wakeups import Wakeups

_NOBODY = 1 << 8 * ADDRESS_BYTES
_RECENT_EXCHANGES = 8  # the memory of a stake's share of overlapped exchanges: those of a wake or two

Relay = tuple[int, float, list[float], list[bytes]]  # a row, the time, and frames as in `Wakes`


class Wakes(NamedTuple):
    """The running stakes of one step, and what each finds waiting."""

    rows: np.ndarray
    t_s: np.ndarray
    now_s: np.ndarray  # by their own clocks
    arrivals_s: list[list[float]]  # of their frames, by the same
    payloads: list[list[bytes]]
    fixes: list[list[Fix]]

    @property
    def frames(self) -> Iterator[list[Frame]]:
        """Made as they are taken, so that one stake's reuse the memory of the last one's."""
        return map(frames_of, self.arrivals_s, self.payloads)


class Traffic(NamedTuple):
    """One entry for each exchange and frame handed to a radio, and for each answer to an exchange that has a cost."""

    t_s: np.ndarray
    rows: np.ndarray
    size_bytes: np.ndarray


class Emulator:
    """Serves the stakes whose entry in `owners` is `share`; without `owners`, all of them.

    Callers name stakes by `rows` of the scenario's table. Inside, `stakes` are places in `_known`.
    """

    def __init__(
        self, scenario: Scenario, owners: np.ndarray | None = None, share: int = 0, sprints: bool = False
    ) -> None:
        """If it serves a program that `sprints`, a stake's first wake comes straight after its planting."""
        owners = np.full(len(scenario.stakes), share) if owners is None else owners
        self.rows = np.flatnonzero(owners == share)
        near, far = ever_linked(scenario, self.rows)
        self._known = known = np.union1d(self.rows, far)
        self._routes = {int(peer): np.unique(near[owners[far] == peer]) for peer in np.unique(owners[far])}
        self.peers = list(self._routes)
        self.frames_lost = 0  # to loss, outages and faults, once for each stake in range
        own = np.searchsorted(known, self.rows)
        self._own = np.isin(known, self.rows)

        self._radio = radio = scenario.hardware.radio
        self._scenario, self._ranging = scenario, scenario.hardware.ranging
        self._exchange_bytes = self._ranging.exchange_bytes
        self._answers = Answers(
            known, self._own, bool(self._ranging.answer_bytes and scenario.sheet.ranging.answer_bytes)
        )
        self._round_s, self._duration_s = scenario.round_s, scenario.duration_s
        self._byte_s = 8 / radio.bandwidth_bps
        self._keys = stake_keys(scenario.seed, scenario.addresses[known])
        self._by_address = np.argsort(scenario.addresses[known])
        self._addresses = scenario.addresses[known][self._by_address]
        self._clocks = Clocks(scenario, known)
        self._conditions = Conditions(scenario, known)
        self._channel = Channel(radio, self._keys, self._conditions)
        self._receivers, self._range_finder = Receivers(scenario, known), RangeFinder(scenario)
        self._links: IceLinks | FieldLinks
        if scenario.readings is None:
            self._links = IceLinks(scenario.ice.subset(known), own, radio.range_m, scenario.map_scale)
        else:
            self._links = FieldLinks(scenario.readings, known, own)

        self._places = dict(zip(self.rows.tolist(), own.tolist(), strict=True))
        self._wakeups = Wakeups(self._keys, own, self._clocks.rates, scenario.round_s)
        self._is_prompt = sprints and scenario.readings is None and can_sprint(scenario.sheet.radio, scenario.round_s)
        self._relay_on = Patterns(len(known))
        self._to_relay: Signals | None = None
        self._inbox = Inbox(len(known), radio.collisions)
        self._power = scenario.hardware.power
        self.windows: RadioWindows | None = None  # on mains there are none ...
        self.batteries: Batteries | None = None  # ... of either
        self._switch_on(0.0)
        events = lifecycle.events(scenario, known if self._power else self.rows)
        self._switches = deque(event for event in events if event.action in ("boot", "kill"))
        self._switched_s = [0.0] * len(known)
        self._free_s = np.zeros(len(known))  # when each radio has sent all that it was handed
        self._exchanges = np.zeros(len(known), np.int64)  # asked for in this wake, and not yet sent
        self._readings_taken: dict[tuple[int, int], int] = {}  # by stake and its exchange
        self._answerers: dict[tuple[int, int], int] = {}  # likewise
        self._clear_air = np.ones(len(known))  # the chance that nothing collides with an exchange

    def join(self, t_s: float) -> None:
        """Takes up a run in progress. An earlier life may have handed out a field log's rows so far, so they wait."""
        if isinstance(self._links, FieldLinks) and t_s > 0:
            self._links.doubted_s = t_s
        self._switch_on(t_s)
        self._switches = deque(
            each._replace(t_s=t_s, is_planting=False) if each.t_s < t_s else each for each in self._switches
        )
        self._follow_switches(math.nextafter(t_s, math.inf))
        if self.windows and t_s:  # until their next word
            for stake in np.flatnonzero(~self._own).tolist():
                self.windows.answering.replace(stake, t_s, [])

    def release_rows(self, t_s: float) -> None:
        """By this time the stakes have that life's readings back, and so can tell a row that they hold."""
        if isinstance(self._links, FieldLinks):
            self._links.released_s = t_s

    def mark_used(self, places: np.ndarray) -> None:
        """These rows of a field log were handed out by an earlier life."""
        if isinstance(self._links, FieldLinks):
            self._links.mark_used(places)

    def run_flat(self, step: int) -> list[int]:
        """Call it before `wake`. Returns the rows whose batteries ran out in the step before. They never wake again."""
        if not self.batteries:
            return []
        start_s, end_s = (schedule.step_start_s(each, self._round_s) for each in (step, step + 1))
        self._follow_switches(end_s)
        return self._known[self.batteries.review(start_s, end_s)].tolist()

    def wake(self, step: int) -> Wakes:
        conditions, wakeups, start_s = self._conditions, self._wakeups, schedule.step_start_s(step, self._round_s)
        self._follow_switches(schedule.step_start_s(step + 1, self._round_s))
        if (heeds := wakeups.patterns.are_set | wakeups.tick_patterns.are_set | self._relay_on.are_set).any():
            self._to_relay = calls = self._inbox.calls(start_s, heeds, self._fit)
            for patterns in (wakeups.patterns, wakeups.tick_patterns) if len(calls.listener) else ():
                fits = patterns.fit(calls.listener, calls.payload)
                for stake, arrival_s in zip(calls.listener[fits].tolist(), calls.arrival_s[fits].tolist(), strict=True):
                    wakeups.rouse(stake, arrival_s, patterns is wakeups.tick_patterns)
        stakes, t_s, last_s = wakeups.take(step)
        self._relay_on.are_set[stakes] = False
        if not len(stakes):
            return Wakes(stakes, t_s, t_s, [], [], [])
        running = ~conditions.out(STOPPED, stakes, t_s, t_s)
        if not running.all():
            wakeups.miss(stakes[~running], t_s[~running])
        if self.batteries and self._power:
            running &= t_s < self.batteries.flat_s[stakes]
            self.batteries.awake_s[stakes] += running * self._power.wake_s
            self.batteries.gps_s[stakes] += running * self._receivers.tracked_s(stakes, last_s, t_s, self._power.fix_s)
        deaf = ~running | conditions.out(NO_RADIO, stakes, t_s, t_s) | conditions.hit(STOPPED, stakes, last_s, t_s)
        signals, passed = self._inbox.collect(start_s, stakes, t_s, deaf)
        if self._radio.collisions:
            self._review_air(stakes, passed)

        arrivals_s = self._clocks.read(stakes[signals.listener], signals.arrival_s)
        counts = np.bincount(signals.listener, minlength=len(stakes))[running]
        stakes, t_s, last_s = stakes[running], t_s[running], np.where(deaf, t_s, last_s)[running]
        fixes = self._receivers.fixes(stakes, last_s, t_s)
        heard = split(arrivals_s.tolist(), counts), split(signals.payload.tolist(), counts)
        return Wakes(self._known[stakes], t_s, self._clocks.read(stakes, t_s), *heard, fixes)

    def relays(self, step: int) -> list[Relay]:
        """Straight after `wake`: the other stakes that have frames to relay."""
        calls, self._to_relay = self._to_relay, None
        if calls is None or not len(calls.listener):
            return []
        calls = calls.take(self._relay_on.fit(calls.listener, calls.payload))
        calls, slot_s = calls.take(np.lexsort([calls.arrival_s, calls.listener])), self._round_s / schedule.SLOTS
        stakes, firsts, counts = np.unique(calls.listener, return_index=True, return_counts=True)
        t_s = schedule.step_start_s(step, self._round_s) + calls.arrival_s[firsts] % slot_s
        is_able = ~self._conditions.hit(NO_RADIO, stakes, calls.arrival_s[firsts], t_s)
        if self.batteries and self._power:
            is_able &= t_s < self.batteries.flat_s[stakes]
            self.batteries.awake_s[stakes] += is_able * self._power.wake_s
        arrivals_s = self._clocks.read(calls.listener, calls.arrival_s)
        heard = split(arrivals_s.tolist(), counts), split(calls.payload.tolist(), counts)
        return list(compress(zip(self._known[stakes].tolist(), t_s.tolist(), *heard, strict=True), is_able))

    def relay_on(self, row: int, t_s: float, patterns: tuple[Pattern, ...]) -> None:
        """Takes those that a stake gave at its wake."""
        if t_s >= self._switched_s[stake := self._places[row]]:
            self._relay_on.set(stake, patterns)

    def rest(self, row: int, t_s: float, timer_s: float, sleep: Sleep | None, syncs: int = 0) -> float:
        """Ends a stake's wake at `t_s`, before `send`. `syncs` are its disk's since the last call.

        Returns the true time by which it will wake again, or NaN if it has left that to the engine.
        """
        stake, next_s = self._places[row], math.nan
        if sleep and t_s >= self._switched_s[stake]:
            check_sleep(sleep)
            next_s = self._wakeups.ask(stake, t_s, timer_s, sleep)
        if self.windows and self.batteries and self._power:
            self.windows.follow(stake, t_s, timer_s, sleep, next_s)
            self.batteries.awake_s[stake] += syncs * self._power.sync_s
        return next_s

    def rouse(self, row: int, t_s: float) -> None:
        """Brings a sleeping stake's wake forward, since it has been handed something."""
        self._wakeups.rouse(self._places[row], t_s)

    def switch(self, row: int, t_s: float, is_on: bool) -> None:
        """Takes a boot or a crash. The scenario's own need no call."""
        stake = int(np.searchsorted(self._known, row))
        self._switched_s[stake] = t_s
        self._wakeups.forget(stake)
        self._relay_on.set(stake, ())
        if self.windows and self.batteries and self._power:
            self.windows.switch(stake, t_s, is_on)
            self.batteries.awake_s[stake] += self._power.boot_s * (is_on and t_s < self.batteries.flat_s[stake])

    def gauges(self, rows: np.ndarray, t_s: np.ndarray) -> dict[int, Gauges]:
        """What these stakes read as they wake, by row. It is empty unless a reading can change."""
        is_live = self._scenario.hardware.terrain.altimeter == "live" and self._scenario.ice.climbs
        if not (len(rows) and (is_live or self._ranging.answer_bytes or self.batteries)):
            return {}
        altitudes = altitudes_m(self._scenario, rows, t_s).tolist() if is_live else [None] * len(rows)
        totals = self._answers.totals[stakes := np.searchsorted(self._known, rows)].tolist()
        charges = self.batteries.charge[stakes].tolist() if self.batteries else [None] * len(rows)
        return dict(zip(rows.tolist(), map(Gauges, altitudes, totals, charges), strict=True))

    def allow(self, rows: np.ndarray, answers: Sequence[int]) -> None:
        """Takes how many exchanges each stake lets its radio answer. Call it before `send`."""
        self._answers.allow(np.searchsorted(self._known, rows), np.array(answers, np.int64))

    def measure(self, rows: np.ndarray, t_s: np.ndarray, asked: Sequence[Sequence[int]]) -> list[list[float | None]]:
        """Ranges the addresses that each stake asks for. A failed exchange gives None."""
        stakes = np.searchsorted(self._known, rows)
        self._exchanges[stakes] = counts = np.fromiter(map(len, asked), np.int64, len(asked))
        if not counts.any():
            return [[] for _ in asked]
        asker, nth = spread(counts)
        addresses = [address if 0 <= address < _NOBODY else _NOBODY for address in chain.from_iterable(asked)]
        place, exists = find(self._addresses, np.array(addresses, np.int64))
        a, b, t_s = stakes[asker], self._by_address[place], np.asarray(t_s, float)[asker]
        distance_m, linked = self._links.measure(a, b, t_s)
        keys = derive(derive(self._keys[a], t_s), nth)
        chance = (1 - self._channel.loss(a, b, t_s, distance_m)) * self._clear_air[a]
        asks = exists & (a != b) & linked & self._channel.open(a, b, t_s, t_s) & self._answers.is_open[b]
        if self._ranging.range_m and isinstance(self._links, IceLinks):
            asks &= distance_m <= self._ranging.range_m
        for end in (a, b):
            asks &= ~self._conditions.hit(("ranging_outage",), end, t_s, t_s)
        if self.windows:
            air_s = self._exchange_bytes * self._byte_s
            begin_s = np.maximum(t_s, self._free_s[a]) + nth * air_s
            asks &= self.windows.answering.covers(b, begin_s, begin_s + air_s)
        lot = uniform(keys, Of.EXCHANGE)
        answered = asks & (lot < chance) & ~self._channel.one_way(b, a, t_s, t_s)
        if self._ranging.answer_bytes:  # the question and the answer are lost equally often
            for n in np.flatnonzero(asks & (lot < np.sqrt(chance))):
                self._answerers[a[n], nth[n]] = self._known[b[n]]
        results, extra_m = np.full(len(a), None), self._conditions.extra_range_m(a, b, t_s)
        if isinstance(self._links, IceLinks):
            ranges_m = self._range_finder.read(self._keys[a], self._keys[b], keys, distance_m) + extra_m
            results[answered] = ranges_m[answered]
        else:
            for n in np.flatnonzero(answered & self._has_turn(a, b, t_s)):
                if taken := self._links.take(a[n], b[n], t_s[n]):
                    self._readings_taken[a[n], nth[n]], logged = taken
                    results[n] = Logged(logged + extra_m[n], logged.t_s, logged.age_s)
        return split(results.tolist(), counts)

    def send(
        self, rows: np.ndarray, t_s: np.ndarray, payloads: Sequence[Sequence[bytes]]
    ) -> tuple[Traffic, Transmissions]:
        """Queues each stake's exchanges and then its frames on its radio, which sends one thing at a time."""
        rows, t_s = np.asarray(rows, np.int64), np.asarray(t_s, float)
        stakes = np.searchsorted(self._known, rows)
        exchanges = self._exchanges[stakes]
        self._exchanges[stakes] = 0
        sender, nth = spread(exchanges + np.fromiter(map(len, payloads), np.int64, len(payloads)))
        is_frame = nth >= exchanges[sender]
        contents = np.full(len(sender), b"", object)
        contents[is_frame] = objects(list(map(bytes, chain.from_iterable(payloads))))
        lengths = np.fromiter(map(len, contents), np.int64, len(contents))
        sizes = np.where(is_frame, lengths + self._radio.frame_overhead_bytes, self._exchange_bytes)
        if (largest := sizes[is_frame].max(initial=0)) > self._radio.max_frame_bytes:
            raise ValueError(f"a stake sent a frame of {largest} bytes; the limit is {self._radio.max_frame_bytes}")

        begin_s = np.maximum(t_s, self._free_s[stakes])
        self._free_s[stakes] = begin_s + np.bincount(sender, sizes, len(stakes)) * self._byte_s
        before = np.cumsum(sizes) - sizes
        headers = blank_headers(len(sender))
        headers["sender"], headers["air_bytes"], headers["length"] = rows[sender], sizes, lengths
        headers["start_s"] = begin_s[sender] + (before - before[np.arange(len(nth)) - nth]) * self._byte_s
        for name, noted, blank in (
            ("reading", self._readings_taken, NO_READING),
            ("answerer", self._answerers, NO_ANSWER),
        ):
            if noted:
                sent = zip(stakes[sender].tolist(), nth.tolist(), strict=True)
                headers[name] = [noted.pop(exchange, blank) for exchange in sent]
        matters = is_frame | self._radio.collisions | (headers["reading"] != NO_READING)
        on_air = Transmissions(headers, contents).take(matters | (headers["answerer"] != NO_ANSWER))
        traffic = Traffic(t_s[sender], rows[sender], np.where(is_frame, sizes, self._ranging.question_bytes))
        if self._ranging.answer_bytes:
            answered_s, answerers = self._answers.take_answers()
            answers = answered_s, answerers, np.full(len(answerers), self._ranging.answer_bytes)
            traffic = Traffic(*map(np.concatenate, zip(traffic, answers, strict=True)))
            on_air = Transmissions.join([on_air, self._answers.take_words()])
        if self.windows and self.batteries:
            on_air = Transmissions.join([on_air, self.windows.take_words()])
            np.add.at(self.batteries.sent_bytes, np.searchsorted(self._known, traffic.rows), traffic.size_bytes)
        return traffic, on_air

    @property
    def has_words(self) -> bool:
        """Whether `send` has anything to give in a step in which no stake speaks."""
        return self._answers.has_words or bool(self.windows and self.windows.has_words)

    def route(self, sent: Transmissions) -> dict[int, Transmissions]:
        """The part of this share's transmissions that each other share may hear, where there is any."""
        if not len(sent):
            return {}
        senders = sent.headers["sender"].astype(np.int64)
        parts = ((peer, np.flatnonzero(find(rows, senders)[1])) for peer, rows in self._routes.items())
        return {peer: sent.take(which) for peer, which in parts if len(which)}

    def hear(self, sent: Transmissions) -> None:
        """Carries transmissions, from any share, to this share's stakes."""
        if not len(sent):
            return
        radio, headers = self._radio, sent.headers
        if isinstance(self._links, FieldLinks):
            self._links.mark_used(headers["reading"])
        if self._ranging.answer_bytes:
            self._answers.hear(headers)
        if self.windows:
            self.windows.hear(sent)
        senders, known = find(self._known, headers["sender"].astype(np.int64))
        audible = np.flatnonzero(known & (headers["start_s"] < self._duration_s) & sent.take_air)
        if not len(audible):
            return
        senders, starts_s = senders[audible], headers["start_s"][audible]
        ends_s = starts_s + headers["air_bytes"][audible] * self._byte_s

        which, b = self._links.candidates(senders, starts_s)
        distance_m, linked = self._links.measure(senders[which], b, starts_s[which])
        which, b, distance_m = which[linked], b[linked], distance_m[linked]
        a, start_s, end_s = senders[which], starts_s[which], ends_s[which]
        payloads, lengths = sent.payloads[audible][which], headers["length"][audible][which]
        signals, reaches = self._channel.carry(a, b, start_s, end_s, distance_m, payloads, lengths)
        read = np.isfinite(signals.arrival_s)
        self.frames_lost += int(np.count_nonzero((lengths > 0) & ~read))
        self._inbox.add(signals.take(np.flatnonzero(reaches if radio.collisions else read)))
        if radio.collisions:
            is_exchange = headers["length"][audible] == 0
            arrivals_s = np.where(is_exchange, ends_s, np.inf), np.where(is_exchange, np.nan, np.inf)
            sending = self._own[senders] & ~self._conditions.hit(NO_RADIO, senders, starts_s, ends_s)
            self._inbox.add(Signals(senders, starts_s, ends_s, *arrivals_s, sent.payloads[audible]).take(sending))

    def deliver(self, signals: Signals) -> None:
        """Takes signals from a radio that is no stake. Their listeners are rows of this share."""
        self._inbox.add(signals._replace(listener=np.searchsorted(self._known, signals.listener)))

    def route_also(self, peer: int, senders: np.ndarray) -> None:
        self._routes[peer] = np.union1d(self._routes.get(peer, senders), senders)

    def _switch_on(self, t_s: float) -> None:
        """Begins the accounts of stakes on batteries, with every planted one's radio on."""
        if self._power:
            planted_s, trip_s = self._conditions.planted_s, self._radio.delay_s + self._radio.jitter_s
            windows = RadioWindows(self._known, np.maximum(planted_s, t_s), self._clocks.rates, self._round_s, trip_s)
            self.windows, self._inbox.listens, own = windows, windows.listening.covers, np.flatnonzero(self._own)
            self.batteries = Batteries(self._power, self._byte_s, self._known, own, planted_s, windows)

    def _fit(self, stakes: np.ndarray, payloads: np.ndarray) -> np.ndarray:
        tables = self._wakeups.patterns, self._wakeups.tick_patterns, self._relay_on
        return np.any([each.fit(stakes, payloads) for each in tables], axis=0)

    def _follow_switches(self, until_s: float) -> None:
        while self._switches and self._switches[0].t_s < until_s:
            event = self._switches.popleft()
            self.switch(event.row, event.t_s, event.action == "boot")
            is_sprinter = self._is_prompt and (event.t_s > 0 or not self._radio.collisions)
            if event.is_planting and is_sprinter and event.row in self._places:
                self._wakeups.hasten(self._places[event.row], event.t_s)

    def _review_air(self, stakes: np.ndarray, passed: Signals) -> None:
        """An exchange is answered at once, before its step's other senders are known. So it collides by chance.

        At a random instant, the chance follows from how busy the last round was. A stake that picks its instants does
        better or worse than that, so its chance is the share of its recent exchanges that really were overlapped.
        """
        count, is_timed = len(stakes), self._wakeups.was_asked[stakes]
        busy_us = np.rint((passed.end_s - passed.start_s + self._exchange_bytes * self._byte_s) * 1e6)
        busy_s = np.bincount(passed.listener, busy_us * (passed.end_s > passed.start_s), count) / 1e6
        clear = np.exp(-busy_s / self._round_s)
        if is_timed.any():
            own = np.flatnonzero(np.isnan(passed.echo_s))
            made = _RECENT_EXCHANGES + np.bincount(passed.listener[own], minlength=count)
            sound = np.bincount(passed.listener[own], np.isfinite(passed.arrival_s[own]), count)
            clear = np.where(is_timed, (_RECENT_EXCHANGES * self._clear_air[stakes] + sound) / made, clear)
        self._clear_air[stakes] = clear

    def _has_turn(self, a: np.ndarray, b: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        """Ends that may wake in the same step cannot learn in time which row of a field log the other used up."""
        slots, steps = self._wakeups.slots, (t_s * schedule.SLOTS // self._round_s).astype(np.int64)
        in_slot = (slots[a] != slots[b]) | ((a < b) == (t_s // self._round_s % 2 == 0))
        lot = uniform(derive(link_keys(self._keys[a], self._keys[b]), steps), Of.TURN)
        timed = (steps % schedule.SLOTS != slots[b]) & ((a < b) == (lot < 0.5))
        return np.where(self._wakeups.was_asked[a], timed, in_slot)
