"""When a client's call happened, in the survey's time."""

import json
from typing import Any

import numpy as np

from benchmarks.audit.record import Record

STALE_ROUNDS = 12  # a stake wakes once a round, and a host may run up to 10 rounds late

Call = dict[str, Any]


class Clock:
    """A call's `began_s` and `ended_s` are converted from the wall clock. Several hosts skip rounds to keep to that.

    One machine skips none and may fall any way behind, so there the answers to `ask` tell the time.
    """

    def __init__(self, record: Record, asks: list[Call]) -> None:
        """`asks` are those that were answered."""
        self._round_s, self._keeps_up = record.truth.round_s, len(record.runs) > 1
        self._began, self._ended = (np.array([call[edge] for call in asks]) for edge in ("began", "ended"))
        self._t_s = np.array([json.loads(call["stdout"])["t_s"] for call in asks])

    def newest_answer_s(self, call: Call) -> float:
        """Of those given before the call began."""
        return float(self._t_s[self._ended < call["began"]].max(initial=-np.inf))

    def earliest_s(self, call: Call) -> float:
        """Every stake had reached this time when the call began. One machine steps by eighths of a round."""
        if self._keeps_up:
            return float(call["began_s"] - STALE_ROUNDS * self._round_s)
        return self.newest_answer_s(call) - self._round_s / 8

    def latest_s(self, call: Call) -> float:
        """No stake had passed this time when the call ended."""
        later_s = [] if self._keeps_up else self._t_s[self._began > call["ended"]]
        return float(np.min([call["ended_s"], *later_s]) + STALE_ROUNDS * self._round_s)
