"""The news of a stake that bars ground, or that the office may lack: its alarms, its steps and its wipes."""

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress

from icestake.stake.ledger.disk import Disk, peer_of
from icestake.stake.ledger.slot import Slot
from icestake.stake.ports import Alarm, Reading
from icestake.stake.uplink.parcels import ALARM_KINDS, READ, WIPED, Item

_SLOT = Slot("news", "<dQB?")  # an alarm's time, subject, kind, and whether it was raised


class Account:
    def __init__(self, own_address: int) -> None:
        self._own, self._is_saved = own_address, True
        self._alarms: dict[Alarm, float] = {}  # when each was last raised, and cleared since
        self.readings: dict[Reading, None] = {}  # that show a link leaving its trend
        self.wipes_s: tuple[
            float, ...
        ] = ()  # when its disk was empty or may have been old, while links may lack a past

    @property
    def has_opening(self) -> bool:
        return any(each.kind == "opening" for each in self._alarms)

    def load(self, disk: Disk, now_s: float) -> None:
        """The office may never have had an earlier life's alarms, which its end has cleared."""
        with suppress(IndexError):
            saved = [(Alarm(about, ALARM_KINDS[kind], raised), t_s) for t_s, about, kind, raised in _SLOT.load(disk)]
            self._alarms = {alarm: min(t_s, now_s - 1) for alarm, t_s in saved}
            self.take(now_s, [each._replace(raised=False) for each in self._alarms if not self._is_cleared(each)])

    def save(self, disk: Disk) -> None:
        if not self._is_saved:
            rows = ((t_s, each.about, ALARM_KINDS.index(each.kind), each.raised) for each, t_s in self._alarms.items())
            self._is_saved = _SLOT.store(disk, rows)

    def take(self, now_s: float, alarms: Iterable[Alarm]) -> None:
        for alarm in alarms:
            self._alarms.pop(alarm._replace(raised=False), None)
            self._alarms[alarm], self._is_saved = now_s, False

    def items(self, now_s: float) -> list[Item]:
        """The office goes by whole seconds. So a link's readings of one count once, and a clear follows its alarm."""
        named = {(min(each.last_s, now_s) // 1, peer_of(each, self._own)) for each in self.readings}
        items = [Item(*each, READ, True) for each in sorted(named)]
        items += [Item(each, self._own, WIPED, True) for each in sorted({min(t_s, now_s) // 1 for t_s in self.wipes_s})]
        for alarm, t_s in self._alarms.items():
            cleared_s = self._alarms.get(alarm._replace(raised=False), now_s + 1) if alarm.raised else now_s + 1
            items.append(Item(min(t_s, cleared_s - 1), *alarm))
        return items

    def drop_told(self, told: Sequence[Item]) -> None:
        """Forgets the cleared alarms that the office has. An `opening` alarm bars ground even after it is cleared."""
        for t_s, about, kind, raised in told:
            if not raised and kind != "opening" and self._alarms.get(cleared := Alarm(about, kind, False)) == t_s:
                del self._alarms[cleared]
                self._alarms.pop(cleared._replace(raised=True), None)
                self._is_saved = False

    def drop_readings(self, is_held: Callable[[Reading], bool]) -> None:
        self.readings = dict.fromkeys(filter(is_held, self.readings))

    def _is_cleared(self, alarm: Alarm) -> bool:
        return alarm._replace(raised=False) in self._alarms
