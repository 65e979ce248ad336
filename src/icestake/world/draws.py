"""Random draws as hashes of (who, what, when), so that none depends on which others were made, or where.

A key is an array of uint64. The mixer is SplitMix64's finalizer (Steele, Lea and Flood, 2014).
"""

from enum import IntEnum

import numpy as np
from scipy.special import ndtri

_GOLDEN = 0x9E3779B97F4A7C15
_MASK = 2**64 - 1
# NumPy takes an array of no dimensions twice as fast as a number, which counts where a step has few stakes.
_U27, _U30, _U31, _U12, _STEP = (np.array(each, np.uint64) for each in (27, 30, 31, 12, _GOLDEN))
_M1, _M2 = np.array(0xBF58476D1CE4E5B9, np.uint64), np.array(0x94D049BB133111EB, np.uint64)
_ONE_BITS, _NEARLY_ONE = np.array(1.0).view(np.uint64), np.array(1 - 2.0**-53)


class Of(IntEnum):
    """What a draw decides. Renumbering these changes every seeded run."""

    SLOT = 1
    WAKE = 2
    CLOCK = 3
    ALTIMETER = 4
    GPS_BIAS_X = 5
    GPS_BIAS_Y = 6
    GPS_X = 7
    GPS_Y = 8
    OUTAGE_PHASE = 9
    OUTAGE_LENGTH = 10
    OUTAGE_START = 11
    LOSS = 12
    JITTER = 13
    DUPLICATE = 14
    DUPLICATE_LAG = 15
    OFFSET = 16
    SCALE = 17
    LINK_BIAS = 18
    NLOS = 19
    NLOS_PATH = 20
    NOISE = 21
    GLITCH = 22
    GLITCH_VALUE = 23
    EXCHANGE = 24
    SPOILED_FIX = 25
    DRIFT = 26
    GPS_SLOW_X = 27
    GPS_SLOW_Y = 28
    ONE_WAY = 29
    TURN = 30
    MARK_X = 31
    MARK_Y = 32


_SALTS = {what: np.array(what * _GOLDEN & _MASK, np.uint64) for what in Of}


def _mix(z: np.ndarray) -> np.ndarray:
    z = (z ^ (z >> _U30)) * _M1
    z ^= z >> _U27
    z *= _M2
    z ^= z >> _U31
    return z


def world_key(seed: int) -> np.ndarray:
    return _mix(np.array([(seed + _GOLDEN) & _MASK], np.uint64))


def derive(key: np.ndarray, part: np.ndarray) -> np.ndarray:
    """The key for one `part` of `key`. Parts are 64-bit integers or floats, taken by their bits."""
    return _mix(key ^ _mix(part.view(np.uint64) + _STEP))


def stake_keys(seed: int, addresses: np.ndarray) -> np.ndarray:
    return derive(world_key(seed), addresses)


def link_keys(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """The same from both ends."""
    return _mix(a + b)


def uniform(key: np.ndarray, what: Of) -> np.ndarray:
    """Strictly between 0 and 1: 52 bits make the fraction of a float from 1 to 2, and half their last is added."""
    return (_mix(key + _SALTS[what]) >> _U12 | _ONE_BITS).view(np.float64) - _NEARLY_ONE


def normal(key: np.ndarray, what: Of) -> np.ndarray:
    return ndtri(uniform(key, what))
