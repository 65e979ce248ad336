"""What a host says of the others, on the simulated clock."""

import logging
import math
import random
from collections import Counter
from unittest.mock import Mock

import pytest

from benchmarks.cluster.run import simulation
from benchmarks.cluster.wire import Wire
from icestake.engines.host.addresses import Address
from icestake.engines.host.control.overview import Overview
from icestake.engines.host.transport.majority import Majority
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.roster import Roster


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


def test_a_thousand_hosts_are_listed_once_a_second_however_often_status_asks_and_at_once_after_a_change(tmp_path):
    wire, hosts = Wire(random.Random(0), 0.0), [Address(f"10.0.0.{n % 250}", 1 + n) for n in range(1000)]
    network = Network(Mock(), hosts, 0, b"key", 1.0, Counter(), Roster([tmp_path], 0), wire.platform)
    overview, reports = Overview(network, Majority(network), False), []
    for _ in range(3 * 64):
        reports.append(overview.report())
        wire.now_s += 1 / 64
    assert len(set(map(id, reports))) == 3
    before = overview.report()
    network.retire([7])
    assert overview.report() != before
