"""What a stake tells its neighbours of links, after its word."""

import math
import struct

WORD = struct.Struct("<IHH")
TAG = 0xFFFFFF
_WRAP, _HALF = 1 << 16, 1 << 15
# These mark the records whose tag is a time, in minutes:
BLIND = 0x7FFF  # the sender's links have no readings from before then
AWAY = 0x7FFE  # its disk knows nothing of some time from then on, so it asks who else's does not
WHOLE = 0x7FFD  # its disk knows of all the time since then
_MINUTE_S = 60.0
_REMINDS = 0x8000  # marks a reminder. The bits below it are those of the reminded stake's tag


def tag_in(body: bytes) -> int:
    """Of the stake whose word it begins with."""
    return int(WORD.unpack_from(body)[0] >> 8)


def gap(tag: int, closed: float) -> bytes:
    """After a word, a record with no doubt says that the link to that stake has opened, and from what range.

    A range of 0 says that it has not: the sender was replanted. It is negative if the link has shrunk from it.
    """
    return WORD.pack(tag << 8, int(min(max(closed, -_HALF), _HALF - 1)) % _WRAP, 0)


def gaps_in(body: bytes) -> dict[int, int]:
    """Those ranges, by the tag of each link's far end."""
    return {tag: closed for tag, closed, changed in _about_links(body) if not changed}


def reminder(near: int, far: int, closed: int) -> bytes:
    """The same record from a third stake, for `near`, which once told it of that link."""
    return WORD.pack(far << 8, closed % _WRAP, _REMINDS | near % _REMINDS)


def reminders_in(body: bytes, near: int) -> dict[int, int]:
    return {tag: closed for tag, closed, whom in _about_links(body) if whom == _REMINDS | near % _REMINDS}


def suspicion(tag: int, changed: int) -> bytes:
    """The same record with a count: so many of the sender's links change, all on that stake's side."""
    return WORD.pack(tag << 8, 0, changed)


def suspicions_in(body: bytes) -> dict[int, int]:
    return {tag: changed for tag, _, changed in _about_links(body) if 0 < changed < WHOLE}


def of_time(mark: int, t_s: float) -> bytes:
    """Rounded so that it claims no more than is so."""
    minutes = min(max(t_s, 0.0) / _MINUTE_S, TAG)
    return WORD.pack((math.ceil(minutes) if mark == WHOLE else int(minutes)) << 8, 0, mark)


def time_in(body: bytes, mark: int) -> float:
    return min((minutes * _MINUTE_S for minutes, _, each in _about_links(body) if each == mark), default=math.inf)


def _about_links(body: bytes) -> list[tuple[int, int, int]]:
    records = WORD.iter_unpack(body[WORD.size :])
    return [(head >> 8, (x + _HALF) % _WRAP - _HALF, y) for head, x, y in records if not head & 0xFF]
