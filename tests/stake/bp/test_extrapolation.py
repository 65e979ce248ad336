"""Tie points lead a mesh that drifts, and no other."""

import cmath

import pytest

from icestake.stake.bp.extrapolation import STALE_ROUNDS, Extrapolation


def leads(places):
    lead = Extrapolation()
    return [lead.after(place) for place in places]


def test_a_steady_drift_is_led_by_as_much_as_a_tie_point_will_age():
    assert leads(0.03j * k for k in range(20))[-1] == pytest.approx(STALE_ROUNDS * 0.03j)


def test_a_jump_or_a_quick_ringing_is_not_led():
    assert not any(leads([0j] * 15 + [3 + 0j] * 15))
    assert leads(0.2 * cmath.cos(k * cmath.pi / 6) for k in range(40)) == pytest.approx([0] * 40, abs=1e-9)
