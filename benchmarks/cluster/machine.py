"""One machine: a disk, and while its host runs, the parts that a supervisor joins."""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from contextlib import nullcontext
from types import SimpleNamespace

from benchmarks.cluster.disk import Disk, Disks
from benchmarks.cluster.wire import Wire
from icestake.engines.host.addresses import Address
from icestake.engines.host.control.membership import Membership
from icestake.engines.host.control.takeover import Takeovers
from icestake.engines.host.control.verdict import Verdict
from icestake.engines.host.idempotency.quorum import Keys
from icestake.engines.host.idempotency.store import Places, Row
from icestake.engines.host.replication.catch_up import CatchUp
from icestake.engines.host.replication.debt import Debt
from icestake.engines.host.replication.replica import Mirror
from icestake.engines.host.transport.lease import Lease
from icestake.engines.host.transport.majority import Majority, State
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import STANDBY
from icestake.engines.host.transport.roster import Roster
from icestake.engines.host.transport.standby import Standby
from icestake.errors import UserError
from icestake.stake.ports import Reading
from icestake.storage.ack_log import Ack
from icestake.storage.copies import LOGS

BEAT_S = 0.55


class Machine:
    def __init__(
        self, wire: Wire, disks: Disks, disk: Disk, index: int, hosts: Sequence[Address], on_release: Callable
    ) -> None:
        self.wire, self.disk, self.index, self.hosts, self.address = wire, disk, index, hosts, hosts[index]
        self.on_release, self._disks = on_release, disks
        self.network: Network | None = None
        self.host: Host | None = None  # once the roster gives it a place
        self.resumes_s = 0.0  # when it starts again, or thaws
        self.has_run = self.is_fenced = self.has_spares = False
        self.standby: Standby | None = None
        self.listed_spares: list[Address] = []
        self.is_spare = False  # and has no place yet

    def __repr__(self) -> str:
        return f"host {self.index} ({self.address})"

    def running(self) -> "Host | None":
        """Its host, unless that is stopped or paused."""
        self._disks.current = self.disk
        return self.host if self.resumes_s <= self.wire.now_s else None

    def work(self) -> None:
        if self.resumes_s > self.wire.now_s:
            return
        if self.is_spare and self._stands_by():
            return
        self._disks.current, self.network = self.disk, self.network or self._connect()
        try:
            with self.host.keys.sharing_syncs() if self.host else nullcontext():
                self._read(0)
            if self.host or not self.network.is_fenced:
                self.host, self.has_run = self.host or Host(self), True
                self.host.work()
                if self.disk.may_lack_votes and self.host.keys.is_caught_up:
                    self.disk.may_lack_votes = False
            self.network.beat()
        except UserError:
            self.is_fenced = True
            self.kill(math.inf)

    def runs_stakes(self) -> bool:
        return bool((host := self.running()) and host.lease and host.lease.is_held())

    def _stands_by(self) -> bool:
        if not self.standby:
            roster = Roster([self.disk.folder], STANDBY)
            self.standby = Standby(self.hosts, self.address, b"key", roster, self.wire.platform, self.listed_spares)
        self.standby.work()
        if (place := self.standby.place) is not None:
            self.standby.close()
            self.index, self.standby, self.is_spare = place, None, False
        return self.is_spare

    def kill(self, down_s: float, has_power: bool = True) -> None:
        self.disk.stop(has_power)
        if self.host:
            self.host.die()
        for end in filter(None, (self.network, self.standby)):
            end.close()
        self.standby = None
        self.host, self.network, self.resumes_s = None, None, self.wire.now_s + down_s

    def _connect(self) -> Network:
        loop = SimpleNamespace(watch=lambda _, read: setattr(self, "_read", read))
        roster, platform = Roster([self.disk.folder], self.index), self.wire.platform
        return Network(loop, self.hosts, self.index, b"key", BEAT_S, Counter(), roster, platform, self.address)


class Host:
    def __init__(self, machine: Machine) -> None:
        platform, disk, network = machine.wire.platform, machine.disk, machine.network
        self.on_stakes: set[Reading] = set()
        network.neighbours = {(machine.index + 1) % len(machine.hosts)}  # as if their stakes were neighbours
        self.mirror = Mirror(
            network,
            disk.folder / LOGS,
            lambda acks: machine.on_release(machine, acks),
            lambda acks: self.on_stakes.update(ack.reading for ack in acks),
            clock=platform.clock,
        )
        keepers = self.mirror.keepers() if machine.has_run else ()
        self.catch_up = CatchUp(network, keepers, self.mirror.owes, platform.clock)
        self.majority, places = Majority(network), Places(disk.folder, None, disk.memory)
        self.mirror.is_in_touch, self.mirror.is_alive = self._is_in_touch, self.majority.is_alive
        self.keys = Keys(network, places, not machine.has_run, platform.clock, self._is_in_touch)
        self.keys.is_alive = self.majority.is_alive
        self._note_winners(disk)
        self._note_drops(disk)
        self._remember(self.mirror.logged())
        self.mirror.on_copy = self._remember
        self.verdict = Verdict(network, self.majority)
        self.membership = Membership(network, self.majority, self.verdict, self.keys, self.mirror.has_spread)
        self.lease = self.takeovers = None
        if machine.has_spares:
            had_own_disk, is_new = self.keys.had_own_disk, not machine.has_run
            self.lease = Lease(network, self.majority, had_own_disk, platform.clock, disk.lease_memory, is_new)
            self.keys.may_recall = lambda: self.lease.is_sure
            self.takeovers = Takeovers(network, self.majority, self.verdict, self.lease, lambda: True)
            self._debt = Debt(disk.folder, disk.folder)
            if not self.keys.had_own_disk and machine.has_run:
                self._debt.incur()
            self._tell_state()

    def acknowledge(self, reading: Reading) -> None:
        self.on_stakes.add(reading)
        self.mirror.add([Ack(reading.t_s, reading.a, reading)])
        self.mirror.secure()

    def work(self) -> None:
        self.mirror.work()
        self.catch_up.work()
        self.keys.work()
        self.verdict.work()
        if self.takeovers:
            self.takeovers.work()
            self._tell_state()
        self.majority.work()

    def die(self) -> None:
        """Lets go of its files, and saves nothing."""
        for log in self.mirror._logs.values():
            log.close()
        if db := self.keys._votes._db:
            db.close()

    def _is_in_touch(self, since_s: float) -> bool:
        return self.lease.is_in_touch(since_s) if self.lease else self.majority.is_held(since_s)

    def _tell_state(self) -> None:
        if self._debt.is_owed and not self.catch_up.awaited & self.mirror.usual_keepers():
            self._debt.settle()
        self.majority.state = self.takeovers.state | State.REFILLING * self._debt.is_owed

    def _remember(self, acks: Iterable[Ack]) -> None:
        self.keys.remember((each.key, each.range_m) for _, _, each in acks if each.key)

    def _note_drops(self, disk: Disk) -> None:
        def drop(name: tuple[int, int], *rest: object, real: Callable = self.mirror._told_to_drop) -> None:
            was_here = name in self.mirror._logs
            real(name, *rest)
            if was_here and name not in self.mirror._logs:
                logged = disk.logged()
                disk.held = {each for each in disk.held if type(each) is bytes or each in logged}

        self.mirror._told_to_drop = drop

    def _note_winners(self, disk: Disk) -> None:
        def put(votes: Iterable[Row], real: Callable = self.keys._votes.put) -> bool:
            if is_synced := real(votes := list(votes)):
                disk.note([key for key, _, has_won in votes if has_won])
            return is_synced

        self.keys._votes.put = put
