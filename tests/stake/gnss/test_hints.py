"""Offsets that several receivers share, and that whole baselines are too vague to show."""

import numpy as np
import pytest

from icestake.stake.core.particles import sigma_code
from icestake.stake.gnss import raim
from icestake.stake.gnss.beacons import TIE_POINT, TIED, Beacons
from icestake.stake.gnss.hints import RECORD, Hints
from icestake.stake.gnss.receiver import Receiver, Track
from icestake.stake.gnss.witnesses import Fellows, Witnesses
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, Fix
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

PLACES = np.array([0, 300, 80 + 250j, 420 + 310j, -200 + 90j, 150 - 280j])
FIGURE = raim.Figure(PLACES, np.full(6, 0.5), np.zeros(6, complex))
MODEL = model_of(DataSheet(), (-500.0, -500.0, 500.0, 500.0), 60.0)


def first_of_six(fixes, outbox):
    own, *others = stakes = [Beacons(number + 1, Outbox() if number else outbox, MODEL) for number in range(6)]
    for beacons, fix in zip(stakes, fixes, strict=True):
        beacons.begin_round(60.0)
        beacons.announce(Track(60.0, fix, 0j, 0.3, 0.0))
    for beacons in others:
        own.hear(beacons.held[beacons.own_tag].record(), 600.0)
    return own


def hints_on_air(fixes, tie_points, baseline_m2):
    """What the first of six GPS stakes says, whose baselines give `PLACES`."""
    outbox, receiver = Outbox(), Receiver(MODEL)
    own = first_of_six(fixes, outbox)
    own.clouds[:, TIE_POINT, 0], own.table[:, TIED] = tie_points, 0.2
    receiver.take(Fix(60.0, fixes[0].real, fixes[0].imag))
    fellows = Fellows([1, 2, 3, 4, 5], FIGURE._replace(v=np.full(6, baseline_m2)), 0.1)
    Hints(own, outbox, MODEL).review(receiver, Witnesses(own, MODEL, 60.0, 0.0), fellows)
    return [item for item in outbox.waiting()[0] if item.kind == wire.HINT]


def with_a_small_offset(folder, seed, rounds=45, wrong_rounds=None):
    plot = Plot(10, 4, lambda z: 0.5 + 0 * z, receivers=8, seed=seed)
    fault = plot.fault("gps_error", 0, wrong_rounds, plot.select(np.flatnonzero(plot.gps)[:6]), offset_m=[0, 4.5])
    return judged(plot.scenario(folder, rounds, fault=[fault]), folder / "run")


@pytest.mark.parametrize("seed", range(1, 5))
def test_regions_hold_when_most_receivers_share_an_offset_of_a_few_metres(tmp_path, seed):
    report = with_a_small_offset(tmp_path, seed)
    assert not report.scores.misleading.any()
    assert report.scores.covered.mean(axis=1).min() >= 0.9
    assert "gps" in report.run.record.table("alarms")["kind"].to_pylist()


@pytest.mark.parametrize("hand", [np.asarray, np.conj])
def test_a_split_finds_the_offset_between_two_groups_in_either_hand(hand):
    split = raim.split(FIGURE, hand(PLACES + 5j * (np.arange(6) < 3)) * np.exp(2j) + 1000, 1e-3)
    assert split.offset_m == pytest.approx(5, abs=0.1)
    assert split.left < 0.1 and split.explained > split.by_one


def test_the_mesh_hints_at_an_offset_only_where_baselines_are_too_vague_to_deny_it():
    parted = PLACES + 8j * (np.arange(6) < 3)
    assert hints_on_air(parted, PLACES, baseline_m2=900.0)
    assert not hints_on_air(PLACES, PLACES, baseline_m2=900.0)
    assert not hints_on_air(PLACES, parted, baseline_m2=0.5)


@pytest.mark.parametrize(("are_weak", "is_seconded"), [([0], True), ([1], False), ([1, 1], True)])
def test_one_weak_hint_seconds_no_other_but_regions_hold_what_both_show(are_weak, is_seconded):
    hints = Hints(first_of_six(PLACES, Outbox()), Outbox(), MODEL)
    for tag, is_weak in enumerate([0, *are_weak], 1):
        hints.hear(RECORD.pack(tag, 1, sigma_code(8.0 if tag == 2 else 4.0), is_weak))
    assert bool(hints.seconded_m) == is_seconded
    assert hints.paired_m == pytest.approx(4.0, rel=0.05)


def test_one_wrong_receiver_explains_its_misfit_better_than_any_split():
    split = raim.split(FIGURE, PLACES + 6 * (np.arange(6) == 2), 1e-3)
    assert split.by_one > 1.2 * split.explained
