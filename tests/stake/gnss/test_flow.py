"""The ice's velocity, from several receivers' tracks."""

import numpy as np
import pytest

from icestake.stake.gnss.beacons import SPEED_SIGMA, VX, VY
from icestake.stake.gnss.kriging import correct
from icestake.stake.gnss.receiver import SPEED_PRIOR, Receiver
from icestake.stake.ports import Fix
from tests.stake.gnss.test_kriging import FIVE, anchors_at
from tests.stake.net import MODEL

BOUND = MODEL.bound_m_per_s


def flow_at(tracks):
    table, clouds, own, shift = anchors_at(lambda z: z, FIVE, 200 + 200j)
    for row, (velocity, sigma) in zip(table, tracks, strict=False):
        row[[VX, VY, SPEED_SIGMA]] = velocity.real, velocity.imag, sigma
    return correct(table, clouds, own, 0.0, BOUND, 0.0, 0.0, shift)[3:5]


def test_young_tracks_are_each_too_slow_but_together_are_not():
    receiver, velocity = Receiver(MODEL), 0.5 * BOUND * np.exp(1j)
    for t_s in range(0, 30_000, 600):
        receiver.take(Fix(t_s, (velocity * t_s).real, (velocity * t_s).imag))
    track = receiver.track(receiver.fixed_s)
    found, variance = flow_at([(track.velocity, track.speed_sigma)] * 5)
    assert abs(track.velocity) < 0.85 * abs(velocity)
    assert abs(found - velocity) < 0.35 * abs(track.velocity - velocity) and variance < 0.35 * track.speed_sigma**2


def test_a_track_that_has_learnt_nothing_is_not_heard():
    sure, lost = (0.5 * BOUND + 0j, 0.01 * BOUND), (-1j * BOUND, SPEED_PRIOR * BOUND)
    assert flow_at([lost, sure, sure, sure, sure])[0] == pytest.approx(sure[0], rel=0.05)
    assert flow_at([lost] * 5) == pytest.approx((0, (SPEED_PRIOR * BOUND) ** 2))
