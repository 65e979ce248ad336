"""One real `icestake stake`, and an operator's ordinary mistakes."""

import fcntl
import json
import os
import socket
import subprocess
import sys
import threading
import time
from contextlib import closing, contextmanager, suppress
from datetime import UTC, datetime

import pytest

from icestake.engines.device import control_socket
from icestake.engines.device.config import load_config
from icestake.engines.device.port import Port
from icestake.engines.secret import read_secret
from icestake.errors import LaterError, UserError
from icestake.stake.ledger.disk import Changes
from icestake.stake.ports import Reading, address
from icestake.storage.sqlite import SqliteDisk
from tests.engines.device.conftest import CONFIG


@contextmanager
def running(path, **streams):
    path.write_text(CONFIG.replace("2026-07-03T00:00:00Z", f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ}"))
    command = [sys.executable, "-m", "icestake", "stake", str(path), "--json", "--speedup", "1000"]
    with subprocess.Popen(command, **streams) as process:
        try:
            yield process
        finally:
            process.kill()


def await_rounds(path, rounds):
    disk, until, times_s = load_config(path).disk, time.monotonic() + 400, []
    while not times_s or times_s[-1] < times_s[0] + 60 * rounds:
        assert time.monotonic() < until, "the stake does not answer"
        with suppress(LaterError):
            times_s.append(control_socket.request(disk, do="status")["t_s"])
        time.sleep(0.1)


def test_a_stake_goes_on_while_nobody_reads_its_output_and_loses_no_line(path):
    with running(path, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        fcntl.fcntl(process.stdout, fcntl.F_SETPIPE_SZ, 4096)
        await_rounds(path, 40)
        assert all(json.loads(process.stdout.readline())["stake"] == "S1" for _ in range(30))


def test_a_stake_starts_and_stops_though_its_log_is_stalled(path):
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)))
    with open(reader), open(writer, "w") as full, running(path, stdout=full, stderr=full) as process:
        await_rounds(path, 2)
        process.terminate()
        assert process.wait(120) == 0


def test_a_secret_from_a_windows_editor_is_the_same_or_is_refused(tmp_path):
    digits, path = "0123456789abcdef" * 4, tmp_path / "secret"
    path.write_text(digits + "\r\n", encoding="utf-8-sig")
    assert read_secret(path) == digits.encode()
    for encoding in "utf-16", "utf-16-be":
        path.write_text(digits + "\r\n", encoding=encoding)
        with pytest.raises(UserError, match="UTF-16"):
            read_secret(path)


@pytest.mark.parametrize(("count", "is_old"), [(40, False), (320, True)])
def test_a_file_without_collisions_keeps_its_old_meaning_while_the_log_needs_that(path, count, is_old):
    (file := load_config(path).disk).parent.mkdir()
    with closing(SqliteDisk(file)) as disk:
        disk.commit(Changes(add=[Reading(address("S1"), 1 + n % 4, 600.0 * n, 40 + n % 7) for n in range(count)]))
    with running(path, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert 0.2 < json.loads(process.stdout.readline())["uncollected_share"] < 1
        process.terminate()
        assert (b"as if none do" in process.communicate()[1]) == is_old


def test_a_name_server_that_hangs_holds_up_only_the_radio(monkeypatch):
    is_back, real = threading.Event(), socket.getaddrinfo

    def look_up(host, port, flags=0, **keys):
        if flags:
            raise socket.gaierror
        is_back.wait(600)
        return real("127.0.0.1", port, **keys)

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    with socket.socket(type=socket.SOCK_DGRAM) as radio:
        radio.bind(("127.0.0.1", 0))
        with closing(Port("radio", f"udp://radio.invalid:{radio.getsockname()[1]}", 0)) as port:
            assert not port.connect() and "looked up" in port.problem
            is_back.set()
            assert any(port.connect() or time.sleep(0.1) for _ in range(600))
