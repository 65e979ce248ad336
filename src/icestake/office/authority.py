"""Which folder is a fleet's own office. Only that one gives receipts, after which stakes no longer protect a reading.

A file beside the fleet's scenario names the folder, and a token in it. So neither a copy of the folder passes for it,
nor a new one in its place.
"""

import json
import secrets
from collections.abc import Iterable
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from icestake.errors import UserError
from icestake.files import write_whole
from icestake.office.spool import Arrival
from icestake.stake.uplink.parcels import code_of, sender_of
from icestake.stake.uplink.seals import sealed, stake_key

KEY_FILE, CLAIM_FILE = "office.key", "office.json"  # in the fleet's folder
_TOKEN_FILE = "token.txt"


class NotTheOfficeError(Exception):
    """Its message says why the folder gives no receipts."""


def with_seals(codes: Iterable[bytes], arrivals: Iterable[Arrival], key: Ed25519PrivateKey) -> list[bytes]:
    """Each is for the stake that sent that parcel."""
    secret, parcels = key.private_bytes_raw(), {code_of(each.parcel)[:-1]: each.parcel for each in arrivals}
    return [sealed(code, stake_key(secret, sender_of(parcels[code[:-1]]))) for code in codes]


def private_key(path: Path, public: str) -> Ed25519PrivateKey:
    try:
        key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(path.read_text("utf-8-sig")))
    except (OSError, ValueError) as error:
        raise NotTheOfficeError(f"the fleet's key, {path}, is not there or cannot be read") from error
    if public != key.public_key().public_bytes_raw().hex():
        raise NotTheOfficeError(f"{path} is not the key of these gateways")
    return key


class Authority:
    def __init__(self, scenario: Path, out: Path) -> None:
        self._key, self._out = scenario.with_name(KEY_FILE), out
        # Without a key, the folder is no fleet's own, and may hold other surveys' scenarios.
        self._claim = scenario.with_name(CLAIM_FILE if self._key.exists() else f"{scenario.stem}.{CLAIM_FILE}")

    def take_over(self) -> None:
        try:
            if not (token := self._out / _TOKEN_FILE).exists():
                write_whole(token, secrets.token_hex(16).encode())
            if not self._is_named():
                write_whole(self._claim, self._name())
        except OSError as error:
            raise UserError(f"cannot keep the office's name in {self._claim}: {error.strerror}") from error

    def key_for(self, public: str | None) -> Ed25519PrivateKey | None:
        """The key that signs receipts for a gateway that has this public one, if this folder may give any."""
        key = private_key(self._key, public) if public else None
        if not self._claim.exists():
            raise NotTheOfficeError("it may be a trial. If it is the fleet's office, add --take-over")
        if not self._is_named():
            raise NotTheOfficeError(
                f"{self._claim} names another as the fleet's office. To make it this one, add --take-over"
            )
        return key

    def _is_named(self) -> bool:
        return self._claim.exists() and (self._out / _TOKEN_FILE).exists() and self._claim.read_bytes() == self._name()

    def _name(self) -> bytes:
        token = (self._out / _TOKEN_FILE).read_text("ascii", "replace")
        return json.dumps({"folder": str(self._out.resolve()), "token": token}).encode()
