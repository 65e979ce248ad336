"""The one way by which a stake's bytes reach its radio: frames, relays, ranging exchanges, and answers to ranging.

A stake's parts plan with the `Budget`, where they demand and spend. The transmitter trusts none of that. It has a
bucket of its own, which pays only for what leaves. What that cannot pay for is dropped, as if the air had lost it.
So a part that miscounts can cost a frame, but cannot pass the hourly budget.
"""

from collections.abc import Sequence

from icestake.stake.ports import Output, StakeConfig, address
from icestake.stake.radio.answers import Answers
from icestake.stake.radio.bucket import Bucket
from icestake.stake.radio.budget import Budget


class Transmitter:
    """Its `buckets` must be refilled at the start of each wake and each relay."""

    def __init__(self, config: StakeConfig, now_s: float) -> None:
        """`now_s` is the budget's time, which is zero only at the planting."""
        self.answers = Answers(config.sheet, config.round_s, is_first_life=not now_s)
        radio = self.answers.radio
        self.budget = Budget(radio, config.round_s, now_s, address(config.id))
        self._meter = Bucket(radio, config.round_s, now_s)
        self.buckets = self.budget, self._meter
        self._overhead_bytes, self._question_bytes = radio.frame_overhead_bytes, config.sheet.ranging.question_bytes
        self._unasked = 0  # exchanges of this wake that were dropped
        self._dropped_bytes = 0  # since that was last reported

    def pay_for_answers(self) -> None:
        self.answers.pay(*self.buckets)

    def start_exchanges(self, addresses: list[int]) -> list[int]:
        """Returns those from the front that may be ranged."""
        asked = [each for each in addresses if self._pay(self._question_bytes)]
        self._unasked = len(addresses) - len(asked)
        return asked

    def end_exchanges(self, ranges_m: Sequence[float | None]) -> Sequence[float | None]:
        """Returns a result for each exchange that was wanted. One that was dropped has failed."""
        return [*ranges_m, *[None] * self._unasked] if self._unasked else ranges_m

    def send(self, payloads: list[bytes]) -> list[bytes]:
        """Returns the frames that may go."""
        return [each for each in payloads if self._pay(len(each) + self._overhead_bytes)]

    def lend(self, size_bytes: int) -> bool:
        """Pays for a frame that the stake's computer sends by itself, if there is room."""
        if has_room := all(size_bytes <= bucket.available for bucket in self.buckets):
            for bucket in self.buckets:
                bucket.spend(size_bytes)
        return has_room

    def end_wake(self, output: Output) -> Output:
        """Returns it with the frames that may go, and the answers that are paid for."""
        payloads, answers = self.send(output.payloads), self.answers.allowed
        if self._dropped_bytes:
            note = f"dropped {self._dropped_bytes} bytes that would have passed its hourly budget"
            output, self._dropped_bytes = output._replace(payloads=payloads, notes=[*output.notes, note]), 0
        return output._replace(answers=answers) if answers != output.answers else output

    def _pay(self, size_bytes: int) -> bool:
        if has_room := size_bytes <= self._meter.available:
            self._meter.spend(size_bytes)
        else:
            self._dropped_bytes += size_bytes
        return has_room
