"""The alarms that stand, as a writer follows them and as a reader finds them."""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from icestake.record.machines import current_folders
from icestake.record.reader import Record
from icestake.record.writer import RecordWriter, name_of
from icestake.stake.ports import Alarm


class Standing(NamedTuple):
    t_s: float  # when it was raised
    stake: str
    about: str
    kind: str


def standing_alarms(record: Record, t_s: float = math.inf) -> list[Standing]:
    """The alarms that were raised by `t_s` and not cleared by then, oldest first."""
    current = current_folders(record.runs, t_s)  # a replacement cannot clear an alarm that it never knew of
    rows = (record if len(current) == len(record.runs) else Record(current)).table("alarms").sort_by("t_s")
    standing: dict[tuple[str, str, str], Standing] = {}
    for at_s, stake, about, kind, raised in zip(*(column.to_pylist() for column in rows.columns), strict=True):
        if at_s > t_s:
            break
        if raised:
            standing.setdefault((stake, about, kind), Standing(at_s, stake, about, kind))
        else:
            standing.pop((stake, about, kind), None)
    return list(standing.values())


class AlarmLog:
    """Writes a row for each change. A restart clears the alarms that its first wake does not raise again.

    A stake that has lost its disk could not clear them itself, so they would stand for good.
    """

    def __init__(self, writer: RecordWriter, ids: Mapping[int, str], standing: Iterable[Standing] = ()) -> None:
        self._writer, self._ids = writer, ids
        self._standing: dict[str, set[tuple[str, str]]] = {}
        self._restarted: set[str] = set()
        for _, stake, about, kind in standing:
            self._standing.setdefault(stake, set()).add((about, kind))

    def count(self, kind: str) -> int:
        """Of the stakes that hold an alarm of this kind about themselves."""
        return sum((stake, kind) in alarms for stake, alarms in self._standing.items())

    def restart(self, stake: str) -> None:
        if stake in self._standing:
            self._restarted.add(stake)

    def take(self, t_s: float, stake: str, alarms: Sequence[Alarm]) -> None:
        """Takes the alarms of one wake, even if there are none."""
        if not alarms and stake not in self._restarted:
            return
        before = self._standing.get(stake, set())
        self._standing[stake] = after = set() if stake in self._restarted else set(before)
        self._restarted.discard(stake)
        for about, kind, raised in alarms:
            (after.add if raised else after.discard)((name_of(about, self._ids), kind))
        for alarm in sorted(before ^ after):
            self._writer.alarm(t_s, stake, *alarm, alarm in after)
