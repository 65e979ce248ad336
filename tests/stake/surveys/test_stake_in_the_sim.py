"""Real stakes under the sim engine, judged by the check: unusual surveys, repeats, and what the particles add."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from icestake.cores import forked_map
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.ports import address
from icestake.stake.radio.neighbours import tag_of
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario
from tests.draws import progress
from tests.stake.net import CORNERS, grid
from tests.world.support import DEFAULTS, PERFECT, fault, make

SQUARE = [{"x": z.real, "y": z.imag, "gps": int(name in CORNERS)} for name, z in grid().items()]
SMALL_FRAMES = {"max_frame_bytes": 64}
LATE = {"jitter_s": 30}
SMALL_BUDGET = {"budget_bytes_per_hour": 900}


def judged(scenario, out, without=()):
    run_sim(scenario, out, 1, frozenset(without))
    return check_runs(out, central=False)


def run(folder, stakes, rounds, **keys):
    scenario = make(folder, stakes, DEFAULTS, duration_s=rounds * keys.get("round_s", 60), **keys)
    report = judged(scenario, folder / "run")
    assert report.holds, report.text()
    return report


def estimates(folder):
    return pq.read_table(folder / "run" / "estimates").sort_by([("t_s", "ascending"), ("stake", "ascending")])


@pytest.mark.parametrize(
    ("rounds", "keys"),
    [
        pytest.param(90, {"radio": SMALL_FRAMES}, id="small frames"),
        pytest.param(300, {"radio": SMALL_BUDGET}, id="small budget"),
        pytest.param(600, {"radio": SMALL_FRAMES | SMALL_BUDGET}, id="small frames and budget"),
        pytest.param(200, {"radio": {"max_frame_bytes": 100, "budget_bytes_per_hour": 1800}}, id="modest radio"),
        pytest.param(40, {"radio": {"max_frame_bytes": 1500, "budget_bytes_per_hour": 10**6}}, id="large radio"),
        pytest.param(40, {"radio": {"frame_overhead_bytes": 0}, "ranging": {"exchange_bytes": 0}}, id="free ranging"),
        pytest.param(40, {"radio": {"clock_error_s": 300}}, id="clocks five rounds apart"),
        pytest.param(60, {"radio": {"jitter_s": 200}}, id="frames three rounds late"),
        pytest.param(300, {"round_s": 7.3}, id="short odd round"),
        pytest.param(40, {"round_s": 1001}, id="long odd round"),
        pytest.param(40, {"round_s": 86400, "terrain": {"max_speed_m_per_day": 0.1}}, id="a round a day"),
        pytest.param(40, {"ranging": PERFECT["ranging"], "gps": PERFECT["gps"]}, id="no noise"),
        pytest.param(40, {"terrain": {"max_speed_m_per_day": 0, "altimeter_sigma_m": 0}}, id="no speed"),
        pytest.param(40, {"gps": {"interval_s": 1}}, id="a fix a second"),
        pytest.param(90, {"gps": {"interval_s": 3600}}, id="a fix an hour"),
    ],
)
def test_an_unusual_data_sheet_still_maps_the_survey(tmp_path, rounds, keys):
    report = run(tmp_path, SQUARE, rounds, **keys)
    progress("maps", report.series["open_share"][-1] >= 0.85, report.series["open_share"][-1])


def test_a_lone_stake_with_gps_does_not_believe_its_receiver(tmp_path):
    """It cannot tell its first life from one after the loss of a disk that held the receiver's conviction."""
    scores = run(tmp_path, [{"gps": 1}], 30).scores
    assert scores.covered.all() and not scores.usable.any()


