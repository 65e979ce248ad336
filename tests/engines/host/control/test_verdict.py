"""The rule that ousts hosts, on a virtual clock. Word of each host comes late and unevenly, as by gossip."""

import math
import random
from types import SimpleNamespace

import numpy as np
import pytest

from icestake.engines.host.addresses import Address
from icestake.engines.host.control.takeover import Takeovers
from icestake.engines.host.control.verdict import Verdict
from icestake.engines.host.transport.lease import LEAST_SPAN_S
from icestake.engines.host.transport.majority import Majority, State, newest_word_of_most
from icestake.engines.host.transport.packets import Kind, Packet
from icestake.engines.host.transport.roster import Members
from icestake.engines.host.transport.standby import Offer

STEP_S = 0.2
SIZES = [3, 18, 256, 1000]


class Chooser:
    """Host 0, with spares for every rack."""

    def __init__(self, count, racks=8, slow=()):
        self.now_s, self.silent, self.ousted = 0.0, set(), {}
        self._random, self._slow = np.random.default_rng(count), list(slow)
        self.hosts = [Address(f"machine{n}", 1, f"rack{n % racks}") for n in range(count)]
        self._spares = [Address(f"spare{n}", 1, f"rack{n % racks}") for n in range(16)]
        roster = SimpleNamespace(agreed=frozenset(), next_generation=lambda host: 1)
        self.network = network = SimpleNamespace(hosts=self.hosts, index=0, life=1, retired=frozenset(), handlers={})
        network.members, network.roster, network.amend = Members(self.hosts, frozenset()), roster, self._amend
        network.clock, network.answer_spare = lambda: self.now_s, lambda *_: None
        self.majority = Majority(network)
        self.verdict, span_s = Verdict(network, self.majority), max(self.majority.lease_s, LEAST_SPAN_S)
        self.lease = SimpleNamespace(span_s=span_s, word_s=0.0, state=0, work=lambda: None, is_held=lambda: True)
        self.takeovers = Takeovers(network, self.majority, self.verdict, self.lease, lambda: True)
        self.run(20)

    def run(self, span_s):
        """Word is up to a quarter of a lease old. That of a slow host comes only every 0.8 leases."""
        majority, count = self.majority, len(self.hosts)
        for _ in range(round(span_s / STEP_S)):
            self.now_s += STEP_S
            word_s = self.now_s - self._random.uniform(0, majority.lease_s / 8, count)
            is_told = self._random.random(count) < 16 * STEP_S / majority.lease_s
            is_told |= self.now_s - majority.last_s > majority.lease_s / 4
            is_told[self._slow] = self.now_s - majority.last_s[self._slow] > 0.8 * majority.lease_s
            is_told[list(self.silent)] = False
            np.maximum(majority.last_s, word_s, out=majority.last_s, where=is_told)
            majority.last_s[0] = self.now_s
            self.lease.word_s = newest_word_of_most(majority.last_s, np.full(count, 1 / count))
            for spare in self._spares:
                offer = Packet(Kind.STANDBY, 0, 1, round(self.now_s / STEP_S), Offer(spare, self.now_s).to_bytes(), 1)
                self.network.on_spare(offer, (spare.name, spare.port))
            self.verdict.work()
            self.takeovers.work()

    def in_racks(self, *racks):
        return [host for host, each in enumerate(self.hosts) if int(each.rack[4:]) in racks]

    def heal(self, gap_s):
        """The silent hosts are heard one by one, and the last five so far apart."""
        for host in random.Random(1).sample(sorted(self.silent), len(self.silent)):
            self.silent.remove(host)
            self.run(gap_s * (len(self.silent) < 5))

    def _amend(self, changes):
        for change in changes:
            self.ousted.setdefault(change.host, self.now_s)


@pytest.mark.parametrize("count", SIZES)
def test_a_dead_host_is_replaced_soon_enough_for_its_stakes_to_answer_within_30_s(count):
    chooser = Chooser(count)
    chooser.silent, died_s = {1}, chooser.now_s
    chooser.run(20)
    assert list(chooser.ousted) == [1]
    assert 9 < chooser.ousted[1] - died_s < 26 - (chooser.lease.span_s + 1)  # its successor outwaits the lease


@pytest.mark.parametrize("count", SIZES[1:])
def test_no_host_is_ousted_as_a_partition_begins_and_no_spare_is_promised(count):
    chooser = Chooser(count)
    for hosts in ([3, 4], chooser.in_racks(3, 4)):  # the last word of two that got through is older than the rest
        chooser.majority.last_s[list(set(hosts) - chooser.silent)] = chooser.now_s
        chooser.silent = set(hosts)
        chooser.run(2)
    chooser.run(max(chooser.majority.lease_s, 5) - 1.6)  # when `status` calls them all dead
    is_wary = chooser.takeovers.state & State.WARY
    chooser.run(30)
    assert not chooser.ousted
    assert is_wary


@pytest.mark.parametrize("count", SIZES[1:])
@pytest.mark.parametrize("gap_s", [0.4, 5])
def test_no_host_is_ousted_as_a_partition_heals(count, gap_s):
    chooser = Chooser(count)
    chooser.silent = set(chooser.in_racks(3, 4))
    chooser.run(18)
    chooser.heal(gap_s)
    chooser.run(20)
    assert not chooser.ousted


@pytest.mark.parametrize("count", SIZES[1:])
def test_a_rack_that_has_begun_to_return_keeps_its_places(count):
    chooser = Chooser(count, racks=max(count // 16, 6))
    chooser.silent = set(chooser.in_racks(3))
    chooser.run(8)
    chooser.heal(2)
    chooser.run(20)
    assert not chooser.ousted


@pytest.mark.parametrize("count", SIZES[1:])
def test_a_lost_rack_is_replaced_in_one_change(count):
    chooser = Chooser(count, racks=max(count // 15, 6))
    chooser.silent = set(chooser.in_racks(3))
    chooser.run(14)
    assert set(chooser.ousted) == chooser.silent and len(set(chooser.ousted.values())) == 1


@pytest.mark.parametrize("count", SIZES[1:])
def test_a_host_that_does_not_return_with_the_others_is_replaced(count):
    chooser = Chooser(count)
    chooser.silent = set(chooser.in_racks(3, 4))
    chooser.run(18)
    chooser.silent = {3}
    chooser.run(9)
    assert not chooser.ousted and (count < 256 or not chooser.verdict.gone())
    chooser.run(7)
    assert list(chooser.ousted) == chooser.verdict.gone() == [3]


def test_hosts_that_are_always_slow_to_be_heard_keep_their_places_and_hold_up_no_takeover_for_long():
    chooser = Chooser(1000, slow=range(100, 104))
    chooser.silent, died_s = {1}, chooser.now_s
    chooser.run(60)
    assert list(chooser.ousted) == [1] and chooser.ousted.get(1, math.inf) - died_s < 24
