"""Two or three hosts' sockets on the loopback, with a record of all that they send."""

import socket
import threading
from collections import Counter
from contextlib import ExitStack, closing

import pytest
from hypothesis import given
from hypothesis import strategies as st

from icestake.engines.host.addresses import read_hosts
from icestake.engines.host.channel import Loop
from icestake.engines.host.transport import packets
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind
from icestake.engines.host.transport.platform import Platform, listen
from icestake.engines.host.transport.roster import FILE, Roster
from icestake.engines.secret import ReplayWindow
from icestake.errors import UserError
from tests.engines.host.support import Fleet, eventually

KEY = packets.run_key("a secret")


class Wires:
    def __init__(self, stack, folder):
        Fleet(stack, folder, None, 3, 1)
        self.hosts, self.loop = read_hosts(folder / "hosts.txt"), stack.enter_context(closing(Loop()))
        self._stack, self._folder = stack, folder
        self.networks, self.taken, self.sent = {}, [], []

    def start(self, index, **options):
        self.stop(index)
        (folder := self._folder / str(index)).mkdir(exist_ok=True)
        network = Network(self.loop, self.hosts, index, KEY, 1.0, Counter(), Roster([folder], index), **options)
        self.networks[index] = self._stack.enter_context(closing(network))
        for kind in (Kind.FRAMES, Kind.CLAIM):
            network.handlers[kind] = lambda host, body: self.taken.append((index, host, body))
        return network

    def stop(self, index):
        if network := self.networks.pop(index, None):
            self.loop.forget(network._socket.fileno())
            network.close()

    def until(self, condition, sender, host, kind=Kind.BEAT, body=b""):
        eventually(lambda: self.networks[sender].send(host, kind, body) or self.loop.poll(0.02) or condition())

    def deliver(self, sender, host, body):
        self.until(lambda: (host, sender, body) in self.taken, sender, host, Kind.FRAMES, body)


@pytest.fixture
def wires(tmp_path, monkeypatch):
    def seal(key, receiver, packet, real=packets.seal):
        made.sent.append((packet.sender, receiver, datagram := real(key, receiver, packet)))
        return datagram

    monkeypatch.setattr(packets, "seal", seal)
    with ExitStack() as stack:
        made = Wires(stack, tmp_path)
        for index in range(3):
            made.start(index)
        yield made


@pytest.mark.parametrize("restarted", [(), (0,), (1,), (0, 1)])
def test_recorded_packets_are_not_taken_again_whoever_has_restarted(wires, restarted, monkeypatch):
    monkeypatch.setattr(
        "icestake.engines.host.transport.network._LOOK_UP_EVERY_S", 0.0
    )  # as if the sender were long dead
    wires.deliver(1, 0, b"recorded")
    for index in restarted:
        wires.start(index)
    wires.deliver(1, 0, b"later")
    wires.stop(1)
    wires.deliver(2, 0, b"all before this has been read")
    recorded = [datagram for sender, receiver, datagram in wires.sent if (sender, receiver) == (1, 0)]
    heard_s, wires.taken = wires.networks[0]._peers[1].heard_s, []
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as end:
        end.bind(wires.hosts[1][:2])
        for datagram in recorded:
            end.sendto(datagram, wires.hosts[0][:2])
    wires.deliver(2, 0, b"and so has that")
    assert {sender for _, sender, _ in wires.taken} == {2} and wires.networks[0]._peers[1].heard_s == heard_s


@given(st.lists(st.integers(0, 3000)), st.sampled_from([0, 2**32 - 1000]))
def test_packets_are_taken_once_in_any_order(numbers, first):
    window = ReplayWindow(4096)
    assert [number for number in numbers if window.take(first + number)] == list(dict.fromkeys(numbers))
    assert window.take(first + 10**6) and not any(window.take(first + number) for number in numbers)


def test_word_of_a_retirement_spreads_and_no_claim_passes_between_hosts_that_differ(wires):
    wires.deliver(1, 0, b"hello")
    wires.networks[0].retire([2])
    wires.until(lambda: wires.networks[1].retired, 1, 0, Kind.CLAIM, b"claim")
    assert (0, 1, b"claim") not in wires.taken
    assert wires.start(1).retired == {2}
    with pytest.raises(UserError, match="host 2 was retired"):
        wires.deliver(2, 1, b"from the retired")
    assert (1, 2, b"from the retired") not in wires.taken


def test_a_damaged_list_retires_nobody(tmp_path):
    Roster([tmp_path], 0).add([3])
    (tmp_path / FILE).write_text((tmp_path / FILE).read_text().replace("[3]", "[1]"))
    assert Roster([tmp_path], 1).retired == set()


def test_gossip_to_a_new_name_waits_for_one_look_up_at_each_end_and_then_needs_no_more(wires):
    ip, asked, now_s = wires.hosts[0].name, [], [0.0]
    answers = threading.Semaphore(0)

    def ips_of(name):
        asked.append(name)
        answers.acquire()
        return (ip,)

    wires.hosts = [each._replace(name=f"host{index}") for index, each in enumerate(wires.hosts)]
    platform = Platform(lambda: now_s[0], ips_of=ips_of, listen=lambda address: listen(address._replace(name=ip)))
    sender, receiver = (wires.start(index, platform=platform) for index in (0, 1))
    receiver.handlers[Kind.GOSSIP] = lambda _, body: wires.taken.append(body)
    sender.send(1, Kind.GOSSIP, b"first")
    for network, other in ((sender, 1), (receiver, 0)):
        assert network._unnamed
        answers.release()
        eventually(lambda: network._peers[other].ips)  # noqa: B023
        network.beat()
        wires.loop.poll(1)
    eventually(lambda: wires.loop.poll(0.02) or wires.taken)
    now_s[0] += 150
    sender.send(1, Kind.GOSSIP, b"second")
    eventually(lambda: wires.loop.poll(0.02) or wires.taken == [b"first", b"second"])
    assert asked == ["host1", "host0"]


def test_a_host_that_is_still_starting_does_not_call_another_a_stranger(wires, caplog):
    sender = wires.start(0)
    wires.start(1)
    wires.deliver(0, 1, b"before")
    sender.send(1, Kind.OFFER)
    wires.deliver(0, 1, b"after")
    assert "is ignored" not in caplog.text
