from icestake.stake.ports import Reading, address
from icestake.storage.ack_log import SUFFIX, Ack, encode
from icestake.storage.copies import LOGS, disk_folder
from icestake.storage.holdings import dump_disks, read_holdings
from icestake.world.run_folder import start_run
from tests.engines.host.support import line
from tests.record.planted import Disk
from tests.world.support import make


def test_a_lost_stakes_stand_in_has_the_readings_that_a_surviving_neighbour_acknowledged(tmp_path):
    ids = ["s0", "s1", "s2"]
    here, lost, lost_too = map(address, ids)
    across, inside = Ack(1.0, here, Reading(lost, here, 1.0, 40.0)), Ack(2.0, lost, Reading(lost_too, lost, 2.0, 41.0))
    start_run(make(tmp_path, line(4)), run := tmp_path / "run", {"hosts": 2, "index": 0})
    (run / "hosts").mkdir()
    (run / "hosts" / "0.stakes.json").write_text('["s0"]')
    dump_disks(run, "host0", [Disk("s0")])
    (logs := disk_folder(run) / LOGS).mkdir()
    for host, ack in enumerate((across, inside)):
        (logs / f"{host}-1{SUFFIX}").write_bytes(encode(ack))
    found = read_holdings([run], ids)
    assert [(row["stake"], row["range_m"]) for row in found.table.to_pylist()] == [("s1", 40), ("s1", 41), ("s2", 41)]
    assert found.from_backup == ["s1", "s2"]
    whole = [
        Reading(address(row["a"]), address(row["b"]), row["t_s"], row["range_m"]) for row in found.table.to_pylist()
    ]
    assert whole == [across.reading, inside.reading, inside.reading]
