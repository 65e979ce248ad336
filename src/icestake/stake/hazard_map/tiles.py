"""Tiles as a radio holds them, and on the air.

`tiles` has a row of 16-bit leaves for each name: first a bit for each clear cell, then four planes with a bit for each
quad that is marked. Bits run in Z-order, so a leaf is a square. They are only ever set, so tiles merge by `|`, whatever
the order, repeats and loops. `marks` says what the radio has to do with each tile.
"""

import math
from collections.abc import Callable

import numpy as np

from icestake.stake.core.jit import inner, kernel
from icestake.stake.hazard_map.grid import NAMES, TILE_CELLS

CLEAR_LEAVES, PLANE_LEAVES, LEAVES = 16, 4, 32
DOUBT, NEW_DISKS, LOST, OPENING = range(CLEAR_LEAVES, LEAVES, PLANE_LEAVES)  # the first leaf of each plane
GUESS = DOUBT, LOST, OPENING  # all at once: a crack lies somewhere there
# Rows of `marks`: the copies still owed, whether they go first, whether the radio has yet to send one itself (it may be
# the only bridge), whether one went in this wake, what is held, and how near the tile is.
OWED, URGENT, UNTOLD, SENT, HELD, NEARNESS = range(6)
SOME, BARS = 1, 2  # HELD
BEYOND, FAR, NEAR, HOME = range(4)  # NEARNESS ...
FAR_CELLS, _NEAR_CELLS, _HOME_CELLS = 88.0, 20.0, 2.0  # ... by the distance to the tile's edge
HELD_CELLS = FAR_CELLS + math.sqrt(2) * TILE_CELLS  # to the far corner of the furthest tile that a radio holds
COPIES = 3  # a tile's news is owed until it has been heard or sent this often, as in Trickle (RFC 6206)
SLIGHT_QUADS = 4  # a tile that has lost no more clear ground since the last edition is not asked for again
_SHRUNK, _HAZARD_QUADS = 0.8, 64
LONGEST_BYTES = 75
_LONGEST_COARSE_BYTES = 47  # with quads for cells. Smaller frames mark new disks by whole leaves

_FULL_LEAF = 0xFFFF
_FULL, _MIXED = 1, 2  # a leaf's state on the air, unless it is empty
_FINE, _BARRED, NEWLY_BARRED = 0xFD, 0xFE, 0xFF  # no byte of four states is one of these
_QUADS = LEAVES  # in a row of scratch: the first leaf of the tile's clear quads


def blank() -> tuple[np.ndarray, np.ndarray]:
    return np.zeros((NAMES**2, LEAVES), np.uint16), np.zeros((6, NAMES**2), np.uint8)


def clear_quads(tiles: np.ndarray, rule: Callable[..., np.ndarray]) -> np.ndarray:
    """As a plane: those of which `np.any` or `np.all` cells are clear."""
    cells = np.unpackbits(tiles[:, :CLEAR_LEAVES].astype("<u2").view(np.uint8), axis=1, bitorder="little")
    return np.packbits(rule(cells.reshape(NAMES**2, -1, 4), axis=2), axis=1, bitorder="little").view("<u2")