@pytest.mark.parametrize("planted_s", [1000, 2000, 3000])
def test_stakes_planted_late_in_the_first_hour_map_the_survey_within_25_rounds(tmp_path, planted_s):
    stakes = [stake | {"planted_s": planted_s} for stake in SQUARE]
    report = run(tmp_path, stakes, planted_s // 60 + 25)
    assert not report.scores.misleading.any()
    assert np.nanmax(report.series["open_share"]) >= 0.85


def test_a_receiver_that_no_other_can_check_places_nobody(tmp_path):
    scores = run(tmp_path, [{"gps": 1}, {"x": 50}], 30).scores
    assert scores.covered.all() and not scores.usable[-1].any()


def test_a_stake_beside_two_gps_stakes_covers_its_rings(tmp_path):
    scores = run(tmp_path, [{"gps": 1}, {"x": 50}, {"gps": 1, "y": 50}, {"x": 50, "y": 50}], 40).scores
    assert scores.covered.all() and scores.usable[-1, 0]
    assert 50 < scores.reach_m[-1, 1] < 150


@pytest.mark.parametrize("count", [1, 2, len(SQUARE)])
def test_without_gps_nobody_claims_a_position(tmp_path, count):
    scores = run(tmp_path, [stake | {"gps": 0} for stake in SQUARE[:count]], 40).scores
    assert scores.covered.all() and scores.reach_m.min() > 1000


@pytest.mark.parametrize("gps", [1, 2])
def test_too_few_gps_stakes_leave_the_rest_covered_and_unusable(tmp_path, gps):
    with_gps = (0, 3)[:gps]  # along one edge, so most stakes are far from their mirror images
    scores = run(tmp_path, [stake | {"gps": int(n in with_gps)} for n, stake in enumerate(SQUARE)], 60).scores
    assert scores.covered.all() and not scores.usable[:, 4:].any()


@pytest.mark.parametrize(("spacing_m", "range_m"), [(20, 90), (10, 90), (42, 1000)])
def test_gps_stakes_in_a_crowd_are_heard(tmp_path, spacing_m, range_m):
    corners = {"0,0", "0,7", "7,0", "7,7"}
    stakes = [{"x": z.real, "y": z.imag, "gps": int(name in corners)} for name, z in grid(8, spacing_m).items()]
    assert run(tmp_path, stakes, 50, radio={"range_m": range_m}).series["open_share"][-1] >= 0.85


def test_with_no_budget_stakes_keep_silent(tmp_path):
    assert run(tmp_path, SQUARE, 10, radio={"budget_bytes_per_hour": 0}).measures["bytes_sent"] == 0


def test_stakes_in_one_hole_are_placed_like_the_rest(tmp_path):
    twins = [SQUARE[5], SQUARE[5], SQUARE[0], SQUARE[15] | {"gps": 0}, SQUARE[10] | {"z": 3}]
    assert run(tmp_path, SQUARE + twins, 50).series["open_share"][-1] >= 0.85


def test_a_whole_survey_in_one_hole_stays_honest(tmp_path):
    scores = run(tmp_path, [{"gps": int(n < 3)} for n in range(20)], 40).scores
    assert scores.covered.mean() > 0.98 and not scores.misleading.any()
    assert scores.covered.all()


def test_stakes_in_a_straight_line_stay_honest(tmp_path):
    assert run(tmp_path, [{"x": 25 * n, "gps": int(n % 6 == 0)} for n in range(19)], 60).scores.covered[-1].all()


@pytest.mark.parametrize("other", [6, 7, 0], ids=["neighbours", "two hops apart", "a GPS stake"])
def test_two_stakes_with_one_short_tag_mislead_nobody(tmp_path, other):
    twin = next(f"t{n}" for n in range(10**6) if tag_of(address(f"t{n}")) == tag_of(address(f"s{other}")))
    stakes = [stake | {"id": twin} if n == 5 else stake for n, stake in enumerate(SQUARE)]
    assert run(tmp_path, stakes, 50).series["open_share"][-1] >= 0.85


@pytest.mark.parametrize(
    "keys",
    [
        {},
        {"radio": SMALL_FRAMES},
        {"radio": {"jitter_s": 300}},
        {"fault": [fault("crash", 600, 0, 5, 6)]},
        {"radio": LATE, "fault": [fault("clock", 600, 3000, 1, 5, 6, step_s=86400), fault("crash", 600, 30, 1, 5, 6)]},
        {"radio": LATE, "fault": [fault("clock", t_s, 120, *range(12), step_s=86400) for t_s in range(300, 2300, 240)]},
    ],
    ids=["plain", "fragments", "late frames", "restart", "election", "steps"],
)
def test_every_frame_delivered_twice_gives_the_same_estimates(tmp_path, keys):
    for share in (0, 1):
        run(tmp_path / str(share), SQUARE, 40, **keys | {"radio": keys.get("radio", {}) | {"duplicate": share}})
    assert estimates(tmp_path / "0").equals(estimates(tmp_path / "1"))


def test_every_row_of_a_readings_file_twice_gives_the_same_estimates(tmp_path):
    rng, places = np.random.default_rng(1), list(grid().values())
    links = [(a, b) for a in range(len(places)) for b in range(a) if abs(places[a] - places[b]) < 90]
    rows = [
        f"{t_s},s{a},s{b},{abs(places[a] - places[b]) + rng.normal(0, 0.2):.2f}\n"
        for t_s in (0, 900, 1800)
        for a, b in links
    ]
    for copies in (1, 2):
        folder = tmp_path / str(copies)
        folder.mkdir()
        (folder / "readings.csv").write_text("t_s,a,b,range_m\n" + "".join(rows * copies))
        report = run(folder, SQUARE, 60, readings="readings.csv", terrain={"max_speed_m_per_day": 100})
        assert report.series["open_share"][-1] >= 0.85
    assert estimates(tmp_path / "1").equals(estimates(tmp_path / "2"))


def test_the_neighbours_particles_sharpen_both_error_and_reach(tmp_path):
    """One layout's median error is a single draw of what its stakes share, so three are summed as well."""

    def both_ways(seed):
        scenario = load_scenario(survey(Layout(400, gps=4, seed=seed), rounds=60).write(tmp_path / str(seed)))
        reports = (judged(scenario, tmp_path / f"run{seed}-{len(off)}", off) for off in ((), ("particles",)))
        return [[each.series[f"median_{name}_m"][-10:].mean() for name in ("error", "reach")] for each in reports]

    sharp, blunt = medians = np.array([*forked_map(both_ways, (11, 12, 13), 3)]).swapaxes(0, 1)
    assert (blunt[0] > 1.1 * sharp[0]).all() and (blunt.sum(axis=0) > 1.1 * sharp.sum(axis=0)).all(), medians
    assert (blunt[:, 1] > 1.1 * sharp[:, 1]).all(), medians


def test_an_nlos_path_to_a_corner_gps_stake_misleads_nobody(tmp_path):
    """In this layout a GPS stake at a tip has three links, and one is 9 m too long."""
    report = judged(load_scenario(survey(Layout(1000, 6, seed=81), 20).write(tmp_path)), tmp_path / "run")
    assert report.holds and not report.scores.misleading.any(), report.text()


def test_a_crowds_backbone_refills_half_the_crowd_before_it_loses_its_own_disks(tmp_path):
    """Each of the 16 stakes that all the others range to has 125 disks to refill, from the first hour's lean budget."""
    places = np.random.default_rng(1).uniform(0, 60, (250, 2)).tolist()
    stakes = [{"id": f"c{i}", "x": x, "y": y, "gps": int(i < 4)} for i, (x, y) in enumerate(places)]
    wipes = [
        {"kind": "crash", "start_s": start_s, "duration_s": 90, "disk": "empty", "select": {"ids": ids}}
        for start_s, ids in (
            (1807, [each["id"] for each in stakes[::2]]),
            (5311, [each["id"] for each in stakes[1::2]]),
        )
    ]
    scenario = make(tmp_path, stakes, DEFAULTS, duration_s=6000, radio={"outage_share": 0}, fault=wipes)
    report = judged(scenario, tmp_path / "run")
    assert report.promises["durable"].holds, report.text()
