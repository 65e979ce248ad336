"""A stake's roll of the stakes beside it, from which a neighbour learns of those that it has never heard.

It names sound stakes too. A neighbour that learnt of one only after it had failed would have drawn over it meanwhile.
docs/wire.md has the layout, and journal/handhelds/a-roll-of-neighbours.md the reasons.
"""

import cmath
import math
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from icestake.stake.hazard_map.grid import RANGE_CELLS, Disc

SECTORS = 6  # it names the nearest stake in each. With six, every stake is named by its own nearest neighbour
NAMED_CELLS = 0.8 * RANGE_CELLS
MOST_UNPLACED = 2
RADII = (0.3, 0.5, 1.2, RANGE_CELLS)  # in cells: of a stake that has vouched, is known by its belief, or is vague
_STEPS = 8  # of a bearing within its sector, and of a distance
_TURN = math.tau / SECTORS / _STEPS
_ROUNDED_CELLS = NAMED_CELLS * math.hypot(_TURN, 1 / _STEPS) / 2
_TAG_BYTES = 3


class Named(NamedTuple):
    key: int  # one byte of its tag
    apart: complex  # from the roll's sender
    radius: float


class Roll(NamedTuple):
    placed: tuple[Named, ...]
    unplaced: tuple[int, ...]  # the tags of stakes that its sender has heard, and knows no place of


def key_of(tag: int, sender: int) -> int:
    """Senders take different bytes, so two stakes that one roll confuses are told apart by another."""
    return tag >> 8 * (sender % _TAG_BYTES) & 0xFF


def nearest_by_sector(discs: Mapping[int, Disc]) -> dict[int, Disc]:
    """Of these stakes, by tag. Their centres are from the sender."""
    near = (tag for tag, (apart, _) in discs.items() if abs(apart) < NAMED_CELLS)
    tags = {_bearing(discs[tag][0]) // _STEPS: tag for tag in sorted(near, key=lambda tag: -abs(discs[tag][0]))}
    return {tags[sector]: discs[tags[sector]] for sector in sorted(tags)}


def pack(sender: int, named: Mapping[int, Disc], unplaced: Sequence[int]) -> bytes:
    """`named` is from `nearest_by_sector`."""
    head, body = len(unplaced) << SECTORS, b""
    for tag, (apart, radius) in named.items():
        sector, turn = divmod(_bearing(apart), _STEPS)
        step, width = int(abs(apart) / NAMED_CELLS * _STEPS), bisect_left(RADII[:-1], radius)
        head, body = head | 1 << sector, body + bytes((key_of(tag, sender), (width * _STEPS + step) * _STEPS + turn))
    return bytes((head,)) + body + b"".join(tag.to_bytes(_TAG_BYTES, "little") for tag in unplaced)


def size(head: int) -> int:
    """Of a roll with that first byte."""
    return 1 + 2 * (head % 2**SECTORS).bit_count() + _TAG_BYTES * (head >> SECTORS)


def unpack(body: bytes) -> Roll:
    sectors, placed = [each for each in range(SECTORS) if body[0] >> each & 1], []
    for sector, key, code in zip(sectors, body[1::2], body[2::2], strict=False):
        (width, step), turn = divmod(code // _STEPS, _STEPS), sector * _STEPS + code % _STEPS
        apart = cmath.rect((step + 0.5) / _STEPS * NAMED_CELLS, (turn + 0.5) * _TURN)
        placed.append(Named(key, apart, RADII[width] + _ROUNDED_CELLS))
    starts = range(1 + 2 * len(sectors), len(body), _TAG_BYTES)
    return Roll(tuple(placed), tuple(int.from_bytes(body[at : at + _TAG_BYTES], "little") for at in starts))


def strangers(rolls: Iterable[tuple[int, complex, Roll]], known: Mapping[int, Disc]) -> Iterator[Disc]:
    """Where these rolls, each with its sender's tag and place, name a stake that is none of the `known`."""
    by_key: dict[tuple[int, int], list[Disc]] = {}
    for tag, disc in known.items():
        for byte in range(_TAG_BYTES):
            by_key.setdefault((byte, key_of(tag, byte)), []).append(disc)
    for sender, place, roll in rolls:
        for key, apart, radius in roll.placed:
            alike = by_key.get((sender % _TAG_BYTES, key), ())
            if not any(abs(place + apart - centre) <= radius + slack for centre, slack in alike):
                yield place + apart, radius


def _bearing(apart: complex) -> int:
    return math.floor(cmath.phase(apart) / _TURN) % (SECTORS * _STEPS)
