"""The hosts and their clients, a tick at a time."""

import math
import random
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from benchmarks.cluster.checker import BrokenPromiseError, Checker
from benchmarks.cluster.disk import Disk, Disks
from benchmarks.cluster.machine import Machine
from benchmarks.cluster.wire import Wire
from icestake.engines.host.addresses import Address
from icestake.engines.host.transport.roster import Roster
from icestake.stake.ports import Reading
from icestake.storage.ack_log import Ack

PATIENCE_S = 120.0  # for what must happen once the faults have ended
_CLIENT_S = 6.0  # how long a client keeps trying
_OPERATOR_S = 20.0  # how long a host is left blocked before the operator runs `unblock`
_OLD_KEYS_TRIED = 30


class Claim(NamedTuple):
    machine: Machine
    key: str
    range_m: float
    until_s: float


class Simulation:
    def __init__(self, folder: Path, disks: Disks, seed: int, count: int, spares: int = 0) -> None:
        self.draw = draw = random.Random(seed)
        self.wire = Wire(draw, draw.choice((0.0, 0.01, 0.05)))
        self.machines: list[Machine] = []
        self.checker = Checker(self.machines)
        self.history: list[str] = []
        self.claims: list[Claim] = []
        self.ousted: list[Machine] = []  # the operator has been told that they are out
        self.has_clients = True
        self._blocked_s: dict[Machine, float] = {}  # since when
        self._folder, self._disks, self._keys = folder, disks, 0
        each, racks = draw.choice((1, 1, 2)) if count >= 12 else 1, draw.choice((3, 5))
        self.listed = [
            Address(f"10.0.{n // each // 250}.{n // each % 250}", n + 1, f"rack{n // each % racks}")
            for n in range(count)
        ]
        self.has_spares, self.takeovers = bool(spares), 0
        self.members = [self._add_machine(index) for index in range(count)]
        self.spares: list[Machine] = []  # that have yet to run stakes
        self._spare_lines: list[Address] = []
        for _ in range(spares):
            self.list_spare()

    def list_spare(self) -> None:
        self.spares.append(spare := self.add_spare(self.draw.randrange(len(self.listed))))
        spare.is_spare, spare.address = True, spare.address._replace(port=60_000)
        spare.listed_spares = self._spare_lines
        self._spare_lines.append(spare.address)

    def add_spare(self, index: int) -> Machine:
        """A new machine that waits to be given this host's place."""
        spare = self._add_machine(index)
        spare.address, spare.has_run = spare.address._replace(name=f"10.1.0.{len(self.machines)}"), True
        spare.disk.may_lack_votes = True
        return spare

    def _add_machine(self, index: int) -> Machine:
        disk = Disk(self._folder / str(len(self.machines)))
        self.machines.append(Machine(self.wire, self._disks, disk, index, self.listed, self._released))
        self.machines[-1].has_spares = self.has_spares
        return self.machines[-1]

    def note(self, event: str) -> None:
        self.history.append(f"{self.wire.now_s:7.1f} s  {event}")

    def tick(self) -> None:
        self.wire.tick()
        for machine in self.draw.sample(self.machines, len(self.machines)):
            machine.work()
            if machine.runs_stakes():
                self._ran_stakes(machine)
            if machine.is_fenced and machine in self.members and not self._is_succeeded(machine):
                raise BrokenPromiseError(f"{machine} is a member, and was fenced")
        self.checker.watch_layouts(self.members)
        self._unblock()
        if self.has_clients:
            self._call()
        self.claims = [
            claim for claim in self.claims if claim.until_s > self.wire.now_s and not self._is_settled(claim)
        ]

    def _ran_stakes(self, machine: Machine) -> None:
        self.checker.run_stakes(machine)
        if machine in self.spares:
            self.note(f"{machine} runs its stakes")
            old = next(each for each in self.members if each.index == machine.index)
            self.members = [machine if each is old else each for each in self.members]
            self.spares.remove(machine)
            self.ousted.append(old)
            self.takeovers += 1

    def _is_succeeded(self, machine: Machine) -> bool:
        """Whether a roster on some disk gives its place to a spare."""
        rosters = (Roster([each.disk.folder], each.index) for each in self.machines if self.has_spares)
        spares = {each.address[:2] for each in self.spares}
        return any(
            (change.name, change.port) in spares
            for each in rosters
            for change in each.changes
            if change.host == machine.index
        )

    def run(self, span_s: float) -> None:
        until_s = self.wire.now_s + span_s
        while self.wire.now_s < until_s:
            self.tick()

    def run_until(self, unmet: Callable[[], Iterator[str]]) -> None:
        until_s = self.wire.now_s + PATIENCE_S
        while (lack := next(unmet(), None)) is not None:
            if self.wire.now_s > until_s:
                raise BrokenPromiseError(f"{PATIENCE_S:g} s after the last fault, {lack}")
            self.run(0.4)

    def settle(self) -> None:
        """Ends every fault and waits for the repairs. Then new keys must be granted, and old ones refused."""
        self.has_clients, self.wire.cuts = False, []
        for machine in self.members + [each for each in self.ousted + self.spares if not each.is_fenced]:
            machine.resumes_s = 0.0
        self.run(_CLIENT_S)
        if self.has_spares:
            self.run_until(lambda: (f"{each} runs no stakes" for each in self.members if not each.runs_stakes()))
        if any(each.address == self.listed[each.index] for each in self.members):  # or the ousted may know of none
            self.run_until(lambda: (f"{each} is not fenced" for each in self.ousted if not each.is_fenced))
        old = self.draw.sample(list(self.checker.granted), min(len(self.checker.granted), _OLD_KEYS_TRIED))
        for key in old + [self.new_key() for _ in self.members]:
            self.claim(self.draw.choice(self.members), key, math.inf)
        self.run_until(lambda: (f"{each.machine} has no verdict on the key {each.key!r}" for each in self.claims))
        self.run_until(lambda: self.checker.unmet(self.members))

    def new_key(self) -> str:
        self._keys += 1
        return f"k{self._keys}"

    def claim(self, machine: Machine, key: str, patience_s: float = _CLIENT_S) -> None:
        self.claims.append(Claim(machine, key, self.draw.random(), self.wire.now_s + patience_s))

    def _unblock(self) -> None:
        now_s, blocked = self.wire.now_s, (each for each in self.members if each.host and each.host.keys.is_blocked)
        self._blocked_s = {each: self._blocked_s.get(each, now_s) for each in blocked}
        for machine, since_s in self._blocked_s.items():
            if now_s - since_s > _OPERATOR_S and (host := machine.running()):
                self.checker.allow_unblocking(machine, self.members)
                self.note(f"unblock through {machine}")
                host.membership.unblock(0)
                self._blocked_s = {}
                break

    def _call(self) -> None:
        """A stake acknowledges a reading, and clients race for a new key, or try a recent one for another reading."""
        draw, machine = self.draw, self.draw.choice(self.machines)
        if (host := machine.running()) and (machine.runs_stakes() or not self.has_spares):
            host.acknowledge(Reading(machine.index, 0, self.wire.now_s, draw.random()))
        if draw.random() < 0.5:
            key = self.new_key() if draw.random() < 0.5 else f"k{max(self._keys - int(draw.expovariate(0.1)), 0)}"
            for machine in draw.sample(self.machines, draw.choice((1, 1, 2, 3))):
                self.claim(machine, key)

    def _is_settled(self, claim: Claim) -> bool:
        machine, key, range_m, _ = claim
        if self.has_spares and not machine.runs_stakes():
            return False
        if not (host := machine.running()) or (is_granted := host.keys.claim(key, range_m)) is None:
            return False
        if is_granted:
            self.note(f"{machine} grants {key}")
            if machine in self.ousted:
                raise BrokenPromiseError(f"{machine} granted the key {key!r} after it was ousted")
            if machine in self.members:
                self.checker.grant(machine, key, range_m)
            host.acknowledge(Reading(machine.index, 0, self.wire.now_s, range_m, key))
        return True

    def _released(self, machine: Machine, acks: Sequence[Ack]) -> None:
        """Without spares, what a host acknowledges once cut off for good stays in its folder, and those of its like."""
        if machine in self.members:
            self.checker.release(machine, acks)
        elif self.has_spares and machine in self.ousted and acks:
            raise BrokenPromiseError(f"{machine} acknowledged {acks[0].reading} after it was ousted")
