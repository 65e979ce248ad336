"""Only the word of planting makes a stake new, however young the survey is."""

import random
from dataclasses import replace

import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.past import Past
from icestake.stake.ports import DAY_S, Mark, StakeConfig
from icestake.stake.stake import Stake
from icestake.storage.memory import MemoryDisk
from icestake.world.scenario import load_scenario
from tests.stake.net import BOX, ROUND_S, SHEET

CONFIG = StakeConfig("a", 0.0, BOX, ROUND_S, SHEET)


def checked(folder, duration_s, *faults):
    """Twenty stakes, of which the group `west` has eight, `middle` one and `east` the rest."""
    rng, rows = random.Random(1), ["id,x,y,gps,vx_m_per_day,group"]
    for n in range(20):
        x, y = n % 5 * 44 + rng.uniform(-8, 8), n // 5 * 44 + rng.uniform(-8, 8)
        group = "west" if n % 5 < 2 else "middle" if n == 12 else "east"
        rows.append(f"S{n},{x:.1f},{y:.1f},{int(n in (0, 4, 7, 15, 19))},0.5,{group}")
    (folder / "stakes.csv").write_text("\n".join(rows))
    head = f'stakes = "stakes.csv"\nseed = 1\nduration_s = {duration_s}\n[radio]\noutage_share = 0\n'
    (folder / "scenario.toml").write_text(head + "".join(faults))
    run_sim(load_scenario(folder / "scenario.toml"), folder / "run", 1)
    return check_runs(folder / "run", central=False)


def fault(group, start_s, duration_s, kind="crash", **keys):
    more = "".join(f"{key} = {value!r}\n" for key, value in keys.items())
    span = f"start_s = {start_s}\nduration_s = {duration_s}\n"
    return f'[[fault]]\nkind = "{kind}"\n{span}{more}select = {{ group = "{group}" }}\n'


def test_a_disk_that_is_lost_in_the_first_round_is_refilled(tmp_path):
    cut = fault("west", 62, 8, disk="empty"), *(fault(each, 62, 8, disk="keep") for each in ("middle", "east"))
    later = (fault(each, 3900, 60, disk="empty") for each in ("middle", "east"))
    report = checked(tmp_path, 7500, *cut, *later)
    assert report.holds, report.text()


def test_a_stake_that_is_replanted_in_the_first_round_claims_nothing_from_its_stored_links(tmp_path):
    report = checked(tmp_path, 2400, fault("middle", 62, 8, "move", by_m=[15, 12]))
    assert not report.scores.misleading[2:].any()
    assert (report.scores.usable & report.scores.covered)[-1].all()


@pytest.mark.parametrize(
    ("told", "now_s", "past"),
    [
        ({}, 0.0, Past.EMPTY),
        ({}, 70.0, Past.EMPTY),
        ({"was_silent": True}, 0.0, Past.EMPTY),
        ({"is_new": True}, 0.0, Past.FOUNDING),
        ({"saw_start": True}, 1.0, Past.FOUNDING),
        ({"is_new": True}, 9000.0, Past.PLANTED),
    ],
)
def test_the_past_goes_by_the_word_and_a_disk_that_has_run_overrules_it(told, now_s, past):
    stake = Stake(config := replace(CONFIG, **told), disk := MemoryDisk("a"), now_s)
    assert stake.past is past
    assert bool(stake.life.ledger.head) == (past is not Past.FOUNDING)
    assert bool(stake.wipes_s) == (past is Past.EMPTY)
    assert Stake(config, disk, now_s + 2).past is Past.KEPT


@pytest.mark.parametrize(
    ("told", "is_awaited"), [({"is_new": True}, True), ({"saw_start": True}, True), ({"was_silent": True}, False)]
)
def test_a_new_stake_awaits_a_fresh_mark_with_or_without_a_head_start(told, is_awaited):
    config = replace(CONFIG, needs_mark=True, mark=Mark(-5 * DAY_S, 0.0, 0.0), head_start=False, **told)
    assert Stake(config, MemoryDisk("a"), 0.0).anchors.station.mark_finding.is_awaited == is_awaited
