"""Word of a block that has slipped a few metres."""

import numpy as np
import pytest

from icestake.stake.gnss.steps import Steps
from icestake.stake.integrity.slip_notice import FADED_ROUNDS, FIX_HOPS, LINK_HOPS, SlipNotice
from icestake.stake.ports import Fix
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox
from tests.stake.net import Net, grid
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

NOW_S = 6000.0


@pytest.fixture(scope="module")
def model():
    return Net(grid()).stakes["0,0"].anchors.beacons._model


def row_of(count, model):
    return [SlipNotice(address, Outbox(), model) for address in range(count)]


def held_m(row, now_s=NOW_S):
    """Once each stake of a row has told its two neighbours all that it passes on."""
    for _ in row:
        for at, notice in enumerate(row):
            outbox = notice.flood._outbox
            body = dict(wire.sections(outbox.take(outbox.waiting()[0], 250)[0])).get(wire.SLIP, b"")
            for other in {*row[max(at - 1, 0) : at + 2]} - {notice}:
                other.hear(body, NOW_S)
    return np.array([each.held_m(now_s) for each in row])


def test_a_rims_word_goes_so_many_hops_and_fades(model):
    row = row_of(12, model)
    row[0].tell_of_links(2.4, 2, NOW_S)
    assert (held_m(row)[: LINK_HOPS + 1] > 2.4).all() and not held_m(row)[LINK_HOPS + 1 :].any()
    assert 0 < held_m(row, NOW_S + 60 * FADED_ROUNDS / 2)[0] < 2.4
    assert not held_m(row, NOW_S + 60 * FADED_ROUNDS).any()


@pytest.mark.parametrize(("other", "is_held"), [(0j, False), (-2.4 + 0j, False), (30 + 0j, False), (2.8 + 0.5j, True)])
def test_a_receivers_step_counts_only_with_a_like_one_of_another(model, other, is_held):
    row = row_of(FIX_HOPS, model)
    row[0].tell_of_fixes(2.4 + 0j, NOW_S)
    row[-1].tell_of_fixes(other, NOW_S)
    assert ((held_m(row) > 2.4) == is_held).all()


@pytest.mark.parametrize(("late_rounds", "lived_rounds", "is_held"), [(5, 99, False), (20, 99, True), (20, 3, False)])
def test_a_lone_step_counts_if_an_outage_held_it_up_and_no_restart(model, late_rounds, lived_rounds, is_held):
    row = row_of(3, model)
    row[0].tell_of_fixes(2.4 + 0j, NOW_S - 60 * late_rounds)
    row[1].flood._outbox.round = lived_rounds
    assert ((held_m(row) > 2.4) == is_held).all()


@pytest.mark.parametrize("receivers", [1, 2])
def test_one_link_shows_a_slip_only_beside_two_receivers_that_have_stepped(model, receivers):
    row = row_of(3, model)
    for each in row[:receivers]:
        each.tell_of_fixes(2.4j, NOW_S)
    held_m(row)
    row[-1].tell_of_links(1.6, 1, NOW_S)
    assert [each.length_m for each in row[-1].by_links()] == pytest.approx([2.4] * (receivers - 1))


def test_sound_fixes_seldom_step_and_a_slip_shows_once_within_three(model):
    steps, found = Steps(model), []
    noise = np.random.default_rng(1).normal(0, model.sheet.gps.sigma_m, (2010, 2))
    for number, (x, y) in enumerate(noise):
        steps.take(Fix(600.0 * number, x + 2.5 * (number >= 2000), y), 0.0, model.bound_m_per_s)
        found.append(steps.pop())
    assert np.count_nonzero(found[:2000]) <= 3
    assert np.count_nonzero(found[2000:]) == 1 and abs(sum(found[2000:2003]) - 2.5) < 1.5


@pytest.mark.parametrize("wild", [0, 5])
def test_one_wild_fix_among_sound_ones_is_no_short_step(model, wild):
    steps = Steps(model)
    for number in range(12):
        steps.take(Fix(600.0 * number, 12.0 * (number == wild), 0.0), 0.0, model.bound_m_per_s)
        assert not 0 < abs(steps.pop()) < 5


def test_a_block_that_slips_with_its_receivers_is_covered_once_its_rim_is_ranged_and_none_is_blamed(tmp_path):
    plot = Plot(6, 4, lambda z: 0.5 + 0 * z, receivers=6)
    slip = plot.fault("move", 61, 0, plot.select(plot.places.real > 0), by_m=[2.5, 0])
    report = judged(plot.scenario(tmp_path, 140, fault=[slip]), tmp_path / "run")
    assert report.scores.covered[61 + 12 :].mean(axis=1).min() >= 0.9 and not report.scores.misleading.any()
    assert "gps" not in report.run.record.table("alarms")["kind"].to_pylist()
    assert report.scores.usable[-1].mean() >= 0.8
