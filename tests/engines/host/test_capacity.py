import time

import pytest

from icestake.engines import machine
from icestake.engines.host import capacity
from icestake.engines.host.share import Share
from icestake.engines.processes import run_processes
from icestake.errors import UserError
from tests.engines.host.support import line
from tests.world.support import make


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        ({"memory.max": 2**28, "memory.current": 2**27, "memory.stat": "anon 1\nfile 0"}, "memory: .* has 128 MiB"),
        ({"pids.max": 150, "pids.current": 10}, "processes: .* has 140"),
    ],
)
def test_a_small_control_group_is_refused_before_anything_starts(tmp_path, monkeypatch, files, cause):
    for name, content in files.items():
        (tmp_path / name).write_text(f"{content}\n")
    monkeypatch.setattr(machine, "_control_groups", lambda controller: [tmp_path])
    with pytest.raises(UserError, match=rf"(?s)too small for 200 stake.*{cause}.*--engine sim.*icestake host"):
        run_processes(make(tmp_path / "scenario", line(200)), tmp_path / "run")
    assert not (tmp_path / "run").exists()


def test_a_host_that_kept_its_disks_needs_room_beside_them_only_for_the_rest_of_the_run(tmp_path):
    scenario = make(tmp_path / "scenario", line(200), duration_s=6e6)
    share = Share(scenario, tmp_path / "run", 1.0, time.time() - 5.4e6, data=tmp_path / "data")
    (empty,) = capacity._disk_needs(share)
    (tmp_path / "data" / "icestake-0123-host0").mkdir(parents=True)
    (kept,) = capacity._disk_needs(share)
    assert kept.needed < 0.7 * empty.needed


def test_a_small_disk_is_refused(tmp_path):
    scenario = make(tmp_path / "scenario", line(200), duration_s=6e8)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(UserError, match=f"disk in {tmp_path}"):
        patch.setattr(capacity.shutil, "disk_usage", lambda path: type("Usage", (), {"free": 2**30}))
        run_processes(scenario, tmp_path / "run")
