"""The crevasses that handhelds and relays remember when their banks may have forgotten them.

A bar that is missing from a new edition has closed, unless its banks have lost their disks. So stakes with new disks
mark their ground, and there other radios keep its bars until stakes draw them again. If no stake there
knows of the crevasse any more, those on the bar inherit it.
"""

import contextlib
import math
import struct

import numpy as np

from icestake.stake.hazard_map import tiles
from icestake.stake.hazard_map.grid import NAMES
from icestake.stake.ledger.disk import Changes, Disk, DiskError
from icestake.stake.ports import DAY_S

OPENING, _NEW_DISKS = (slice(first, first + tiles.PLANE_LEAVES) for first in (tiles.OPENING, tiles.NEW_DISKS))
NEW_DISK_S = DAY_S  # a handheld that hears any edition within this time learns of the loss
_INHERITED_SLOT = "inherited bar"
_SLOT, _TIME = "new until", struct.Struct("<d")


def new_disk_until_s(disk: Disk, blank_s: float | None) -> float:
    """Until when a stake marks its ground. `blank_s` is the time if it has just booted, late, with an empty disk."""
    until_s = -math.inf if blank_s is None else blank_s + NEW_DISK_S
    with contextlib.suppress(DiskError, struct.error):  # the ledger reports a failing disk
        if blank_s is None:
            (until_s,) = _TIME.unpack(disk.slot(_SLOT))
        else:
            disk.commit(Changes(slots=[(_SLOT, _TIME.pack(until_s))]))
    return until_s


class InheritedBar:
    """Nothing says which links crossed its crevasse, or how long they were. So it stands for as long as the disk."""

    def __init__(self, disk: Disk) -> None:
        self._disk, self.stands = disk, False
        with contextlib.suppress(DiskError):
            self.stands = bool(disk.slot(_INHERITED_SLOT))

    def inherit(self) -> None:
        if not self.stands:
            self.stands = True
            with contextlib.suppress(DiskError):  # the ledger reports a failing disk
                self._disk.commit(Changes(slots=[(_INHERITED_SLOT, b"\1")]))


def _guesses(held: np.ndarray) -> np.ndarray:
    return np.bitwise_and.reduce([held[:, first : first + tiles.PLANE_LEAVES] for first in tiles.GUESS])


def without_guesses(held: np.ndarray) -> np.ndarray:
    sure = held.copy()
    sure[:, OPENING] &= ~_guesses(held)
    return sure


def is_barred(held: np.ndarray, place: complex) -> bool:
    here, marks = tiles.blank()
    tiles.bar(here, marks, tiles.OPENING, place.real, place.imag, 0.0, 0)
    return bool((here & without_guesses(held)).any())


class KeptBars:
    def __init__(self) -> None:
        self._kept = np.zeros((NAMES**2, tiles.PLANE_LEAVES), np.uint16)  # this and the next are planes
        self._lapsed = self._kept.copy()  # barred no longer, and not yet drawn as clear
        self.drawn_s = math.inf  # when the oldest of them was last barred

    def quads(self, editions: list[np.ndarray]) -> np.ndarray:
        """The plane to bar, given the tiles of the live editions."""
        return np.bitwise_or.reduce([self._kept, *(self._lapsed & each[:, _NEW_DISKS] for each in editions)])

    def to_restore(self, held: np.ndarray) -> np.ndarray:
        """The bars that an edition's tiles lack."""
        return self._lapsed & held[:, _NEW_DISKS] & ~held[:, OPENING]

    def forget(self, names: np.ndarray) -> None:
        self._kept[names] = self._lapsed[names] = 0

    def turn_page(self, old: np.ndarray, drawn_s: float, new: np.ndarray | None, is_whole: bool = True) -> None:
        """Takes the tiles of an edition that has expired, and those of the next.

        A bar replaces the guesses in its tile only if its edition `is_whole`. One that was cut short may lack the rest.
        """
        new = np.zeros_like(old) if new is None else new
        self._kept = self.quads([old])
        is_redrawn = (new[:, OPENING] & ~_guesses(new)).any(axis=1, keepdims=True) & is_whole
        self._lapsed |= old[:, OPENING] & ~(_guesses(old) * is_redrawn)
        self._kept = self.quads([new]) & ~new[:, OPENING]
        self._lapsed &= ~(tiles.clear_quads(new, np.any) | new[:, OPENING])
        is_empty = not (self._kept.any() or self._lapsed.any())
        self.drawn_s = math.inf if is_empty else min(self.drawn_s, drawn_s)
