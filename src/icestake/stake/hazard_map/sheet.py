"""One edition of the map as one radio holds it, and what of it that radio still owes its neighbours."""

from functools import cache, lru_cache

import numpy as np

from icestake.stake.hazard_map import tiles
from icestake.stake.hazard_map.doubts import Doubt, quads_in
from icestake.stake.hazard_map.frames import BODY, MEND
from icestake.stake.hazard_map.grid import NAMES, tile_of
from icestake.stake.hazard_map.tiles import BARS, HELD, LONGEST_BYTES, OWED, UNTOLD, URGENT

ASKED_COPIES = 2
BASE_BYTES = 2
_BASE, _TILES = slice(BODY.start, BODY.start + BASE_BYTES), slice(BODY.start + BASE_BYTES, BODY.stop)
_BYTES = np.dtype(np.uint8)
_ALL, _CRACKS = slice(None), slice(tiles.OPENING, tiles.LEAVES)
_PADDING = bytes(LONGEST_BYTES)


@cache
def _scratch(frame_room: int) -> tuple[np.ndarray, memoryview]:
    out = np.zeros(frame_room - BASE_BYTES + 2 * LONGEST_BYTES, np.uint8)
    return out, out.data


@lru_cache(maxsize=1024)
def _bases(column: int, row: int) -> tuple[bytes, frozenset[bytes]]:
    """A tile's own, and those of all the nine tiles around it."""
    nine = [bytes(((column + i) % 256, (row + j) % 256)) for i in (0, -1, 1) for j in (0, -1, 1)]
    return nine[0], frozenset(nine)


def has_new_bars(frame: bytes) -> bool:
    """Such tiles come first in a frame, each with its mark after its name."""
    return frame[0] < MEND and frame[_TILES][1:2] == bytes((tiles.NEWLY_BARRED,))


