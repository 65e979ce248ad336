"""What a stake sets aside for its radio's answers to ranging. A duty cycle binds the radio that sends them.

The radio answers by itself between wakes, up to the count that the stake allows it. Those bytes are paid in advance,
so a restart can only lose them, and what is not used stays for the next round.
"""

from dataclasses import replace

from icestake.stake.ports import DataSheet
from icestake.stake.radio.bucket import WINDOW_S, Bucket
from icestake.stake.radio.range_list import MAX_LINKS

ROUND_SHARE = 0.25  # of a round's bytes, where that is more than one answer to each peer
LATE_ANSWERS = 32  # a radio may answer so many more while it closes: a quarter of a round's askers in a crowd of 128
MOST_SHARE = 0.1  # of the budget, for either
REFILL_SHARE = 0.5  # of the available bytes, in one wake. A stake that many range must still acknowledge their readings


class Answers:
    def __init__(self, sheet: DataSheet, round_s: float, is_first_life: bool) -> None:
        self._each_bytes = each = sheet.ranging.answer_bytes
        hourly = sheet.radio.budget_bytes_per_hour
        most = min(max(MOST_SHARE * hourly, each), hourly // 4) if each else 0
        self._most_bytes = int(min(max(MAX_LINKS * each, ROUND_SHARE * hourly * round_s / WINDOW_S), most))
        late_bytes = int(min(LATE_ANSWERS * each, most))
        rest = (
            hourly - self._most_bytes - late_bytes
        )  # an hour can begin with the first in hand, and end owing the rest
        self.radio = replace(sheet.radio, budget_bytes_per_hour=rest)  # what is left for the `Budget`
        self._paid_bytes = 0 if is_first_life else -late_bytes  # what an earlier life may have owed
        self._total: int | None = None

    @property
    def allowed(self) -> int:
        return max(self._paid_bytes, 0) // (self._each_bytes or 1)

    def count(self, total: int) -> None:
        """Takes a running count of the radio's answers."""
        if self._total is not None:
            self._paid_bytes -= self._each_bytes * (total - self._total)
        self._total = total

    def pay(self, *buckets: Bucket) -> None:
        """Each of them is charged in full."""
        if self._paid_bytes < self._most_bytes and (available := min(each.available for each in buckets)) > 0:
            paid = min(int(REFILL_SHARE * available), self._most_bytes - self._paid_bytes)
            for bucket in buckets:
                bucket.spend(paid)
            self._paid_bytes += paid
