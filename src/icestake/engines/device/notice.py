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

Changes = dict[str, Any]  # all that differs from the provisioned files


class Notice(NamedTuple):
    """It holds the settings from before its time too, so the newest notice is all that a stake needs."""

    number: int
    at_s: int
    before: Changes
    after: Changes
    signed: bytes

    @property
    def rank(self) -> tuple[int, int]:
        """The higher wins. An office that was restored from a backup may give one number twice."""
        return self.number, zlib.crc32(self.signed) & 0xFFFF

    def forks_from(self, held: "Notice") -> bool:
        """Whether this other notice was surely signed in ignorance of that one, and so might undo it."""
        is_next = held.number > 0 and self.number == held.number + 1
        return self.number == held.number or (is_next and self.before not in (held.before, held.after))

    def changes_at(self, t_s: float) -> Changes:
        return self.after if t_s >= self.at_s else self.before


NONE = Notice(0, 0, {}, {}, b"")


def sign(number: int, at_s: int, before: Changes, after: Changes, key: Ed25519PrivateKey) -> Notice:
    text = json.dumps([before, after], separators=(",", ":"), sort_keys=True)
    body = _HEAD.pack(number, at_s) + zlib.compress(text.encode(), 9, wbits=-15)
    return Notice(number, at_s, before, after, key.sign(body) + body)


def verify(signed: bytes, public_key: bytes) -> Notice:
    """Raises `ValueError` unless the holder of that key made it."""
    signature, body = signed[:_SIGNATURE_BYTES], signed[_SIGNATURE_BYTES:]
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, body)
    except InvalidSignature:
        raise ValueError("it is damaged, or was not signed with this fleet's key") from None
    number, at_s = _HEAD.unpack_from(body)
    before, after = json.loads(zlib.decompress(body[_HEAD.size :], wbits=-15))
    return Notice(number, at_s, before, after, signed)
