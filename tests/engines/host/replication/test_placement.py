from collections import Counter

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from icestake.engines import processes
from icestake.engines.host.addresses import Address
from icestake.engines.host.replication.placement import Keepers
from icestake.engines.host.share import Share
from icestake.errors import UserError
from icestake.world.run_folder import start_run
from tests.engines.host.support import line
from tests.world.support import make


def test_a_buddy_is_on_another_machine_if_there_is_one():
    hosts = [Address(name, port) for name in "ab" for port in (1, 2, 3)]
    assert sorted(Keepers(hosts, 1, 1).candidates) == [3, 4, 5]
    assert sorted(Keepers(hosts[:3], 1, 1).usual) == [0, 2]


@given(st.lists(st.tuples(st.integers(0, 6), st.booleans()), min_size=2, max_size=12), st.integers(1, 3))
def test_copies_are_on_three_machines_in_two_racks_whenever_the_fit_hosts_allow_it(lines, racks):
    hosts = [Address(f"m{machine}", port, f"r{machine % racks}") for port, (machine, _) in enumerate(lines)]
    fit = [hosts[0], *(host for host, (_, is_fit) in zip(hosts, lines, strict=True) if is_fit)]
    holders = [hosts[index] for index in (0, *Keepers(hosts, 0, 0).among(lambda index: lines[index][1]))]
    assert set(holders) <= set(fit)
    assert len({each.name for each in holders}) == min(len({each.name for each in fit}), 3)
    assert len({each.rack for each in holders}) >= min(len({each.rack for each in fit}), 2)


@pytest.mark.parametrize("count", [3, 4, 5, 12, 100])
def test_without_labels_no_half_of_the_file_has_every_copy_and_the_load_is_even(count):
    hosts = [Address(f"m{n}", 1) for n in range(count)]
    chosen = [Keepers(hosts, index, index).usual for index in range(count)]
    assert set(Counter(host for pair in chosen for host in pair).values()) == {2}
    for first in range(count):
        lost = {(first + step) % count for step in range(count // 2)}
        assert not any({index, *pair} <= lost for index, pair in enumerate(chosen))


def test_a_small_rack_shares_the_copies_of_a_large_one_among_its_hosts():
    hosts = [Address(f"m{n}", 1, "small" if n < 20 else "large") for n in range(200)]
    load = Counter(host for index in range(200) for host in Keepers(hosts, index, index).usual)
    assert max(load.values()) < 2 * 180 / 20


def weighted(scenario, out, *weights):
    return Share(scenario, out, 30.0, 5.0, [Address(f"m{n}", 1, "", each) for n, each in enumerate(weights)])


def test_hosts_get_stakes_by_their_weights(tmp_path):
    scenario = make(tmp_path, line(70))
    assert np.bincount(weighted(scenario, tmp_path, 1, 4, 0.5, 1.5).host_of).tolist() == [10, 40, 5, 15]
    with pytest.raises(UserError, match=r"host 1 .* too small to give it a stake"):
        processes.run_host(scenario, tmp_path / "run", weighted(scenario, tmp_path, 1000, 1).hosts, 0, 5.0, 30.0)


@pytest.mark.parametrize(("first", "then"), [((1, 1), (1, 2)), ((1, 2), (1, 1)), ((1, 2), (2, 1))])
def test_a_run_cannot_go_on_with_other_weights(tmp_path, first, then):
    scenario, out = make(tmp_path, line(8)), tmp_path / "run"
    start_run(scenario, out, processes._details(weighted(scenario, out, *first)), rejoin=True)
    with pytest.raises(UserError, match="different weights"):
        start_run(scenario, out, processes._details(weighted(scenario, out, *then)), rejoin=True)


def test_racks_change_the_packets_key_but_not_the_name_of_the_data_folder(tmp_path):
    plain, labelled = (
        Share(make(tmp_path, line(8)), tmp_path, 30.0, 5.0, [Address("a", 1), Address("b", 1, rack)])
        for rack in ("", "north")
    )
    assert processes._run_key(plain, "digest") == processes._run_key(labelled, "digest")
    assert processes._key(plain, "key") != processes._key(labelled, "key")
