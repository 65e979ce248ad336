"""The audit must stand apart from icestake, agree with its check, and notice what is planted."""

import copy
import csv
import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import shapely

import benchmarks.audit
from benchmarks.audit import durable, measures
from benchmarks.audit.declared import check_declared
from benchmarks.audit.findings import Findings
from benchmarks.audit.handhelds import Shown, check_clear
from benchmarks.audit.history import check_history
from benchmarks.audit.judge import judge
from benchmarks.audit.record import ELLIPSE, NUMBERS, Record, check_form, read_faults
from benchmarks.audit.season import check_collection, check_normal_points
from benchmarks.audit.survey import TWIN_IDS, write_crowd, write_survey
from benchmarks.audit.truth import Truth
from benchmarks.audit.widening import check_widening
from icestake.record.check import check_runs
from icestake.world.scenario import load_scenario
from tests.stake.surveys.test_stake_in_the_sim import judged
from tests.world.support import write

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


def test_it_judges_a_run_with_a_handheld(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    stakes = [{"x": 45 * (n % 4) + n, "y": 45 * (n // 4), "gps": int(n in (0, 3, 8, 11))} for n in range(12)]
    team = {"id": "team", "at_s": 600, "x": 70, "y": 45}
    scenario, run = write(tmp_path, stakes, {}, duration_s=2400, handheld=[team]), tmp_path / "run"
    subprocess.run(["icestake", "run", scenario, "--out", run, "--engine", "sim"], check=True, capture_output=True)
    judge(scenario, [run], None, None, found := Findings())
    rows = Record([run], Truth(scenario)).table("handhelds").to_pylist()
    assert any(shapely.from_wkb(row["clear"]).area > 0 for row in rows)
    assert not found.counts


def with_flat_batteries(folder):
    stakes = [{"x": 45 * (n % 4) + n, "y": 45 * (n // 4), "gps": int(n in (0, 3, 8, 11))} for n in range(12)]
    restart = {"start_s": 1500, "duration_s": 300, "select": {"ids": ["s5"]}}
    faults = [restart | {"kind": "crash"}, restart | {"kind": "clock", "reset": True, "duration_s": 900}]
    keys = {"duration_s": 9000, "power": {"battery_wh": 0.13}, "radio": {"clock_drift_ppm": 20.0}, "fault": faults}
    return write(folder, [*stakes, {"x": 900, "y": 0, "gps": 0}], {}, **keys)


def test_the_median_error_stays_under_a_metre_beside_a_flat_battery(tmp_path):
    error_m = judged(load_scenario(with_flat_batteries(tmp_path)), tmp_path / "run").series["median_error_m"][119]
    assert error_m < 1


def test_it_agrees_with_the_check_on_flat_batteries_and_ages_that_err_old(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    scenario, run = with_flat_batteries(tmp_path), tmp_path / "run"
    subprocess.run(["icestake", "run", scenario, "--out", run, "--engine", "sim"], check=True, capture_output=True)
    judge(scenario, [run], None, None, found := Findings())
    assert not found.counts
    read_faults(record := Record([run], Truth(scenario)), None, found)
    assert any(fault.is_endless for fault in record.truth.faults) and (record.columns["age_s"] > record.t_s).any()
    record.columns["age_s"][0] = record.t_s[0] + 1
    check_form(record, found)
    assert list(found.counts) == ["record.age"]
    series = check_runs(run, central=False).series
    assert series["coverage"][60:130].min() == 1 and series["median_error_m"][119] < 1.2
    assert series["median_reach_m"][119:129].max() <= 1.25 * series["median_reach_m"][60:70].mean()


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
    assert set(found.counts) == {
        "honest.coverage",
        "honest.misleading",
        "honest.for_long",
        "honest.group",
        "budget.budget",
    }


def test_it_notices_a_stake_that_claims_too_early_after_losing_its_disk(original):
    record, found = copy.deepcopy(original[0]), Findings()
    record.truth.xyz[:, 0] += 15
    measures.check_returns(record.truth, measures.score(record), found)
    assert set(found.counts) == {"return.misleading", "return.coverage"} and original[1].holds("return")


@pytest.mark.parametrize(
    ("number", "off_m", "broken"),
    [(60, 0, set()), (60, 15, {"team.misleading", "team.unusable"}), (0, 0, {"team.unusable"})],
)
def test_it_notices_ground_that_was_wrongly_shown_as_clear(original, number, off_m, broken):
    record, found = copy.deepcopy(original[0]), Findings()
    truth = record.truth
    usable = measures.score(record).reach_m[60] <= 5
    truth.xyz[:, 0] += off_m
    clear = shapely.MultiPoint(truth.xyz[usable, :2]).buffer(5)
    check_clear(
        record, measures.score(record), [Shown(number * truth.round_s, clear, tuple(truth.xyz[0, :2]))], "team", found
    )
    assert set(found.counts) == broken


@pytest.mark.parametrize(
    ("rounds", "away_m", "is_covered", "holds"),
    [(2, 0, True, True), (3, 0, True, False), (1, 0, False, False), (15, 9000, True, True), (16, 9000, True, False)],
)
def test_it_leaves_out_an_unusable_stake_only_while_the_news_travels(original, rounds, away_m, is_covered, holds):
    record, scores, found = original[0], measures.score(original[0]), Findings()
    x, y, _ = record.truth.positions(61 * record.truth.round_s)[0]
    scores.reach_m[:61, 0], scores.covered[60, 0] = 2.0, is_covered
    scores.reach_m[61 - rounds : 61, 0] = 9.0
    shown = Shown(60 * record.truth.round_s, shapely.Point(x, y).buffer(0.01), (x + away_m, y))
    check_clear(record, scores, [shown], "team", found)
    assert ("team.unusable" not in found.counts) == holds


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


class Link:
    """One submitted reading between two neighbours, under planted disk losses. Times are in rounds."""

    def __init__(self, original, folder, losses, lag=0, hosts=1):
        """Each loss is (round, ends) or (round, ends, disk). The clients' clock is `lag` rounds ahead of the survey."""
        self.record = record = copy.copy(original[0])
        record.truth, record.runs = copy.deepcopy(record.truth), record.runs * hosts
        truth, self.folder, self.lag, self.calls = record.truth, folder, lag, []
        nearest = np.argsort(np.linalg.norm(truth.xyz - truth.xyz[truth.index["T50"]], axis=1))
        self.ids = dict(zip("ab", (truth.ids[n] for n in nearest if truth.ids[n].startswith("T")), strict=False))
        self.reading = durable.Reading("k", frozenset(self.ids.values()), 5.0)
        truth.faults = []
        for start, ends, *disk in losses:
            table = {"kind": "crash", "start_s": 60 * start, "duration_s": 60, "disk": disk[0] if disk else "empty"}
            truth.add_fault(table, np.isin(truth.ids, [self.ids[end] for end in ends]))
        for row in np.argsort(record.t_s)[::50]:
            answer = {name: record.columns[name][row].item() for name in NUMBERS}
            lobes = record.regions(np.array([row]), record.t_s[row])[0].tolist()
            answer |= {"region": [dict(zip(ELLIPSE, lobe, strict=True)) for lobe in lobes]}
            stake = truth.ids[record.stake[row]]
            self._call("ask", answer["t_s"] / 60, stake=stake, stdout=json.dumps(answer | {"stake": stake}))

    def _call(self, verb, at, **more):
        call = {"verb": verb, "began": at, "ended": at + 0.5, "exit": 0, "stdout": "", "stderr": ""}
        self.calls.append(call | {f"{edge}_s": 60 * (call[edge] + self.lag) for edge in ("began", "ended")} | more)

    def submit(self, done, failed=()):
        for at in (*done, *failed):
            reply = {"exit": 75, "stderr": "not acknowledged"} if at in failed else {}
            self._call("submit", at, key="k", range_m=5.0, **self.ids, **reply)
        return self

    def export(self, at, held):
        with (self.folder / "live.csv").open("w", newline="", encoding="utf-8") as file:
            rows = [[self.ids[end], "k", *self.ids.values(), 60 * taken, 5.0, "disk"] for end, taken in held.items()]
            csv.writer(file).writerows([durable.HEADER, *rows])
        self._call("readings", at, file="live.csv")
        return self

    def broken(self, held):
        """`held` has the time of each end's last copy. The reading is in `acks/` once, at round 20.4."""
        acks, found = {self.reading: 60 * 20.4}, Findings()
        disks = {self.reading: {self.ids[end]: 60 * taken for end, taken in held.items()}} if held else {}
        (history := self.folder / "history.jsonl").write_text("\n".join(map(json.dumps, self.calls)))
        durable.check_durable(self.record.truth, acks, disks, found, "durable")
        check_history(self.record, history, acks, disks, found)
        return set(found.counts)


@pytest.mark.parametrize(
    ("losses", "copy_round", "broken"),
    [
        pytest.param([(60, "ab")], 224, set(), id="in the last round"),
        pytest.param([(60, "b"), (100, "a")], 195, set(), id="30 rounds before the end"),
        pytest.param([(60, "ab")], 194, {"acks.late"}, id="31 rounds before the end"),
        pytest.param([(60, "ab", "old")], 20, {"repair.refill"}, id="a true survivor"),
        pytest.param([(60, "b"), (120, "a")], 224, {"repair.refill"}, id="it hides a loss that is not exempt"),
        pytest.param([(60, "b")], 224, {"repair.refill"}, id="only the other end was wiped"),
        pytest.param([(60, "a")], 224, {"durable.lost", "submit.lost"}, id="the other end was never wiped"),
        pytest.param([(60, "ab"), (174, "b")], 100, {"repair.refill"}, id="it survives a later loss by 50 rounds"),
        pytest.param([(60, "ab"), (175, "b")], 100, set(), id="it survives a later loss by 49 rounds"),
    ],
)
def test_a_copy_that_was_submitted_again_is_due_from_its_own_time(original, tmp_path, losses, copy_round, broken):
    link = Link(original, tmp_path, losses).submit([20], failed=[copy_round] * (copy_round > 20))
    assert link.broken({"a": copy_round}) == broken


PACES = pytest.mark.parametrize(("lag", "hosts"), [(0, 1), (70, 1), (0, 4)])


@PACES
@pytest.mark.parametrize(
    ("losses", "done", "failed", "held", "is_lost"),
    [
        pytest.param([(30, "ab")], [20], [], {}, False, id="exempt"),
        pytest.param([(5, "b"), (100, "b")], [20], [], {}, True, id="one end was never wiped"),
        pytest.param([(60, "b"), (105, "a")], [100], [20], {}, False, id="a repeat between two close losses"),
        pytest.param([(60, "ab")], [20, 80], [], {}, True, id="told again after the loss"),
        pytest.param([(60, "ab")], [80], [20], {}, True, id="first told after the loss"),
        pytest.param([(60, "a"), (65, "b")], [20, 85], [], {}, True, id="told again after two losses"),
        pytest.param([(60, "ab"), (90, "a")], [20, 80], [], {}, True, id="told again, and one end wiped again"),
        pytest.param([(60, "ab"), (100, "a", "old")], [20, 80], [], {}, True, id="told again, and then an old disk"),
        pytest.param([(60, "ab"), (70, "a", "old"), (95, "a")], [20, 90], [], {}, False, id="told from an old disk"),
        pytest.param([(60, "ab"), (90, "ab")], [20, 80], [], {}, False, id="told again, and exempt again"),
        pytest.param([(200, "b"), (205, "a")], [20, 207], [], {"a": 207.1}, True, id="a new copy at one end"),
        pytest.param([(195, "b"), (200, "a")], [20, 216], [220], {"a": 216.1}, True, id="and then a timeout"),
        pytest.param([(180, "b"), (205, "a")], [20, 200], [220], {"a": 220.1}, False, id="a copy from the timeout"),
    ],
)
def test_an_exit_0_is_dated_in_the_surveys_time(original, tmp_path, lag, hosts, losses, done, failed, held, is_lost):
    broken = Link(original, tmp_path, losses, lag, hosts).submit(done, failed).broken(held)
    assert broken - {"durable.lost"} == ({"submit.lost"} if is_lost else set())


@PACES
@pytest.mark.parametrize(
    ("losses", "done", "failed", "held", "is_early"),
    [
        pytest.param([(60, "b")], [80], [20], {"a": 20}, False, id="a repeat while one end waits for a refill"),
        pytest.param([(30, "ab")], [20], [95], {"a": 95.1}, False, id="a new copy on its way"),
        pytest.param([(30, "ab")], [20], [], {}, False, id="both wiped"),
        pytest.param([(60, "ab"), (90, "a", "old")], [20, 90.9], [], {"a": 20}, False, id="back with an old disk"),
        pytest.param([], [20], [], {"a": 20}, True, id="no loss"),
        pytest.param([(130, "b")], [20], [], {"a": 20}, True, id="a loss that is yet to come"),
        pytest.param([(90, "ab")], [20, 95], [], {"a": 95.1}, True, id="told again with one copy"),
        pytest.param([(60, "a"), (65, "b")], [20, 95], [], {}, True, id="told again with none"),
    ],
)
def test_live_disks_are_dated_in_the_surveys_time(original, tmp_path, lag, hosts, losses, done, failed, held, is_early):
    link = Link(original, tmp_path, losses, lag, hosts).submit(done, failed).export(100, held)
    assert link.broken({"a": 20, "b": 20}) == ({"submit.early"} if is_early else set())


@pytest.mark.parametrize(
    ("rounds", "move", "is_broken"),
    [(10, None, False), (11, None, True), (13, 60, False), (14, 60, True), (40, 0, False), (41, 0, True)],
)
def test_a_stake_may_mislead_for_10_rounds_beyond_what_a_move_excuses(original, rounds, move, is_broken):
    truth, found = copy.deepcopy(original[0].truth), Findings()
    truth.faults, shape = [], (truth.rounds, len(truth.ids))
    if move is not None:
        truth.add_fault({"kind": "move", "start_s": 6001, "duration_s": move, "by_m": [0, 0]}, np.arange(shape[1]) == 0)
    scores = measures.Scores(np.ones(shape, bool), np.ones(shape, bool), np.zeros(shape), np.ones(shape))
    scores.error_m[100 : 100 + rounds, 0] = 11
    measures.check_honest(truth, scores, found)
    assert set(found.counts) == ({"honest.for_long"} if is_broken else set())


@pytest.mark.parametrize(
    ("losses", "copy_at", "is_lost"),
    [
        pytest.param([(30, "a"), (100, "b")], "collected", False, id="collected"),
        pytest.param([(30, "a")], "collected", True, id="collected, but gone from a disk that was never lost"),
        pytest.param([(30, "a"), (100, "b")], "kept", False, id="with a third stake, after both ends' losses"),
        pytest.param([(30, "a")], "kept", True, id="with a third stake, but gone from a disk that was never lost"),
    ],
)
def test_a_copy_elsewhere_stands_in_only_as_the_contract_allows(original, tmp_path, losses, copy_at, is_lost):
    link, found = Link(original, tmp_path, losses), Findings()
    copies = durable.Copies(**{copy_at: frozenset([link.reading])})
    durable.check_durable(link.record.truth, {link.reading: 1200.0}, {}, found, "durable", copies=copies)
    assert set(found.counts) == ({"durable.lost"} if is_lost else set())


def test_it_notices_a_collection_that_took_nothing(original):
    record, found = original[0], Findings()
    visit = 3000, 3100, record.truth.groups["head"]
    check_collection(record, durable.read_acks(record, found), durable.NO_COPIES, visit, found)
    assert set(found.counts) == {"collect.missed"}


@pytest.mark.parametrize(
    ("spans", "broken"),
    [
        ([(0, 600), (900, 1200)], set()),
        ([(0, 600), (300, 900)], {"durable.interval"}),
        ([(0, 86_401)], {"durable.interval"}),
    ],
)
def test_it_notices_normal_points_that_overlap_or_exceed_a_day(tmp_path, spans, broken):
    rows = [["a", f"r{first_s}", "a", "b", first_s, 5.0, "disk", 2, first_s, last_s] for first_s, last_s in spans]
    with (path := tmp_path / "readings.csv").open("w", newline="") as file:
        csv.writer(file).writerows([[*durable.HEADER, "count", "first_s", "last_s"], *rows])
    check_normal_points(path, set(), found := Findings())
    assert set(found.counts) == broken


@pytest.mark.parametrize(
    ("code", "broken"),
    [(75, set()), (3, {"submit.refused_but_kept"}), (2, {"submit.refused_but_kept"}), (1, {"clients.exit"})],
)
def test_a_refused_submission_is_not_kept(original, tmp_path, code, broken):
    link = Link(original, tmp_path, []).submit([], failed=[20])
    link.calls[-1]["exit"] = code
    assert link.broken({"a": 20, "b": 20}) == broken


@pytest.mark.parametrize(("paused_round", "last_round"), [(11, 32), (13, 14)])
def test_a_moved_stake_restarts_only_once_a_pause_that_holds_it_is_over(original, paused_round, last_round):
    truth = copy.deepcopy(original[0].truth)
    truth.faults, first = [], np.arange(len(truth.ids)) == 0
    truth.add_fault({"kind": "move", "start_s": 600, "duration_s": 120, "by_m": [20, 0]}, first)
    truth.add_fault({"kind": "pause", "start_s": 60 * paused_round, "duration_s": 60 * (30 - paused_round)}, first)
    assert np.argwhere(measures.excused(truth)).tolist() == [[number - 1, 0] for number in range(10, last_round + 1)]
