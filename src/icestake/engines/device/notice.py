"""A signed, numbered change of a fleet's settings. No setting or release may change this format: see docs/wire.md."""

import json
import struct
import zlib
from typing import Any, NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

SUFFIX = ".notice"
RELEASE = "release"  # the one key of the settings that is not TABLE.KEY
MOST_BYTES = 480
_HEAD = struct.Struct("<HI")  # the number, and the seconds since the survey's start at which it takes effect
_SIGNATURE_BYTES = 64
_CHECK = struct.Struct("<H")
MOST_FOREBEARS = 32

Changes = dict[str, Any]  # all that differs from the provisioned files


class Notice(NamedTuple):
    """It holds the settings from before its time too, so the newest notice is all that a stake needs."""

    number: int
    at_s: int
    before: Changes
    after: Changes
    signed: bytes
    forebears: tuple[int, ...] = ()  # the checks in the ranks of the notices before it, the newest first

    @property
    def rank(self) -> tuple[int, int]:
        """The higher wins. An office that was restored from a backup may give one number twice."""
        return self.number, zlib.crc32(self.signed) & 0xFFFF

    def forks_from(self, held: "Notice") -> bool:
        """Whether this other notice was surely signed in ignorance of that one, and so might undo it."""
        if 0 < (gap := self.number - held.number) <= len(self.forebears):
            return self.forebears[gap - 1] != held.rank[1]
        is_next = held.number > 0 and self.number == held.number + 1
        return self.number == held.number or (is_next and self.before not in (held.before, held.after))

    @property
    def lineage(self) -> tuple[int, ...]:
        """The next notice's forebears."""
        return (self.rank[1], *self.forebears)[:MOST_FOREBEARS] if self.number else ()

    def changes_at(self, t_s: float) -> Changes:
        return self.after if t_s >= self.at_s else self.before


NONE = Notice(0, 0, {}, {}, b"")


def sign(
    number: int, at_s: int, before: Changes, after: Changes, key: Ed25519PrivateKey, forebears: tuple[int, ...] = ()
) -> Notice:
    text = json.dumps([before, after], separators=(",", ":"), sort_keys=True)
    body = _HEAD.pack(number, at_s) + zlib.compress(text.encode(), 9, wbits=-15)
    body += b"".join(map(_CHECK.pack, forebears))  # release 0.9.0 passes over what follows the text
    return Notice(number, at_s, before, after, key.sign(body) + body, forebears)


def verify(signed: bytes, public_key: bytes) -> Notice:
    """Raises `ValueError` unless the holder of that key made it."""
    signature, body = signed[:_SIGNATURE_BYTES], signed[_SIGNATURE_BYTES:]
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, body)
    except InvalidSignature:
        raise ValueError("it is damaged, or was not signed with this fleet's key") from None
    number, at_s = _HEAD.unpack_from(body)
    text = zlib.decompressobj(wbits=-15)
    before, after = json.loads(text.decompress(body[_HEAD.size :]))
    return Notice(number, at_s, before, after, signed, tuple(each for (each,) in _CHECK.iter_unpack(text.unused_data)))
