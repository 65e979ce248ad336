"""What travels between machines: signed UDP packets of fixed binary fields, each within one Ethernet frame."""

import hashlib
import hmac
import struct
from enum import IntEnum
from typing import NamedTuple

VERSION = 5
PACKET_BYTES = 1400  # leaves room in a 1,500-byte MTU for IP, UDP and a tunnel
_TAG_BYTES = 12
_HEADER = struct.Struct("<BBHQQQQ")  # version, then a `Packet` without its body
BODY_BYTES = PACKET_BYTES - _TAG_BYTES - _HEADER.size
LONG_BODY_BYTES = 1 << 16  # in a stream
_PIECE = struct.Struct("<IHH")  # the message's number, this piece's place in it, and how many it has
WHOLE_BYTES = BODY_BYTES - _PIECE.size  # a longer message is cut in pieces
_MAX_UNFINISHED = 1024
STANDBY = 0xFFFF  # the index of a spare, which has none yet


class Kind(IntEnum):
    BEAT = 0
    FRAMES = 1
    OFFER = 2
    HAVE = 3
    REQUEST = 4
    REPLY = 5
    CLAIM = 6
    VOTE = 7
    COLLECT = 8
    RECALL = 10
    WINNERS = 11
    OWING = 12
    GAP = 14
    WANT = 15
    PING = 16
    PONG = 17
    ROSTER = 18
    SETTLING = 19
    GOSSIP = 21
    SURPLUS = 22
    UNBLOCK = 24
    RUMOURS = 25
    STANDBY = 26
    ECHO = 27


class Packet(NamedTuple):
    kind: int
    sender: int  # the host's index
    life: int  # different each time that the host starts
    sequence: int  # counts this life's packets to this receiver
    body: bytes
    to_life: int = 0  # the receiver's, as far as the sender knows. No other life takes the packet
    roster: int = 0  # the digest of the sender's


def run_key(*facts: object) -> bytes:
    """The signing key: the same on every machine that was started for the same run."""
    return hashlib.blake2b(repr(facts).encode(), digest_size=32).digest()


def seal(key: bytes, receiver: int, packet: Packet) -> bytes:
    assert len(packet.body) <= LONG_BODY_BYTES
    data = _HEADER.pack(VERSION, *packet[:4], packet.to_life, packet.roster) + packet.body
    return _tag(key, receiver, data) + data


def unseal(key: bytes, receiver: int, datagram: bytes) -> Packet | None:
    """The packet, or None unless a machine of this run made it for this receiver."""
    tag, data = datagram[:_TAG_BYTES], datagram[_TAG_BYTES:]
    if len(data) < _HEADER.size or data[0] != VERSION or not hmac.compare_digest(tag, _tag(key, receiver, data)):
        return None
    _, kind, sender, life, sequence, to_life, view = _HEADER.unpack_from(data)
    return Packet(kind, sender, life, sequence, data[_HEADER.size :], to_life, view)


def _tag(key: bytes, receiver: int, data: bytes) -> bytes:
    return hashlib.blake2b(data, key=key, salt=receiver.to_bytes(2, "little"), digest_size=_TAG_BYTES).digest()


def cut(message: bytes, number: int) -> list[bytes]:
    """Packet bodies for one message. `number` tells it from the sender's other messages."""
    starts = range(0, len(message), WHOLE_BYTES)
    heads = (_PIECE.pack(number % 2**32, place, len(starts)) for place in range(len(starts)))
    return [head + message[start : start + WHOLE_BYTES] for head, start in zip(heads, starts, strict=True)]


class Joiner:
    """Undoes `cut`. A message that lost a piece is never delivered."""

    def __init__(self) -> None:
        self._unfinished: dict[tuple[object, int], dict[int, bytes]] = {}

    def join(self, sender: object, body: bytes) -> bytes | None:
        number, place, count = _PIECE.unpack_from(body)
        pieces = self._unfinished.pop((sender, number), {})
        pieces[place] = body[_PIECE.size :]
        if len(pieces) == count:
            return b"".join(pieces[place] for place in sorted(pieces))
        self._unfinished[sender, number] = pieces
        if len(self._unfinished) > _MAX_UNFINISHED:
            del self._unfinished[next(iter(self._unfinished))]
        return None
