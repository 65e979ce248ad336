"""When each radio on a battery listens, and when it answers ranging, in true time. Stakes are places in `known`.

Only its own share needs to know when a radio listens. But an asker needs its result at once, so each wake's windows
for answering go to the other shares as a word. That takes a step, which is the notice that a stake must give.
"""

import math
from array import array
from bisect import bisect_left
from itertools import chain
from operator import itemgetter

import numpy as np

from icestake.stake.ports import NOTICE_ROUNDS, Sleep, Window
from icestake.world.dozing import Span, merged, open_spans
from icestake.world.ragged import find
from icestake.world.transmissions import FLAT, WINDOWS, Transmissions, blank_headers, objects

_LATE_ROUNDS = 2  # a stake that misses its wake is woken within so many


class Timelines:
    """The spans in which one part of each radio is on. Those that ended `memory_s` ago are only summed."""

    def __init__(self, on_from_s: np.ndarray, memory_s: float) -> None:
        self._memory_s = memory_s
        self._spans: list[list[Span]] = [merged([(from_s, math.inf)]) for from_s in on_from_s.tolist()]
        self._table = np.full((len(on_from_s), 1, 2), np.inf)  # the same, filled up with spans that never come
        self._table[:, 0, 0] = on_from_s
        self._summed_s = np.zeros(len(on_from_s))

    def replace(self, stake: int, from_s: float, spans: list[Span]) -> None:
        """From this time on. The spans are in order, and apart."""
        old = self._spans[stake]
        if gone := bisect_left(old, from_s - self._memory_s, key=itemgetter(1)):
            self._summed_s[stake] += sum([end_s - start_s for start_s, end_s in old[:gone]])
        kept = [(start_s, min(end_s, from_s)) for start_s, end_s in old[gone:] if start_s < from_s]
        self._spans[stake] = new = kept[:-1] + merged(kept[-1:] + spans[:1]) + spans[1:]
        if (more := len(new) - self._table.shape[1]) > 0:
            self._table = np.pad(self._table, ((0, 0), (0, more), (0, 0)), constant_values=np.inf)
        times_s = [*chain.from_iterable(new), *[math.inf] * 2 * (len(old) - len(new))]
        self._table[stake].ravel()[: len(times_s)] = times_s

    def covers(self, stakes: np.ndarray, from_s: np.ndarray, to_s: np.ndarray) -> np.ndarray:
        spans = self._table[stakes]
        return ((spans[:, :, 0] <= from_s[:, None]) & (to_s[:, None] <= spans[:, :, 1])).any(axis=1)

    def on_s(self, stakes: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        """So far. A running sum rounds alike however wide the table is."""
        spans = np.minimum(self._table[stakes], t_s[:, None, None])
        return self._summed_s[stakes] + np.cumsum(spans[:, :, 1] - spans[:, :, 0], axis=1)[:, -1]


class RadioWindows:
    def __init__(self, known: np.ndarray, on_from_s: np.ndarray, rates: np.ndarray, round_s: float, trip_s: float):
        """`trip_s` is the longest that a frame takes to arrive once it has been sent."""
        self._known, self._rates, self._round_s = known, rates.tolist(), round_s
        self.listening, self.answering = Timelines(on_from_s, round_s + trip_s), Timelines(on_from_s, round_s)
        self._settled_s = [-math.inf] * len(known)  # what was said before then is out of date
        self._words: list[tuple[int, float, int, bytes]] = []

    def follow(self, stake: int, t_s: float, timer_s: float, sleep: Sleep | None, due_s: float) -> None:
        """Takes what an own stake said at a wake."""
        if t_s < self._settled_s[stake]:
            return
        rate, notice_s = self._rates[stake], NOTICE_ROUNDS * self._round_s
        until_s = due_s + _LATE_ROUNDS * self._round_s

        def true_spans(windows: tuple[Window, ...] | None, after_s: float) -> list[Span]:
            true = windows and [Window(t_s + (at - timer_s) / rate, on / rate, each / rate) for at, on, each in windows]
            return open_spans(true, t_s + after_s, until_s)

        self.listening.replace(stake, t_s, true_spans(sleep.listen if sleep else None, 0.0))
        ready = array("d", chain.from_iterable(true_spans(sleep.answer if sleep else None, notice_s)))
        self._words.append((stake, t_s, WINDOWS, ready.tobytes()))

    def switch(self, stake: int, t_s: float, is_on: bool) -> None:
        """At a boot or a crash, of which every share knows."""
        if self._settled_s[stake] < math.inf:
            self._settled_s[stake] = t_s
            for timelines in (self.listening, self.answering):
                timelines.replace(stake, t_s, [(t_s, math.inf)] * is_on)

    def run_flat(self, stake: int, t_s: float) -> None:
        """For an own stake, a step ahead."""
        self._words.append((stake, t_s, FLAT, b""))

    @property
    def has_words(self) -> bool:
        return bool(self._words)

    def take_words(self) -> Transmissions:
        """They take no air."""
        words, self._words = self._words, []
        headers = blank_headers(len(words))
        stakes, headers["start_s"], headers["answerer"], payloads = zip(*words, strict=True) if words else [()] * 4
        headers["sender"], headers["length"] = self._known[list(stakes)], list(map(len, payloads))
        return Transmissions(headers, objects(payloads))

    def hear(self, sent: Transmissions) -> None:
        """Takes the words among these, which include this share's own."""
        words = sent.take(np.flatnonzero(sent.headers["answerer"] <= WINDOWS))
        stakes, is_known = find(self._known, words.headers["sender"].astype(np.int64))
        columns = stakes, words.headers["start_s"], words.headers["answerer"], words.payloads
        for stake, t_s, kind, payload in zip(*(column[is_known].tolist() for column in columns), strict=True):
            if kind == FLAT:
                self.switch(stake, t_s, False)
                self._settled_s[stake] = math.inf
            elif t_s >= self._settled_s[stake]:
                self._settled_s[stake], times_s = t_s, array("d", payload)
                spans = list(zip(times_s[::2], times_s[1::2], strict=True))
                self.answering.replace(stake, t_s + NOTICE_ROUNDS * self._round_s, spans)
