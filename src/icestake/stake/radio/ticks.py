"""The short times in which every radio on a battery listens, so that urgent news need not wait a round at each hop."""

import math

from icestake.stake.model import Model
from icestake.stake.ports import NOTICE_ROUNDS, Window

TICK_BYTES = 185  # that a tick can hold
SHORT_BYTES = 50  # a usual frame
MOST_TICKS, MOST_SHARE = 6, 0.15  # in a round, and of its time


class Ticks:
    """Times are the mesh's. A frame that is sent in one tick has been noticed by the next."""

    def __init__(self, model: Model, guard_s: float) -> None:
        """Neighbours' times may be `guard_s` apart."""
        radio, self._edge_s = model.sheet.radio, guard_s / 2
        self._byte_s = 8 / radio.bandwidth_bps
        self.length_s = guard_s + min(TICK_BYTES, radio.max_frame_bytes) * self._byte_s
        least_s = max(NOTICE_ROUNDS * model.round_s + radio.delay_s + radio.jitter_s, self.length_s / MOST_SHARE)
        self.period_s = model.round_s / min(max(int(model.round_s / least_s), 1), MOST_TICKS)

    @property
    def window(self) -> Window:
        return Window(0.0, self.length_s, self.period_s)

    def next_s(self, from_s: float, size_bytes: int, lot: float) -> float:
        """When to send a frame of that size. `lot`, from 0 to 1, picks the instant within the tick."""
        phase_s = self._edge_s + lot * max(self.length_s - 2 * self._edge_s - size_bytes * self._byte_s, 0.0)
        return phase_s + self.period_s * math.ceil((from_s - phase_s) / self.period_s)

    def room_bytes(self, mesh_s: float) -> int:
        """How much can be sent from that instant on. Half of each edge is left for a time that has just been set."""
        phase_s = mesh_s % self.period_s
        return max(int((self.length_s - self._edge_s / 2 - phase_s) / self._byte_s), 0) * (phase_s >= self._edge_s / 2)
