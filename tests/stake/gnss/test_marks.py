"""The crew's own fix checks each receiver. Where it cannot, any disagreement closes the ground."""

from types import SimpleNamespace

import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks.receivers import named
from icestake.cli import main
from icestake.stake.checkpoint import KeptMark
from icestake.stake.gnss.mark_check import MarkCheck
from icestake.stake.gnss.receiver import Receiver
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, DataSheet, Fix, Mark, TerrainSheet
from icestake.storage.memory import MemoryDisk
from icestake.world import instruments
from icestake.world.settings import REALISTIC
from tests.draws import progress
from tests.stake.net import BOX, MODEL, Net, grid
from tests.stake.plots import Plot
from tests.stake.publish.test_bent_traverses import bent_traverse
from tests.stake.surveys.test_stake_in_the_sim import judged

ROUTE = ["route", "--from", "s5", "--to", "s10"]
ALL = {"all": True}
UNMARKED = {"mark_sigma_m": 1000.0}  # such a mark neither proves nor refutes anything
MARKED_OR_NOT = pytest.mark.parametrize("gps", [{}, UNMARKED], ids=["marked", "unmarked"])


def reviewed(check, receiver, t_s, place):
    receiver.take(Fix(t_s, place.real, place.imag))
    check.review(receiver)
    return "refuted" if check.miss else "proven" if receiver.is_proven else "open"


@pytest.mark.parametrize(
    ("days", "away_m", "finding"),
    [(0, 2, "proven"), (0, 3, "refuted"), (0.4, 3, "proven"), (2, 0, "open"), (2, 8, "open"), (2, 9, "refuted")],
)
def test_a_mark_allows_for_the_ice_and_proves_nothing_once_that_has_outrun_it(days, away_m, finding):
    assert reviewed(MarkCheck(MODEL, Mark(0.0, 0.0, 0.0)), Receiver(MODEL), days * DAY_S, 1j * away_m) == finding


def test_a_wrong_receiver_stays_refuted_when_the_ice_carries_its_fixes_over_the_mark():
    check, receiver = MarkCheck(MODEL, Mark(0.0, 0.0, 0.0)), Receiver(MODEL)
    assert {reviewed(check, receiver, t_s, 6 - 2 * t_s / DAY_S + 0j) for t_s in range(0, 500_000, 3600)} == {"refuted"}


@pytest.mark.parametrize("gps", [{}, REALISTIC["gps"]], ids=["default", "with slow errors"])
def test_few_sound_receivers_miss_their_marks_and_hardly_any_for_a_second_fix(tmp_path, gps):
    plot = Plot(100, 60, lambda z: 2.9 + 0 * z, receivers=1)
    plot.gps[:] = True
    scenario, rows = plot.scenario(tmp_path, 20, gps=gps), np.arange(6000)
    model, receivers = model_of(scenario.sheet, BOX, 60.0), instruments.Receivers(scenario, rows)
    fixes = {t_s: receivers.positions(rows, np.full(6000, t_s)) @ [1, 1j] for t_s in (0.0, 600.0)}
    checks = [(MarkCheck(model, mark), Receiver(model)) for mark in instruments.marks(scenario, rows)]
    first, second = ([reviewed(*each, t_s, z) for each, z in zip(checks, fixes[t_s], strict=True)] for t_s in fixes)
    assert first.count("refuted") <= 15 and second.count("refuted") <= 6


def test_no_place_is_computed_from_a_mark():
    estimates = []
    for shift_m in (0.0, 0.5):
        net = Net(grid(3), gps=("0,0", "0,2", "2,0", "2,2"))
        for name, mark in net.marks.items():
            net.marks[name] = mark._replace(x=net.places[name].real + shift_m, y=net.places[name].imag)
            net.boot(name)
        estimates.append([net.run(3).estimate(name) for name in net.places])
    assert estimates[0] == estimates[1] and net.is_open("1,1")


@MARKED_OR_NOT
def test_an_offset_that_all_receivers_but_one_have_from_the_start_misleads_nobody(tmp_path, gps):
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, receivers=6)
    fault = plot.fault("gps_error", 0, None, plot.select(np.flatnonzero(plot.gps)[1:]), offset_m=[40, 0])
    assert not judged(plot.scenario(tmp_path, 30, fault=[fault], gps=gps), tmp_path / "run").scores.misleading.any()


