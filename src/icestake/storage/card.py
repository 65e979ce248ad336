"""A disk for a real stake's memory card, with each reading in two files."""

from contextlib import nullcontext, suppress
from pathlib import Path

from icestake.stake.ledger.disk import Changes, DiskError, Entry
from icestake.storage.sqlite import COMMITS_SLOT, SURVEY_SLOT, SqliteDisk, disk_errors
from icestake.storage.twin import Row, Twin, read_twin


class CardDisk(SqliteDisk):
    """A commit of readings is made in SQLite and then in the twin, and fails if either does."""

    is_counted = True

    def __init__(self, path: Path, survey: bytes) -> None:
        """`survey` is the mark that a new file would get."""
        super().__init__(path)
        self._twin, self._survey, self._is_recovered = Twin(path), survey, False

    def recover(self) -> None:
        """Before its first use: makes again any commits that only the twin has. It must be of the same survey."""
        if not self._is_recovered:
            kept = read_twin(self._twin.path, self._commits())
            if kept.rows and kept.survey in (self._survey, self.slot(SURVEY_SLOT)):
                super().commit(Changes(drop=kept.dropped, enter=kept.held))
            self._is_recovered = True

    def commit(self, changes: Changes) -> None:
        self.recover()
        super().commit(changes)
        touched = [*changes.drop, *changes.new_entries(self.owner), *changes.confirmed, *changes.collected]
        with nullcontext() if touched else suppress(DiskError), disk_errors(self._twin.path):
            if not self._twin.takes_more or any(name == SURVEY_SLOT for name, _ in changes.slots):
                entries = (entry for peer in self.peers() for entry in self.log(peer))
                self._twin.begin(self.slot(SURVEY_SLOT), self._commits(), entries)
            elif touched:
                self._twin.append(self._commits(), map(self._as_it_stands, touched))

    def kept_elsewhere(self) -> list[Entry]:
        return read_twin(self._twin.path).held

    def _commits(self) -> int:
        return int.from_bytes(self.slot(COMMITS_SLOT))

    def _as_it_stands(self, entry: Entry) -> Row:
        near = self.log(entry.peer, int(entry.reading.t_s), int(entry.reading.t_s))
        return next(((each, True) for each in near if each.reading[:5] == entry.reading[:5]), (entry, False))


class LoneHostDisk(CardDisk):
    """No other machine mirrors the readings of `run`, or of a lone host, so their stakes keep twins too."""

    def __init__(self, path: Path | str) -> None:
        super().__init__(Path(path), b"")
        self._is_closing = True  # so it never claims to need its log, which a host leaves behind when it saves a disk
        with suppress(DiskError):  # the stake reports a failing disk, and sets a damaged one aside
            self.recover()
