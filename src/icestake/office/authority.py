"""Which folder is a fleet's own office. Only that one gives receipts, after which stakes no longer protect a reading.

A file beside the fleet's key names the folder, and a token in it. So neither a copy of the folder passes for it, nor a
new one in its place.
"""

import json
import secrets
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from icestake.errors import UserError
from icestake.files import write_whole

KEY_FILE, CLAIM_FILE = "office.key", "office.json"  # in the fleet's folder
_TOKEN_FILE = "token.txt"


class NotTheOfficeError(Exception):
    """Its message says why the folder gives no receipts."""


class Authority:
    """A fleet that has no office takes the first folder to which gateways' files come a second time."""

    def __init__(self, fleet: Path, out: Path, takes_over: bool) -> None:
        self._fleet, self._out, self._takes_over = fleet, out, takes_over
        self._is_new = not (out / _TOKEN_FILE).exists()

    def key_for(self, public: str | None) -> Ed25519PrivateKey:
        """The key that signs receipts for a gateway that has this public one."""
        path = self._fleet / KEY_FILE
        try:
            key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(path.read_text("utf-8-sig")))
        except (OSError, ValueError) as error:
            raise NotTheOfficeError(f"the fleet's key, {path}, is not there or cannot be read") from error
        if public not in (None, key.public_key().public_bytes_raw().hex()):
            raise NotTheOfficeError(f"{path} is not the key of these gateways")
        try:
            self._claim()
        except OSError as error:
            raise UserError(f"cannot keep the office's name in {self._fleet / CLAIM_FILE}: {error.strerror}") from error
        return key

    def _claim(self) -> None:
        token, path = self._out / _TOKEN_FILE, self._fleet / CLAIM_FILE
        if not token.exists():
            write_whole(token, secrets.token_hex(16).encode())
        own = json.dumps({"folder": str(self._out.resolve()), "token": token.read_text("ascii", "replace")}).encode()
        if path.exists() and path.read_bytes() == own:
            return
        if not self._takes_over and path.exists():
            raise NotTheOfficeError(f"{path} names another as the fleet's office. To make it this one, add --take-over")
        if not self._takes_over and self._is_new:
            raise NotTheOfficeError("it may be a trial. Import into it again, and it becomes the fleet's office")
        write_whole(path, own)
