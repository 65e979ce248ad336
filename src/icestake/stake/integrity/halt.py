"""A halt: five bytes that tell stakes not to open their first map yet, since a claim is on its way.

A claim waits for each stake's wake. A halt wakes it just to be relayed, and so reaches over twice as far while a
first map waits. Halts exist only in a survey's common start, and on radios that can relay them at once.
"""

import math
import zlib
from collections.abc import Sequence

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.gnss.first_map import TESTED_ROUNDS
from icestake.stake.model import Model
from icestake.stake.ports import NOTICE_ROUNDS, Frame, Output, Pattern
from icestake.stake.radio.budget import Budget, Supply

MARK = b"\xb0"  # its fifth bit is in no format byte, and it is neither the uplink's nor the map's
RELAY_ON = (Pattern(0, b"\xff", MARK),)
SENDINGS = 2  # at once, and at the next wake for a neighbour that lost it


class Halt:
    def __init__(self, model: Model, budget: Budget, seed: int) -> None:
        """`seed` is the survey's, so that no other survey's halt is the same bytes."""
        radio, notice_s = model.sheet.radio, NOTICE_ROUNDS * model.round_s
        self._frame = MARK + zlib.crc32(MARK, seed).to_bytes(4, "little")
        self._budget, self._bytes = budget, len(self._frame) + radio.frame_overhead_bytes
        is_prompt = radio.delay_s + radio.jitter_s < 0.5 * notice_s and model.sheet.power is None
        is_paid = budget.supply is Supply.AMPLE and budget.bytes_per_s * notice_s >= self._bytes
        self.until_s = TESTED_ROUNDS * model.round_s if is_prompt and is_paid else -math.inf
        self._is_called = False
        self._sendings, self._to_send = 0, False
        self._timer_s = self._timer_to_budget_s = 0.0

    def sift(self, frames: Sequence[Frame], timer_s: float) -> list[Frame]:
        """Takes the halts out of a wake's frames."""
        self._timer_s = timer_s
        others = [frame for frame in frames if frame.payload != self._frame]
        self._is_called |= len(others) < len(frames)
        return others

    def review(self, anchors: Anchors, now_s: float, budget_s: float) -> None:
        """In a wake, before other frames are paid for. A stake that makes or hears a claim calls a halt too."""
        self._is_called |= anchors.disputes.is_claimed and anchors.beacons.may_be_more
        self._timer_to_budget_s, self._to_send = budget_s - self._timer_s, self._pays(SENDINGS)
        anchors.station.first_map.note_halt(now_s, self._is_called)

    def speak(self, output: Output) -> Output:
        payloads = [self._frame] * self._to_send + output.payloads
        return output._replace(payloads=payloads, relay_on=output.relay_on + RELAY_ON * (not self._sendings))

    def relay(self, frames: Sequence[Frame], timer_s: float) -> list[bytes]:
        self.sift(frames, timer_s)
        self._budget.refill(timer_s + self._timer_to_budget_s)
        return [self._frame] * self._pays(1)

    def _pays(self, most_sendings: int) -> bool:
        if is_due := self._is_called and self._sendings < most_sendings and self._bytes <= self._budget.available:
            self._budget.spend(self._bytes)
            self._sendings += 1
        return is_due
