import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from icestake.stake.core import particles
from icestake.stake.core.particles import CLOUD_BYTES, SIGMA_OF_CODE, draws, new_clouds
from tests.stake.net import BOX, MODEL

identities = st.integers(0, 2**49)  # a link's is the sum of two addresses
places = st.builds(complex, st.floats(BOX[0], BOX[2]), st.floats(BOX[1], BOX[3]))


def packed(cloud, dither):
    data = np.zeros(CLOUD_BYTES, np.uint8)
    particles.pack_cloud(cloud, MODEL.origin, MODEL.position_unit_m, dither, data)
    return data


def unpacked(data):
    cloud = new_clouds()
    particles.unpack_cloud(data, MODEL.origin, MODEL.position_unit_m, cloud)
    return cloud


def largest(values):
    return np.abs(values.view(float)).max()


@given(st.integers(0, particles.KINDS - 1), identities)
def test_draws_depend_on_their_key_alone_and_have_unit_covariance(kind, identity):
    cloud = draws(kind, identity)
    assert cloud[0] == 0 and (cloud == draws(kind, identity)).all()
    axes = cloud[1:].view(float).reshape(-1, 2)
    assert axes.T @ axes / len(axes) == pytest.approx(np.eye(2), abs=1e-9)


def test_draws_of_neighbouring_keys_are_unrelated():
    errors = np.array([draws(kind, identity)[1:].real for identity in range(500) for kind in range(particles.KINDS)])
    for step in (1, particles.KINDS):
        assert abs((errors[step:] * errors[:-step]).mean()) < 0.02


@given(places, st.floats(0, 300), identities, identities)
def test_a_cloud_survives_the_air_within_its_rounding(place, sigma_m, identity, dither):
    cloud = sigma_m * draws(particles.OWN, identity)
    cloud[0] = place
    miss = unpacked(packed(cloud, dither)) - cloud
    assert largest(miss[:1]) <= MODEL.position_unit_m
    assert largest(miss[1:]) <= max(largest(cloud[1:]) / 120, 1e-3)


def test_rounding_has_no_bias():
    cloud = draws(particles.OWN, 1)
    cloud[0] = MODEL.origin + MODEL.position_unit_m * (2**23 + 0.3) * (1 + 1j)
    miss = np.mean([unpacked(packed(cloud, dither)) for dither in range(2000)], axis=0) - cloud
    assert largest(miss[:1]) < 0.05 * MODEL.position_unit_m
    assert largest(miss[1:]) < 0.05 * largest(cloud[1:]) / 120


@given(st.binary(min_size=CLOUD_BYTES, max_size=CLOUD_BYTES))
def test_any_bytes_give_a_finite_cloud(data):
    assert np.isfinite(unpacked(np.frombuffer(bytearray(data), np.uint8))).all()


@given(st.floats(SIGMA_OF_CODE[0], SIGMA_OF_CODE[-1]))
def test_a_width_is_rounded_up_a_little(sigma_m):
    assert sigma_m * (1 - 1e-9) <= SIGMA_OF_CODE[particles.sigma_code(sigma_m)] <= 1.05 * sigma_m
