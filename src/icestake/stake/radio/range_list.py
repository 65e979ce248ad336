"""A stake's range list, on air and joined with others for a patch.

A link is named by a tag of 16 bits and a mark of 11 more. Among 20,000 stakes several pairs are near enough to be in
one patch and share a tag, and as one point they would fold it. In a survey with room for so many, a mark has 8 more.
"""

import itertools
import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

MAX_LINKS = 16
RANGE_BITS, MARK_BITS = 0x3FFE, 0xC001  # of a link's word. The rest of its mark has a byte to itself
PARTIAL, LONG = 0x8000, 0x4000  # beside the count
LARGE_SURVEY_M = 3000.0  # the radius of a box from which marks are long
_PAIR = struct.Struct("<HH")


def mark_of(address: int) -> tuple[int, int]:
    """The byte, which makes the tag an anchor's, and the bits for the word."""
    return address >> 16 & 0xFF, address >> 24 & MARK_BITS


def extension_of(address: int) -> int:
    """The further byte of a long mark."""
    return address >> 40


class RangeList(NamedTuple):
    words: bytes  # the owner's tag and the count, then each link's tag and word
    marks: bytes
    is_partial: bool  # its owner hears a stake that it has no range to, so a missing link says nothing
    extensions: bytes = b""  # of the marks, if they are long

    @property
    def owner(self) -> int:
        return int.from_bytes(self.words[:2], "little")

    @property
    def tags(self) -> Sequence[int]:
        return memoryview(self.words).cast("H")[2::2]

    @property
    def is_short(self) -> bool:
        """Whether it says that nobody else is in range."""
        return len(self.marks) < MAX_LINKS and not self.is_partial

    def ranges(self) -> dict[int, int]:
        return {tag: word & RANGE_BITS for tag, word in _PAIR.iter_unpack(self.words[_PAIR.size :])}

    def pack(self) -> bytes:
        head = _PAIR.pack(self.owner, len(self.marks) | PARTIAL * self.is_partial | LONG * bool(self.extensions))
        return head + self.words[_PAIR.size :] + self.marks + self.extensions


def unpack_lists(data: bytes) -> Iterator[RangeList]:
    while len(data) >= _PAIR.size:
        owner, field = _PAIR.unpack_from(data)
        count = field & ~(PARTIAL | LONG)
        end, size = _PAIR.size * (1 + count), count * (2 if field & LONG else 1)
        links, marks, data = data[_PAIR.size : end], data[end : end + size], data[end + size :]
        if len(marks) == size and count <= MAX_LINKS:
            yield RangeList(_PAIR.pack(owner, count) + links, marks[:count], field >= PARTIAL, marks[count:])


def _marked_links(lists: Sequence[RangeList]) -> Iterator[tuple[int, int, int]]:
    for each in lists:
        links = _PAIR.iter_unpack(each.words[_PAIR.size :])
        for (tag, word), mark, extension in zip(links, each.marks, each.extensions or bytes(MAX_LINKS), strict=False):
            if word:
                yield tag, mark, word & MARK_BITS | extension << 16


def long_tags(lists: Sequence[RangeList]) -> set[int]:
    """The 24 bits by which the listed stakes would be known as anchors."""
    return {tag | mark << 16 for tag, mark, _ in _marked_links(lists)}


def join_lists(lists: Sequence[RangeList]) -> bytes:
    """The lists' words without marks, as the kernels read them.

    A tag that comes with two marks gets the range 0, which leaves it out. A partial list is filled up with links to its
    owner, since only a short one says that nobody else is in range.
    """
    tags = sorted(tag for tag, _, _ in set(_marked_links(lists)))
    twins = {tag for tag, after in itertools.pairwise(tags) if tag == after}
    words: list[int] = []
    for each in lists:
        filling = (MAX_LINKS - len(each.marks)) * each.is_partial
        words += each.owner, len(each.marks) + filling
        for tag, word in _PAIR.iter_unpack(each.words[_PAIR.size :]):
            words += tag, 0 if tag in twins else word & RANGE_BITS
        words += (each.owner, RANGE_BITS) * filling
    return np.array(words, np.uint16).tobytes()
