"""What closes ground besides readings, as signs of a host's log. Each is JSON, cut into as many signs as it needs."""

import hashlib
import json
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from icestake.stake.ports import DAY_S, Ellipse, Estimate
from icestake.storage.ack_log import Ack, Sign, sign

_FIRST_ROUNDS = 16
_PIECE_CHARS = 240  # with their count before them, they fit a sign's text


class AlarmRow(NamedTuple):
    t_s: float
    stake: str
    about: str
    kind: str
    raised: bool


class Place(NamedTuple):
    """A row of estimates/."""

    t_s: float
    stake: str
    estimate: Estimate
    next_s: float

    @classmethod
    def of(cls, t_s: float, stake: str, numbers: Sequence, next_s: float) -> "Place":
        """Takes an estimate as it travels, with plain numbers for its lobes."""
        estimate = Estimate._make(numbers)
        return cls(t_s, stake, estimate._replace(region=tuple(map(Ellipse._make, estimate.region))), next_s)


class HazardFile(NamedTuple):
    name: str
    content: str | None  # None for its withdrawal


Fact = AlarmRow | Place | HazardFile
_SIGNS = {AlarmRow: Sign.ALARM, Place: Sign.PLACE, HazardFile: Sign.HAZARD}


def stop_after(t_s: float, round_s: float) -> float:
    """When all places are next due. Times lie twice as far apart until they are daily, as the stops of a `Trail` do."""
    first_s = _FIRST_ROUNDS * round_s
    early_s = first_s * 2 ** math.ceil(math.log2(max(t_s / first_s, 1)))
    return min(early_s, math.ceil(t_s / DAY_S) * DAY_S)


def signs_of(facts: Iterable[Fact]) -> list[Ack]:
    signs: list[Ack] = []
    for fact in facts:
        text = json.dumps(fact, separators=(",", ":"))
        digest = int.from_bytes(hashlib.blake2b(text.encode(), digest_size=8).digest())
        pieces = [text[at : at + _PIECE_CHARS] for at in range(0, len(text), _PIECE_CHARS)]
        signs += (sign(_SIGNS[type(fact)], 0.0, digest, n, f"{len(pieces)} {each}") for n, each in enumerate(pieces))
    return signs


class Assembler:
    """Undoes `signs_of`, in whatever order and lots the signs come."""

    def __init__(self) -> None:
        self._pieces: dict[int, dict[float, str]] = {}

    def facts(self, signs: Iterable[Ack]) -> Iterator[Fact]:
        for digest, kind, place, _, text, *_ in (each.reading for each in signs if each.reading.b in _SIGNS.values()):
            count, _, piece = text.partition(" ")
            (pieces := self._pieces.setdefault(digest, {}))[place] = piece
            if len(pieces) == int(count):
                del self._pieces[digest]
                yield _fact(kind, json.loads("".join(pieces[each] for each in sorted(pieces))))


def _fact(kind: int, fields: list) -> Fact:
    if kind == Sign.PLACE:
        return Place.of(*fields)
    return AlarmRow(*fields) if kind == Sign.ALARM else HazardFile(*fields)
