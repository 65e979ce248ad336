import socket
from types import SimpleNamespace

from icestake.engines.host.channel import Channel, Loop


def test_a_reader_that_sleeps_blocks_nobody_and_then_gets_everything_in_order():
    loop, (ours, theirs), got = Loop(), socket.socketpair(), []
    sender = Channel(loop, ours, SimpleNamespace(closed=lambda: got.append("closed")))
    messages = [(n, bytes([n]) * 1000 * n) for n in range(100)]
    for message in messages:
        sender.send("take", *message)
    assert sender.backlog_bytes > 1_000_000
    reader = Channel(loop, theirs, SimpleNamespace(take=lambda *message: got.append(message)))
    while len(got) < len(messages):
        loop.poll(60)
    reader.close()
    sender.send("take", "too late")
    loop.poll(60)
    assert got == [*messages, "closed"]
    loop.close()
