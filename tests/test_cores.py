import os
import signal
import subprocess
import sys
from contextlib import suppress

import pytest

from icestake.cores import forked_map
from icestake.errors import UserError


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
