"""How many rounds a stake has lately taken for each wake: one, unless its computer cannot keep up."""

from collections import deque

SPANS = 8
DEAF_ROUNDS = 3  # no frame is kept for longer, so with a longer stride most are missed
JITTER = 0.3  # of a round; wakes are not evenly spaced


class Stride:
    def __init__(self, round_s: float) -> None:
        self._round_s = round_s
        self._last: tuple[int, float] | None = None
        self._missed = deque([0.0] * SPANS, maxlen=SPANS)  # rounds for each wake, between two calls
        self.rounds = 1.0

    def note(self, wake: int, now_s: float) -> None:
        """One pause, however long, does not count."""
        if self._last and (wakes := wake - self._last[0]):
            self._missed.append(max(int((now_s - self._last[1]) / self._round_s - wakes + JITTER), 0) / wakes)
            self.rounds = 1.0 + (sum(self._missed) - max(self._missed)) / (SPANS - 1)
        self._last = wake, now_s
