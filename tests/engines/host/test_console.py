import subprocess
import sys

import pytest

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
