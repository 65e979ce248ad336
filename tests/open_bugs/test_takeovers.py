"""Open bugs of hosts with spares, in the seeded simulation."""

import math

from benchmarks.cluster.checker import BrokenPromiseError
from benchmarks.cluster.run import simulation
from tests.benchmarks.test_cluster_spares import cut, running
from tests.open_bugs.marks import expect_failure


def test_stakes_run_after_a_power_cut_that_takes_one_machine_of_five_and_anothers_disk(request):
    with simulation(1, 5, spares=1) as world:
        world.has_clients = False
        world.run(4)
        assert len(running(world)) == 5
        for machine in world.members:
            machine.kill(1, has_power=False)
        world.members[0].kill(math.inf)
        world.members[1].disk.wipe()
        world.run(90)
        expect_failure(request, "a wiped host's word counts for nobody, so no host has word of most")
        assert running(world)


def test_two_hosts_on_snapshots_give_an_ousted_machine_no_lease(request):
    with simulation(1, 3, spares=1) as world:
        world.has_clients = False
        world.run(4)
        for machine in (forgetful := world.members[:2]):
            machine.disk.back_up()
        cut(world, old := world.members[2])
        world.run(30)
        assert world.takeovers == 1
        world.wire.cuts = []
        cut(world, old, *forgetful)
        for machine in forgetful:
            machine.kill(1, has_power=False)
        for machine in forgetful:
            machine.disk.roll_back()
        broken = ""
        try:
            world.run(30)
        except BrokenPromiseError as error:
            broken = str(error)
    assert not broken or "ran its stakes after" in broken
    expect_failure(request, "rebooted hosts vouch for each other")
    assert not broken