@MARKED_OR_NOT
def test_one_of_a_surveys_only_two_receivers_misleads_nobody(tmp_path, gps):
    plot = Plot(2, 2, lambda z: 0 * z, receivers=2)
    wrong, sound = np.flatnonzero(plot.gps)
    offset = (plot.places[wrong] - plot.places[sound]) * (np.exp(0.4j) - 1)
    fault = plot.fault("gps_error", 0, None, plot.select([wrong]), offset_m=[offset.real, offset.imag])
    assert not judged(plot.scenario(tmp_path, 45, fault=[fault], gps=gps), tmp_path / "run").scores.misleading.any()


@MARKED_OR_NOT
def test_a_standing_claim_never_lapses_into_an_open_map(tmp_path, gps):
    plot = Plot(72, 4, lambda z: 0.5 + 0 * z, receivers=16, seed=2)
    fault = plot.fault("gps_error", 0, None, plot.select(np.flatnonzero(plot.gps)[:12]), offset_m=[5.12, -12.06])
    assert not judged(plot.scenario(tmp_path, 55, fault=[fault], gps=gps), tmp_path / "run").scores.misleading.any()


def test_a_fleet_without_marks_opens_its_ground(tmp_path, monkeypatch):
    monkeypatch.setattr(instruments, "marks", lambda _, rows: [None] * len(rows))
    report = judged(Plot(6, 4, lambda z: 0.5 + 0 * z, receivers=8).scenario(tmp_path, 45), tmp_path / "run")
    assert report.holds and not report.scores.usable[20].any() and report.scores.usable[-1].mean() > 0.9


def test_a_first_map_on_proven_receivers_waits_for_no_word(tmp_path):
    report = judged(Plot(6, 4, lambda z: 0.5 + 0 * z, receivers=8).scenario(tmp_path, 12), tmp_path / "run")
    assert report.holds and report.scores.usable[-1].mean() > 0.8


def test_an_offset_on_fast_and_thin_ground_misleads_nobody(tmp_path):
    plot = Plot(12, 3, lambda z: 30 + 0 * z, bound=60.0, receivers=6)
    fault = plot.fault("gps_error", 0, None, plot.select(np.flatnonzero(plot.gps)[:4]), offset_m=[0, 12])
    scenario = plot.scenario(tmp_path, 50, fault=[fault], radio={"range_m": 70})
    assert judged(scenario, tmp_path / "run").promises["honest"].holds
    assert named(tmp_path / "run")[1] == set(plot.ids[plot.gps][:4])


@pytest.mark.parametrize("disk", ["keep", "old", "empty"])
def test_wrong_receivers_stay_out_after_a_restart_while_their_marks_can_still_tell(tmp_path, disk):
    plot = Plot(6, 4, lambda z: 0.5 + 0 * z, round_s=3600, receivers=8)
    wrong = np.flatnonzero(plot.gps)[1::2]
    faults = [plot.fault("gps_error", 0, None, plot.select(wrong), offset_m=[0, 9])]
    faults += [plot.fault("crash", 30, 1, ALL, disk=disk)]
    report = judged(plot.scenario(tmp_path, 70, fault=faults), tmp_path / "run")
    assert report.promises["honest"].holds and named(tmp_path / "run")[1] == set(plot.ids[wrong])


def test_one_wrong_receiver_whose_mark_is_outrun_closes_no_ground_among_proven_ones(tmp_path):
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, round_s=3600, receivers=6)
    faults = [plot.fault("gps_error", 0, None, plot.select([0]), offset_m=[0, -14])]
    faults += [plot.fault("crash", 0, 110, plot.select([0]))]
    report = judged(plot.scenario(tmp_path, 140, fault=faults), tmp_path / "run")
    assert report.promises["honest"].holds and report.scores.usable[-1].mean() > 0.8
    assert named(tmp_path / "run")[1] == {"s0"}


