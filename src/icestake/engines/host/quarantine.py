"""A damaged part of its own record must not keep a host down. It is set aside, and counts as missing until mended."""

import errno
import logging
import math
from pathlib import Path

from icestake.errors import UserError
from icestake.files import listed
from icestake.record.journal import DAMAGED
from icestake.record.parts import PartList, lost_acks
from icestake.record.tables import DEFAULTS, SCHEMAS
from icestake.storage import parquet

log = logging.getLogger(__name__)

_OF_DAMAGE = None, errno.EIO, errno.EINVAL  # any other error is the machine's, and may pass


def set_aside_damaged(run: Path) -> bool:
    """Looks at as much as a start reads, which of the estimates is their footers. Whether any was damaged."""
    found = False
    for table in ("acks", "faults", "estimates"):
        for path in listed(run / table, "*.parquet"):
            try:
                with parquet.reading(path) as file:
                    if table != "estimates":
                        parquet.read_all(file, SCHEMAS[table], DEFAULTS)
            except UserError as error:
                if getattr(error.__cause__, "errno", None) not in _OF_DAMAGE:
                    raise
                aside = path.with_name(f".{path.name}{DAMAGED}")  # Parquet readers skip names that start with a dot
                log.warning("%s; it is now %s", error, path.replace(aside).name)
                found = True
    return found


class Mending:
    """Counts the old readings that a life records again, until the lost parts of acks/ are made up for."""

    def __init__(self, run: Path) -> None:
        self._run, self.lost = run, lost_acks(run)
        self._owed = sum(claim.rows for claim in self.lost)
        self._until_s = max((claim.last_s for claim in self.lost), default=-math.inf)

    def count(self, t_s: float) -> None:
        """Takes the time of a row that the record lacked."""
        self._owed -= t_s <= self._until_s

    def settle(self) -> None:
        """The rows that were counted must be synced, and no more of them on their way."""
        while self.lost and self._owed <= 0:
            writer, table, part, *_ = self.lost.pop()
            PartList(self._run, writer).mark_mended(table, part)
            log.info("the readings of %s/%s.parquet are all recorded again", table, part)
