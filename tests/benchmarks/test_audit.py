"""The audit must stand apart from icestake, agree with its check, and notice what is planted."""

import copy
import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import benchmarks.audit
from benchmarks.audit import durable, measures
from benchmarks.audit.declared import check_declared
from benchmarks.audit.findings import Findings
from benchmarks.audit.history import check_history
from benchmarks.audit.judge import judge
from benchmarks.audit.record import ELLIPSE, NUMBERS, Record, read_faults
from benchmarks.audit.survey import TWIN_IDS, write_crowd, write_survey
from benchmarks.audit.truth import Truth
from benchmarks.audit.widening import check_widening

ROOT = Path(benchmarks.audit.__file__).parents[2]


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    folder = tmp_path_factory.mktemp("audit")
    scenario = write_survey(folder / "survey", 100, seed=2)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
        command = ["icestake", "run", scenario, "--out", folder / "run", "--engine", "sim"]
        subprocess.run(command, check=True, capture_output=True)
        judge(scenario, [folder / "run"], None, None, found := Findings())
        durable.export([folder / "run"], folder / "readings.csv")
    read_faults(record := Record([folder / "run"], Truth(scenario)), None, found)
    return record, found, durable.read_disks(folder / "readings.csv", found)


def test_it_loads_nothing_of_icestake():
    code = "import sys, benchmarks.audit.__main__; sys.exit('icestake' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code], cwd=ROOT).returncode == 0


def test_it_agrees_with_the_check_on_a_run_with_every_fault(original):
    _, found, _ = original
    assert {clause: text for clause, text in found.examples.items() if clause.startswith(("check", "record"))} == {}
    assert found.figures["estimates without new evidence"] > 100


@pytest.mark.parametrize(
    ("column", "change", "clause"),
    [("age_s", -1, "age"), ("epoch", -1000, "epoch"), ("growth_m_per_s", -1, "growth"), ("vx", 1, "containment")],
)
def test_it_notices_a_silenced_stake_that_cheats(original, column, change, clause):
    record, found = copy.deepcopy(original[0]), Findings()
    stake, t_s = record.stake, record.t_s
    is_silenced = record.truth.struck(("silence",), stake, t_s + 120, t_s - 120)
    record.columns[column][np.argmax(is_silenced & ~record.truth.struck(("crash", "pause"), stake, 0, np.inf))] += (
        change
    )
    check_widening(record, measures.score(record), found)
    assert found.counts[f"widening.{clause}"] > original[1].counts[f"widening.{clause}"]


def test_it_notices_false_confidence_and_overspending(original):
    record, found = copy.deepcopy(original[0]), Findings()
    record.truth.xyz[:, 0] += 15
    record.truth.radio["budget_bytes_per_hour"] = original[1].figures["most bytes in an hour"] - 1
    measures.check_honest(record.truth, measures.score(record), found)
    durable.check_budget(record, found)
    assert set(found.counts) == {"honest.coverage", "honest.misleading", "honest.group", "budget.budget"}


def test_it_notices_clients_that_were_misled(original, tmp_path):
    record, _, disks = original
    truth, found = record.truth, Findings()
    call = {"began": 0, "ended": 1, "began_s": 13_000, "ended_s": 13_100, "exit": 0, "stdout": "", "stderr": ""}
    answer = {name: record.columns[name][0].item() for name in NUMBERS} | {"stake": truth.ids[0]}
    answer["region"] = [dict.fromkeys(ELLIPSE, 1.0)]
    submit = call | {"verb": "submit", "a": truth.ids[0], "b": truth.ids[1], "key": "k"}
    calls = [submit | {"range_m": 5.0}, submit | {"range_m": 6.0}]
    calls.append(call | {"verb": "ask", "stake": truth.ids[0], "stdout": json.dumps(answer)})
    (history := tmp_path / "history.jsonl").write_text("\n".join(map(json.dumps, calls)))
    check_history(record, history, durable.read_acks(record, found), disks, found)
    assert set(found.counts) == {"ask.differs", "submit.key_with_two_values", "submit.unrecorded", "submit.lost"}


def test_it_notices_a_key_that_is_wrongly_called_taken(original, tmp_path):
    record, _, disks = original
    call = {"verb": "submit", "a": record.truth.ids[0], "b": record.truth.ids[1], "range_m": 5.0, "stdout": ""}
    call |= {"began": 2, "ended": 3, "began_s": 13_000, "ended_s": 13_100}
    refused = call | {"key": "k", "exit": 2, "stderr": "the key already names another reading"}
    first = refused | {"began": 0, "ended": 1, "exit": 0, "stderr": ""}
    calls = [first, refused | {"range_m": 6.0}, refused, refused | {"key": "new"}]
    (history := tmp_path / "history.jsonl").write_text("\n".join(map(json.dumps, calls)))
    check_history(record, history, {}, disks, found := Findings())
    assert (found.counts["submit.refused_again"], found.counts["submit.refused_alone"]) == (1, 1)


@pytest.mark.parametrize("kind", ["crash", "pause", "partition"])
def test_it_notices_a_declared_fault_that_never_happened(original, kind):
    record, found = copy.deepcopy(original[0]), Findings()
    record.truth.add_fault({"kind": kind, "start_s": 0, "duration_s": 3000}, record.truth.groups["head"], is_real=True)
    check_declared(record, durable.read_acks(record, found), original[2], found)
    assert set(found.counts) == {f"declared.{kind}"}


def test_ids_that_a_formula_guard_could_confuse_come_back_apart(original):
    record, _, disks = original
    holders = {stake for held in disks.values() for stake in held}
    assert {"=1+1", "-5", "@home", *TWIN_IDS} <= holders <= set(record.truth.ids)


def test_no_link_between_the_halves_of_the_crowd_is_exempt(tmp_path):
    truth = Truth(write_crowd(tmp_path / "crowd", 40, seed=1))
    for table in truth.settings["fault"]:
        truth.add_fault(table, truth.matching(table["select"]))
    first, second = truth.faults
    a, b = np.nonzero(np.outer(first.stakes, second.stakes))
    apart = truth.connected_rounds(a, b, np.full(len(a), first.start_s), np.full(len(a), second.start_s))
    assert not (first.stakes & second.stakes).any()
    assert apart.tolist() == [56] * 400
