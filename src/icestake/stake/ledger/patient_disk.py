"""A disk that never drops a small state because a write has failed."""

from contextlib import suppress

from icestake.stake.ledger.disk import ALL_TIME_S, Changes, Disk, DiskError, Entry
from icestake.stake.ports import Reading


class PatientDisk:
    """A `Disk`. A commit of slots alone that fails still raises, but shows at once, and goes with each later commit.

    So no later state can reach the disk without it: a clock entry cannot cover up a hole that was never stored.
    Slots that go with readings describe those, and the ledger makes such a commit again itself.
    """

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._owed: dict[str, bytes] = {}
        self.was_set_aside = False  # since that was last acted on

    @property
    def is_behind(self) -> bool:
        return bool(self._owed)

    def catch_up(self) -> None:
        if self._owed:
            with suppress(DiskError):
                self.commit(Changes())

    def commit(self, changes: Changes) -> None:
        whole = changes._replace(slots=list((self._owed | dict(changes.slots)).items())) if self._owed else changes
        try:
            self._disk.commit(whole)
        except DiskError:
            if not (changes.drop or changes.add or changes.enter or changes.confirmed or changes.collected):
                self._owed.update(changes.slots)
            raise
        self._owed.clear()

    def slot(self, name: str) -> bytes:
        return self._owed[name] if name in self._owed else self._disk.slot(name)

    def is_spoilt(self, name: str) -> bool:
        return name not in self._owed and self._disk.is_spoilt(name)

    def log(self, peer: int, first_s: int = ALL_TIME_S[0], last_s: int = ALL_TIME_S[1]) -> list[Entry]:
        return self._disk.log(peer, first_s, last_s)

    def find(self, key: str) -> Reading | None:
        return self._disk.find(key)

    def peers(self) -> list[int]:
        return self._disk.peers()

    def evidence_s(self) -> float | None:
        return self._disk.evidence_s()

    def memo(self) -> bytes:
        return self._disk.memo()

    def jot(self, note: bytes) -> None:
        self._disk.jot(note)

    def jotted(self) -> bytes:
        return self._disk.jotted()

    def is_synced(self) -> bool:
        return self._disk.is_synced()

    def kept_elsewhere(self) -> list[Entry]:
        return self._disk.kept_elsewhere()

    def set_aside(self) -> None:
        self._disk.set_aside()
        self.was_set_aside = True
