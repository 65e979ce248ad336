"""A host's disks name no survey, and some have no reading yet."""

import shutil

import pytest

from icestake.stake.ledger.disk import Changes
from icestake.storage.sqlite import SqliteDisk, disk_path


@pytest.mark.parametrize(("copied", "code"), [("closed", 0), ("running", 0), ("without its log", 1)])
def test_a_hosts_empty_disk_is_named_only_if_its_log_was_left_behind(desk, copied, code):
    (data := desk.root / "data").mkdir()
    (disk := SqliteDisk(disk_path(data, "s0"))).commit(Changes(slots=[("any", b"state")]))
    if copied == "closed":
        disk.close()
    shutil.copytree(data, stick := desk.root / "stick", ignore=shutil.ignore_patterns("*.sqlite-*") if code else None)
    disk.close()
    result = desk.take("stick", more=["--of-this-survey", str(stick)])
    assert (result.exit_code, "left behind" in result.output) == (code, bool(code))
    assert desk.take("stick").exit_code == 1
