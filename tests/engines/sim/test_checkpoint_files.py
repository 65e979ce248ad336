import pytest

from icestake.engines.sim import checkpoints
from icestake.errors import UserError

TOKEN = "0123456789"


def touch(folder, names):
    for name in names:
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text(name)


def test_the_sim_removes_only_what_it_wrote(tmp_path):
    users = {"checkpoint/model.nc", "logs/sim-4711.out", "logs/sim-000.log.bak", "disks/sim-000.parquet.bak"}
    touch(tmp_path, ["checkpoint/model.nc"])
    checkpoints.commit(tmp_path, checkpoints.first_checkpoint(1))
    touch(tmp_path, users - {"checkpoint/model.nc"})
    touch(tmp_path, ["logs/sim-000.log", "disks/sim-000.parquet", f"acks/sim-000-{TOKEN}-000001.parquet"])
    checkpoints.roll_back(tmp_path, checkpoints.read_checkpoint(tmp_path))
    checkpoints.discard(tmp_path)
    assert {str(path.relative_to(tmp_path)) for path in tmp_path.glob("*/*")} == users


def test_another_users_checkpoint_is_refused(tmp_path, monkeypatch):
    checkpoints.commit(tmp_path, checkpoints.first_checkpoint(1))
    assert checkpoints.read_checkpoint(tmp_path).workers == 1
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "another"))
    with pytest.raises(UserError, match="not written with your key"):
        checkpoints.read_checkpoint(tmp_path)
