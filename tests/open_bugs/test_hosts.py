"""Open bugs of many hosts."""

import errno
import math
import select
import socket
from contextlib import ExitStack, closing, suppress
from types import SimpleNamespace

from benchmarks.cluster.run import simulation
from benchmarks.cluster.wire import Cut
from icestake.engines.host import disk_full
from icestake.engines.host.channel import Loop
from icestake.engines.host.control.server import ControlServer
from icestake.engines.host.share import Share
from icestake.stake.ports import Reading
from tests.engines.host.idempotency.test_quorum import World
from tests.engines.host.support import line
from tests.open_bugs.marks import expect_failure
from tests.world.support import make


def test_the_copies_that_stood_in_during_a_partition_are_dropped_after_it(request):
    with simulation(1, 24) as world:
        world.has_clients, copies = False, []
        for cuts in ([], [Cut({each.address[:2] for each in world.members[:9]}, math.inf)], []):
            world.wire.cuts = cuts
            world.run(3)
            for machine in world.members:
                machine.running().acknowledge(Reading(machine.index, 0, world.wire.now_s, 1.0))
            world.run(60)
            copies.append(sum(len(machine.host.mirror._logs) for machine in world.members))
    before, during, after = copies
    assert during > before
    expect_failure(request, "no copy of a log is ever deleted")
    assert after < during


def test_some_new_keys_are_granted_after_a_power_cut_that_one_host_of_twelve_does_not_survive(tmp_path, request):
    world = World(tmp_path, 12)
    request.addfinalizer(lambda: [each.close() for each in world.keys.values()])
    assert world.claim("before", (0, "first")) == [True]
    world.down = {11}
    for index in range(11):
        world.start(index, is_rebooted=True)
    told = [world.claim(f"after {number}", (0, "next")) for number in range(8)]
    expect_failure(request, "each home waits for word from every host")
    assert [True] in told


def test_a_host_outwaits_a_disk_that_is_full_for_five_minutes(monkeypatch, request):
    waits_s, written = [], []
    monkeypatch.setattr(disk_full, "time", SimpleNamespace(monotonic=lambda: sum(waits_s), sleep=waits_s.append))

    def write():
        if sum(waits_s) < 300:
            raise OSError(errno.ENOSPC, "No space left on device")
        written.append(True)

    with suppress(OSError):
        type(disk_full.with_room)()(write)
    assert waits_s
    expect_failure(request, "it gives up after a minute, which ends the host")
    assert written


def test_hosts_that_are_cut_off_together_acknowledge_nothing_that_they_alone_hold(request):
    with simulation(1, 12) as world:
        world.has_clients, released = False, []
        for cuts in ([], [Cut({each.address[:2] for each in world.members[:3]}, math.inf)]):
            world.run(3)
            world.wire.cuts = cuts
            world.members[0].running().acknowledge(Reading(0, 0, world.wire.now_s, 1.0))
            world.run(30)
            released.append(len(world.checker.released))
    assert released[0] == 1
    expect_failure(request, "ranging carries on through a cut, so losing those hosts takes acknowledged readings")
    assert released[1] == 1


def test_a_client_is_answered_while_others_leave_their_replies_unread(tmp_path, request):
    share = Share(make(tmp_path, line(2)), tmp_path)
    with closing(Loop()) as loop, ExitStack() as stack:
        desk = stack.enter_context(closing(ControlServer(share, loop, None, SimpleNamespace(), tmp_path, print)))

        def is_answered():
            client = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
            client.bind("")
            for _ in range(3):
                desk._reply_here(client.getsockname(), {"waiting": "." * 20_000})  # to fill a buffer of any usual size
            (replies := select.poll()).register(client, select.POLLIN)
            return bool(replies.poll(0))

        answered = [is_answered() for _ in range(320)]
    assert answered[0]
    expect_failure(request, "all unread replies count against the buffer of the host's one socket")
    assert answered[-1]
