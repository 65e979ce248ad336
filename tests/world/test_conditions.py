"""Faults as stakes experience them by radio and GPS."""

import numpy as np
import pytest

from tests.world.support import drive, fault, make, origin, pairs, partner

START_S, END_S = 290, 610
EVEN = range(0, 80, 2)


def run(folder, kind, *rows, **keys):
    stakes = [stake | {"gps": 1} for stake in pairs(40, 50)]
    faults = [fault(kind, START_S, END_S - START_S, *rows, **keys)]
    return drive(make(folder, stakes, duration_s=900, gps={"interval_s": 10}, fault=faults), ask=partner)


def during(t_s):
    return START_S <= t_s < END_S


@pytest.mark.parametrize("kind", ["silence", "partition", "crash", "pause"])
def test_nothing_crosses_a_cut_and_everything_does_outside_it(tmp_path, kind):
    wakes = run(tmp_path, kind, *EVEN)
    assert not any(during(frame.t_s - 0.2) for wake in wakes for frame in wake.frames)
    assert all((wake.ranges_m == [None]) == during(wake.t_s) for wake in wakes)
    heard = {origin(frame) for wake in wakes for frame in wake.frames}
    assert {(wake.row, wake.t_s) for wake in wakes if wake.t_s < 180 or 680 < wake.t_s < 780} <= heard


def test_a_silenced_stake_keeps_waking_but_loses_even_what_had_arrived(tmp_path):
    silenced = [wake for wake in run(tmp_path, "silence", *EVEN) if wake.row in EVEN and during(wake.t_s)]
    assert len(silenced) >= 200
    assert not any(wake.frames or wake.fixes for wake in silenced)


@pytest.mark.parametrize("kind", ["crash", "pause"])
def test_a_stopped_stake_does_not_wake_and_comes_back_to_an_empty_inbox(tmp_path, kind):
    wakes = run(tmp_path, kind, *EVEN)
    for row in EVEN:
        first, second, third, *_ = (wake for wake in wakes if wake.row == row and wake.t_s >= START_S)
        assert END_S <= first.t_s < END_S + 67.5
        assert (first.frames, first.fixes) == ([], [])
        assert second.fixes and second.frames + third.frames


def test_a_crash_between_two_wakes_empties_the_inbox(tmp_path):
    wakes = drive(make(tmp_path, pairs(40, 50), duration_s=300, fault=[fault("crash", 180, 0.001)]))
    assert not any(wake.frames for wake in wakes if wake.t_s // 60 == 3)
    assert any(wake.frames for wake in wakes if wake.t_s // 60 == 4)


def test_members_of_a_partition_hear_each_other_and_keep_their_gps(tmp_path):
    assert run(tmp_path, "partition", *range(20)) == run(tmp_path, "loss", 0, loss=0)


def test_overlapping_partitions_both_cut(tmp_path):
    faults = [fault("partition", 0, 600, 0, 1, 2), fault("partition", 0, 600, 1, 2, 3)]
    wakes = drive(make(tmp_path, [{"x": n} for n in range(6)], duration_s=300, fault=faults))
    heard = {(origin(frame)[0], wake.row) for wake in wakes for frame in wake.frames}
    assert heard == {(1, 2), (2, 1), (4, 5), (5, 4)}


def test_a_loss_fault_sets_the_loss_in_both_directions(tmp_path):
    wakes = run(tmp_path, "loss", *EVEN, loss=0.7)
    heard = {origin(frame) for wake in wakes for frame in wake.frames}
    for side in (0, 1):
        struck = [wake for wake in wakes if during(wake.t_s) and wake.row % 2 == side]
        assert np.mean([wake.ranges_m == [None] for wake in struck]) == pytest.approx(0.7, abs=0.1)
        assert np.mean([(wake.row, wake.t_s) not in heard for wake in struck]) == pytest.approx(0.7, abs=0.1)
    assert all(wake.ranges_m == [50] for wake in wakes if not during(wake.t_s))


def test_a_gps_outage_takes_the_fixes_and_leaves_the_radio(tmp_path):
    wakes = run(tmp_path, "gps_outage", 0)
    times_s = [[fix.t_s for wake in wakes if wake.row == row for fix in wake.fixes if fix.t_s < 800] for row in (0, 1)]
    assert times_s == [[t_s for t_s in range(0, 800, 10) if not during(t_s)], list(range(0, 800, 10))]
    assert all(wake.ranges_m == [50] for wake in wakes)


def test_a_stake_is_off_until_it_is_planted(tmp_path):
    wakes = drive(make(tmp_path, [{}, {"x": 50, "planted_s": 200}], duration_s=600), ask=partner)
    assert 200 <= min(wake.t_s for wake in wakes if wake.row == 1) < 268
    assert min(origin(frame)[1] for wake in wakes for frame in wake.frames) >= 199
    assert all((wake.ranges_m == [None]) == (wake.t_s < 200) for wake in wakes)
