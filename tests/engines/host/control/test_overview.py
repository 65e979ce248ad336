"""What a host says of the others, on the simulated clock."""

import logging
import math

import pytest

from benchmarks.cluster.run import simulation
from icestake.engines.host.control.overview import Overview


@pytest.mark.parametrize("is_asked", [False, True])
def test_the_log_names_a_dead_host_however_often_status_is_asked(caplog, is_asked):
    with simulation(1, 5) as world, caplog.at_level(logging.INFO):
        world.run(4)
        own = world.members[0]
        overview = Overview(own.network, own.host.majority, False)
        world.members[2].kill(math.inf)
        until_s = world.wire.now_s + 8
        while world.wire.now_s < until_s:
            world.tick()
            if is_asked:
                overview.report()
            overview.work(True)
        assert [each.split()[1] for each in caplog.messages if "is dead" in each] == ["2"]
