"""Whom spares oust among many hosts, and when. Gossip, the lease and the rule are the hosts' own, on a virtual clock.

python -m benchmarks.takeovers --hosts 1000 --loss 0.2 --slow 0.1
"""

import math
import random
import tempfile
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import click

from icestake.engines.host.addresses import Address
from icestake.engines.host.control.takeover import Takeovers
from icestake.engines.host.control.verdict import Verdict
from icestake.engines.host.transport.lease import Lease
from icestake.engines.host.transport.majority import Majority
from icestake.engines.host.transport.packets import Kind, Packet
from icestake.engines.host.transport.roster import Change, Members
from icestake.engines.host.transport.standby import Offer

STEP_S, SLOW_TURN_S = 0.05, 1.0
RACK_HOSTS = 16


class Gossipers:
    """Host 0 chooses. Its changes are noted and not made, so that one cluster can go through every fault."""

    def __init__(self, count: int, loss: float, slow: float, seed: int, folder: Path) -> None:
        self.now_s, self.cut, self.ousted = 0.0, set[int](), dict[int, float]()
        self._random, self._loss, self._steps = random.Random(seed), loss, 0
        racks = max(count // RACK_HOSTS, min(count, 6))
        self.hosts = [Address(f"machine{n}", 1, str(n % racks)) for n in range(count)]
        self._spares = [Address(f"spare{n}", 1, str(n % racks)) for n in range(2 * RACK_HOSTS)]
        self._slow = set(self._random.sample(range(1, count), round(slow * (count - 1))))
        self._inboxes: list[list] = [[] for _ in range(count)]
        members = Members(self.hosts, frozenset())
        self._networks = [self._network(index, members) for index in range(count)]
        self._majorities = [Majority(each) for each in self._networks]
        chooser = self._networks[0], self._majorities[0]
        self.lease = Lease(*chooser, True, lambda: self.now_s, folder / "lease", True)
        self._verdict = Verdict(*chooser)
        self._takeovers = Takeovers(*chooser, self._verdict, self.lease, lambda: True)

    def run(self, span_s: float) -> None:
        for _ in range(round(span_s / STEP_S)):
            self.now_s, self._steps = self.now_s + STEP_S, self._steps + 1
            for index, (network, majority) in enumerate(zip(self._networks, self._majorities, strict=True)):
                if index not in self._slow or (self._steps + index) % round(SLOW_TURN_S / STEP_S) == 0:
                    inbox, self._inboxes[index] = self._inboxes[index], []
                    for sender, kind, body in inbox:
                        network.handlers[kind](sender, body)
                    majority.work()
            for spare in self._spares:
                offer = Packet(Kind.STANDBY, 0, 1, self._steps, Offer(spare, self.now_s).to_bytes(), 1)
                self._networks[0].on_spare(offer, spare[:2])
            self._verdict.work()
            self._takeovers.work()

    def in_racks(self, racks: Iterable[int]) -> set[int]:
        return {host for rack in racks for host, each in enumerate(self.hosts) if each.rack == str(rack)}

    def _network(self, index: int, members: Members) -> SimpleNamespace:
        roster = SimpleNamespace(agreed=frozenset(), changes=frozenset(), has_had_tenure=True)
        roster.next_generation, roster.note_tenure = lambda host: 1, lambda: None
        network = SimpleNamespace(hosts=self.hosts, index=index, life=1, members=members, roster=roster, handlers={})
        network.retired, network.is_fenced, network.clock = frozenset(), False, lambda: self.now_s
        network.send, network.amend, network.answer_spare = partial(self._send, index), self._note, lambda *_: None
        return network

    def _send(self, sender: int, host: int, kind: Kind, body: bytes) -> None:
        if (sender in self.cut) == (host in self.cut) and self._random.random() >= self._loss:
            self._inboxes[host].append((sender, kind, body))

    def _note(self, changes: Iterable[Change]) -> None:
        for change in changes:
            self.ousted.setdefault(change.host, self.now_s)


@click.command(help=__doc__)
@click.option("--hosts", type=click.IntRange(3), default=1000)
@click.option("--loss", type=click.FloatRange(0, 1), default=0.0, help="The share of packets that is lost.")
@click.option("--slow", type=click.FloatRange(0, 1), default=0.0, help="The share of hosts with one turn a second.")
@click.option("--seed", default=1)
def main(hosts: int, loss: float, slow: float, seed: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        world = Gossipers(hosts, loss, slow, seed, Path(folder))
        world.run(15)
        racks = range(1, 1 + max(hosts // RACK_HOSTS // 8, 2))
        faults = {"one host": {1}, "one rack": world.in_racks([2]), "a partition": world.in_racks(racks)}
        for name, cut in faults.items():
            world.cut, world.ousted, begun_s = set(cut), {}, world.now_s
            world.run(22)
            for host in sorted(cut):  # over 2 s
                world.cut.remove(host)
                world.run(STEP_S * math.ceil(2 / STEP_S / len(cut)) * (len(world.cut) < 2 / STEP_S))
            world.run(13)
            times_s = sorted({round(each - begun_s, 1) for each in world.ousted.values()})
            click.echo(f"{name}: {len(cut)} cut off for 22 s, {len(world.ousted)} ousted, after {times_s} s")


if __name__ == "__main__":
    main()
