"""The hosts file: one `host[:port] [rack=NAME] [weight=N] [spare]` a line."""

import re
from collections import defaultdict
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import NamedTuple

from icestake.errors import UserError

DEFAULT_PORT = 7946
MAX_HOSTS = 65_535
_LINE = re.compile(r"([A-Za-z0-9_-]{1,63}(?:\.[A-Za-z0-9_-]{1,63})*\.?)(?::([0-9]{1,5}))?")
_WEIGHT = re.compile(r"[0-9]{1,9}(\.[0-9]+)?")


class Address(NamedTuple):
    name: str
    port: int
    rack: str = ""  # hosts without one count as a rack together
    weight: float = 1.0  # its share of the stakes, against the other hosts' weights

    def __str__(self) -> str:
        return f"{self.name}:{self.port}"


def read_hosts(path: Path) -> list[Address]:
    return read_listing(path)[0]


def read_listing(path: Path) -> tuple[list[Address], list[Address]]:
    """The hosts and then the spares, in the order of their indices. Blank lines and `#` comments do not count."""
    try:
        lines = path.read_text(encoding="utf-8-sig").splitlines()
    except OSError as error:
        raise UserError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise UserError(f"{path} is not UTF-8 text") from error
    hosts, spares, listed_on = list[Address](), list[Address](), dict[str, int]()
    for number, line in enumerate(lines, 1):
        if not (words := line.partition("#")[0].split()):
            continue
        where, is_spare = f"{path}, line {number}", "spare" in words[1:]
        address = parse_address([words[0], *(word for word in words[1:] if word != "spare")], where)
        if is_spare and any(word.startswith("weight=") for word in words):
            raise UserError(
                f"{where}: a spare has no weight, since it takes all the stakes of the host that it replaces"
            )
        if spares and not is_spare:
            raise UserError(f"{where}: list the spares after all the hosts, so that each host's number is its place")
        (spares if is_spare else hosts).append(address)
        if listed_on.setdefault(str(address), number) != number:
            raise UserError(
                f"{path}, line {number}: {address} is already on line {listed_on[str(address)]}; "
                "give hosts on one machine different ports"
            )
    if not 0 < len(hosts) <= MAX_HOSTS:
        raise UserError(f"{path} must list from 1 to {MAX_HOSTS:,} hosts")
    if spares and (len(hosts) < 3 or len({each.name for each in hosts}) == 2):
        raise UserError(
            f"{path} has spares, but fewer than three other machines. Neither of two can tell whether the other is "
            "dead or cut off, so list a third host, or use `icestake replace`"
        )
    return hosts, spares


def group(hosts: Sequence[Address], retired: Collection[int] = ()) -> list[list[int]]:
    """Hosts by machine. On fewer than three machines none could be spared, so each host then counts as one."""
    by_name = defaultdict(list)
    for index in (living := [index for index in range(len(hosts)) if index not in retired]):
        by_name[hosts[index].name].append(index)
    return list(by_name.values()) if len(by_name) >= 3 else [[index] for index in living]


def parse_address(words: list[str], where: str) -> Address:
    """From the words of a line. `where` starts any message."""
    match = _LINE.fullmatch(words[0])
    if not match or not 0 < int(match[2] or DEFAULT_PORT) < 65_536:
        raise UserError(f"{where}: {words[0]!r} is not a host name or IPv4 address with an optional :port")
    labels: dict[str, str] = {}
    for word in words[1:]:
        label, _, value = word.partition("=")
        if label not in ("rack", "weight") or not value or "=" in value:
            raise UserError(
                f"{where}: {word!r} is neither rack=NAME nor weight=N nor spare, each written without blanks"
            )
        if labels.setdefault(label, value) != value:
            raise UserError(f"{where}: {label} is given twice")
    if not _WEIGHT.fullmatch(weight := labels.get("weight", "1")) or not float(weight):
        raise UserError(f"{where}: a weight must be a positive number, such as 2 or 0.5, not {weight!r}")
    return Address(match[1].lower(), int(match[2] or DEFAULT_PORT), labels.get("rack", "").casefold(), float(weight))