@kernel
def centre_on(marks: np.ndarray, x: float, y: float) -> None:
    """Each name stands for the tile of that name which is nearest to this place."""
    width = NAMES * TILE_CELLS
    for name in range(NAMES**2):
        across = abs(((name // NAMES + 0.5) * TILE_CELLS - x + width / 2) % width - width / 2)
        up = abs(((name % NAMES + 0.5) * TILE_CELLS - y + width / 2) % width - width / 2)
        gap2 = max(across - TILE_CELLS / 2, 0.0) ** 2 + max(up - TILE_CELLS / 2, 0.0) ** 2
        marks[NEARNESS, name] = (gap2 <= FAR_CELLS**2) + (gap2 <= _NEAR_CELLS**2) + (gap2 <= _HOME_CELLS**2)


@inner
def set_bit(tiles: np.ndarray, marks: np.ndarray, plane: int, column: int, row: int, copies: int, urgent: int) -> None:
    """Of a cell if `plane` is 0, or else of a quad."""
    side, bit = TILE_CELLS // 2 if plane else TILE_CELLS, 0
    name = column // side % NAMES * NAMES + row // side % NAMES
    for place in range(4):
        bit |= (column % side >> place & 1 | (row % side >> place & 1) << 1) << 2 * place
    if not tiles[name, plane + bit // 16] >> bit % 16 & 1:
        tiles[name, plane + bit // 16] |= 1 << bit % 16
        marks[OWED, name] = max(marks[OWED, name], copies)
        marks[URGENT, name] |= urgent
        marks[HELD, name] |= BARS if plane else SOME


@kernel
def bar(tiles: np.ndarray, marks: np.ndarray, plane: int, x: float, y: float, radius: float, urgent: int) -> None:
    """Sets every quad that touches a disc."""
    x, y, radius = x / 2, y / 2, radius / 2
    for column in range(math.floor(x - radius), math.floor(x + radius) + 1):
        for row in range(math.floor(y - radius), math.floor(y + radius) + 1):
            if max(abs(column + 0.5 - x) - 0.5, 0.0) ** 2 + max(abs(row + 0.5 - y) - 0.5, 0.0) ** 2 <= radius**2:
                set_bit(tiles, marks, plane, column, row, COPIES + urgent, urgent)


@inner
def _to_quads(tile: np.ndarray) -> bool:
    """Notes the quads that are clear throughout. Returns whether there are other clear cells."""
    is_fine = False
    for leaf in range(CLEAR_LEAVES):
        quads = 0
        for quad in range(4):
            cells = tile[leaf] >> 4 * quad & 15
            quads |= (cells == 15) << quad
            is_fine |= 0 < cells < 15
        tile[_QUADS + leaf // 4] = (tile[_QUADS + leaf // 4] if leaf % 4 else 0) | quads << leaf % 4 * 4
    return is_fine


@inner
def _from_quads(tile: np.ndarray) -> None:
    for leaf in range(CLEAR_LEAVES):
        quads = tile[_QUADS + leaf // 4] >> leaf % 4 * 4
        tile[leaf] = 15 * (quads & 1 | (quads & 2) << 3 | (quads & 4) << 6 | (quads & 8) << 9)


@inner
def _pack(tile: np.ndarray, first: int, stop: int, out: np.ndarray, at: int) -> int:
    """For every four leaves, a byte that calls each empty, full or mixed, and then the mixed ones."""
    head = at
    for leaf in range(first, stop):
        if leaf % 4 == 0:
            out[at], head, at = 0, at, at + 1
        if tile[leaf] == _FULL_LEAF:
            out[head] |= _FULL << leaf % 4 * 2
        elif tile[leaf]:
            out[head] |= _MIXED << leaf % 4 * 2
            out[at], out[at + 1], at = tile[leaf] & 0xFF, tile[leaf] >> 8, at + 2
    return at


@inner
def _unpack(tile: np.ndarray, first: int, stop: int, data: np.ndarray, at: int) -> int:
    head = 0
    for leaf in range(first, stop):
        if leaf % 4 == 0:
            head, at = int(data[at]), at + 1
        state = head >> leaf % 4 * 2 & 3
        tile[leaf] = _FULL_LEAF * (state == _FULL)
        if state == _MIXED:
            tile[leaf], at = data[at] + 256 * data[at + 1], at + 2
    return at


@inner
def _count_copy(marks: np.ndarray, name: int) -> None:
    if marks[OWED, name] > marks[UNTOLD, name]:
        marks[OWED, name] -= 1
    if not marks[OWED, name]:
        marks[URGENT, name] = 0


@inner
def _has_hazard(tiles: np.ndarray, name: int) -> bool:
    hazards = 0
    for leaf in range(LOST, LEAVES):
        hazards |= tiles[name, leaf]
    return hazards > 0


@kernel
def owes_hazard(tiles: np.ndarray, marks: np.ndarray) -> bool:
    """Whether an urgent tile with a lost stake or a crack has yet to go."""
    count = 0
    for name in range(NAMES**2):
        count += marks[URGENT, name] > 0 and marks[OWED, name] > 0 and _has_hazard(tiles, name)
    return count > 0


@kernel
def weight(tiles: np.ndarray, name: int) -> int:
    """The quads that are clear throughout, and more for a hazard."""
    quads = 0
    for leaf in range(CLEAR_LEAVES):
        for quad in range(4):
            quads += tiles[name, leaf] >> 4 * quad & 15 == 15
    return quads + _HAZARD_QUADS * _has_hazard(tiles, name)


@kernel
def shrunk(tiles: np.ndarray, before: np.ndarray) -> np.ndarray:
    found = np.zeros(NAMES**2, np.bool_)
    for name in range(NAMES**2):
        found[name] = weight(tiles, name) + SLIGHT_QUADS < _SHRUNK * weight(before, name)
    return found


@kernel
def hear(tiles: np.ndarray, marks: np.ndarray, data: np.ndarray) -> None:
    """Merges the tiles in `data`, which ends in `LONGEST_BYTES` of padding."""
    tile, at, end = np.empty(LEAVES + PLANE_LEAVES, np.uint16), 0, len(data) - LONGEST_BYTES
    while at < end:
        name, mark, at = int(data[at]), data[at + 1], at + 1
        leaves = LEAVES if mark >= _BARRED else CLEAR_LEAVES
        at = _unpack(tile, CLEAR_LEAVES, leaves, data, at + (mark >= _BARRED))
        if data[at] == _FINE:
            at = _unpack(tile, 0, CLEAR_LEAVES, data, at + 1)
            if marks[NEARNESS, name] == FAR and _to_quads(tile):
                _from_quads(tile)
        else:
            at = _unpack(tile, _QUADS, _QUADS + PLANE_LEAVES, data, at)
            _from_quads(tile)
        if at > end or marks[NEARNESS, name] == BEYOND:
            continue
        news, lacks = 0, marks[HELD, name] >= BARS and leaves < LEAVES
        for leaf in range(leaves):
            if tile[leaf] & ~tiles[name, leaf]:
                news |= SOME if leaf < CLEAR_LEAVES else BARS
            lacks |= tiles[name, leaf] & ~tile[leaf] != 0
            tiles[name, leaf] |= tile[leaf]
        if news:
            marks[UNTOLD, name] = marks[NEARNESS, name] == HOME or marks[HELD, name] | news >= BARS
            marks[URGENT, name] |= news >= BARS and mark == NEWLY_BARRED
            marks[OWED, name], marks[HELD, name] = COPIES + marks[URGENT, name], marks[HELD, name] | news
        if not lacks:
            _count_copy(marks, name)


@kernel
def compose(
    tiles: np.ndarray, marks: np.ndarray, least: int, room: int, usual_room: int, nth: int, out: np.ndarray
) -> int:
    """Packs owed tiles for the `nth` frame of a wake. Returns its size, at most `room`, or -1 if nothing is owed.

    `out` is two longest tiles longer than a frame's room. Hazards go first, then doubts, then other urgent tiles.
    The rest go if they are at `least` so near, and within `usual_room`.
    """
    tile, at = np.empty(LEAVES + PLANE_LEAVES, np.uint16), 0
    most, owed, count = len(out) - 2 * LONGEST_BYTES, np.empty(NAMES**2, np.uint8), 0
    for name in range(NAMES**2):
        marks[SENT, name] *= nth > 0
        owed[count] = name
        count += marks[OWED, name] > 0
    for turn in range(4):
        for place in range(count):
            name = int(owed[place])
            urgent, bars = marks[URGENT, name], marks[HELD, name] & BARS
            if marks[SENT, name] or turn != (3 if not urgent else 2 - (bars > 0) - _has_hazard(tiles, name)):
                continue
            if urgent or marks[NEARNESS, name] >= least:
                for leaf in range(LEAVES):
                    tile[leaf] = tiles[name, leaf]
                end = _pack_tile(tile, name, NEWLY_BARRED if urgent else _BARRED, bars, out, at)
                if end <= min(room if urgent else usual_room, most):
                    at, marks[SENT, name], marks[UNTOLD, name] = end, 1, 0
                    _count_copy(marks, name)
    return at if count else -1


@inner
def _pack_tile(tile: np.ndarray, name: int, mark: int, bars: int, out: np.ndarray, at: int) -> int:
    """Its planes go with its clear cells, so that neither can arrive without the other."""
    out[at], start, at = name, at, at + 1
    if bars:
        out[at] = mark
        if len(out) - 2 * LONGEST_BYTES < _LONGEST_COARSE_BYTES:
            for leaf in range(NEW_DISKS, LOST):
                tile[leaf] = _FULL_LEAF * (tile[leaf] > 0)
        at = _pack(tile, CLEAR_LEAVES, LEAVES, out, at + 1)
    if _to_quads(tile):
        out[at] = _FINE
        end = _pack(tile, 0, CLEAR_LEAVES, out, at + 1)
        if end - start <= len(out) - 2 * LONGEST_BYTES:
            return end
    return _pack(tile, _QUADS, _QUADS + PLANE_LEAVES, out, at)
