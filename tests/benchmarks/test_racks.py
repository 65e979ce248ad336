"""The parts of the many-host run that no host is needed for."""

import json
import tomllib

from benchmarks.racks.load import unite_histories
from benchmarks.racks.site import Plan, Site
from icestake.engines.host.addresses import read_hosts


def test_each_host_has_its_own_name_and_a_lost_rack_is_down_until_its_spares_begin(tmp_path):
    site = Site(tmp_path, Plan("survey.toml", 10, 5, 1000.0, 20.0))
    hosts = read_hosts(tmp_path / "hosts.txt")
    assert len({host.name for host in hosts}) == 10 and [host.rack for host in hosts[1:4]] == ["r0", "r1", "r1"]
    for host in (2, 3):
        (folder := site.run(host, True) / "hosts").mkdir(parents=True)
        (folder / f"{host}.stakes.json").write_text(json.dumps([f"s{host}"]))
        (folder / f"{host}-1.json").write_text(json.dumps({"first_s": 300.0 * host}))
    Site(tmp_path).declare("crash", [1], 1010.0, None)
    fault = {"kind": "crash", "start_s": 200, "duration_s": 400, "disk": "empty", "select": {"ids": ["s2", "s3"]}}
    assert tomllib.loads(site.faults.read_text()) == {"fault": [fault]}


def test_a_call_counts_with_its_outcome_or_as_unanswered_if_power_was_lost(tmp_path):
    site = Site(tmp_path, Plan("survey.toml", 10, 5, 1000.0, 20.0))
    (folder := tmp_path / "clients" / "one").mkdir(parents=True)
    (folder / "history.jsonl").write_text(
        '{"id": 1, "exit": 75}\n{"id": 2, "exit": 75}\n{"id": 1, "exit": 0}\n{"id": 2,'
    )
    assert [json.loads(line)["exit"] for line in unite_histories(site).read_text().splitlines()] == [0, 75]
