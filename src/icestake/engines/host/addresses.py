"""The hosts file: one `host[:port]` a line."""

import re
from pathlib import Path
from typing import NamedTuple

from icestake.errors import UserError

DEFAULT_PORT = 7946
MAX_HOSTS = 65_535
_LINE = re.compile(r"([A-Za-z0-9_-]{1,63}(?:\.[A-Za-z0-9_-]{1,63})*\.?)(?::([0-9]{1,5}))?")


class Address(NamedTuple):
    name: str
    port: int

    def __str__(self) -> str:
        return f"{self.name}:{self.port}"


def read_hosts(path: Path) -> list[Address]:
    """The machines in the order of their indices. Blank lines and `#` comments do not count."""
    try:
        lines = path.read_text(encoding="utf-8-sig").splitlines()
    except OSError as error:
        raise UserError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise UserError(f"{path} is not UTF-8 text") from error
    listed_on: dict[Address, int] = {}
    for number, line in enumerate(lines, 1):
        if not (text := line.partition("#")[0].strip()):
            continue
        match = _LINE.fullmatch(text)
        if not match or not 0 < int(match[2] or DEFAULT_PORT) < 65_536:
            raise UserError(
                f"{path}, line {number}: {text!r} is not a host name or IPv4 address with an optional :port"
            )
        address = Address(match[1].lower(), int(match[2] or DEFAULT_PORT))
        if listed_on.setdefault(address, number) != number:
            raise UserError(
                f"{path}, line {number}: {address} is already on line {listed_on[address]}; "
                "give hosts on one machine different ports"
            )
    if not 0 < len(listed_on) <= MAX_HOSTS:
        raise UserError(f"{path} must list from 1 to {MAX_HOSTS:,} hosts")
    return list(listed_on)
