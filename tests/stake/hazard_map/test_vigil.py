"""Stakes find a gap before their time is proven, and still date no reading."""

import pytest

from icestake.field.survey import Survey
from icestake.record.check import check_runs
from tests.stake.hazard_map.test_cracks import HOUR_S, LINE, Glacier, crash, move

EVERYONE, FIXES_S = {"all": True}, 2 * HOUR_S


def no_fixes(from_h):
    return {
        "kind": "gps_outage",
        "start_s": from_h * HOUR_S,
        "duration_s": FIXES_S - from_h * HOUR_S,
        "select": EVERYONE,
    }


@pytest.mark.parametrize(
    ("faults", "keys"),
    [
        ([no_fixes(0), {"kind": "clock", "start_s": 0, "step_s": HOUR_S, "select": EVERYONE}], {}),
        ([no_fixes(0)], {"power": {}, "radio": {"collisions": True}}),
        ([no_fixes(0.25), crash(0.3, "keep", EVERYONE)], {}),
    ],
    ids=["clocks an hour ahead", "batteries and collisions", "after a restart of all"],
)
def test_a_gap_raises_its_alarm_before_the_first_fix_and_is_barred_after_it(tmp_path, faults, keys):
    glacier = Glacier(tmp_path, 2.7, [*faults, move([3, 0], hour=1.2)], **keys)
    assert glacier.standing and glacier.raised[0]["t_s"] < FIXES_S, "an alarm comes before the first fix"
    is_across = all((each["stake"] in glacier.west) != (each["about"] in glacier.west) for each in glacier.raised)
    assert is_across, "each alarm is about a link across the gap"
    clear = Survey([glacier.run]).at().ground().clear
    assert not clear.intersection(LINE).length, "the gap is barred"
    report = check_runs(glacier.run, central=False)
    assert report.holds, f"the promises hold:\n{report.text()}"
    acks = [row for row in report.run.record.table("acks").to_pylist() if row["last_s"] > 0.3 * HOUR_S]
    is_dated = all(FIXES_S <= row["first_s"] <= row["last_s"] <= row["t_s"] + 10 for row in acks)
    assert acks and is_dated, "no reading is dated before the first fix"
    assert clear.area > 0
    assert clear.area > 10_000


def test_sound_ice_raises_no_alarm_meanwhile(tmp_path):
    glacier = Glacier(tmp_path, 2.7, [no_fixes(0)], speed=1, ranging={"glitch_share": 0.01})
    assert not glacier.raised and Survey([glacier.run]).at().ground().clear.intersection(LINE).length > 100


@pytest.mark.parametrize(
    "faults",
    [
        [move([3, 0], hour=0.3)],
        [move([3, 0], hour=0.15)],
        [crash(1.9, "keep", EVERYONE), move([3, 0], hour=1.95)],
    ],
    ids=["in round 18", "in round 9", "while all are off"],
)
def test_a_gap_that_opens_before_any_reading_is_barred(tmp_path, faults):
    glacier = Glacier(tmp_path, 3.2, [no_fixes(0), *faults])
    clear = Survey([glacier.run]).at().ground().clear
    assert clear.area > 10_000 and not clear.intersection(LINE).length
