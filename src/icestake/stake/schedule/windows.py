"""When the radio of a stake on a battery is on.

It listens in the common window, which opens every round by the mesh's time, so any neighbour can be reached in any
round. Being ready to answer ranging costs 13 times as much, so each radio has one short appointment in a cycle, which
follows from its address. Whoever wants a range wakes then. A busy stake asks its neighbours for more than that.
"""

import math

from icestake.stake.model import Model
from icestake.stake.ports import PowerSheet, Window
from icestake.stake.schedule.mesh_time import CYCLE_ROUNDS
from icestake.stake.schedule.ration import SEASON_S
from icestake.stake.schedule.turns import frame_s

# journal/radios-that-sleep.md has the sums behind these.
COMMON_SHARE = 1 / 6  # of a round ...
LEAST_FRAMES = 6  # ... or long enough for so many full frames
OPEN_ROUNDS, READY_ROUNDS = 8, 4  # for so long after a neighbour has asked, the radio listens, or is ready, throughout
ALONE_ROUNDS = 30  # a stake that has heard nobody for three heartbeats stops listening throughout, and sweeps:
SWEEP_SHARE, LONE_SWEEP_SHARE = 0.005, 0.15  # of the time, it listens for stakes that keep another time
SWEEP_FRAMES = 4  # the length of one such window
SPARE_SHARE = 0.12  # of the battery, over a season, for all that goes beyond the windows
SAVED_SHARE = 0.01  # of the battery: the most of that which can be saved up, enough for three hours of being ready
RESUMING = 0.05  # of those savings, before a stake that has used them up is generous again


def common_window_s(model: Model, guard_s: float) -> float:
    return max(COMMON_SHARE * model.round_s, LEAST_FRAMES * frame_s(model) + 2 * guard_s)


class Windows:
    def __init__(self, model: Model, power: PowerSheet, own_address: int, guard_s: float) -> None:
        self._power, self._own, self._guard_s, self._round_s = power, own_address, guard_s, model.round_s
        self._frame_s, self.common_s = frame_s(model), common_window_s(model, guard_s)
        self._exchange_s = 8 * model.sheet.ranging.exchange_bytes / model.sheet.radio.bandwidth_bps
        self.open_until_s = self.ready_until_s = -math.inf  # by the timer
        self.is_open = self.is_ready = True  # throughout, since the last wake
        battery_mj = 3.6e6 * power.battery_wh
        self._most_mj, self._spare_mw = SAVED_SHARE * battery_mj, SPARE_SHARE * battery_mj / SEASON_S
        self._saved_mj, self._counted_s = self._most_mj, 0.0
        self.is_frugal = False  # it keeps to the windows, whoever asks

    def start_s(self, share: float) -> float:
        """An instant in the round, from which a full frame lies inside every neighbour's common window."""
        return self._guard_s / 2 + share * (self.common_s - self._guard_s - self._frame_s)

    def appointment_s(self, address: int) -> float:
        """In the cycle."""
        rounds, share = divmod((address >> 8 & 0xFFFF) * CYCLE_ROUNDS / 0x10000, 1.0)
        return rounds * self._round_s + self.start_s(share)

    def count(self, timer_s: float) -> None:
        """Call it at each wake."""
        power = self._power
        used_mw = self.is_open * power.listen_mw + self.is_ready * power.answer_mw
        self._saved_mj = min(self._saved_mj + (self._spare_mw - used_mw) * (timer_s - self._counted_s), self._most_mj)
        self._saved_mj, self._counted_s = max(self._saved_mj, 0.0), timer_s
        self.is_frugal = self._saved_mj <= self.is_frugal * RESUMING * self._most_mj

    def keep_open(self, from_s: float) -> None:
        self.open_until_s = max(self.open_until_s, from_s + OPEN_ROUNDS * self._round_s)

    def keep_ready(self, from_s: float) -> None:
        self.ready_until_s = max(self.ready_until_s, from_s + READY_ROUNDS * self._round_s)

    def listening(self, timer_s: float, offset_s: float, is_alone: bool) -> tuple[Window, ...] | None:
        """`offset_s` is the mesh's time less the timer. The second window opens later in the round each time."""
        self.is_open = timer_s < self.open_until_s and not self.is_frugal
        if self.is_open:
            return None
        round_s, sweep_s = self._round_s, SWEEP_FRAMES * self._frame_s
        share = LONE_SWEEP_SHARE if is_alone else SWEEP_SHARE
        sweep_s = max(sweep_s, share * round_s)
        period_s = round(sweep_s / share / round_s) * round_s + sweep_s - self._frame_s
        start_s = -offset_s % round_s - round_s
        return Window(start_s, self.common_s, round_s), Window(-(self._own % period_s), sweep_s, period_s)

    def answering(self, timer_s: float, offset_s: float, is_alone: bool) -> tuple[Window, ...] | None:
        self.is_ready = timer_s < self.ready_until_s and not self.is_frugal
        if self.is_ready or is_alone:
            return None if self.is_ready else ()
        cycle_s = CYCLE_ROUNDS * self._round_s
        start_s = (self.appointment_s(self._own) - self._guard_s - offset_s) % cycle_s - cycle_s
        return (Window(start_s, 2 * self._guard_s + self._exchange_s, cycle_s),)
