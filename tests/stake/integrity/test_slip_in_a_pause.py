"""Half a survey slips 2.5 m while both banks of the gap are paused."""

import pytest
import shapely

import icestake
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

GAP = shapely.LineString([(0, -99), (0, 99)])
PAUSED, RESUMED, ROUNDS = 60, 90, 110


@pytest.fixture(scope="module")
def slipped(tmp_path_factory):
    """The record's folder and its report. Ranging returns 8 rounds late, so that no early reading is left to luck."""
    folder, plot = tmp_path_factory.mktemp("slipped"), Plot(6, 4, lambda z: 0.5 + 0 * z, receivers=6)
    banks = plot.select(abs(plot.places.real) < 90)
    faults = [
        plot.fault("pause", PAUSED, RESUMED - PAUSED, banks),
        plot.fault("move", PAUSED + 1, 0, plot.select(plot.places.real > 0), by_m=[2.5, 0]),
        plot.fault("ranging_outage", RESUMED, 8, banks),
    ]
    return folder / "run", judged(plot.scenario(folder, ROUNDS, fault=faults, power={}), folder / "run")


def test_regions_hold_a_slip_of_a_few_metres_once_its_stakes_run_again(slipped):
    scores = slipped[1].scores
    coverage = scores.covered.mean(axis=1)
    assert coverage[:PAUSED].min() >= 0.9 and not scores.misleading.any()
    assert coverage[RESUMED + 10 :].min() >= 0.9


def test_a_gap_that_opened_in_a_pause_stays_closed_until_its_links_are_read(slipped):
    run = icestake.open_run(slipped[0])

    def clear_m(number):
        return run.at(60 * number).zones["clear"].intersection(GAP).length

    assert clear_m(PAUSED - 1) > 100 and not clear_m(RESUMED - 2) and not clear_m(ROUNDS - 1)
    assert not any(map(clear_m, range(RESUMED, ROUNDS)))
