"""The world's link emulator, joined to the record and to other emulators. Nothing is on the air before it is logged."""

from collections.abc import Iterator, Sequence

import numpy as np

from icestake.engines.handhelds import Handhelds
from icestake.engines.host.disk_full import with_room
from icestake.engines.host.pace import STALE_ROUNDS
from icestake.engines.host.share import Share
from icestake.engines.host.transport.packets import WHOLE_BYTES
from icestake.record.handhelds import HandheldLog
from icestake.record.writer import RecordWriter
from icestake.world.emulator import Emulator, Wakes
from icestake.world.schedule import SLOTS
from icestake.world.transmissions import HEADER, NO_READING, Transmissions

_NOBODY = -1
_ROOM_BYTES = WHOLE_BYTES - len(Transmissions.from_bytes([]).to_bytes())


class Air:
    def __init__(self, share: Share, number: int, record: RecordWriter, name: str) -> None:
        self.world = Emulator(share.scenario, share.owners, number, sprints=True)
        self.handhelds = Handhelds(
            share.scenario, share.owners, number, self.world, HandheldLog(share.out, name, with_room, is_live=True)
        )
        self._share, self._number, self._record = share, number, record
        self._ids = share.scenario.stakes.ids
        self._silent_hosts: Sequence[int] = ()
        self._unrouted: list[bytes] = []
        self._used_rows: set[int] = set()

    def hear(self, heard: list[bytes]) -> Transmissions:
        self.world.hear(sent := Transmissions.from_bytes(heard))
        self._note_rows(sent)
        return sent

    def wake(self, step: int, sent: Transmissions, silent_hosts: Sequence[int]) -> Wakes:
        """Takes what `hear` gave."""
        self._silent_hosts = silent_hosts
        oldest_s = (step / SLOTS - STALE_ROUNDS) * self._share.scenario.round_s
        fresh = sent.take(sent.headers["start_s"] >= oldest_s)
        self._unrouted += [each.to_bytes() for each in self.handhelds.step(step, fresh)]
        return self.world.wake(step)

    def measure(self, rows: np.ndarray, t_s: np.ndarray, asked: list[list[int]]) -> list[list[float | None]]:
        """A stake whose machine has gone quiet does not answer ranging, though the scenario knows nothing of that."""
        if self._silent_hosts:
            asked = [[_NOBODY if self._is_unreachable(peer) else peer for peer in peers] for peers in asked]
        results = self.world.measure(rows, t_s, asked)
        self._queue(rows, t_s, [[]] * len(rows))
        self._record.commit(sync=False)
        return results

    def send(
        self, rows: Sequence[int], t_s: Sequence[float], payloads: Sequence[list[bytes]]
    ) -> list[tuple[int, bytes]]:
        """Logs and syncs the frames. Returns messages for hosts and emulators, this one too, as in `Share.owners`."""
        self._queue(np.array(rows), np.array(t_s), payloads)
        self._record.commit()
        sent = Transmissions.from_bytes(self._unrouted)
        self._note_rows(sent)
        own, self._unrouted = [(self._number, message) for message in self._unrouted], []
        return own + [
            (owner, piece.to_bytes())
            for owner, part in self.world.route(sent).items()
            for piece in ([part] if owner < self._share.emulators else _packet_sized(part))
        ]

    def take_used_rows(self) -> list[int]:
        """Those of a field log that either end of a link is known to have taken, since the last call."""
        used, self._used_rows = sorted(self._used_rows), set()
        return used

    def _note_rows(self, sent: Transmissions) -> None:
        if self._share.scenario.readings is not None:
            self._used_rows |= set(sent.headers["reading"].tolist()) - {NO_READING}

    def _queue(self, rows: np.ndarray, t_s: np.ndarray, payloads: Sequence[list[bytes]]) -> None:
        traffic, sent = self.world.send(rows, t_s, payloads)
        for sent_s, row, size_bytes in zip(*(column.tolist() for column in traffic), strict=True):
            self._record.traffic(sent_s, self._ids[row], size_bytes)
        if len(sent):
            self._unrouted.append(sent.to_bytes())

    def _is_unreachable(self, address: int) -> bool:
        row = self._share.row_of.get(address)
        return row is not None and self._share.host_of[row] in self._silent_hosts


def _packet_sized(sent: Transmissions) -> Iterator[Transmissions]:
    """Runs of whole frames that each fit one packet, so that a lost packet loses no others."""
    first = used = 0
    for place, length in enumerate(sent.headers["length"].tolist()):
        if used and used + HEADER.itemsize + length > _ROOM_BYTES:
            yield sent.take(slice(first, place))
            first, used = place, 0
        used += HEADER.itemsize + length
    yield sent.take(slice(first, None))
