"""A survey's secret: a file that the operator gives to every machine, and with which they sign what they send."""

import hmac
from pathlib import Path

from icestake.errors import UserError
from icestake.world.document import read_bytes

LEAST_BYTES = 16
TAG_BYTES = 8  # of a radio frame


def read_secret(path: Path) -> bytes:
    """Blanks and line ends around it do not count."""
    if len(secret := read_bytes(path).strip()) < LEAST_BYTES:
        raise UserError(f"{path}: a secret needs {LEAST_BYTES} bytes or more; make one with `openssl rand -hex 32`")
    return secret


def signed(secret: bytes, payload: bytes) -> bytes:
    """Without a secret, the payload as it is."""
    return payload + hmac.digest(secret, payload, "sha256")[:TAG_BYTES] if secret else payload


def verified(secret: bytes, frame: bytes) -> bytes | None:
    """The payload, or None unless `signed` made this frame with this secret."""
    payload = frame[:-TAG_BYTES] if secret else frame
    return payload if payload and hmac.compare_digest(signed(secret, payload), frame) else None
