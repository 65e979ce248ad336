"""A halt: a short frame that carries news of claims that receivers disagree, while first maps wait for it.

In other frames a claim waits for each stake's wake. A halt wakes it just to be relayed, and so goes over twice as fast.
Halts exist only in a survey's common start, and on radios that can relay them at once.
"""

import math
import zlib
from collections.abc import Sequence

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.gnss.disputes import RECORD, Disputes
from icestake.stake.gnss.first_map import CLAIMED_ROUNDS, TESTED_ROUNDS
from icestake.stake.model import Model
from icestake.stake.ports import NOTICE_ROUNDS, Frame, Output, Pattern
from icestake.stake.radio.budget import Budget, Supply

MARK = b"\xb0"  # its fifth bit is in no format byte, and it is neither the uplink's nor the map's
RELAY_ON = (Pattern(0, b"\xff", MARK),)
_CHECKSUM_BYTES = 4


class Halt:
    """In each wake: `sift`, `review` and `speak`. Between wakes: `relay`."""

    def __init__(self, model: Model, budget: Budget, seed: int) -> None:
        """`seed` is the survey's, so that no other survey's halt passes the checksum."""
        radio, notice_s = model.sheet.radio, NOTICE_ROUNDS * model.round_s
        self._budget, self._seed, self._most_bytes = budget, seed, radio.max_frame_bytes
        self._empty_bytes = radio.frame_overhead_bytes + len(MARK) + _CHECKSUM_BYTES
        is_prompt = radio.delay_s + radio.jitter_s < 0.5 * notice_s and model.sheet.power is None
        is_paid = budget.supply is Supply.AMPLE and budget.bytes_per_s * notice_s >= self._empty_bytes
        self.until_s = (TESTED_ROUNDS + CLAIMED_ROUNDS) * model.round_s if is_prompt and is_paid else -math.inf
        self._heard = b""  # claims, in this wake
        self._to_send: list[bytes] = []

    def sift(self, frames: Sequence[Frame]) -> list[Frame]:
        """Takes the halts out of a wake's frames."""
        self._heard, others = b"", []
        for frame in frames:
            payload = frame.payload
            if payload.startswith(MARK) and payload == self._framed(claims := payload[len(MARK) : -_CHECKSUM_BYTES]):
                self._heard += b"".join(RECORD.records(claims))
            else:
                others.append(frame)
        return others

    def review(self, anchors: Anchors, now_s: float) -> None:
        """Before other frames are paid for."""
        self._to_send = self._pass_on(anchors.disputes)
        anchors.station.first_map.listened_s = now_s

    def speak(self, output: Output, disputes: Disputes) -> Output:
        """Adds the halts, among them any for a claim that the stake has made since `review`."""
        payloads = self._to_send + self._pass_on(disputes) + output.payloads
        return output._replace(payloads=payloads, relay_on=output.relay_on + RELAY_ON)

    def relay(self, frames: Sequence[Frame], disputes: Disputes) -> list[bytes]:
        self.sift(frames)
        return self._pass_on(disputes)

    def _pass_on(self, disputes: Disputes) -> list[bytes]:
        """News goes into one halt only. A neighbour that loses it has it from the frames of the next wakes."""
        disputes.hear(self._heard)
        self._heard = b""
        claims = disputes.take_news(min(self._budget.available, self._most_bytes) - self._empty_bytes)
        if not claims:
            return []
        self._budget.spend(self._empty_bytes + len(claims))
        return [self._framed(claims)]

    def _framed(self, claims: bytes) -> bytes:
        return MARK + claims + zlib.crc32(MARK + claims, self._seed).to_bytes(_CHECKSUM_BYTES, "little")
