"""Which folder is a fleet's own office. Only that one gives receipts, after which stakes no longer protect a reading.

A file beside the fleet's scenario names the folder, and a token in it. So neither a copy of the folder passes for it,
nor a new one in its place. Beside that file is the fleet's store of hazards, which outlasts any one office.
"""

import json
import os
import secrets
import zlib
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from icestake.errors import UserError
from icestake.files import write_whole
from icestake.office.spool import Arrival
from icestake.record.origin import Origin
from icestake.stake.uplink.parcels import code_of, sender_of
from icestake.stake.uplink.seals import sealed, stake_key

KEY_FILE, CLAIM_FILE = "office.key", "office.json"  # in the fleet's folder
_TOKEN_FILE = "token.txt"
_STORE_FILE = "store.txt"  # in the office: the path of the fleet's store
_SIMULATED = "simulated."  # begins the names of the claim and the store that simulated offices have to themselves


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


def store_of(office: Path) -> Path | None:
    """None unless the fleet names that folder. So what is withdrawn in a copy stays there until it is imported."""
    with suppress(OSError, ValueError, UserError):
        store = Path(os.fsdecode((office / _STORE_FILE).read_bytes()))
        is_ours = store.parent.name.startswith(_SIMULATED) or not Origin.of(office).is_simulated
        return store if is_ours and _names(store.parent.with_suffix(".json"), office) else None
    return None


def _names(claim: Path, office: Path) -> bool:
    return claim.exists() and (office / _TOKEN_FILE).exists() and claim.read_bytes() == _name_of(office)


def _name_of(office: Path) -> bytes:
    token = (office / _TOKEN_FILE).read_text("ascii", "replace")
    return json.dumps({"folder": str(office.resolve()), "token": token}).encode()


class Authority:
    def __init__(self, scenario: Path, out: Path, designation: str, is_simulated: bool = False) -> None:
        self._key, self._out = scenario.with_name(KEY_FILE), out
        # Without a key, the folder is no fleet's own, and may hold other surveys' scenarios.
        name = CLAIM_FILE if self._key.exists() else f"{scenario.stem}.{CLAIM_FILE}"
        self._claim, self._real_claim = scenario.with_name(_SIMULATED * is_simulated + name), scenario.with_name(name)
        season = zlib.crc32(designation.partition("|")[2].encode())  # without the name, which a survey may gain
        self.store = self._claim.with_suffix(".hazards") / f"{season:08x}"

    @property
    def office(self) -> Path | None:
        """The folder that the fleet names, if that is still there. Release 0.11.0 named simulated ones as real ones."""
        for claim in self._claim, self._real_claim:
            with suppress(OSError, ValueError, LookupError, TypeError):
                if (folder := Path(json.loads(claim.read_bytes())["folder"])).is_dir():
                    return folder
        return None

    def link_store(self) -> bool:
        """Whether this is the fleet's office. If so, the hazards that are recorded in it go to the store as well."""
        if (is_named := self._is_named()) and store_of(self._out) != self.store:
            write_whole(self._out / _STORE_FILE, os.fsencode(self.store))
        return is_named

    def take_over(self) -> None:
        try:
            if not (token := self._out / _TOKEN_FILE).exists():
                write_whole(token, secrets.token_hex(16).encode())
            if not self._is_named():
                write_whole(self._claim, _name_of(self._out))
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
        return _names(self._claim, self._out)
