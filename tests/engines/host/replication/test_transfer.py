"""A long log goes to a new keeper behind the newest entries: on the virtual clock, and over real sockets."""

import math
import socket
from collections import Counter
from contextlib import ExitStack, closing

import pytest

from benchmarks.cluster.run import simulation
from icestake.engines.host.addresses import Address
from icestake.engines.host.channel import Loop
from icestake.engines.host.replication.replica import Mirror
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.roster import Roster
from icestake.engines.host.transport.streams import Streams
from icestake.stake.ports import Reading
from icestake.storage import ack_log
from icestake.storage.ack_log import Ack
from tests.engines.host.support import LOOPBACK, PATIENCE_S, PORTS, eventually

PAST = [Ack(t_s, 0, Reading(0, 0, t_s, 1.0)) for t_s in range(10_000)]  # 490 kB, or a dozen windows of datagrams


def with_a_past(world):
    world.has_clients, world.wire.loss, owner = False, 0.05, world.members[0]
    world.run(3)
    owner.running().on_stakes.update(ack.reading for ack in PAST)
    owner.running().mirror.add(PAST)
    world.run_until(lambda: iter(["the past"] * (len(world.checker.released) < len(PAST))))
    return owner, world.members[min(owner.host.mirror.usual_keepers())]


def acknowledge(world, owner):
    """How long that takes."""
    owner.running().acknowledge(reading := Reading(0, 0, began_s := world.wire.now_s, 2.0))
    while reading not in world.checker.released and world.wire.now_s < began_s + 60:
        world.tick()
    return world.wire.now_s - began_s


@pytest.mark.parametrize("seed", range(3))
def test_a_new_keeper_vouches_within_2_s_of_the_old_ones_silence_being_noticed_and_gets_the_past_later(seed):
    with simulation(seed, 6) as world:
        owner, keeper = with_a_past(world)
        keeper.kill(math.inf)
        while owner.host.mirror._is_heard(keeper.index):
            world.tick()
        assert acknowledge(world, owner) < 2
        assert not owner.running().mirror.has_spread()
        world.run_until(lambda: iter(["copies"] * (not owner.running().mirror.has_spread())))
        assert sum(each.disk.held >= world.checker.released.keys() for each in world.members if each.host) == 3
        keeper.disk.wipe()
        keeper.resumes_s = 0
        assert max(acknowledge(world, owner) for _ in range(10)) < 2
        world.settle()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_host_that_is_lost_while_a_keeper_lacks_its_past_gets_all_of_it_back(is_restarted):
    with simulation(1, 6) as world:
        owner, keeper = with_a_past(world)
        keeper.kill(0)
        keeper.disk.wipe()
        world.run_until(
            lambda: (
                iter(["a gap"] * (not any(each.gaps for each in keeper.host.mirror._logs.values())))
                if keeper.host
                else iter(["a host"])
            )
        )
        if is_restarted:
            keeper.kill(0)
        owner.kill(0.5)
        owner.disk.wipe()
        world.run(1)
        world.run_until(lambda: map(str, owner.host.catch_up.awaited))
        assert owner.host.on_stakes >= {ack.reading for ack in PAST}
        world.settle()


class Pair:
    """Two real hosts' mirrors in one thread."""

    def __init__(self, stack, folder, is_port_taken):
        ends = [stack.enter_context(socket.create_server((LOOPBACK, next(PORTS)))) for _ in range(2)]
        hosts = [Address(*end.getsockname()) for end in ends]
        for end in ends * (not is_port_taken):
            end.close()
        self.loop, self.counts, self.released, self.parts = stack.enter_context(closing(Loop())), Counter(), [], []
        self.address = hosts[1][:2]
        for index in range(2):
            network = Network(self.loop, hosts, index, b"key", 0.05, self.counts, Roster([], index))
            mirror = Mirror(network, folder / str(index), self.released.extend, lambda _: None)
            mirror.sender.streams = Streams(self.loop, network)
            self.parts.append([stack.enter_context(closing(each)) for each in (network, mirror, mirror.sender.streams)])

    def work(self):
        for _ in range(20):
            for network, mirror, streams in self.parts:
                mirror.work()
                streams.work()
                network.beat()
            self.loop.poll(0.001)
        return len(self.released)


@pytest.mark.parametrize("trouble", [None, "the port is taken", "strangers"])
def test_a_long_log_goes_by_a_stream_or_else_by_datagrams(tmp_path, monkeypatch, trouble):
    monkeypatch.setattr("icestake.engines.host.transport.streams._IDLE_S", PATIENCE_S)  # or a stall would close it
    with ExitStack() as stack:
        pair = Pair(stack, tmp_path, trouble == "the port is taken")
        for junk in (b"", b"\xff" * 100, b"\x10\0\0\0" + bytes(99)) * (trouble == "strangers"):
            stack.enter_context(socket.create_connection(pair.address)).sendall(junk)
        pair.parts[0][1].add(acks := PAST * 5)
        eventually(lambda: pair.work() == len(acks))
        assert pair.released == list(pair.parts[1][1].logged()) == acks
        assert bool(pair.parts[1][2]._incoming) == (trouble != "the port is taken")
        assert bool(pair.counts["packets_foreign"]) == (trouble == "strangers")
        assert len(ack_log.log_files(tmp_path / "1")) == 2