class Sheet:
    """Its frames begin with `base`, its own tile. Names mean the same only to a radio in that tile or the next."""

    def __init__(self, centre: complex) -> None:
        self.base, self._bases = _bases(*tile_of(centre))
        self.tiles, self.marks = tiles.blank()
        self.centre, self.may_owe = centre, False
        self._told: dict[int, bytes] = {}  # by name: the cracks in each tile when this radio last sent it
        tiles.centre_on(self.marks, centre.real, centre.imag)

    def move_to(self, centre: complex, renamed: np.ndarray) -> None:
        """Forgets the `renamed` tiles, and the clear cells of those that are now beyond the map."""
        self.base, self._bases = _bases(*tile_of(centre))
        self.centre = centre
        self.tiles[renamed] = self.marks[:, renamed] = 0
        tiles.centre_on(self.marks, centre.real, centre.imag)
        self.forget_clear(self.marks[tiles.NEARNESS] == tiles.BEYOND)

    def hear(self, frames: list[bytes]) -> None:
        parts = [frame[_TILES] for frame in frames if frame[_BASE] in self._bases]
        parts.append(_PADDING)
        tiles.hear(self.tiles, self.marks, np.frombuffer(b"".join(parts), _BYTES))
        self.may_owe = True

    def bar(self, plane: int, centre: complex, radius: float, is_new: bool) -> None:
        tiles.bar(self.tiles, self.marks, plane, centre.real, centre.imag, radius, int(is_new))
        self.may_owe = True

    def take_doubt(self, doubt: Doubt, is_owed: bool = False) -> bool:
        """Returns whether it is news. It travels by itself, unless its tile `is_owed` for it."""
        owed, before = self.marks[OWED].copy(), self.tiles.tobytes()
        for quad in quads_in(doubt, self.centre):
            self.bar(tiles.DOUBT, quad, 0.0, is_owed)
        if not is_owed:
            self.marks[OWED] = owed
        return self.tiles.tobytes() != before

    def carry(self, before: "Sheet") -> None:
        """Takes over an expired edition, but for its doubts about ground that has been drawn as clear since."""
        before.tiles[:, tiles.DOUBT : tiles.NEW_DISKS] &= ~tiles.clear_quads(self.tiles, np.all)
        self.tiles |= before.tiles
        self.marks[HELD] |= before.marks[HELD]

    def bar_again(self, quads: np.ndarray) -> None:
        """Takes a whole plane of openings."""
        names = quads.any(axis=1)
        self.tiles[:, tiles.OPENING :] |= quads
        self.marks[HELD, names] |= BARS
        self.marks[OWED, names] = tiles.COPIES
        self.marks[URGENT, names] = self.may_owe = True

    @property
    def owes_hazard(self) -> bool:
        return self.may_owe and tiles.owes_hazard(self.tiles, self.marks)

    def forget_clear(self, names: np.ndarray | slice = _ALL) -> None:
        """What bars ground stays."""
        self.tiles[names, : tiles.CLEAR_LEAVES] = 0
        self.marks[HELD, names] &= BARS

    def shrunk(self, before: "Sheet") -> np.ndarray:
        """The tiles that hold much less than in the edition before. The ground has closed, or news was lost."""
        return tiles.shrunk(self.tiles, before.tiles)

    def complaint(self, before: "Sheet", room: int) -> bytes:
        """The body of a frame that names the shrunk tiles, each with its weight. Empty if there is none."""
        names = np.flatnonzero(self.shrunk(before))[: (room - BASE_BYTES) // 2].tolist()
        return (
            self.base + bytes(part for name in names for part in (name, tiles.weight(self.tiles, name)))
            if names
            else b""
        )

    def mend(self, complaint: bytes) -> bool:
        """Owes those of the tiles that are heavier here. Where the ground has closed, none is."""
        if complaint[:BASE_BYTES] in self._bases:
            for name, weight in zip(complaint[BASE_BYTES::2], complaint[BASE_BYTES + 1 :: 2], strict=False):
                if tiles.weight(self.tiles, name) > weight + tiles.SLIGHT_QUADS:
                    self.marks[OWED, name] = ASKED_COPIES
                    self.marks[URGENT, name] = self.may_owe = True
        return self.may_owe

    def request(self, again: np.ndarray | bool = False) -> bytes:
        """The body of a frame that asks for more: a bit for each tile that is held, and not wanted again."""
        return self.base + np.packbits(self.marks[HELD] * np.logical_not(again)).tobytes().rstrip(b"\0")

    def answer(self, request: bytes) -> bool:
        """Owes what the asker lacks, and all that bars ground, of which it may hold an older state."""
        if request[:BASE_BYTES] not in self._bases:
            return False
        holds = np.unpackbits(np.frombuffer(request[BASE_BYTES:] + b"\0", np.uint8), count=NAMES**2)
        wanted = self.marks[HELD] >= np.where(holds, BARS, 1)
        self.marks[OWED, wanted] = np.maximum(self.marks[OWED, wanted], ASKED_COPIES)
        self.marks[URGENT, wanted] = self.may_owe = True
        return True

    def release(self) -> None:
        """The copies that went round while a tile was gathered took it nowhere, so they do not count."""
        np.maximum(self.marks[OWED], (self.marks[HELD] > 0) * np.uint8(tiles.COPIES - 1), out=self.marks[OWED])
        self.marks[UNTOLD] = self.may_owe = True

    def forgive(self) -> None:
        """Owes nothing but what is urgent."""
        self.marks[OWED] *= self.marks[URGENT]

    def compose(self, least: int, spare: int, usual_spare: int, frame_cost: int, frame_room: int) -> list[bytes]:
        """The bodies of this wake's frames. Urgent tiles may cost `spare` bytes, and with the others `usual_spare`."""
        bodies: list[bytes] = []
        (out, view), cost, most = _scratch(frame_room), frame_cost + BASE_BYTES, frame_room - BASE_BYTES
        while True:
            size = tiles.compose(self.tiles, self.marks, least, spare - cost, usual_spare - cost, len(bodies), out)
            if size > 0:
                bodies.append(self.base + view[:size])
                self._note_told(self.marks)
                spare, usual_spare = spare - cost - size, usual_spare - cost - size
            if size <= 0 or size <= most - LONGEST_BYTES:
                self.may_owe = size >= 0
                return bodies

    @property
    def has_untold_cracks(self) -> bool:
        return bool(self._untold_cracks())

    def tell_cracks(self, spare: int, frame_cost: int, frame_room: int) -> bytes:
        """The body of one short frame with nothing but those, if it can be paid for. Their tiles are still owed."""
        names, (held, marks), (out, view) = self._untold_cracks(), tiles.blank(), _scratch(frame_room)
        for plane in tiles.GUESS:
            leaves = slice(plane, plane + tiles.PLANE_LEAVES)
            held[names, leaves] = self.tiles[names, leaves] & self.tiles[names, _CRACKS]
        marks[:, names] = self.marks[:, names]
        size = tiles.compose(held, marks, tiles.FAR, spare - frame_cost - BASE_BYTES, 0, 0, out)
        self._note_told(marks)
        return self.base + view[:size] if size > 0 else b""

    def _untold_cracks(self) -> list[int]:
        """The urgent tiles with a bar for a crack that this radio has never sent."""
        if not self.tiles[:, _CRACKS].any():
            return []
        names = np.flatnonzero(self.tiles[:, _CRACKS].any(axis=1) & self.marks[[OWED, URGENT]].all(axis=0)).tolist()
        return [name for name in names if self._told.get(name) != self.tiles[name, _CRACKS].tobytes()]

    def _note_told(self, marks: np.ndarray) -> None:
        for name in np.flatnonzero(marks[tiles.SENT]).tolist():
            self._told[name] = self.tiles[name, _CRACKS].tobytes()