def test_a_gps_stake_that_was_moved_off_its_mark_and_wiped_is_cleared_by_witnesses(tmp_path):
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, receivers=6)
    own = plot.select([0])
    faults = [plot.fault("move", 20, 5, own, by_m=[14, 9]), plot.fault("crash", 20, 5, own, disk="empty")]
    report = judged(plot.scenario(tmp_path, 70, fault=faults), tmp_path / "run")
    assert report.promises["honest"].holds and report.scores.usable[-1].all() and not named(tmp_path / "run")[1]


def test_two_receivers_of_eight_on_a_wrong_datum_leave_half_the_survey_open(tmp_path):
    plot = Plot(6, 4, lambda z: 0.5 + 0 * z, receivers=8)
    fault = plot.fault("gps_error", 0, None, plot.select(np.flatnonzero(plot.gps)[:2]), offset_m=[0, 90])
    scores = judged(plot.scenario(tmp_path, 60, fault=[fault]), tmp_path / "run").scores
    assert not scores.misleading.any()
    assert scores.usable[-1].mean() > 0.5


@pytest.mark.parametrize("is_marked", [True, False])
def test_regions_hold_the_error_of_one_receiver_of_four_that_a_bend_of_the_links_hides(monkeypatch, is_marked):
    if not is_marked:
        monkeypatch.setattr(Net, "_mark", lambda *_: None)
    net = bent_traverse(("0,0", "0,2", "7,0", "15,1"), 4.5)
    stake = net.stakes["15,1"]
    listen = stake.listen
    stake.listen = lambda t_s, frames, fixes: listen(t_s, frames, [f._replace(y=f.y - 8) for f in fixes])
    net.run(60)
    assert np.mean([net.covered(name) for name in net.places]) >= 0.9


@pytest.mark.parametrize(("wiped", "off_rounds", "is_proven"), [(False, 0, True), (True, 0, True), (False, 40, False)])
def test_a_proof_outlives_its_mark_through_a_short_restart(wiped, off_rounds, is_proven):
    sheet = DataSheet(terrain=TerrainSheet(max_speed_m_per_day=60.0))  # which outruns a mark in 36 rounds
    net = Net(grid(3), gps=("0,0", "0,2", "2,0", "2,2"), sheet=sheet).run(
        45
    )  # between two fixes, so its neighbours speak first
    net.rounds += off_rounds
    net.boot("0,0", wiped)
    has_proof = net.run(15).stakes["0,0"].anchors.station.mark_finding.is_proven
    assert is_proven or not has_proof
    progress("keeps its proof", has_proof or not is_proven)


def test_a_survey_recovers_in_time_from_a_wipe_after_the_ice_has_outrun_its_marks(tmp_path):
    plot = Plot(8, 4, lambda z: 8 + 0 * z, bound=25.0, receivers=8)
    report = judged(
        plot.scenario(tmp_path, 165, fault=[plot.fault("crash", 100, 2, ALL, disk="empty")]), tmp_path / "run"
    )
    assert report.promises["honest"].holds and report.scores.usable[152:].mean(axis=1).min() > 0.8


@MARKED_OR_NOT
def test_the_tools_say_when_the_map_rests_on_unproven_receivers(tmp_path, gps):
    judged(Plot(4, 4, lambda z: 0.5 + 0 * z).scenario(tmp_path, 25, gps=gps), run := tmp_path / "run")
    said = [CliRunner().invoke(main, [*words, str(run)]).output for words in (ROUTE, ["status"])]
    assert "Route:" in said[0] and all(("no mark has proven (5)" in each) == bool(gps) for each in said)
    briefing = CliRunner().invoke(main, ["status", str(run), "--since", "20m"]).output
    assert ("icestake mark" in briefing) == bool(gps)


def test_three_proven_receivers_open_their_ground(tmp_path):
    report = judged(Plot(7, 6, lambda z: 0.5 + 0 * z, receivers=3).scenario(tmp_path, 35), tmp_path / "run")
    assert report.holds and report.scores.usable[-1].mean() > 0.8


