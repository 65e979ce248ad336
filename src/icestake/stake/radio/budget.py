"""The bytes that a stake's parts plan with. The transmitter checks what they then send."""

from collections.abc import Iterable
from enum import Enum

from icestake.stake.ports import RadioSheet
from icestake.stake.radio.air import Air
from icestake.stake.radio.bucket import Bucket
from icestake.stake.radio.demands import Agenda, Priority
from icestake.stake.radio.shares import PAYERS, Service, Shares

POOR_BYTES_PER_ROUND = 20  # 30 rounds of this pay for about 12 offers of a reading
LOSSY = 0.5  # at a higher loss, 20 offers in a row are lost more than once in a million


class Supply(Enum):
    """Whether the radio can be trusted to get a reading to the other end of its link within 30 rounds."""

    AMPLE = "it can"
    LOSSY = "too many frames may be lost"
    POOR = "too few frames can be paid for"


class Budget(Bucket):
    """Bytes that a stake may hand to its radio, overhead and ranging included."""

    def __init__(self, radio: RadioSheet, round_s: float, now_s: float, own_address: int = 0) -> None:
        super().__init__(radio, round_s, now_s)
        self.agenda = Agenda()
        self._shares = Shares(self.agenda, self.depth, self.bytes_per_s * round_s)
        self._air = Air(own_address, radio.bandwidth_bps) if radio.collisions else None
        self.supply = Supply.LOSSY if radio.collisions or max(radio.loss, radio.edge_loss) > LOSSY else Supply.AMPLE
        if self.bytes_per_s * round_s < POOR_BYTES_PER_ROUND:
            self.supply = Supply.POOR

    def hear(
        self,
        senders: Iterable[int],
        is_hub: bool = False,
        refillers: int = 0,
        rounds: int = 1,
        is_crowded: bool = False,
    ) -> None:
        """Takes the senders of so many rounds' frames. Where frames collide, a crowd slows the refill."""
        if self._air:
            self._air.hear(senders, is_hub, refillers, rounds)
            self._air.is_crowded = is_crowded

    @property
    def available(self) -> int:
        """The bytes that the survey may spend."""
        return self._shares.limit(Priority.SURVEY, self._level)

    @property
    def is_full(self) -> bool:
        return self._level >= int(self.depth)

    @property
    def is_map_hushed(self) -> bool:
        """Readings are at risk on a strained radio, so the map may not even have what they leave."""
        return self.is_demanded(Priority.RESCUE) and self.supply is not Supply.AMPLE

    def is_demanded(self, priority: Priority) -> bool:
        return self.agenda.sizes[priority] > 0

    def limit(self, priority: Priority) -> int:
        """The most that may be spent now. It falls by no more than what is then spent."""
        if priority > Priority.RESCUE and PAYERS[priority] is Service.MAP and self.is_map_hushed:
            return 0
        return self._shares.limit(priority, self._level)

    def spend(self, count: int, priority: Priority = Priority.SURVEY) -> None:
        if not count:
            return
        if not 0 < count <= self.limit(priority):
            raise ValueError(f"cannot spend {count} bytes of the {self.limit(priority)} that {priority.name} may")
        self._shares.charge(priority, count, self._level)
        self._level -= count

    def _pour(self, gain: float, passed_s: float, most: float) -> None:
        air_bytes = None
        if air := self._air:
            gain = passed_s * air.share_bytes_per_s(gain / passed_s)
            air_bytes = lambda load: passed_s * air.service_bytes_per_s(gain / passed_s, load)  # noqa: E731
        super()._pour(gain, passed_s, most)
        self._shares.earn(gain, air_bytes)
