"""Open bugs of a handheld's map."""

import shapely

from icestake.record.handhelds import read_handhelds
from tests.open_bugs.marks import expect_failure
from tests.stake.hazard_map.test_cracks import HOUR_S, LINE, Glacier, crash, move
from tests.stake.hazard_map.test_late_news import MOVED, run


def test_a_bar_that_stakes_without_places_drew_outlives_their_disks(tmp_path, request):
    """No receiver has a fix until the wipe."""
    faults = [
        {"kind": "gps_outage", "start_s": 0, "duration_s": 2.5 * HOUR_S, "select": {"all": True}},
        move([3, 0], hour=1),
        crash(2.5, "empty", {"all": True}),
    ]
    glacier = Glacier(tmp_path, 5, faults)
    assert any(each["t_s"] < 2 * HOUR_S for each in glacier.raised) and glacier.clear(4)[-1].area
    expect_failure(request, "such a bar travels as that of a lost stake, which no handheld keeps")
    assert not any(clear.intersection(LINE).length for clear in glacier.clear(2))


def test_a_handheld_bars_a_slow_crevasse_by_the_time_it_is_30_cm_wide(tmp_path, request):
    crevasse = {"line": [[187, -300], [187, 520]], "growth": [{"at_s": 96 * HOUR_S, "opening_m": 0.3}]}
    glacier = Glacier(tmp_path, 96, [], columns=6, round_s=1200, crevasse=[crevasse])
    assert glacier.clear(90)[-1].area
    expect_failure(request, "a link must grow by about 0.5 m")
    assert not glacier.clear(90)[-1].intersection(LINE).length


def test_a_stake_that_is_moved_while_running_is_off_the_map_within_three_rounds(tmp_path, request):
    shown = []
    for seed in range(1, 4):
        folder = run(tmp_path / str(seed), [MOVED[0] | {"select": {"ids": ["s15"]}}], 135, seed=seed)
        rows = read_handhelds([folder])["team"]
        shown.append([shapely.from_wkb(row["clear"]).contains(shapely.Point(175, 55)) for row in rows])
    print([sum(each[20:]) for each in shown])
    assert any(each[20] for each in shown)
    expect_failure(request, "its links wait for their next ranging")
    assert not any(each[24] for each in shown)
