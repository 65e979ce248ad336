"""A block that a gap takes out of ranging, but not out of earshot, gives up its old place for good."""

import random

import pytest

from tests.stake.surveys.test_stake_in_the_sim import judged
from tests.world.support import make

BOTH_BANKS, NEAR_BANK = (0, 2, 5, 7, 24, 26, 29, 31), (0, 2, 9, 24, 26)


def parted(folder, gps, by_m, off_rounds=0, later=(), seed=1):
    """The eastern half is moved in round 100."""
    jitter = random.Random(1).uniform
    stakes = [
        {"x": n % 8 * 36 + jitter(-8, 8), "y": n // 8 * 36 + jitter(-8, 8), "gps": int(n in gps)}
        | {"vx_m_per_day": 0.5, "group": "east" * (n % 8 >= 4)}
        for n in range(32)
    ]
    move = {"kind": "move", "start_s": 6000, "duration_s": 60 * off_rounds, "by_m": [by_m, 0]}
    keys = {"radio": {"range_m": 150, "outage_share": 0}, "ranging": {"range_m": 70}, "seed": seed}
    faults = [move | {"select": {"group": "east"}}, *later]
    return judged(make(folder, stakes, {}, duration_s=12000, fault=faults, **keys), folder / "run").scores


def crash(disk, share):
    return {"kind": "crash", "start_s": 8400, "duration_s": 120, "disk": disk, "select": {"all": True, "share": share}}


def test_a_block_with_receivers_and_one_link_left_finds_its_new_place(tmp_path):
    scores = parted(tmp_path, BOTH_BANKS, 45)
    assert not scores.misleading[130:].any() and scores.covered[130:].mean(axis=1).min() >= 0.9
    assert scores.usable[-1].mean() > 0.5


@pytest.mark.parametrize("gps", [BOTH_BANKS, NEAR_BANK], ids=["with receivers", "without"])
@pytest.mark.parametrize(
    ("off_rounds", "later"),
    [(0, []), (10, []), (0, [crash("keep", 1)]), (0, [crash("empty", 0.5)])],
    ids=["while running", "while off", "before a restart", "before a wipe"],
)
def test_a_block_with_no_link_left_does_not_take_its_old_place_again(tmp_path, gps, off_rounds, later):
    scores = parted(tmp_path, gps, 60, off_rounds, later)
    assert not scores.misleading[130:].any() and scores.covered[-1].mean() >= 0.9
    assert scores.covered[130:].mean(axis=1).min() >= 0.9


def test_a_block_gives_up_its_place_though_the_data_sheet_overstates_the_reach_of_ranging(tmp_path):
    """Every stake that is heard can be ranged until the gap, so nothing has shown the data sheet to be wrong."""
    stakes = [
        {"x": n % 8 * 45, "y": n // 8 * 45, "gps": int(n in NEAR_BANK), "group": "east" * (n % 8 >= 4)}
        for n in range(32)
    ]
    move = {"kind": "move", "start_s": 4200, "duration_s": 0, "by_m": [30, 0], "select": {"group": "east"}}
    keys = {"radio": {"range_m": 88}, "ranging": {"range_m": 70}, "datasheet": {"ranging": {"range_m": 88}}}
    scores = judged(make(tmp_path, stakes, {}, duration_s=7200, fault=[move], **keys), tmp_path / "run").scores
    assert scores.misleading[70].any() and not scores.misleading[100:].any()
    assert scores.usable[-1].mean() > 0.4
