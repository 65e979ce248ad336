"""The parts of the run with spares that no host is needed for."""

import json

import numpy as np
import pytest

from benchmarks.audit.durable import doubts_only
from benchmarks.audit.findings import Findings
from benchmarks.fleet.figures import ASK, check_order
from benchmarks.fleet.outages import outages
from benchmarks.fleet.site import Fleet, FleetPlan
from icestake.engines.host.addresses import read_listing

TOGETHER = "fell silent together, and may have acknowledged readings; late hosts look the same"


def test_a_host_is_off_from_its_machines_last_pulse_until_it_is_launched_again_or_a_spare_begins(tmp_path):
    fleet = Fleet(tmp_path, FleetPlan("survey.toml", 3, 3, 1000.0, 30.0, machines=list("abcde")))
    assert [each.rack for each in read_listing(tmp_path / "hosts.txt")[1]] == ["r0", "r1"]
    for machine, host, generation, first_s in ((0, 0, 0, 0), (1, 1, 0, 0), (2, 2, 0, 0), (4, 1, 1, 1200)):
        (folder := fleet.run(machine) / "hosts").mkdir(parents=True)
        report = {"host": host, "generation": generation, "first_s": first_s, "last_s": 3000}
        (folder / f"{host}-1.json").write_text(json.dumps(report))
    for machine, spans in {0: [(0, 60), (70, 100)], 1: [(0, 20)], 2: [(0, 100)], 4: [(0, 10), (15, 100)]}.items():
        for began, ended in spans:
            pulses = [each for each in range(began, ended + 1) if machine != 2 or not 80 < each < 90]
            np.savetxt(tmp_path / f"{machine}-{1000 + began}.pulses", np.add(pulses, 1000))
    assert outages(fleet, tmp_path) == [
        (1, "crash", pytest.approx(1020.35), 1040, True),
        (0, "crash", pytest.approx(1060.35), 1070, False),
        (2, "pause", pytest.approx(1080.35), pytest.approx(1089.9), False),
    ]
    assert fleet.folders() == ([fleet.run(0), fleet.run(4), fleet.run(2)], [fleet.run(1)])


@pytest.mark.parametrize(("row", "began", "breaches"), [(7, 3.0, 1), (7, 1.5, 0), (8, 3.0, 0)])
def test_an_answer_may_not_be_older_than_one_that_another_machine_already_had(row, began, breaches):
    check_order(np.array([(0, 7, 1, 1, 2, 600), (1, row, began, began, 4, 540)], ASK), found := Findings())
    assert sum(found.counts.values()) == breaches


@pytest.mark.parametrize(
    ("said", "is_expected"),
    [
        (f"hosts 30, 31 {TOGETHER}. If no other folder exists, see --accept-loss\n", True),
        (f"hosts 29, 30 {TOGETHER}", False),
        (f"hosts 30, 31 {TOGETHER}; the files named above cannot be read whole", False),
        ("3 acknowledged readings are on no disk that was read", False),
    ],
)
def test_readings_may_doubt_the_copies_of_a_lost_rack_and_nothing_else(said, is_expected):
    assert doubts_only(f"Error: confirmed readings may be missing: {said}", [30, 31, 32]) == is_expected
