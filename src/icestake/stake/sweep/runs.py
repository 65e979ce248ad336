"""Codes a set of numbers as its lowest, and then the lengths of its runs in Elias's gamma code."""

import re
from collections.abc import Iterator

MOST_NUMBERS = 1 << 20
LEAST_BYTES = 4  # any single number fits in so many
_RUNS = re.compile("1+|0+")


def pack(bits: int) -> bytes:
    if not bits:
        return b""
    lowest = (bits & -bits).bit_length() - 1
    lengths = [len(run) for run in _RUNS.findall(f"{bits >> lowest:b}"[::-1])]
    code = "".join([f"{length:0{2 * length.bit_length() - 1}b}" for length in lengths])
    size = (len(code) + 7) // 8
    return varint(lowest) + (int(code, 2) << 8 * size - len(code)).to_bytes(size)


def unpack(data: bytes) -> int:
    """Raises ValueError unless `pack` could have made it."""
    if not data:
        return 0
    start, rest = split_varint(data)
    code, at, bits, is_set = f"{int.from_bytes(rest):0{8 * len(rest)}b}", 0, 0, True
    while (first := code.find("1", at)) >= 0:
        at = 2 * first - at + 1
        length = int(code[first:at], 2)
        if at > len(code) or start + length > MOST_NUMBERS:
            raise ValueError("a set is cut short, or too large")
        if is_set:
            bits |= (1 << length) - 1 << start
        start, is_set = start + length, not is_set
    if is_set:
        raise ValueError("a set does not end with a member")
    return bits


def pieces(bits: int, room_bytes: int) -> list[bytes]:
    """Packed sets whose union it is. Each fits the room, which must be at least `LEAST_BYTES`."""
    if len(whole := pack(bits)) <= room_bytes or bits.bit_count() == 1:
        return [whole] if whole else []
    low = bits & (1 << (bits.bit_length() + (bits & -bits).bit_length()) // 2) - 1
    return pieces(low, room_bytes) + pieces(bits ^ low, room_bytes)


def members(bits: int) -> Iterator[int]:
    return (found.start() for found in re.finditer("1", f"{bits:b}"[::-1]))


def varint(number: int) -> bytes:
    """Seven bits a byte, the lowest first (LEB128)."""
    return bytes((number & 0x7F | 0x80,)) + varint(number >> 7) if number > 0x7F else bytes((number,))


def split_varint(data: bytes) -> tuple[int, bytes]:
    """The number at the front, and the rest. Raises ValueError if it is cut short."""
    number = 0
    for at, byte in enumerate(data):
        number |= (byte & 0x7F) << 7 * at
        if byte < 0x80:
            return number, data[at + 1 :]
    raise ValueError("a number is cut short")
