import multiprocessing
import os
import signal
import subprocess
import sys
from contextlib import suppress

import pytest

from icestake import api
from icestake.cores import aside, forked_map
from icestake.errors import UserError
from tests.field.support import write
from tests.field.zones.test_inspections import XY


def test_a_worker_that_is_killed_is_no_verdict():
    with pytest.raises(UserError, match="lack of memory"):
        list(forked_map(lambda _: signal.raise_signal(signal.SIGKILL), range(4), 2))


def test_workers_end_with_a_parent_that_is_killed():
    script = "import os, icestake.cores as c\nfor _ in c.forked_map(abs, range(9), 3): os.kill(os.getpid(), 9)"
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE, start_new_session=True) as parent:
        try:
            parent.communicate(timeout=120)  # the pipe is open for as long as any worker lives
        finally:
            with suppress(ProcessLookupError):
                os.killpg(parent.pid, signal.SIGKILL)
    assert parent.returncode == -signal.SIGKILL


def test_work_aside_runs_in_a_process_that_may_fork_others():
    def work():
        return os.getpid(), set(forked_map(lambda _: os.getpid(), range(4), 2))

    with aside(work, True) as result:
        own, its_workers = result()
    assert own != os.getpid() and own not in its_workers
    with aside(os.getpid, False) as result:
        assert result() == os.getpid()


def test_work_aside_hands_on_its_refusal_and_a_kill_is_no_result():
    def refuse():
        raise UserError("damaged")

    with pytest.raises(UserError, match="damaged"), aside(refuse, True) as result:
        result()
    with pytest.raises(UserError, match="memory"), aside(lambda: signal.raise_signal(signal.SIGKILL), True) as result:
        result()


def test_work_aside_ends_when_nobody_wants_it():
    with aside(signal.pause, True):
        (process,) = (each for each in multiprocessing.active_children() if "aside" in each.name)
    assert not process.is_alive()


def test_a_killed_worker_is_not_blamed_on_the_record(tmp_path, monkeypatch):
    run = write(tmp_path, lambda hour: XY, 6)
    monkeypatch.setattr(api, "clear_shares", lambda *_: list(forked_map(os._exit, [1, 1], 2)))
    with pytest.raises(UserError, match="a worker was killed"):
        api.check(run)
