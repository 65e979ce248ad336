"""Leases of three hosts, on a pretend network whose packets can be slow."""

import time
from functools import partial
from types import SimpleNamespace

import pytest

from icestake.engines.host.addresses import Address
from icestake.engines.host.transport.majority import Majority
from icestake.engines.host.transport.platform import THIS_MACHINE

HOSTS = [Address(f"machine{n}", 1) for n in range(3)]
LEASE_S = 3.6


class Wires:
    def __init__(self, opens_s=0.0):
        self.now_s, self.delay_s, self.in_flight = 100.0, 0.0, []
        self.networks = [self._network(index) for index in range(3)]
        self.majorities = [Majority(each, lambda: self.now_s >= opens_s) for each in self.networks]

    def run(self, seconds):
        """Whether host 0 held its lease, at each step."""
        held = []
        for _ in range(round(20 * seconds)):
            self.now_s += 0.05
            for network, majority in zip(self.networks, self.majorities, strict=True):
                network.drained_s = self.now_s
                majority.work()
            due = [packet for packet in self.in_flight if packet[0] <= self.now_s]
            self.in_flight = [packet for packet in self.in_flight if packet[0] > self.now_s]
            for _, sender, host, kind, body in due:
                self.networks[host].handlers[kind](sender, body)
            held.append(self.majorities[0].is_held())
        return held

    def _network(self, index):
        roster = SimpleNamespace(agreed=(), changes=())
        state = {"hosts": HOSTS, "members": HOSTS, "roster": roster, "retired": frozenset(), "is_fenced": False}
        send = partial(self._send, index)
        return SimpleNamespace(index=index, life=1, handlers={}, clock=lambda: self.now_s, send=send, **state)

    def _send(self, sender, host, kind, body):
        self.in_flight.append((self.now_s + self.delay_s * (0 in (sender, host)), sender, host, kind, body))


@pytest.mark.parametrize("delay_s", [0, 0.5])
def test_a_lease_lasts_while_answers_come_in_time(delay_s):
    wires = Wires()
    wires.delay_s = delay_s
    assert all(wires.run(20)[40:])


@pytest.mark.parametrize("delay_s", [4, 25])
def test_packets_that_are_older_than_the_lease_do_not_renew_it(delay_s):
    wires = Wires()
    assert wires.run(2)[-1]
    wires.delay_s = delay_s
    wires.run(LEASE_S)
    assert not any(wires.run(60))


def test_no_word_counts_from_before_the_run_has_opened():
    wires = Wires(opens_s=110.0)
    assert not any(wires.run(9.9))
    wires.delay_s = 1000
    assert not any(wires.run(2))
    wires.delay_s = 0
    assert wires.run(2)[-1]


def test_a_lease_is_timed_by_a_clock_that_runs_through_a_suspend(monkeypatch):
    monkeypatch.setattr(time, "clock_gettime", {time.CLOCK_BOOTTIME: 1e9}.get)
    assert THIS_MACHINE.clock() == 1e9


def test_an_answer_to_an_earlier_life_is_no_word():
    wires = Wires()
    wires.delay_s = 0.5
    wires.run(0.8)
    wires.networks[0].life, wires.delay_s = 2, 1000
    assert not any(wires.run(5))
