from types import SimpleNamespace

import pytest

from icestake.engines.host.emulation.emulator_process import EmulatorProcess
from icestake.errors import UserError


@pytest.mark.parametrize("error", [UserError("a file is damaged"), PermissionError("it is read-only")])
def test_an_office_that_takes_no_parcels_does_not_keep_a_host_from_finishing(tmp_path, error):
    def close():
        raise error

    said, share = [], SimpleNamespace(out=tmp_path)
    parts = {"_members": {}, "_share": share, "_name": "host0-0", "backhaul": SimpleNamespace(close=close)}
    EmulatorProcess._dump(SimpleNamespace(**parts, warn=said.append))
    assert (tmp_path / "disks" / "host0-0.parquet").exists() and str(error) in said[0]
