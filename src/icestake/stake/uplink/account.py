"""Numbers a stake's news, so that the office can tell whether it has all that the stake's word rests on.

Each parcel that could bar ground has the next serial, and each report and renewal gives the newest. Once a day the run
of serials begins anew, with all that still matters. An office that lacks some of the old run is then whole again.
"""

import math
import zlib
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress

from icestake.stake.ledger.disk import Disk, peer_of
from icestake.stake.ledger.slot import Slot
from icestake.stake.ports import DAY_S, Alarm, Reading
from icestake.stake.uplink import parcels
from icestake.stake.uplink.parcels import ALARM_KINDS, READ, SERIALS, Item

RESTATE_S = DAY_S
_SLOT = Slot("news", "<dQB?")  # an alarm's time, subject, kind, and whether it was raised


def next_serial(serial: int) -> int:
    return serial % (SERIALS - 1) + 1


class Account:
    def __init__(self, own_address: int, most_bytes: int) -> None:
        self._own, self._most_bytes = own_address, most_bytes
        self._alarms: dict[Alarm, float] = {}  # when each was last raised, and cleared since
        self.readings: dict[Reading, None] = {}  # that show a link leaving its trend
        self._inherited: set[Alarm] = set()  # from an earlier life, whose end has cleared them
        self._newest, self._is_saved = 0, True
        self.begun_s = math.inf  # when the run began

    @property
    def serial(self) -> int:
        """Of its newest news, or 0 if its word rests on none."""
        return self._newest if self.begun_s < math.inf else 0

    def __len__(self) -> int:
        return len(self._alarms) + len(self.readings)

    def load(self, disk: Disk) -> None:
        """The office may never have had an earlier life's alarms."""
        with suppress(IndexError):
            saved = _SLOT.load(disk)
            self._alarms = {Alarm(about, ALARM_KINDS[kind], raised): t_s for t_s, about, kind, raised in saved}
            self._inherited = set(self._alarms)

    def save(self, disk: Disk) -> None:
        if not self._is_saved:
            rows = ((t_s, each.about, ALARM_KINDS.index(each.kind), each.raised) for each, t_s in self._alarms.items())
            self._is_saved = _SLOT.store(disk, rows)

    def with_alarms(self, parcel: bytes) -> bytes:
        """Takes note of a parcel's alarms, and gives it its serial."""
        t_s, alarms = parcels.unpack_alarms(parcel)
        for alarm in alarms:
            self._alarms.pop(alarm._replace(raised=False), None)
            self._alarms[alarm], self._is_saved = t_s, False
            self._inherited.discard(alarm)
        is_news = any(each.raised for each in alarms)
        return self._numbered(parcel, t_s) if is_news else parcels.with_serial(parcel, self.serial)

    def name_readings(self, readings: Sequence[Reading], now_s: float) -> list[bytes]:
        self.readings |= dict.fromkeys(readings)
        return self._pack(self._items(readings), now_s)

    def drop_past(self, now_s: float, is_held: Callable[[Reading], bool]) -> None:
        """Forgets what bars no ground any more. An `opening` alarm does so even after it is cleared."""
        self.readings = dict.fromkeys(filter(is_held, self.readings))
        self._alarms = {
            alarm: t_s
            for alarm, t_s in self._alarms.items()
            if t_s <= now_s
            and (
                alarm.kind == "opening"
                or not (alarm in self._inherited or alarm._replace(raised=False) in self._alarms)
            )
        }
        self._is_saved = False

    def restate(self, now_s: float) -> list[bytes]:
        """The parcels that begin a new run. An alarm that lies ahead was dated by a wrong clock."""
        self.begun_s = math.inf
        alarms = [Item(t_s, *alarm) for alarm, t_s in self._alarms.items() if t_s <= now_s]
        return self._pack([*alarms, *self._items(self.readings)], now_s)

    def _items(self, readings: Iterable[Reading]) -> list[Item]:
        return [Item(each.last_s, peer_of(each, self._own), READ, True) for each in readings]

    def _pack(self, items: Sequence[Item], now_s: float) -> list[bytes]:
        return [self._numbered(each, now_s) for each in parcels.pack_items(self._own, now_s, items, self._most_bytes)]

    def _numbered(self, parcel: bytes, now_s: float) -> bytes:
        """A life's first serial is a hash, so that another life's news does not pass for its own."""
        is_first, self.begun_s = self.begun_s == math.inf, min(self.begun_s, now_s)
        self._newest = next_serial(self._newest or zlib.crc32(parcel, self._most_bytes))
        return parcels.with_serial(parcel, self._newest, is_first)
