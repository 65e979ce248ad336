"""A seal after a receipt shows one stake that the office gave it. Each has its own key, so a stolen one forges none."""

import hashlib
import hmac

from icestake.stake.ports import ADDRESS_BYTES
from icestake.stake.uplink.parcels import CODE_BYTES

SEAL_BYTES = 4  # a forger must try seals on air, at some twenty a second


def stake_key(office_secret: bytes, address: int) -> bytes:
    return hashlib.blake2b(address.to_bytes(ADDRESS_BYTES), key=office_secret, digest_size=16).digest()


def sealed(code: bytes, key: bytes) -> bytes:
    return code + hashlib.blake2b(code, key=key, digest_size=SEAL_BYTES).digest()


def is_believed(receipt: bytes, key: bytes) -> bool:
    """A stake without a key believes any."""
    return not key or hmac.compare_digest(receipt, sealed(receipt[:CODE_BYTES], key))
