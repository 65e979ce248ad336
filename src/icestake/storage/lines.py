"""Lines of JSON, each with its checksum, so that damage to a file costs only the lines that it touches."""

import json
import zlib
from typing import Any

_encode = json.JSONEncoder(separators=(",", ":")).encode


def checked_line(value: object) -> bytes:
    text = _encode(value).encode()
    return b"%s %08x\n" % (text, zlib.crc32(text))


def parsed_line(line: bytes) -> Any:
    """None if it is damaged."""
    text, _, checksum = line.rstrip(b"\r").rpartition(b" ")
    return json.loads(text) if text and checksum == b"%08x" % zlib.crc32(text) else None
