"""A stake's range list, on air and joined with others for a patch.

A link is named by a tag of 16 bits and a mark of 19 more. Among 20,000 stakes several pairs are near enough to be in
one patch and share a tag, and as one point they would fold it.
"""

import itertools
import struct
from collections.abc import Container, Iterator, Sequence
from typing import NamedTuple

import numpy as np

MAX_LINKS = 16
RANGE_BITS, MARK_BITS = 0x3FFE, 0xC001  # of a link's word. The rest of its mark has two bytes to itself
LISTED_BITS = 0xFFFFFF | MARK_BITS << 24 | 0xFF << 40  # of an address: those of its tag and its mark
PARTIAL, SAMPLE = 0x8000, 0x4000  # beside the count
_PAIR = struct.Struct("<HH")


def mark_of(address: int) -> tuple[int, int]:
    """Sixteen bits, of which the low eight make the tag an anchor's; and the bits for the word."""
    return address >> 16 & 0xFF | address >> 40 << 8, address >> 24 & MARK_BITS


class RangeList(NamedTuple):
    words: bytes  # the owner's tag and the count, then each link's tag and word
    marks: tuple[int, ...]
    is_partial: bool  # its owner hears a stake that it has no range to, so a missing link says nothing
    is_sample: bool = False  # nor does it if its owner could range more stakes than it has places for

    @property
    def owner(self) -> int:
        return int.from_bytes(self.words[:2], "little")

    @property
    def tags(self) -> Sequence[int]:
        return memoryview(self.words).cast("H")[2::2]

    @property
    def is_short(self) -> bool:
        """Whether it says that nobody else is in range."""
        return len(self.marks) < MAX_LINKS and not (self.is_partial or self.is_sample)

    def ranges(self) -> dict[int, int]:
        return {tag: word & RANGE_BITS for tag, word in _PAIR.iter_unpack(self.words[_PAIR.size :])}

    def without(self, tags: Container[int]) -> "RangeList":
        links = zip(_PAIR.iter_unpack(self.words[_PAIR.size :]), self.marks, strict=True)
        kept = [(_PAIR.pack(*link), mark) for link, mark in links if link[0] not in tags]
        words = _PAIR.pack(self.owner, len(kept)) + b"".join(link for link, _ in kept)
        return self._replace(words=words, marks=tuple(mark for _, mark in kept))

    def pack(self) -> bytes:
        head = _PAIR.pack(self.owner, len(self.marks) | PARTIAL * self.is_partial | SAMPLE * self.is_sample)
        return head + self.words[_PAIR.size :] + struct.pack(f"<{len(self.marks)}H", *self.marks)


def unpack_lists(data: bytes) -> Iterator[RangeList]:
    while len(data) >= _PAIR.size:
        owner, field = _PAIR.unpack_from(data)
        count = field & ~(PARTIAL | SAMPLE)
        end, size = _PAIR.size * (1 + count), 2 * count
        links, marks, data = data[_PAIR.size : end], data[end : end + size], data[end + size :]
        if len(marks) == size and count <= MAX_LINKS:
            flags = bool(field & PARTIAL), bool(field & SAMPLE)
            yield RangeList(_PAIR.pack(owner, count) + links, struct.unpack(f"<{count}H", marks), *flags)


def _marked_links(lists: Sequence[RangeList]) -> Iterator[tuple[int, int, int]]:
    for each in lists:
        links = _PAIR.iter_unpack(each.words[_PAIR.size :])
        for (tag, word), mark in zip(links, each.marks, strict=False):
            if word:
                yield tag, mark, word & MARK_BITS


def long_tags(lists: Sequence[RangeList]) -> set[int]:
    """The 24 bits by which the listed stakes would be known as anchors."""
    return {tag | (mark & 0xFF) << 16 for tag, mark, _ in _marked_links(lists)}


def join_lists(lists: Sequence[RangeList]) -> bytes:
    """The lists' words without marks, as the kernels read them.

    A tag that comes with two marks gets the range 0, which leaves it out. A partial list is filled up with links to its
    owner, since only a short one says that nobody else is in range.
    """
    tags = sorted(tag for tag, _, _ in set(_marked_links(lists)))
    twins = {tag for tag, after in itertools.pairwise(tags) if tag == after}
    words: list[int] = []
    for each in lists:
        filling = (MAX_LINKS - len(each.marks)) * (each.is_partial or each.is_sample)
        words += each.owner, len(each.marks) + filling
        for tag, word in _PAIR.iter_unpack(each.words[_PAIR.size :]):
            words += tag, 0 if tag in twins else word & RANGE_BITS
        words += (each.owner, RANGE_BITS) * filling
    return np.array(words, np.uint16).tobytes()
