"""The changes to the hosts file's members: hosts retired, and places taken by new machines.

The set of changes only grows, so hosts agree on it by uniting what they hear. It is kept both in the run and beside
the votes, since either folder may be lost.
"""

import hashlib
import json
import logging
import zlib
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from icestake.engines.host.addresses import Address
from icestake.files import write_whole
from icestake.storage.retirements import ROSTER_FILE as FILE

log = logging.getLogger(__name__)


class Change(NamedTuple):
    """Of one host's changes, the greatest stands."""

    host: int
    generation: int
    is_retired: bool = True
    name: str = ""
    port: int = 0
    rack: str = ""
    listing: int = 0  # names the hosts file that it amends. Under another file, the host is where that one says


def view_of(facts: Iterable[Any]) -> int:
    """A name of 63 bits for this set. That of the empty one is 0."""
    ordered = sorted(facts)
    return int.from_bytes(hashlib.blake2b(json.dumps(ordered).encode(), digest_size=8).digest()) >> 1 if ordered else 0


def changes_from(rows: Iterable[Sequence[Any]]) -> frozenset[Change]:
    """From JSON. Raises `ValueError` or `TypeError` if it is malformed."""
    kinds = Change.__annotations__.values()
    return frozenset(Change._make(kind(field) for kind, field in zip(kinds, row, strict=True)) for row in rows)


def parts_from(message: bytes, hosts: int) -> tuple[frozenset[Change], frozenset[Change]]:
    """Undoes `Roster.to_bytes`. Raises `ValueError` if it is malformed."""
    try:
        changes, alone = map(changes_from, json.loads(zlib.decompress(message)))
    except TypeError as error:
        raise ValueError("malformed roster") from error
    if any(change.host not in range(hosts) for change in changes):
        raise ValueError("no such host")
    return changes, alone


def _latest(changes: Iterable[Change]) -> dict[int, Change]:
    return {change.host: change for change in sorted(changes)}


def _retired(changes: Iterable[Change]) -> frozenset[int]:
    return frozenset(host for host, change in _latest(changes).items() if change.is_retired)


class Members:
    """A hosts file, as some changes amend it."""

    def __init__(self, listed: Sequence[Address], changes: frozenset[Change]) -> None:
        self.listed, self.changes, self.retired = listed, changes, _retired(changes)
        self.listing, self.digest = view_of(enumerate(listed)), view_of(changes)
        self.hosts, latest = list(listed), _latest(changes)
        self.ever = {(host, *address[:2]) for host, address in enumerate(listed)}  # each host's addresses, past too
        for change in (each for each in changes if each.listing == self.listing):
            self.ever.add((change.host, change.name, change.port))
            if change == latest[change.host]:
                self.hosts[change.host] = Address(change.name, change.port, change.rack, listed[change.host].weight)
        # Keys have their homes by machine. So a move gives none a new home if the host never shared a machine.
        tenants = Counter(name for _, name in {each[:2] for each in self.ever})
        sharing = {host for host, name, _ in self.ever if tenants[name] > 1}
        rehoming = sharing | {change.host for change in changes if change.is_retired}
        self.view = view_of(change for change in changes if change.host in rehoming)

    def former(self, host: int) -> Address:
        """Where the host ran before its last move."""
        moves = sorted(each for each in self.changes if each.host == host and each.listing == self.listing)
        return Address(*moves[-2][3:6]) if len(moves) > 1 else self.listed[host]

    def ousted_by(self, changes: Iterable[Change]) -> set[tuple[int, str]]:
        """The hosts whose places these changes take from a machine, each with that machine's name."""
        by_turn = {change[:2]: change for change in sorted(self.changes)}
        earlier = ((change.host, by_turn.get((change.host, change.generation - 1))) for change in changes)
        return {(host, (last or self.listed[host]).name) for host, last in earlier if not (last and last.is_retired)}

    def could_acknowledge(self, some: Collection[tuple[int, str]]) -> bool:
        """Whether these hosts, on machines of these names, could keep copies for each other if they were cut off."""
        least_machines = min(len({each.name for each in self.listed}), 2)
        return len({host for host, _ in some}) > 1 and len({name for _, name in some}) >= least_machines


