"""What a stake says in a sweep: sets of an area's cells, as the bits of integers.

Ground is closed unless a word says otherwise. So one that is cut to fit, or lost, opens nothing.
"""

import io
import math
import re
import struct
from bisect import bisect_left
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from icestake.stake.hazard_map import roll
from icestake.stake.integrity.gaps.records import WORD
from icestake.stake.sweep import runs

# The sets. Any cell that is not CLEAR is closed, so the marks serve to overrule other words, and to say why.
CLEAR = 0  # it lies among stakes that vouch, and each that may stand in it has done so in this sweep
DOUBT = 1  # something has just changed there, or a gap may lie there
LOST = 2  # a stake has vanished, or links are cut
OPENING = 3  # a crevasse, which handhelds keep ...
MENDED = 4  # ... until its links are said to be back
ROUGH = 5  # the links' history cannot rule a gap out
SETS, BARS = range(6), (DOUBT, LOST, OPENING)
MARK_SHARES = {OPENING: 0.9, DOUBT: 0.7, LOST: 0.4, MENDED: 0.6}  # of a word, up to which it passes such marks on
HOLD_SWEEPS = 2.5  # a mark overrules the words that are up to so much newer
LOST_SWEEPS = 4  # but vanished stakes are many and stay so, and are named only in one sweep of so many
SLACK_CELLS = 1.5  # a cell is dated as if it lay so much further off, which is before any stake in it speaks
DUE_PARTS = 64  # of a round
TAG_BYTES = 2  # of a tag, which stand for its sender's whole standing if it vouches where it last did
_UNPROVEN, _ROLL = 0x40, 0x80  # beside a bit for each set that follows
_HEAD = struct.Struct("<hB")  # `due`, above a bit for `is_startled` and one for a whole standing; those flags
HEAD_BYTES = _HEAD.size
_TIME_BYTES = 3  # of minutes, which go with the rough cells. 0 is never


class Word(NamedTuple):
    standing: bytes  # of its sender
    due: int  # from its sending until the sweep ends, in `DUE_PARTS`. So no two clocks need agree on a word's age
    sets: Sequence[int]
    is_unproven: bool = False
    forgotten_s: float = -math.inf  # the latest time at which stakes of its rough cells lost their history
    roll: bytes = b""  # of the stakes beside its sender. It goes only with a whole standing
    is_startled: bool = False  # a link of its sender's has just seemed to grow

    def pack(self) -> bytes:
        """Each set but the last follows its length."""
        flags = sum(bool(bits) << kind for kind, bits in enumerate(self.sets))
        flags |= _UNPROVEN * self.is_unproven | _ROLL * bool(self.roll)
        due = 4 * self.due + 2 * self.is_startled + (len(self.standing) > TAG_BYTES)
        head = _HEAD.pack(due, flags) + self.standing + self.roll
        if self.sets[ROUGH]:
            head += math.ceil(min(max(self.forgotten_s / 60, 0), 256**_TIME_BYTES - 1)).to_bytes(_TIME_BYTES)
        packed = [runs.pack(bits) for bits in self.sets if bits]
        return head + b"".join([*(bytes((len(each),)) + each for each in packed[:-1]), *packed[-1:]])


def unpack(body: bytes) -> Word | None:
    """None if no stake could have sent it."""

    def take(count: int) -> bytes:
        if len(part := rest.read(count)) < count:
            raise ValueError("a word is cut short")
        return part

    rest = io.BytesIO(body)
    try:
        due, flags = _HEAD.unpack(take(HEAD_BYTES))
        standing, named = take(WORD.size if due % 2 else TAG_BYTES), take(bool(flags & _ROLL))
        named += take(roll.size(named[0]) - 1) if named else b""
        forgotten_s = 60.0 * int.from_bytes(take(_TIME_BYTES * (flags >> ROUGH & 1))) or -math.inf
        kinds, sets = [kind for kind in SETS if flags >> kind & 1], [0 for _ in SETS]
        for kind in kinds:
            sets[kind] = runs.unpack(rest.read() if kind == kinds[-1] else take(take(1)[0]))
    except ValueError:
        return None
    return Word(standing, due // 4, sets, bool(flags & _UNPROVEN), forgotten_s, named, bool(due & 2))


def bits_of(mask: np.ndarray) -> int:
    return int.from_bytes(np.packbits(mask, bitorder="little").tobytes(), "little")


def mask_of(bits: int, count: int) -> np.ndarray:
    data = (bits & (1 << count) - 1).to_bytes(count // 8 + 1, "little")
    return np.unpackbits(np.frombuffer(data, np.uint8), count=count, bitorder="little").view(bool)


def size(bits: int) -> int:
    """In a word."""
    return 1 + len(runs.pack(bits)) if bits else 0


def fitted(own: Sequence[int], merged: Sequence[int], room: int, worth: np.ndarray) -> list[int] | None:
    """The `merged` sets within so many bytes, or None if even its `own` marks have no room. `worth` weighs each cell.

    Others' bars only hasten what silence does anyway, so those that do not fit are left out. Made coarser, they would
    close more ground at each hop.
    """
    sets, marks, least = [*own], (OPENING, DOUBT, LOST, MENDED), size(_padded(merged[ROUGH], 0))
    room += 1 - least - _TIME_BYTES * bool(least)  # the last set has no length
    if sum(size(sets[kind]) for kind in marks) > room:
        sets[DOUBT], sets[LOST], sets[MENDED] = _padded(own[DOUBT] | own[LOST], room // 2), 0, 0
    if sum(size(sets[kind]) for kind in marks) > room:
        sets[DOUBT], sets[OPENING] = _padded(sets[DOUBT] | own[OPENING], room), 0
    for kind in marks:
        spare = int(room * MARK_SHARES[kind]) - sum(size(sets[each]) for each in marks if each != kind)
        if merged[kind] != own[kind] and size(wider := sets[kind] | _thinned(merged[kind], spare, worth)) <= spare:
            sets[kind] = wider
    room += least - sum(size(sets[kind]) for kind in marks)
    sets[ROUGH] = _padded(merged[ROUGH], room // 3)
    room -= size(sets[ROUGH])
    sets[CLEAR] = _thinned(merged[CLEAR], room, worth)
    return sets if room >= (not any(sets)) else None


def _thinned(bits: int, room: int, worth: np.ndarray | None = None) -> int:
    """Without the runs that are worth least. On Hilbert's curve those are the fine detail of its edges."""
    if size(bits) <= room:
        return bits
    spans = [found.span() for found in re.finditer("1+", f"{bits:b}"[::-1])]
    spans.sort(key=lambda span: (span[0] - span[1]) * (1.0 if worth is None else worth[span[0]]))
    masks = [(1 << stop) - (1 << start) for start, stop in spans[: 4 * max(room, 0)]]
    return sum(masks[: bisect_left(range(len(masks)), True, key=lambda n: size(sum(masks[: n + 1])) > room)])


def _padded(bits: int, room: int) -> int:
    """With its shortest gaps filled. If it has any member, it keeps at least one run."""
    if size(bits) <= room:
        return bits
    whole = (1 << bits.bit_length()) - (bits & -bits)
    return whole ^ _thinned(whole ^ bits, room - size(whole))