@pytest.mark.parametrize(("is_proven", "least", "most"), [(True, 0, 15), (False, 60, 90)])
def test_a_first_map_on_unproven_receivers_waits_until_word_could_have_crossed_the_survey(
    monkeypatch, is_proven, least, most
):
    """A sound receiver may stand 10 km away."""
    monkeypatch.setattr("tests.stake.net.BOX", (-1000.0, -1000.0, 9000.0, 9000.0))
    net = Net(grid())
    net.marks = net.marks if is_proven else {}
    for name in net.stakes.copy():
        del net.stakes[name]
        net.boot(name, wiped=True)
    assert least <= next(number for number in range(most) if net.run(1).is_open("1,1"))


def new_fleet(marks):

    net = Net(grid(3), gps=("0,0", "0,2", "2,0", "2,2"))
    true_marks, net.marks, net.needs_marks = net.marks, marks(net.marks), True
    for name in net.stakes.copy():
        del net.stakes[name]
        net.boot(name, wiped=True)
    return net, true_marks


def aged(marks):
    return {name: mark._replace(t_s=-5 * DAY_S) for name, mark in marks.items()}


@pytest.mark.parametrize("marks", [lambda _: {}, aged], ids=["none", "too old"])
def test_a_new_fleet_gives_no_place_from_receivers_that_no_mark_has_proven(marks):
    net, true_marks = new_fleet(marks)
    net.run(25)
    for name in net.places:
        net.boot(name)
    net.run(25)
    assert min(output.estimate.region[0].a for outputs in net.outputs.values() for output in outputs) > 1000
    assert ("unproven", True) in [alarm[1:] for output in net.outputs["0,0"] for alarm in output.alarms]
    for name, mark in true_marks.items():
        net.stakes[name].take_mark(mark._replace(t_s=60.0 * net.rounds))
    assert all(map(net.run(25).is_open, net.places))


@pytest.mark.parametrize("wiped", [False, True])
def test_a_new_fleet_goes_on_with_receivers_whose_proofs_have_lapsed(wiped):
    net, _ = new_fleet(dict)
    net.run(15).rounds += 3 * 1440
    for name in net.places:
        net.boot(name, wiped)
    assert all(map(net.run(50).is_open, net.places))


def test_a_faint_miss_gives_one_fixed_doubt_that_outlasts_a_restart_and_ends_with_a_better_mark():
    disk, doubts_m = MemoryDisk("a"), []
    for away_m, from_s in (1.0, 0), (1.7, 0), (2.2, 0), (2.2, 3 * 86400):
        kept, receiver = KeptMark(check := MarkCheck(MODEL, Mark(0.0, 0.0, 0.0)), disk), Receiver(MODEL)
        for t_s in range(from_s, from_s + 40_000, 600):
            reviewed(check, receiver, t_s, 1j * away_m)
        kept.update()
        doubts_m.append(check.doubt_m)
    assert doubts_m[0] == 0 and 0.5 < doubts_m[1] == doubts_m[2] == doubts_m[3]
    check.take(Mark(t_s, 0.0, 2.0))
    assert check.review(receiver) and not check.doubt_m


def test_a_receiver_waits_for_a_mark_while_its_proof_cannot_be_read(monkeypatch):
    disk, config = MemoryDisk("a"), SimpleNamespace(needs_mark=True, mark=Mark(0.0, 0.0, 0.0))
    for is_spoilt in False, True, False:
        monkeypatch.setattr(MemoryDisk, "is_spoilt", lambda *_, answer=is_spoilt: answer)
        (check := MarkCheck(MODEL, config.mark)).demand(config, is_new=False)
        KeptMark(check, disk).update()
        assert check.is_awaited == is_spoilt


@pytest.mark.parametrize("seed", [105, 109])
def test_regions_hold_an_offset_that_most_receivers_share_and_that_their_marks_barely_show(tmp_path, seed):
    plot, offset = Plot(10, 4, lambda z: 0.5 + 0 * z, receivers=8, seed=seed), 2.5 * np.exp(2.4j * seed)
    wrong = plot.select(np.flatnonzero(plot.gps)[:6])
    fault = plot.fault("gps_error", 0, None, wrong, offset_m=[offset.real, offset.imag])
    assert judged(plot.scenario(tmp_path, 60, fault=[fault]), tmp_path / "run").promises["honest"].holds
