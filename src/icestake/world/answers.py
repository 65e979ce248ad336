"""Radios that answer ranging only as often as their stakes allow. Stakes are places in `known`.

An asker needs its result at once, and may be in another share than the radio that answers. So each radio's share says
when it opens and closes, and askers go by the last word. That takes two steps, whichever share they are in, and in
those a radio answers more than it was allowed to. These answers are logged and counted like the others.
"""

import numpy as np

from icestake.world.ragged import find
from icestake.world.transmissions import CLOSED, OPENED, Transmissions, blank_headers, objects


class Answers:
    def __init__(self, known: np.ndarray, is_own: np.ndarray, is_limited: bool) -> None:
        self._known, self._is_own, self._is_limited = known, is_own, is_limited
        self.is_open = np.full(len(known), not is_limited)  # by the last word
        self.totals = np.zeros(len(known), np.int64)  # the answers of each own radio so far
        self._left = np.zeros(len(known), np.int64)
        self._has_news = np.zeros(len(known), bool)
        self._unlogged: list[np.ndarray] = []

    def allow(self, stakes: np.ndarray, counts: np.ndarray) -> None:
        self._left[stakes], self._has_news[stakes] = counts, self._is_limited

    def hear(self, headers: np.ndarray) -> None:
        senders, is_known = find(self._known, headers["sender"].astype(np.int64))
        words = is_known & ((headers["answerer"] == CLOSED) | (headers["answerer"] == OPENED))
        self.is_open[senders[words]] = headers["answerer"][words] == OPENED
        stakes, is_known = find(self._known, headers["answerer"].astype(np.int64))
        ours = is_known & self._is_own[stakes]
        stakes = stakes[ours]
        np.add.at(self.totals, stakes, 1)
        np.subtract.at(self._left, stakes, 1)
        self._has_news[stakes] |= (self._left[stakes] <= 0) & self._is_limited
        if len(stakes):
            self._unlogged.append(headers[ours])

    @property
    def has_words(self) -> bool:
        return bool(self._unlogged or np.count_nonzero(self._has_news))

    def take_answers(self) -> tuple[np.ndarray, np.ndarray]:
        """The times and rows of the answers since the last call."""
        headers, self._unlogged = np.concatenate([blank_headers(0), *self._unlogged]), []
        return headers["start_s"], headers["answerer"].astype(np.int64)

    def take_words(self) -> Transmissions:
        """They take no air."""
        stakes = np.flatnonzero(self._has_news)
        self._has_news[stakes] = False
        headers = blank_headers(len(stakes))
        headers["sender"], headers["answerer"] = self._known[stakes], np.where(self._left[stakes] > 0, OPENED, CLOSED)
        return Transmissions(headers, objects([b""] * len(stakes)))
