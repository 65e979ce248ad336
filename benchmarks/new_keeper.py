"""python -m benchmarks.new_keeper FOLDER: how long acknowledgements wait when a keeper of a long log dies.

Four hosts' real mirrors and sockets run as processes, without stakes. Datagrams are lost at random; TCP loses nothing.
"""

import itertools
import multiprocessing
import os
import random
import socket
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import click

from icestake.engines.host.addresses import Address
from icestake.engines.host.channel import Loop
from icestake.engines.host.replication.replica import Mirror
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.platform import Platform, listen
from icestake.engines.host.transport.roster import Roster
from icestake.engines.host.transport.streams import Streams
from icestake.stake.ports import Reading
from icestake.storage.ack_log import Ack

_LOT, _EVERY_S = 20_000, 0.05


class Host:
    def __init__(self, root: Path, hosts: list[Address], index: int, loss: float) -> None:
        class Lossy(socket.socket):
            def sendto(self, *datagram):
                return random.random() < loss or super().sendto(*datagram)

        def lossy(address: Address) -> socket.socket:
            return Lossy(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK, fileno=listen(address).detach())

        self.loop, self.released = Loop(), 0
        self.network = Network(
            self.loop, hosts, index, b"key", 0.2, Counter(), Roster([], index), Platform(listen=lossy)
        )
        self.mirror = Mirror(self.network, root / str(index), self._release, lambda _: None)
        self.mirror.sender.streams = self.streams = Streams(self.loop, self.network)

    def run(self, until: Callable[[], object] = bool) -> None:
        while not until():
            self.mirror.work()
            self.streams.work()
            self.network.beat()
            self.loop.poll(0.02)

    def acknowledge(self, count: int) -> None:
        wanted = self.released + count
        self.mirror.add([Ack(n, 1, Reading(1, 2, n, 40.0)) for n in range(self.released, wanted)])
        self.run(lambda: self.released == wanted)

    def _release(self, acks: list[Ack]) -> None:
        self.released += len(acks)


@click.command()
@click.argument("root", type=click.Path(path_type=Path))
@click.option("--megabytes", default=100.0)
@click.option("--loss", default=0.05)
def main(root: Path, megabytes: float, loss: float) -> None:
    hosts = [Address(f"127.0.1.{n + 1}", 20_000 + os.getpid() % 10_000) for n in range(4)]
    fork = multiprocessing.get_context("fork")
    others = {n: fork.Process(target=lambda n=n: Host(root, hosts, n, loss).run(), daemon=True) for n in (1, 2, 3)}
    for other in others.values():
        other.start()
    owner = Host(root, hosts, 0, loss)
    while owner.mirror.bytes_of({0}) < megabytes * 1e6:
        owner.acknowledge(_LOT)
    others[keeper := min(owner.mirror.usual_keepers())].kill()
    owner.run(lambda: owner.network.silent_s(keeper) >= 1.0)
    times_s = [time.monotonic()]
    while len(times_s) == 1 or not owner.mirror.has_spread():
        owner.acknowledge(1)
        times_s.append(time.monotonic())
        owner.run(lambda: time.monotonic() > times_s[-1] + _EVERY_S)
    first_s, *later_s = (later - earlier for earlier, later in itertools.pairwise(times_s))
    click.echo(f"the first reading waited {first_s:.2f} s from when the silence was noticed")
    click.echo(f"{len(later_s)} later ones waited at most {max(later_s, default=_EVERY_S) - _EVERY_S:.2f} s")
    click.echo(f"the new keeper had all {megabytes:g} MB after {times_s[-1] - times_s[0]:.1f} s")


if __name__ == "__main__":
    main()
