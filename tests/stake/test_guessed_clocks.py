"""A time that a stake has only guessed, because its clock was reset, must not outvote clocks that ran on."""

import pytest

from tests.stake.net import ROUND_S
from tests.stake.schedule.watched import Watched, during

NAMES = [f"s{n}" for n in range(12)]


def test_reset_clocks_do_not_outvote_sound_ones_after_a_power_cut(tmp_path):
    rows = [
        {"id": name, "x": 42.0 * (n % 4) + n, "y": 42.0 * (n // 4), "gps": int(n in (0, 2, 5, 8, 11))}
        for n, name in enumerate(NAMES)
    ]
    dead = [name for name in NAMES if name not in ("s1", "s10")]
    run = Watched(
        tmp_path, 310, rows, fault=[during("crash", 40, 240, NAMES), during("clock", 279, None, dead, reset=True)]
    )
    assert [each.now_s / ROUND_S for each in run.stakes.values()] == pytest.approx([310] * 12, abs=15)
