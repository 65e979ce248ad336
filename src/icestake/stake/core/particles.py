"""Aligned particles: the draws that all stakes share, and clouds on air.

A cloud is an array of complex numbers: a position, then that position's error in each of PARTICLES imaginary worlds.
Every source of error has a key, and its value in world k is a hash of (key, k), so stakes agree on it without
sending it. This is perturb-and-MAP (Papandreou and Yuille, 2010) applied to belief propagation.
"""

import math

import numpy as np
from numpy.typing import NDArray

from icestake.stake.core.gaussian import Gaussian, norm2
from icestake.stake.core.jit import inner, kernel

PARTICLES = 16
ROUND, ROUND_IF_FLAT = 0.6, 0.15  # share of a covariance that is made round: few particles come out oval by chance
CLOUD_BYTES = 7 + 2 * PARTICLES  # 24 bits an axis, a scale, and 8 bits an axis for each particle
Cloud = NDArray[np.complex128]

# Kinds of error. A key is `kind + KINDS * identity`.
SCALE, LINK, GPS_BIAS, GPS_NOISE, BASELINE, SHARED_PATH, OWN, ALTITUDE = range(8)
KINDS = 8

_SMALLEST_STEP_M = 1e-3
_STEPS_PER_DOUBLING = 16


@inner
def _uniform(key: int, index: int) -> float:
    """SplitMix64's finaliser, mapped into (0, 1)."""
    z = np.uint64(key) * np.uint64(0xD1342543DE82EF95) + np.uint64(index + 1) * np.uint64(0x9E3779B97F4A7C15)
    z = (z ^ (z >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ (z >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return (float((z ^ (z >> np.uint64(31))) >> np.uint64(12)) + 0.5) / 2.0**52


@kernel
def draws(kind: int, identity: int) -> Cloud:
    """A cloud at zero whose particles have a sample variance of exactly 1 on each axis, and no covariance."""
    out = np.zeros(PARTICLES + 1, np.complex128)
    key = kind + KINDS * identity
    xx = xy = yy = 0.0
    for k in range(1, PARTICLES + 1):
        radius, angle = math.sqrt(-2.0 * math.log(_uniform(key, 2 * k))), 2.0 * math.pi * _uniform(key, 2 * k + 1)
        x, y = radius * math.cos(angle), radius * math.sin(angle)
        out[k] = complex(x, y)
        xx, xy, yy = xx + x * x, xy + x * y, yy + y * y
    x_scale, y_scale = math.sqrt(PARTICLES / xx), math.sqrt(PARTICLES / (yy - xy * xy / xx))
    for k in range(1, PARTICLES + 1):
        out[k] = complex(out[k].real * x_scale, (out[k].imag - xy / xx * out[k].real) * y_scale)
    return out


@kernel
def spread(cloud: Cloud, other: Cloud, sign: float) -> tuple[float, complex]:
    """The covariance of the errors of `cloud + sign * other`."""
    v, b = 0.0, 0.0j
    for k in range(1, PARTICLES + 1):
        error = cloud[k] + sign * other[k]
        v += norm2(error)
        b += error * error
    return v / (2 * PARTICLES), b * (0.5 / PARTICLES)


@kernel
def distance_between(cloud: Cloud, other: Cloud) -> float:
    """How far a cloud has moved: the larger of its position's shift and its particles' root-mean-square shift."""
    return math.sqrt(max(norm2(cloud[0] - other[0]), 2.0 * spread(cloud, other, -1.0)[0]))


@kernel
def pack_cloud(cloud: Cloud, origin: complex, unit_m: float, dither: int, out: NDArray[np.uint8]) -> None:
    """Rounds at random, by the key `dither`, so that steps smaller than a unit still add up."""
    widest = _SMALLEST_STEP_M
    for k in range(1, PARTICLES + 1):
        widest = max(widest, abs(cloud[k].real) / 126.0, abs(cloud[k].imag) / 126.0)
    out[6] = min(math.ceil(_STEPS_PER_DOUBLING * math.log2(widest / _SMALLEST_STEP_M)), 255)
    step_m = _SMALLEST_STEP_M * 2.0 ** (out[6] / _STEPS_PER_DOUBLING)
    for axis in range(2):
        turn = 1.0 + 0.0j if axis == 0 else -1.0j
        place = ((cloud[0] - origin) * turn).real / unit_m + _uniform(dither, axis)
        code = int(min(max(place, 0.0), 2.0**24 - 1))
        for byte in range(3):
            out[3 * axis + byte] = (code >> (8 * byte)) & 0xFF
        for k in range(1, PARTICLES + 1):
            error = (cloud[k] * turn).real / step_m + 128.0 + _uniform(dither, 2 * k + axis)
            out[5 + 2 * k + axis] = int(min(max(error, 0.0), 255.0))


@kernel
def unpack_cloud(data: NDArray[np.uint8], origin: complex, unit_m: float, out: Cloud) -> None:
    """Any bytes give a finite cloud."""
    x = data[0] + 256.0 * data[1] + 65536.0 * data[2]
    y = data[3] + 256.0 * data[4] + 65536.0 * data[5]
    out[0] = origin + unit_m * complex(x, y)
    step_m = _SMALLEST_STEP_M * 2.0 ** (data[6] / _STEPS_PER_DOUBLING)
    for k in range(1, PARTICLES + 1):
        out[k] = complex(step_m * (data[5 + 2 * k] - 128.0), step_m * (data[6 + 2 * k] - 128.0))


def new_clouds(*shape: int) -> Cloud:
    return np.zeros((*shape, PARTICLES + 1), np.complex128)


def sigma_code(sigma_m: float) -> int:
    """A width in one byte, from 1 cm to 600 m, rounded up."""
    return min(math.ceil(_STEPS_PER_DOUBLING * math.log2(max(sigma_m, 0.01) / 0.01)), 255)


SIGMA_OF_CODE = tuple(0.01 * 2.0 ** (code / _STEPS_PER_DOUBLING) for code in range(256))


@kernel
def fix_error(identity: int, bias_m: float, noise_m: float, out: Cloud) -> None:
    """A GPS stake's error in each world: its receiver's bias, and the noise left in its track."""
    bias, noise = draws(GPS_BIAS, identity), draws(GPS_NOISE, identity)
    for k in range(PARTICLES + 1):
        out[k] = bias_m * bias[k] + noise_m * noise[k]


def as_gaussian(cloud: Cloud) -> Gaussian:
    v, b = spread(cloud, cloud, 0.0)
    return Gaussian(complex(cloud[0]), v, v * shape_of(v, b))


def shape_of(v: float, b: complex) -> complex:
    """`b` for a unit variance. A very flat cloud is no chance, and keeps more of its shape."""
    shape = b / (v + 1e-12)
    return shape * (1.0 - ROUND + (ROUND - ROUND_IF_FLAT) * abs(shape))
