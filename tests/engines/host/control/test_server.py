from contextlib import closing
from types import SimpleNamespace

import pytest

from icestake.engines.host.channel import Loop
from icestake.engines.host.control.server import ControlServer, Request
from icestake.engines.host.share import Share
from icestake.errors import CollectFirstError
from tests.engines.host.support import line
from tests.world.support import make


@pytest.mark.parametrize(("key", "verdict"), [("acknowledged", "waiting"), ("new", "refused")])
def test_a_full_stake_refuses_no_reading_that_was_acknowledged(tmp_path, key, verdict):
    acks, replies = SimpleNamespace(meaning_of={"acknowledged": ("s0", "s1", 40.0)}.get), []
    share = Share(make(tmp_path, line(2)), tmp_path)
    with closing(Loop()) as loop, closing(ControlServer(share, loop, None, acks, tmp_path, print)) as desk:
        ticket = desk._ticket("client", Request(1, 0, 40.0, key), replies.append)
        desk.submitted(ticket, 0.0, None, False, CollectFirstError("it is full"))
    assert [next(iter(reply)) for reply in replies] == [verdict]


def test_a_client_that_repeats_itself_is_told_the_pace_before_a_busy_stake_answers(tmp_path):
    share, replies = Share(make(tmp_path, line(2)), tmp_path), []
    with closing(Loop()) as loop, closing(ControlServer(share, loop, None, SimpleNamespace(), tmp_path, print)) as desk:
        desk.closed_because, desk.round_wall_s = "", 30.0
        for _ in range(2):
            desk._admit("client", Request(1), lambda message: replies.append(desk._paced(message)))
    assert replies == [{"waiting": "", "round_wall_s": 30.0}]


def test_a_copy_of_a_refused_call_is_refused_again_and_never_reaches_the_stake(tmp_path):
    share, sent, replies = Share(make(tmp_path, line(2)), tmp_path), [], []
    acks, request = SimpleNamespace(meaning_of=lambda _: None), Request(1, 0, 40.0, "tape")
    with closing(Loop()) as loop:
        desk = ControlServer(share, loop, None, acks, tmp_path, lambda *message: sent.append(message[2]))
        with closing(desk):
            desk.closed_because = ""
            desk._admit("call", request, replies.append)
            desk.submitted(sent.pop(), 0.0, None, False, CollectFirstError("it is full"))
            desk._admit("call", request, replies.append)
            assert not sent and [reply["exit_code"] for reply in replies] == [3, 3]
            desk._admit("the next call", request, replies.append)
    assert sent
