import json
import os
import resource
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from itertools import count
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from icestake.engines.host import client
from icestake.engines.host.channel import Loop
from icestake.engines.host.control import server
from icestake.engines.host.control.admission import RATE, Admission, Pauses
from icestake.engines.host.control.server import ControlServer, Request
from icestake.engines.host.share import Share
from icestake.engines.host.transport.packets import Kind
from icestake.errors import CollectFirstError, UserError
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
    with (
        closing(Loop()) as loop,
        closing(ControlServer(share, loop, None, SimpleNamespace(), tmp_path, print)) as desk,
    ):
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


@pytest.mark.parametrize("trouble", ["others leave their replies unread", "its program has over 1,024 files open"])
def test_a_client_is_answered_though(tmp_path, trouble):
    share, limits = Share(make(tmp_path, line(2)), tmp_path), resource.getrlimit(resource.RLIMIT_NOFILE)
    with closing(Loop()) as loop, ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        desk = stack.enter_context(closing(ControlServer(share, loop, None, SimpleNamespace(), tmp_path, print)))
        for _ in range(320 * ("unread" in trouble)):
            paused = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
            paused.bind("")
            for letters in (60_000, 1):  # to fill a buffer of any usual size
                desk._reply_here(paused.getsockname(), "", {"waiting": "." * letters})
        for _ in range(1024 * ("files" in trouble)):
            stack.callback(os.close, os.open(os.devnull, os.O_RDONLY))
        asking = pool.submit(client.ask, tmp_path, "nobody", 60.0)
        while not asking.done():
            loop.poll(0.01)
    with pytest.raises(UserError, match="this run has no stake 'nobody'"):
        asking.result()


@pytest.mark.parametrize(("lives", "exit_code"), [([0, 5, 5], 3), ([5, 6], 75), ([5, 6, 5], 75)])
def test_a_relayed_refusal_comes_whole_and_is_final_only_if_one_life_had_the_call(tmp_path, lives, exit_code):
    share, replies = Share(make(tmp_path, line(2)), tmp_path), []
    refusal = f"stake {'🧊' * 40!r}: reading {os.urandom(64).hex()!r} was not taken: {'it is full, ' * 20}so collect"
    with (
        closing(Loop()) as loop,
        closing(ControlServer(share, loop, None, SimpleNamespace(), tmp_path, print)) as desk,
    ):
        desk._share, desk._network = Mock(host_of=[0, 1], index=0), Mock(silent_s=lambda _: 0.0)
        for desk._network.life_of.return_value in lives:
            desk._admit("call", Request(1, 0, 40.0, "tape"), replies.append)
        desk._reply_there(0, *desk._tickets, {"refused": refusal, "exit_code": 3})
        desk._relayed_back(1, desk._network.send.call_args.args[2])
    assert [(reply["exit_code"], refusal in reply["refused"]) for reply in replies] == [(exit_code, True)]


@pytest.mark.parametrize("trouble", ["late", "starting"])
@pytest.mark.parametrize("relays", [1, 20])
def test_relays_send_a_troubled_host_no_more_than_it_takes_and_all_again_once_it_is_well(tmp_path, trouble, relays):
    """Clients call 1,000 times a second, on a clock of the test's own. Every second reply is lost."""
    clock, arrived, replies = SimpleNamespace(now_s=0.0), [], []

    def send(sender, host, kind, body):
        if kind == Kind.REQUEST:
            arrived.append(body)
            desks[0]._relayed_here(sender, body)
        elif len(arrived) % 2:
            desks[host]._relayed_back(0, body)

    def arrivals_in_a_second():
        before = len(arrived)
        for call in range(1000):
            clock.now_s += 0.001
            desks[1 + call * 7 % 1009 % relays]._admit(clock.now_s, Request(0), replies.append)
        return len(arrived) - before

    with closing(Loop()) as loop, ExitStack() as stack:
        share, desks = Share(make(tmp_path, line(2)), tmp_path), []
        for index in range(1 + relays):
            (own := tmp_path / str(index)).mkdir()
            desk = ControlServer(
                share, loop, None, SimpleNamespace(), own, lambda *order: desks[0].absent(order[2], "")
            )
            desks.append(stack.enter_context(closing(desk)))
            desk.admission, desk._pauses = Admission(lambda: clock.now_s), Pauses(lambda: clock.now_s)
            desk._share, desk.closed_because = SimpleNamespace(host_of=[0, 1], owners=[0, 0], index=index), ""
            desk._network = SimpleNamespace(send=partial(send, index), silent_s=lambda _: 0.0, life_of=lambda _: 1)
        assert arrivals_in_a_second() == 1000
        desks[0].admission.is_late, desks[0].closed_because = trouble == "late", "starting" * (trouble == "starting")
        arrivals_in_a_second()
        assert 0.8 * RATE <= arrivals_in_a_second() <= RATE + relays
        desks[0].admission.is_late, desks[0].closed_because = False, ""
        assert arrivals_in_a_second() <= 2 * RATE + relays
        for _ in range(6):
            arrivals_in_a_second()
        assert arrivals_in_a_second() == 1000


def test_asks_that_a_relay_holds_back_hold_back_no_submission_and_nothing_for_another_host():
    pauses = Pauses(lambda: 5.0)
    pauses.heed(3, 0.8)
    calls = [(3, "ask"), (3, "ask"), (3, "submit"), (3, "submit"), (4, "ask"), (4, "ask")]
    assert [pauses.admits(*call) for call in calls] == [True, False, True, False, True, True]


def test_a_slow_host_serves_one_client_and_then_turns_to_its_other_work(tmp_path, monkeypatch):
    """Each reading of the clock takes a second."""
    share, ticks = Share(make(tmp_path, line(2)), tmp_path), count()
    with (
        closing(Loop()) as loop,
        closing(ControlServer(share, loop, None, SimpleNamespace(), tmp_path, print)) as desk,
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as end,
    ):
        end.bind("")
        desk._reply_here = replies = Mock()
        for _ in range(5):
            end.sendto(json.dumps({"verb": "hosts", "token": desk._token}).encode(), desk._socket.getsockname())
        monkeypatch.setattr(server, "time", SimpleNamespace(monotonic=ticks.__next__))
        for turns in range(1, 6):
            loop.poll(0.0)
            assert replies.call_count == turns
