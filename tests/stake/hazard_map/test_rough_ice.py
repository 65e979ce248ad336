"""One stake with twelve links, through two months of daily means."""

from types import SimpleNamespace

import numpy as np
import pytest

from icestake.stake.core.alarms import Alarms
from icestake.stake.integrity.gaps import cracks, history
from icestake.stake.integrity.gaps.cracks import CrackWatch
from icestake.stake.integrity.gaps.opening import uneven
from icestake.stake.ports import DAY_S, Reading
from icestake.storage.memory import MemoryDisk
from tests.stake.hazard_map.test_both_ends import BESIDE_A_CRACK, MODEL, OWN, suspicions
from tests.stake.hazard_map.test_cracks import HOUR_S, Glacier

RING = np.exp(1j * np.pi * np.arange(12) / 6) * np.tile([48, 83], 6)
CELL_M, SEEDS = MODEL.range_m / 4, range(20)


def raises(m_per_day, seed, is_warned):
    return bool(watched(m_per_day, seed, is_warned)[0].standing)


def watched(m_per_day, seed, is_warned=False, ice_m_per_day=0.0):
    """`m_per_day` gives the speed along x, from x in metres. An imaginary part is along y."""
    rng, alarms = np.random.default_rng(seed), Alarms()
    places = RING * np.exp(1j * rng.uniform(0, 7)) + rng.uniform(-4, 4, (12, 2)) @ (1, 1j)
    offsets = dict(enumerate(places / CELL_M))
    neighbours = SimpleNamespace(address=OWN, peers=dict.fromkeys(offsets), round=9, plausible=bool, crowded=False)
    watch = CrackWatch(neighbours, suspicions(), alarms, MemoryDisk("s"), MODEL)
    for day in range(60):
        ranges_m = np.abs(places + m_per_day(places.real) * day) + rng.normal(0, 0.2 / 12**0.5, 12)
        now_s = (day + 0.5) * DAY_S
        watch.take([Reading(OWN, peer, day * DAY_S, m, "", 12, 39600, 39600) for peer, m in enumerate(ranges_m)], now_s)
        if is_warned:
            watch.hear(now_s, BESIDE_A_CRACK)
        watch.look(now_s, offsets, ice_m_per_day / DAY_S)
    return alarms, watch, offsets


def test_the_edge_of_a_band_of_stretching_ice_is_seldom_a_crack():
    assert sum(raises(lambda x: 0.001 * np.maximum(x - 10, 0), seed, False) for seed in SEEDS) <= 2


def test_an_alarm_does_not_spread_through_evenly_stretching_ice():
    assert not any(raises(lambda x: 0.0006 * x, seed, True) for seed in SEEDS)


@pytest.mark.parametrize("is_warned", [False, True])
def test_a_crack_of_the_same_rate_is_still_found(is_warned):
    assert sum(raises(lambda x: 0.07 * (x > 20), seed, is_warned) for seed in SEEDS) >= 19


@pytest.mark.parametrize(("width_m", "ice_m_per_day"), [(1, 0), (2, 2)])
def test_a_crack_that_is_too_slow_for_an_alarm_is_barred_once_it_is_wide(width_m, ice_m_per_day):
    seen = (watched(lambda x: width_m / 60 * (x > 20), seed, False, ice_m_per_day) for seed in SEEDS)
    assert sum(bool(alarms.standing or watch.slipped) for alarms, watch, _ in seen) >= 19


@pytest.mark.parametrize("m_per_day", [lambda x: 0.0003 * np.maximum(x - 10, 0), lambda x: 0.0003 * x])
def test_sound_ice_that_stretches_as_far_is_seldom_barred(m_per_day):
    assert sum(bool(watched(m_per_day, seed)[1].slipped) for seed in SEEDS) <= 2


def slow_gap(x, slip, roughness):
    """It is 2 m wide after two months, in flow that curves by so many metres in that time."""
    return ((2 + 2j * slip) * (x > 20) + roughness * (x / 60) ** 2) / 60


@pytest.mark.parametrize(("slip", "roughness"), [(0, 1.5), (0, 2j), (4, 0), (-4, 1.5)])
def test_a_slow_gap_of_2_m_is_not_ruled_out_though_rough_ice_or_slip_hides_its_line(slip, roughness):
    for seed in SEEDS:
        _, watch, offsets = watched(lambda x: slow_gap(x, slip, roughness), seed, False, 3.0)
        assert any(offset.real * CELL_M > 20 for offset in watch.unexplained(offsets))


@pytest.mark.parametrize(("strain", "is_doubted"), [(-0.2, False), (0.4j, False), (0.2, True), (0.02, True)])
def test_an_even_strain_of_any_size_rules_a_gap_out_unless_it_gains_room(strain, is_doubted):
    """Gaps side by side would stretch the links just so."""
    links = RING + strain * RING.real
    changes_m = np.abs(links) - np.abs(RING)
    assert uneven(links / CELL_M, np.abs(links), changes_m, np.ones(len(RING)), cracks.GROWN_M).any() == is_doubted


def test_a_slow_gap_of_70_cm_is_not_ruled_out_but_still_ice_is():
    for seed in SEEDS[:8]:
        _, watch, offsets = watched(lambda x: 0.7 / 60 * (x > 20), seed, False, 3.0)
        assert any(offset.real * CELL_M > 20 for offset in watch.unexplained(offsets))
        _, watch, offsets = watched(lambda x: 0 * x, seed, False, 3.0)
        assert not watch.unexplained(offsets)


def test_a_handheld_does_not_show_a_slow_slipping_gap_that_raises_no_alarm(tmp_path, monkeypatch):
    """It opens by 2 m and slips by 4. With nothing counting as fast, a day stands for the months that it takes."""
    monkeypatch.setattr(cracks, "LEAST_M_PER_S", 1.0)
    monkeypatch.setattr(history, "step_between", lambda *_: None)
    growth = [{"at_s": 22 * HOUR_S, "opening_m": 2, "slip_m": 4}]
    crevasse = [{"line": [[187, -900], [187, 1100]], "start_s": 3 * HOUR_S, "growth": growth}]
    glacier = Glacier(tmp_path, 25, [], on_h=22, columns=6, round_s=300, crevasse=crevasse)
    assert not glacier.raised
    glacier.assert_barred_from(22)
