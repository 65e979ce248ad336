"""Finds what a peer lacks from two numbers: how many readings it holds, and the sum of their hashes.

A lost or old disk lacks one unbroken run of a log, and still does part-way through a refill, which works down from
the newest. The count gives the run's length, and the sum its place. So a cursor needs no memory at either end.
"""

import hashlib
import struct
from collections.abc import Sequence
from itertools import accumulate

from icestake.stake.ledger.records import SUM_BYTES
from icestake.stake.ports import Reading

UNDER_WAY = 4  # so many of the newest readings may be missing besides
LONGEST_HOLE = 100  # readings
NAME_BYTES = 6
_MODULUS = 256**SUM_BYTES
_HASHED = struct.Struct("<QQddHdd")


def hash_of(reading: Reading, size: int = SUM_BYTES) -> int:
    data = _HASHED.pack(*reading[:4], *reading[5:]) + reading.key.encode()
    return int.from_bytes(hashlib.blake2b(data, digest_size=size).digest())


def name_of(reading: Reading) -> bytes:
    """For a list in a slot of the disk."""
    return hash_of(reading, NAME_BYTES).to_bytes(NAME_BYTES)


def names_in(state: bytes) -> list[bytes]:
    return [state[at : at + NAME_BYTES] for at in range(0, len(state), NAME_BYTES)]


def total_of(readings: Sequence[Reading]) -> int:
    return sum(map(hash_of, readings)) % _MODULUS


def lacking(log: Sequence[Reading], length: int, total: int) -> list[Reading] | None:
    """The readings of `log` that a cursor leaves out. None if it names others, or leaves out too many runs."""
    sums = [0, *accumulate(map(hash_of, log))]
    for stop in range(len(log), max(len(log) - UNDER_WAY, length) - 1, -1):
        missing, wanted = stop - length, (sums[stop] - total) % _MODULUS
        for start in range(length + 1 if missing else 1):
            if (sums[start + missing] - sums[start]) % _MODULUS == wanted:
                return [*log[start : start + missing], *log[stop:]]
    missing, wanted = len(log) - length, (sums[-1] - total) % _MODULUS
    for hole in range(1, min(missing, LONGEST_HOLE) + 1):  # a refill of an empty disk, of which one part was overtaken
        rest = missing - hole
        for start in range(rest + 1, min(rest + LONGEST_HOLE, len(log) - hole) + 1):
            if (sums[rest] + sums[start + hole] - sums[start]) % _MODULUS == wanted:
                return [*log[:rest], *log[start : start + hole]]
    return None
