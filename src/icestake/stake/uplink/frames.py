"""The uplink's own frames, which are set aside by their first byte. docs/wire.md gives the layout."""

import struct
import zlib
from collections.abc import Sequence
from typing import NamedTuple

from icestake.errors import UserError
from icestake.stake.ports import Pattern, RadioSheet
from icestake.stake.radio import wire
from icestake.stake.uplink import parcels, seals

MARK = b"\xd0"  # its fifth bit is in no format byte, and it is below the map's kinds
# Kinds of section. The first four hold a parcel, and are its rank in every queue.
URGENT, PROMPT, ROUTINE, BULK, ACKS, RECEIPTS, RELEASE, SEALED = range(8)
RECEIPT_BYTES = {RECEIPTS: parcels.CODE_BYTES, SEALED: seals.SEALED_BYTES}
RANKS = URGENT, PROMPT, ROUTINE, BULK
HURRY = 0x80  # in a serial: the frame has an urgent parcel
TAG_BYTES, ACK_BYTES, _CHECKSUM_BYTES = 3, 2, 4
NOBODY = bytes(TAG_BYTES)
_HEADER = struct.Struct("<c3s3sBBBH")
FRAMING_BYTES = _HEADER.size + _CHECKSUM_BYTES
LEAST_PAYLOAD_BYTES = FRAMING_BYTES + wire.SECTION_BYTES + parcels.LEAST_BYTES


class Header(NamedTuple):
    sender: bytes
    to: bytes  # who is to take the frame's parcels
    serial: int
    wave: int  # modulo 256
    hops: int
    load: int  # see `Queue.load`


def has_room(radio: RadioSheet) -> bool:
    return radio.max_frame_bytes - radio.frame_overhead_bytes >= LEAST_PAYLOAD_BYTES


def refuse_small_frames(radio: RadioSheet, source: object) -> None:
    if not has_room(radio):
        raise UserError(
            f"{source}: with a gateway, frame_overhead_bytes must leave {LEAST_PAYLOAD_BYTES} of max_frame_bytes"
        )


def seal(header: Header, sections: Sequence[tuple[int, bytes]], seed: int) -> bytes:
    data = _HEADER.pack(MARK, *header) + b"".join(wire.section(*each) for each in sections)
    return data + zlib.crc32(data, seed).to_bytes(_CHECKSUM_BYTES, "little")


def unseal(frame: bytes, seed: int) -> tuple[Header, list[tuple[int, bytes]]] | None:
    """None if it is damaged, or of another survey."""
    if len(frame) < FRAMING_BYTES or zlib.crc32(frame, seed) != wire.RESIDUE:
        return None
    return Header(*_HEADER.unpack_from(frame)[1:]), wire.sections(frame[_HEADER.size : -_CHECKSUM_BYTES])


def addressed_to(tag: bytes, only_urgent: bool) -> Pattern:
    hurry = bytes((HURRY * only_urgent,))
    return Pattern(0, b"\xff" + NOBODY + b"\xff" * TAG_BYTES + hurry, MARK + NOBODY + tag + hurry)


def ack_of(frame: bytes) -> bytes:
    return frame[-ACK_BYTES:]


def split(body: bytes, size: int) -> list[bytes]:
    return [body[at : at + size] for at in range(0, len(body) - size + 1, size)]
