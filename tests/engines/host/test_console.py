import subprocess
import sys

import pytest

from tests.world.support import DEFAULTS, field, write

CHATTER = """
import sys
from tqdm import tqdm
from icestake.engines.host.console import STDERR
sys.stdin.read()
for _ in tqdm(range(20_000), file=STDERR, mininterval=0, miniters=1):
    pass
"""


@pytest.mark.parametrize("reader", ["has gone", "reads nothing"])
def test_a_host_outlives_the_reader_of_its_stderr(reader):
    with subprocess.Popen([sys.executable, "-c", CHATTER], stdin=subprocess.PIPE, stderr=subprocess.PIPE) as host:
        if reader == "has gone":
            host.stderr.close()
        host.stdin.close()
        assert host.wait(600) == 0


FORKED = """
import logging, os, socket, sys
from contextlib import suppress
from pathlib import Path
from icestake.engines.host import console, system

def child():
    pairs = [socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK) for _ in range(8)]
    logging.getLogger("icestake.engines.child").warning("from the child")
    with suppress(OSError):
        os.write(other.fileno(), b"stray")
    for end in sum(pairs, ()):
        with suppress(BlockingIOError):
            raise AssertionError(end.recv(100))

with console.operator_log(Path(sys.argv[1])), open(os.devnull, "wb") as other:
    sys.exit(bool(os.waitpid(system.fork(child, *console.log_fds()), 0)[1]))
"""


def test_a_forked_process_is_heard_in_the_log_and_writes_into_none_of_its_own_sockets(tmp_path):
    subprocess.run([sys.executable, "-c", FORKED, tmp_path], check=True)
    assert "from the child" in (tmp_path / "host.log").read_text()


def test_a_run_needs_no_stderr(tmp_path):
    scenario = write(tmp_path, [stake | {"vx_m_per_day": 0} for stake in field(4)], DEFAULTS, duration_s=180)
    command = [sys.executable, "-m", "icestake", "run", scenario, "--out", tmp_path / "run"]
    subprocess.run(["sh", "-c", '"$@" 2>&-', "sh", *command], check=True, timeout=600)
    assert (tmp_path / "run" / "finished").exists()
