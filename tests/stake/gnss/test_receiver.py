import math
import random
from dataclasses import replace

import pytest

from icestake.stake.gnss.receiver import Receiver
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, Fix, TerrainSheet
from tests.stake.net import BOX, MODEL, ROUND_S, SHEET

INTERVAL_S = SHEET.gps.interval_s
BOUND = MODEL.bound_m_per_s


def followed(path, fixes, seed):
    """The track after each fix, with its error."""
    rng, receiver, out = random.Random(seed), Receiver(MODEL), []
    for t_s in (INTERVAL_S * i for i in range(fixes)):
        true = path(t_s)
        receiver.take(Fix(t_s, rng.gauss(true.real, SHEET.gps.sigma_m), rng.gauss(true.imag, SHEET.gps.sigma_m)))
        track = receiver.track(t_s)
        out.append((track, abs(track.position - true)))
    return out


def share_within(sigmas, runs):
    inside = [error_m <= sigmas * track.noise_m for run in runs for track, error_m in run]
    return sum(inside) / len(inside)


@pytest.mark.parametrize("velocity", [0j, 0.6j * BOUND, BOUND])
def test_a_steady_track_beats_one_fix_and_knows_its_error(velocity):
    runs = [followed(lambda t_s: velocity * t_s, 150, seed) for seed in range(30)]
    assert share_within(2.45, runs) > 0.9
    assert sum(run[-1][1] ** 2 for run in runs) / len(runs) < 2 * (0.5 * SHEET.gps.sigma_m) ** 2
    assert sum(abs(run[-1][0].velocity - velocity) for run in runs) / len(runs) < 0.2 * BOUND


def test_a_surge_is_followed():
    runs = [followed(lambda t_s: BOUND * max(t_s - DAY_S, 0.0), 288, seed) for seed in range(30)]
    assert max(error_m for run in runs for _, error_m in run[144:]) < 2.0
    assert sum(abs(run[-1][0].velocity - BOUND) for run in runs) / len(runs) < 0.2 * BOUND


def test_a_track_widens_without_fixes():
    receiver = Receiver(MODEL)
    for i in range(20):
        receiver.take(Fix(INTERVAL_S * i, 0.0, 0.0))
    noises_m = [receiver.track(20 * INTERVAL_S + 3600.0 * hours).noise_m for hours in range(48)]
    assert noises_m == sorted(set(noises_m))


def test_repeated_late_and_non_finite_fixes_change_nothing():
    receiver = Receiver(MODEL)
    for fix in (Fix(0.0, 1.0, 2.0), Fix(600.0, 1.5, 2.5)):
        receiver.take(fix)
    before = receiver.track(900.0)
    for fix in (Fix(600.0, 1.5, 2.5), Fix(0.0, 9.0, 9.0), Fix(700.0, math.nan, 0.0), Fix(math.nan, 0.0, 0.0)):
        receiver.take(fix)
    assert receiver.track(900.0) == before


def test_a_surge_that_a_storm_hid_does_not_pass_for_the_speed_after_it():
    """Two hours of fixes, six of silence in which the ice runs at twice its speed for four, and then two more."""
    model = model_of(replace(SHEET, terrain=TerrainSheet(max_speed_m_per_day=25.0)), BOX, ROUND_S)
    speed, rng, speeds = 12.0 / DAY_S, random.Random(1), []
    for _ in range(200):
        receiver = Receiver(model)
        for t_s in (INTERVAL_S * i for i in range(62) if not 12 <= i < 48):
            true_m = speed * (t_s + 4 * 3600.0 * (t_s > 6 * 3600.0))
            receiver.take(Fix(t_s, rng.gauss(true_m, SHEET.gps.sigma_m), rng.gauss(0.0, SHEET.gps.sigma_m)))
        speeds.append(receiver.track(t_s).velocity.real)
    assert 0.85 < sum(speeds) / len(speeds) / speed < 1.15


@pytest.mark.parametrize(("moved_m", "resumed"), [(0.0, True), (20.0, False)])
def test_an_earlier_lifes_track_is_taken_back_even_late_unless_the_stake_has_moved(moved_m, resumed):
    earlier = followed(lambda t_s: 0j, 50, 1)[-1][0]
    receiver = Receiver(MODEL)
    for i in range(1, 4):
        receiver.take(Fix(earlier.t_s + i * INTERVAL_S, moved_m, 0.1 * i))
    receiver.resume(earlier, 3.7)
    track = receiver.track(receiver.fixed_s)
    assert abs(track.position - moved_m) < 0.5 and (track.noise_m < 0.2) == resumed
