"""What may have gone before a life. It is decided once, at boot, and readings, marks, gaps and reports all go by it.

An empty disk looks just like one that was lost, at any time. So only the word of planting makes a stake new, or its
having waited for the survey to begin. Whether its budget has a head start is another matter: see `bucket.first_time_s`.
"""

from enum import Enum

from icestake.stake.clock import logbook
from icestake.stake.ledger.disk import Disk, DiskError
from icestake.stake.ports import StakeConfig
from icestake.stake.schedule.sprint import is_common_start


class Past(Enum):
    FOUNDING = "new, and so is the survey"
    PLANTED = "new, among stakes that may have known another by its name"
    KEPT = "its disk has an earlier life, which may not be the last: see `logbook.Hole`"
    EMPTY = "its disk is empty, so any earlier life is lost"
    UNKNOWN = "its disk cannot be read"

    @property
    def is_new(self) -> bool:
        """No earlier life has ranged from its place."""
        return self in (Past.FOUNDING, Past.PLANTED)

    @property
    def may_be_known(self) -> bool:
        """Its disk, a neighbour or the office may hold something from another life at its address."""
        return self is not Past.FOUNDING


def found_on(disk: Disk) -> Past:
    """By the disk alone, before this life has written to it."""
    try:
        return Past.KEPT if disk.slot(logbook.SLOT) or disk.evidence_s() is not None or disk.peers() else Past.EMPTY
    except DiskError:
        return Past.UNKNOWN


def at_boot(found: Past, config: StakeConfig, now_s: float) -> Past:
    """A disk that has run overrules the word."""
    if found is Past.KEPT or not (config.is_new or config.saw_start):
        return found
    return Past.FOUNDING if found is Past.EMPTY and is_common_start(now_s, config.round_s) else Past.PLANTED


def after(past: Past, config: StakeConfig) -> Past:
    """For the next life of the same boot. A wait for the start proves nothing if the clock turns out to be wrong."""
    return Past.PLANTED if past.is_new and config.is_new else Past.KEPT
