"""A host that is sent more than it can serve, on a clock that only its own work moves."""

import math
from collections import Counter
from types import SimpleNamespace

import pytest

from benchmarks.cluster.wire import Wire
from icestake.engines.host.addresses import Address
from icestake.engines.host.channel import TURN_S
from icestake.engines.host.idempotency.catch_up import END, Life, Page, Recall
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind
from icestake.engines.host.transport.roster import Roster
from icestake.engines.host.transport.rpc import Rpc


class Pair:
    def __init__(self, folder):
        self.wire, self.served, self.resumed = Wire(SimpleNamespace(random=lambda: 0.5), 0.0), [], []
        self._folder = folder
        self.asker, self.host = self.start(0), self.start(1)

    def start(self, index):
        hosts, self.wire.now_s = [Address(f"10.0.0.{n}", 1) for n in range(2)], self.wire.now_s + 1
        loop = SimpleNamespace(watch=lambda *_: None, resume=self.resumed.append)
        network = Network(loop, hosts, index, b"key", 1.0, Counter(), Roster([self._folder], index), self.wire.platform)
        network.handlers |= dict.fromkeys((Kind.GOSSIP, Kind.REQUEST, Kind.CLAIM, Kind.RECALL), self._serve)
        return network

    def meet(self):
        for _ in range(2):
            self.asker.send(1, Kind.PING)
            self.host._read(0)
            self.asker._read(0)

    def _serve(self, _, body):
        self.served.append(body)
        self.wire.now_s += 0.6 * TURN_S


@pytest.mark.parametrize("kind", [Kind.REQUEST, Kind.CLAIM, Kind.RECALL])
def test_gossip_overtakes_a_flood_of_requests_which_are_served_a_few_at_a_time_and_once_each(tmp_path, kind):
    (pair := Pair(tmp_path)).meet()
    for body in (requests := [b"%d" % number for number in range(50)]) * 4:
        pair.asker.send(1, kind, body)
    pair.asker.send(1, Kind.GOSSIP, b"gossip")
    pair.host._read(0)
    assert pair.served == [b"gossip", b"0", b"1"]
    while pair.resumed:
        pair.host._read(pair.resumed.pop())
    assert pair.served[1:] == requests


def test_a_request_that_waited_is_dropped_once_its_sender_is_heard_in_a_new_life(tmp_path):
    (pair := Pair(tmp_path)).meet()
    for number in range(10):
        pair.asker.send(1, Kind.RECALL, b"%d" % number)
    pair.host._read(0)
    pair.asker = pair.start(0)
    pair.meet()
    pair.host._read(0)
    assert pair.served == [b"0", b"1", b"2", b"3"]


def test_a_call_backs_off_from_a_silent_host_until_it_is_heard(tmp_path):
    (pair := Pair(tmp_path)).meet()
    call = Rpc(pair.asker, Kind.OWING, print).call([1])

    def asked_in(seconds):
        before = pair.wire.sent
        for _ in range(8 * seconds):
            pair.wire.now_s += 0.125
            call.ask(0.25)
        return pair.wire.sent - before

    asked_in(20)
    assert asked_in(20) == 10
    pair.meet()
    assert asked_in(1) == 4


class Recalling:
    """One of 1,000 hosts after a power cut. All the others answer, but for the last."""

    life, is_caught_up, LAST = Life(1, True), False, 999

    def __init__(self):
        self.now_s, self.is_last_alive, self.asked, self._due = 0.0, True, Counter(), []
        self.network = SimpleNamespace(hosts=range(1000), index=0, retired=(), handlers={}, life_of=lambda _: 1)
        self.network.send = self._send
        self.recall = Recall(self.network, self, range(1, 9), lambda: self.now_s)

    def asked_in(self, seconds):
        self.asked.clear()
        for _ in range(10 * seconds):
            self.now_s += 0.1
            self.recall.work()
            while self._due:
                host, kind, body = self._due.pop()
                self.network.handlers[kind](host, body)
        return self.asked[self.LAST]

    def is_alive(self, host):
        return host != 999 or self.is_last_alive

    def meet(self, host, life):
        return True

    def learn(self, winners):
        return True

    def winners_for(self, host, after):
        return Page([], END, 0)

    def _send(self, host, kind, body):
        self.asked[host] += 1
        if host != self.LAST:
            self._due.append((host, kind, body))


def test_a_thousand_hosts_that_wait_for_one_ask_it_fifty_times_a_second_between_them():
    (one := Recalling()).asked_in(40)
    assert not one.recall.is_done and 1000 * one.asked_in(100) / 100 == 50


def test_a_host_that_gossip_calls_silent_is_seldom_asked_for_its_winners_and_is_at_once_when_it_returns():
    one = Recalling()
    one.is_last_alive = False
    assert one.asked_in(50) == 3
    one.is_last_alive, one.LAST = True, None
    one.asked_in(1)
    assert one.recall.is_done


def test_a_host_is_told_to_look_again_well_before_a_packet_that_waits_for_a_name_expires(tmp_path, monkeypatch):
    monkeypatch.setattr(Network, "_look_up", lambda *_: None)
    pair = Pair(tmp_path)
    assert pair.asker.pass_on_named() == math.inf
    pair.asker.send(1, Kind.GOSSIP)
    pair.wire.now_s += pair.asker.pass_on_named()
    pair.asker._peers[1].ips = ("10.0.0.1",)
    assert (pair.asker.pass_on_named(), pair.wire.sent) == (math.inf, 1)
