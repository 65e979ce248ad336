"""The crevasses that handhelds and relays remember when their banks may have forgotten them.

A bar that is missing from a new edition has closed, unless its banks have lost their disks. So stakes with new disks
mark their ground, and there other radios keep its bars, stakes on their disks, until they are drawn again. If no stake
there knows of the crevasse any more, those on the bar inherit it.
"""

import contextlib
import math
import struct

import numpy as np

from icestake.stake.hazard_map import tiles
from icestake.stake.hazard_map.grid import NAMES, RANGE_CELLS, TILE_CELLS, Grid
from icestake.stake.hazard_map.vicinity import Vicinity
from icestake.stake.ledger.disk import Changes, Disk, DiskError
from icestake.stake.model import Model

OPENING, NEW_DISKS = (slice(first, first + tiles.PLANE_LEAVES) for first in (tiles.OPENING, tiles.NEW_DISKS))
MOST_DRIFT_CELLS = 2 * RANGE_CELLS
_INHERITED_SLOT, _BARS_SLOT = "inherited bar", "bars"
_GRID = struct.Struct("<3d2f")  # its origin, a cell's width, and a place within the map's reach of all the quads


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


def _blank_plane() -> np.ndarray:
    return np.zeros((NAMES**2, tiles.PLANE_LEAVES), np.uint16)


class StoredBars:
    """The crevasses that a stake has heard of, however far off.

    On the disk each quad is its column and its row, after the grid that they belong to, which new settings can move.
    """

    def __init__(self, disk: Disk, model: Model) -> None:
        self._disk, self._grid = disk, Grid(model)
        self._cells_per_s = model.bound_m_per_s / self._grid.cell_m
        self._middle = self._grid.place(model.centre.real, model.centre.imag)
        self._plane: np.ndarray | None = None
        self._unread, self._alive_s = b"", 0.0
        with contextlib.suppress(DiskError):
            if len(stored := disk.slot(_BARS_SLOT)) > _GRID.size:
                self._unread, self._alive_s = stored, disk.evidence_s() or 0.0

    def recall(self, now_s: float) -> np.ndarray | None:
        """Once: an earlier life's plane, widened by as much as the ice may have moved since."""
        if not self._unread:
            return None
        (x, y, cell_m, *near), quads, grid = _GRID.unpack_from(self._unread), self._unread[_GRID.size :], self._grid
        centre, scale = grid.place(x + near[0] * cell_m, y + near[1] * cell_m), cell_m / grid.cell_m
        radius = min(max(now_s - self._alive_s, 0.0) * self._cells_per_s, MOST_DRIFT_CELLS)
        radius += math.sqrt(2) * scale * ((complex(x, y), cell_m) != (grid.origin, grid.cell_m))
        held, marks = tiles.blank()
        for quad in zip(quads[::2], quads[1::2], strict=False):
            across, up = (math.remainder(2 * n + 1 - at, NAMES * TILE_CELLS) for n, at in zip(quad, near, strict=True))
            middle = centre + scale * complex(across, up)
            tiles.bar(held, marks, tiles.OPENING, middle.real, middle.imag, radius, 0)
        self._unread = b""
        self.replace(held[:, OPENING], centre)
        return held[:, OPENING].copy()

    def add(self, plane: np.ndarray, centre: complex) -> None:
        if plane.any():
            self.replace(plane if self._plane is None else plane | self._plane, centre)

    def replace(self, plane: np.ndarray, centre: complex) -> None:
        """`centre` is that of the plane's sheet."""
        if self._plane is not None and np.array_equal(plane, self._plane):
            return
        names, bits = np.nonzero(np.unpackbits(plane.astype("<u2").view(np.uint8), axis=1, bitorder="little"))
        within = [sum((bits >> 2 * place + axis & 1) << place for place in range(3)) for axis in (0, 1)]
        quads = np.array(np.divmod(names, NAMES)) * (TILE_CELLS // 2) + within
        near = self._middle + Vicinity.offset(centre, self._middle)
        grid = _GRID.pack(self._grid.origin.real, self._grid.origin.imag, self._grid.cell_m, near.real, near.imag)
        with contextlib.suppress(DiskError):  # the ledger reports a failing disk
            self._disk.commit(Changes(slots=[(_BARS_SLOT, grid + quads.T.astype(np.uint8).tobytes())]))
            self._plane = plane.copy()


def _guesses(held: np.ndarray) -> np.ndarray:
    return np.bitwise_and.reduce([held[:, first : first + tiles.PLANE_LEAVES] for first in tiles.GUESS])


def is_barred(held: np.ndarray, place: complex) -> bool:
    here, marks = tiles.blank()
    tiles.bar(here, marks, tiles.OPENING, place.real, place.imag, 0.0, 0)
    return bool((here & held).any())


class KeptBars:
    def __init__(self, lapsed: np.ndarray | None = None) -> None:
        self._kept = _blank_plane()
        self._lapsed = _blank_plane() if lapsed is None else lapsed  # barred no longer, and not yet drawn as clear
        self.drawn_s = math.inf  # when the oldest of them was last barred

    def quads(self, editions: list[np.ndarray]) -> np.ndarray:
        """The plane to bar, given the tiles of the live editions."""
        return np.bitwise_or.reduce([self._kept, *(self._lapsed & each[:, NEW_DISKS] for each in editions)])

    def unheard(self, editions: list[np.ndarray]) -> np.ndarray:
        """The plane of the bars in tiles that those draw neither as clear nor with a crevasse."""
        plane = self._lapsed.copy()
        for each in editions:
            plane[each[:, : tiles.CLEAR_LEAVES].any(axis=1) | each[:, OPENING].any(axis=1)] = 0
        return plane

    def remembered(self, editions: list[np.ndarray]) -> np.ndarray:
        """The plane of all that is barred in those, or may have to be barred again."""
        return np.bitwise_or.reduce([self._kept, self._lapsed, *(each[:, OPENING] for each in editions)])

    def to_restore(self, held: np.ndarray) -> np.ndarray:
        """The bars that an edition's tiles lack."""
        return self._lapsed & held[:, NEW_DISKS] & ~held[:, OPENING]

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
