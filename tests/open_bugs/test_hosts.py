"""Open bugs of many hosts."""

import math

from benchmarks.cluster.run import simulation
from benchmarks.cluster.wire import Cut
from icestake.stake.ports import Reading
from tests.engines.host.idempotency.test_quorum import World
from tests.open_bugs.marks import expect_failure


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
