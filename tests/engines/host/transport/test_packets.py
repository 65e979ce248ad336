from hypothesis import given
from hypothesis import strategies as st

from icestake.engines.host.transport import packets
from icestake.engines.host.transport.packets import Joiner, Kind, Packet, cut, seal, unseal

KEY = packets.run_key("scenario", 1.0)


def test_the_largest_packet_fits_an_ethernet_frame_and_survives():
    packet = Packet(Kind.FRAMES, 999, 2**60, 7, bytes(packets.BODY_BYTES))
    datagram = seal(KEY, 3, packet)
    assert len(datagram) + 28 <= 1500
    assert unseal(KEY, 3, datagram) == packet


def test_a_packet_is_dropped_if_cut_changed_or_meant_for_another_run_or_host():
    datagram = seal(KEY, 3, Packet(Kind.FRAMES, 1, 2, 3, b"frames"))
    assert unseal(packets.run_key("scenario", 2.0), 3, datagram) is None
    assert unseal(KEY, 4, datagram) is None
    for at in range(len(datagram)):
        assert unseal(KEY, 3, datagram[:at]) is None
        assert unseal(KEY, 3, datagram[:at] + bytes([datagram[at] ^ 1]) + datagram[at + 1 :]) is None


@given(st.integers(1, 70_000), st.randoms(use_true_random=False))
def test_a_message_arrives_whole_in_any_order_or_not_at_all(size, random):
    message = (bytes(range(251)) * 300)[:size]
    bodies = cut(message, 5)
    assert max(map(len, bodies)) <= packets.BODY_BYTES
    random.shuffle(bodies)
    joiner = Joiner()
    assert [joiner.join("a", body) for body in bodies] == [None] * (len(bodies) - 1) + [message]
    assert not any(joiner.join("a", body) for body in bodies[1:] * 2)


def test_hosts_of_release_0_9_0_are_not_heard_since_they_would_take_a_keys_loser_for_its_winner(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(packets, "VERSION", 3)
        datagram = packets.seal(b"key", 1, packets.Packet(packets.Kind.CLAIM, 0, 7, 0, b""))
    assert packets.unseal(b"key", 1, datagram) is None
