import json
import select
import socket
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.engines.host import client
from icestake.errors import LaterError, UserError


@contextmanager
def pretend_desk(run):
    name = f"icestake-test-{uuid.uuid4()}"
    (run / client.CONTROL_FILE).write_text(json.dumps({"version": client.VERSION, "socket": name, "token": "t"}))
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as desk:
        desk.bind(f"\0{name}")
        yield desk


def reply(request, **message):
    return json.dumps(message | {"call": json.loads(request)["call"]}).encode()


def test_a_late_reply_to_an_earlier_call_from_the_same_address_confirms_nothing(tmp_path):
    with pretend_desk(tmp_path) as desk, ThreadPoolExecutor(1) as pool:
        desk.settimeout(60)
        call = pool.submit(client.submit, tmp_path, "a", "b", 4, "k", 60)
        request, sender = desk.recvfrom(client.DATAGRAM_BYTES)
        desk.sendto(reply('{"call": "0123456789abcdef"}', done={}), sender)
        with suppress(ConnectionRefusedError):  # the client has taken that for its answer
            desk.sendto(reply(request, refused="its own answer"), sender)
        with pytest.raises(UserError, match="its own answer"):
            call.result()


def test_a_run_may_be_named_by_text(tmp_path):
    with pretend_desk(tmp_path) as desk, ThreadPoolExecutor(1) as pool:
        desk.settimeout(600)
        run = str(tmp_path)
        calls = pool.submit(client.ask, run, "a", 600), pool.submit(client.submit, run, "a", "b", 4, "k", 600)
        verb = None
        while verb != "submit":
            request, sender = desk.recvfrom(client.DATAGRAM_BYTES)
            with suppress(ConnectionRefusedError):  # a repeat, from a client that has its answer and has gone
                desk.sendto(reply(request, done={"x": 7}), sender)
            verb = json.loads(request)["verb"]
        assert [call.result() for call in calls] == [{"stake": "a", "x": 7}, None]


@pytest.mark.parametrize(
    ("about", "is_over", "code"), [({"hosts": 3}, False, 75), ({"hosts": 3}, True, 2), ({}, False, 2)]
)
def test_a_submission_is_refused_only_if_the_host_cannot_come_back(tmp_path, about, is_over, code):
    (tmp_path / "run.json").write_text(json.dumps(about))
    if is_over:
        (tmp_path / "finished").touch()
    with pytest.raises(UserError) as refusal:
        client.submit(tmp_path, "a", "b", 4, "k")
    assert refusal.value.exit_code == code


def test_an_empty_replacement_that_is_still_loading_refuses_no_reading(tmp_path, monkeypatch):
    def load(*_):
        with pytest.raises(LaterError):
            client.submit(tmp_path / "run", "a", "b", 4.0, "k")
        raise UserError("no such scenario")

    monkeypatch.setattr("icestake.world.run_folder.load_to_rejoin", load)
    (tmp_path / "hosts.txt").write_text("localhost")
    options = [
        "--out",
        tmp_path / "run",
        "--hosts",
        tmp_path / "hosts.txt",
        "--index",
        0,
        "--start-at",
        1,
        "--speedup",
        1,
    ]
    assert (
        "no such scenario" in CliRunner().invoke(main, ["host", "s", *map(str, options)], catch_exceptions=False).output
    )
    assert not (tmp_path / "run").exists()


def test_a_host_that_was_launched_a_moment_ago_is_waited_for(tmp_path, monkeypatch):
    monkeypatch.setattr(client.time, "sleep", lambda _: (tmp_path / client.STARTING_FILE).touch())
    with pytest.raises(LaterError):
        client.submit(tmp_path, "a", "b", 4.0, "k")


def test_a_client_that_was_without_a_core_takes_the_answer_that_came_in_time(tmp_path, monkeypatch):
    def clock():
        if select.select([desk], [], [], 0)[0]:
            request, sender = desk.recvfrom(client.DATAGRAM_BYTES)
            for answer in (reply(request, waiting="soon", round_wall_s=1), reply(request, done={"x": 7})):
                desk.sendto(answer, sender)
            stalls.append(10.0)
        return time.monotonic() + sum(stalls)

    stalls = []
    monkeypatch.setattr(client, "time", SimpleNamespace(monotonic=clock))
    with pretend_desk(tmp_path) as desk:
        assert client.ask(tmp_path, "a", 2)["x"] == 7