class Roster:
    def __init__(self, folders: Sequence[Path], index: int) -> None:
        """A damaged file is passed over, since the other hosts know."""
        self.changes = self.agreed = frozenset[Change]()  # every member is known to have taken those that are agreed
        self.alone = frozenset[Change]()  # agreed changes that left their old machines nobody to keep a copy
        self._paths, self._index = [folder / FILE for folder in folders], index
        self._tenure = frozenset[Change]()  # that gave this machine the place, once it has run the stakes
        self._is_failing = False
        for path in self._paths:
            with suppress(OSError, ValueError, TypeError, KeyError, AttributeError):
                saved = json.loads(path.read_bytes())
                if saved.pop("checksum") == view_of(saved.items()):
                    self.changes |= changes_from(saved["changes"])
                    self.agreed = max(self.agreed, changes_from(saved["agreed"]), key=len)
                    self.alone |= changes_from(saved["alone"])
                    self._tenure |= changes_from(saved.get("tenure", ()))

    @property
    def retired(self) -> frozenset[int]:
        return _retired(self.changes)

    @property
    def has_had_tenure(self) -> bool:
        """Whether the lease of any earlier machine in this host's place is known to have ended."""
        own = [change for change in self.changes if change.host == self._index]
        return not own or max(own) in self._tenure

    def note_tenure(self) -> None:
        if not self.has_had_tenure:
            self._tenure = frozenset([_latest(self.changes)[self._index]])
            self._save(self.changes)

    def to_bytes(self) -> bytes:
        """What other hosts are told."""
        return zlib.compress(json.dumps([sorted(self.changes), sorted(self.alone)]).encode())

    def next_generation(self, host: int) -> int:
        return 1 + max((change.generation for change in self.changes if change.host == host), default=0)

    def add(self, hosts: Iterable[int]) -> bool:
        """Retires these, as `merge` does."""
        return self.merge(Change(host, self.next_generation(host)) for host in set(hosts) - self.retired)

    def merge(self, changes: Iterable[Change]) -> bool:
        """Whether the set has grown. It does only once that is synced, unless this host's own place has changed."""
        if not (news := frozenset(changes) - self.changes):
            return False
        if not self._save(self.changes | news) and all(change.host != self._index for change in news):
            return False
        self.changes |= news
        for change in news.intersection(_latest(self.changes).values()):
            fate = "is retired" if change.is_retired else f"now runs at {change.name}:{change.port}"
            log.warning("host %d %s", change.host, fate)
        return True

    def take_alone(self, changes: frozenset[Change]) -> None:
        """From another host, since one that has lost its disk cannot tell how earlier changes came about."""
        if news := (changes & self.changes) - self.alone:
            self.alone |= news
            self._save(self.changes)

    def note_agreed(self, members: Members) -> None:
        if news := self.changes - self.agreed:
            if not members.could_acknowledge(members.ousted_by(news)):
                self.alone |= news
            self.agreed = self.changes
            self._save(self.changes)

    def _save(self, changes: frozenset[Change]) -> bool:
        state = {"retired": sorted(_retired(changes)), "changes": sorted(changes), "agreed": sorted(self.agreed)}
        state |= {"alone": sorted(self.alone), "tenure": sorted(self._tenure)}
        content, errors = json.dumps(state | {"checksum": view_of(state.items())}).encode(), []
        for path in self._paths:
            try:
                write_whole(path, content)
            except OSError as error:
                errors.append(error)
        if len(errors) == len(self._paths) and not self._is_failing:
            self._is_failing = True
            log.warning("cannot write to %s (%s); this host votes on no key until it can", self._paths[0], errors[0])
        return len(errors) < len(self._paths)
