import cmath
import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from icestake.stake.publish.lean import PRIOR, lean
from icestake.stake.publish.velocity import FORGET_ROUNDS, INDEPENDENT_ROUNDS, PLAUSIBLE, TURN, VelocityFit
from tests.stake.net import MODEL, ROUND_S

BOUND = MODEL.bound_m_per_s


def test_a_stake_learns_its_velocity_from_its_own_positions_and_follows_a_change():
    pace, place, t_s = VelocityFit(MODEL), 500_000 + 6_000_000j, 0.0
    for velocity in (0.8j * BOUND, 0.5 * BOUND):
        for _ in range(1000):
            t_s, place = t_s + 10 * ROUND_S, place + 10 * ROUND_S * velocity
            pace.take(t_s, place, 0.25)
        assert abs(pace.velocity(0j, BOUND**2)[0] - velocity) < 0.1 * BOUND


def test_without_evidence_a_region_stays_put_and_grows_at_the_bound():
    velocity, growth = VelocityFit(MODEL).velocity(0.3 * BOUND + 0j, BOUND**2)
    assert velocity == 0 and growth >= BOUND


def test_a_reset_forgets_a_jump_between_modes():
    pace = VelocityFit(MODEL)
    for i in range(200):
        if i == 100:
            pace.reset()
        pace.take(i * ROUND_S, 80.0 * (i >= 100) + 0j, 0.25)
    assert pace.velocity(0j, BOUND**2)[0] == pytest.approx(0, abs=1e-3 * BOUND)


@given(st.floats(0, 3), st.floats(0, math.tau), st.floats(1e-3, 2), st.floats(0, 1))
def test_growth_covers_any_surge_or_halt_along_the_flow(speed, heading, sigma, next_speed):
    velocity, growth = VelocityFit(MODEL).velocity(cmath.rect(speed * BOUND, heading), (sigma * BOUND) ** 2)
    assert abs(velocity) <= BOUND * (1 + 1e-9) and BOUND / 10 <= growth <= 2 * BOUND * (1 + 1e-9)
    assert abs(cmath.rect(next_speed * BOUND, heading) - velocity) <= growth * (1 + 1e-9)


def followed(speed, variance):
    """A stake that has seen itself move north."""
    fit = VelocityFit(MODEL)
    for number in range(300):
        fit.take(10 * ROUND_S * number, 10j * ROUND_S * number * speed * BOUND, variance)
    return fit


@given(st.floats(0, 1), st.floats(1e-4, 10), st.floats(0, math.tau), st.floats(1e-3, 2), st.floats(0, 1))
def test_growth_covers_the_stakes_own_ice_whatever_the_receivers_do(speed, variance, heading, sigma, next_speed):
    fit = followed(speed, variance)
    estimate, growth = fit.velocity(cmath.rect(0.7 * BOUND, heading), (sigma * BOUND) ** 2)
    velocity, silent_growth = fit.for_silence(estimate) if estimate else (estimate, growth)
    assert silent_growth <= min(growth, BOUND) * (1 + 1e-9)
    assert abs(1j * next_speed * BOUND - estimate) <= growth * (1 + 1e-9)
    assert abs(1j * next_speed * BOUND - velocity) <= silent_growth * (1 + 1e-9)


def test_a_heading_from_the_receivers_alone_rules_out_no_other():
    fit = VelocityFit(MODEL)
    estimate, growth = fit.velocity(0.7 * BOUND + 0j, (0.01 * BOUND) ** 2)
    assert growth == pytest.approx(1.7 * BOUND) and fit.for_silence(estimate) == (0, BOUND)


def test_a_stake_that_has_seen_its_own_heading_is_carried_along_it_and_grows_slower():
    fit = followed(0.5, 1e-3)
    velocity, growth = fit.for_silence(fit.velocity(0j, BOUND**2)[0])
    assert velocity == pytest.approx(0.5j * BOUND, rel=0.1) and growth < 0.6 * BOUND


@given(st.floats(0.01, 1), st.floats(0.01, 0.45), st.floats(-1, 1), st.floats(0, 1))
def test_in_silence_a_region_on_a_known_heading_grows_no_faster_and_still_covers_its_error(
    speed, doubt, veer, next_speed
):
    fit, sigma, step_s = VelocityFit(MODEL), doubt * speed * BOUND, 8 * ROUND_S
    kept = 1 - 1 / FORGET_ROUNDS
    variance = (sigma * step_s) ** 2 * kept * 8 / (kept + 8) / INDEPENDENT_ROUNDS  # the velocity's is then `sigma`
    for number in range(2):
        fit.take(number * step_s, 1j * speed * BOUND * number * step_s, variance)
    estimate, growth = fit.velocity(0j, 1e6 * BOUND**2)
    velocity, silent_growth = fit.for_silence(estimate)
    assert silent_growth <= growth * (1 + 1e-9) and abs(velocity) <= abs(estimate) + PLAUSIBLE * sigma * (1 + 1e-9)
    truth = cmath.rect(next_speed * BOUND, math.pi / 2 + veer * TURN * doubt)
    assert abs(truth - velocity) <= silent_growth * 1.000001 and abs(truth - estimate) <= growth * 1.000001
    assert silent_growth < BOUND if doubt <= 0.3 else silent_growth <= BOUND * 1.000001


@pytest.mark.parametrize(("variance", "turn"), [(1.0, 0.0), (1.0, 1.0), (3.0, 0.0), (0.3, 0.5)])
def test_a_lean_saves_no_more_than_the_fastest_ice_leaves_in_nine_cases_of_ten(variance, turn):
    """The stake's track shows half the bound, in units of which its deviation is a third of `variance`'s root."""
    rng, sigma, slack_m, left_m, run_m = np.random.default_rng(1), math.sqrt(variance) / 3, 1.15, 1.5, 4.0
    moved_m, saved_m = lean(0.5 + 0j, sigma**2, cmath.rect(0.5, turn), 1.0, slack_m, left_m)
    assert 0 <= saved_m <= moved_m <= slack_m and (saved_m > 0 or turn or variance > 1)
    share = 1 / (1 + (sigma / PRIOR) ** 2)
    true = 0.5 * share + sigma * math.sqrt(share) * (rng.normal(size=(4000, 2)) @ [1, 1j])
    error = 0.8 * (rng.normal(size=(4000, 2)) @ [1, 1j])
    missed_m = abs(run_m * true / abs(true) + error - cmath.rect(moved_m, turn))
    assert np.mean(missed_m <= run_m + left_m - saved_m) > 0.9


def test_a_track_that_points_away_from_the_velocity_earns_no_lean():
    assert lean(-0.5 + 0j, 0.1, 0.5 + 0j, 1.0, 1.15, 1.5) == (0, 0) == lean(0j, 0.1, 0.5 + 0j, 1.0, 1.15, 1.5)
