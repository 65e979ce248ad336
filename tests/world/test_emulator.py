"""The emulator's radio, against the numbers in the scenario."""

from collections import Counter
from itertools import groupby

import numpy as np
import pytest

from icestake.world.emulator import Emulator
from icestake.world.schedule import SLOTS
from icestake.world.transmissions import Transmissions
from tests.world.support import DEFAULTS, drive, every_fault, field, make, origin, pairs, partner, stamped


def test_every_stake_wakes_once_in_every_round_in_its_own_slot(tmp_path):
    wakes = drive(make(tmp_path, pairs(200, 50), duration_s=300))
    assert Counter((wake.row, wake.t_s // 60) for wake in wakes) == dict.fromkeys(np.ndindex(400, 5), 1)
    slots = {(wake.row, wake.t_s % 60 // 7.5) for wake in wakes}
    assert len(slots) == 400
    assert len({slot for _, slot in slots}) == SLOTS
    assert len({wake.t_s % 60 for wake in wakes}) == len(wakes)


@pytest.mark.parametrize(("distance_m", "loss"), [(0.1, 0.1), (45, 0.15), (90, 0.3), (90.01, 1)])
def test_frames_and_exchanges_are_lost_more_with_distance(tmp_path, distance_m, loss):
    scenario = make(tmp_path, pairs(1000, distance_m), duration_s=480, radio={"loss": 0.1, "edge_loss": 0.3})
    wakes = drive(scenario, ask=partner)
    heard = sum(origin(frame)[1] < 360 for wake in wakes for frame in wake.frames)
    assert 1 - heard / 12_000 == pytest.approx(loss, abs=0.015)
    assert np.mean([wake.ranges_m == [None] for wake in wakes]) == pytest.approx(loss, abs=0.015)


@pytest.mark.parametrize(("distance_m", "lost"), [(45, 0.15), (91, 0)])
def test_frames_lost_in_range_are_counted(tmp_path, distance_m, lost):
    emulator = Emulator(make(tmp_path, pairs(2000, distance_m), radio={"loss": 0.1, "edge_loss": 0.3}))
    emulator.hear(emulator.send(np.arange(4000), np.zeros(4000), [[b"frame"]] * 4000)[1])
    assert emulator.frames_lost / 4000 == pytest.approx(lost, abs=0.015)


def test_a_frame_takes_air_time_delay_and_uniform_jitter(tmp_path):
    wakes = drive(make(tmp_path, pairs(500, 50), duration_s=300, radio={"jitter_s": 2, "delay_s": 0.5}))
    jitters_s = [frame.t_s - origin(frame)[1] - 0.2 - 0.5 for wake in wakes for frame in wake.frames]
    assert np.quantile(jitters_s, [0, 0.25, 0.5, 0.75, 1]) == pytest.approx([0, 0.5, 1, 1.5, 2], abs=0.06)
    assert all(frame.t_s <= wake.t_s for wake in wakes for frame in wake.frames)


def test_jitter_reorders_frames_and_the_inbox_is_in_order_of_arrival(tmp_path):
    wakes = drive(make(tmp_path, pairs(50, 50), duration_s=180, radio={"jitter_s": 2}), lambda *_: [b"1", b"2"])
    assert {(b"1", b"2"), (b"2", b"1")} <= {tuple(frame.payload for frame in wake.frames) for wake in wakes}
    assert all(wake.frames == sorted(wake.frames) for wake in wakes)


def test_a_frame_is_read_at_the_first_wake_of_a_later_slot_after_it_arrives(tmp_path):
    wakes = drive(make(tmp_path, pairs(100, 50), duration_s=300, radio={"delay_s": 20}))
    last_s = {}
    for wake in wakes:
        for frame in wake.frames:
            assert origin(frame)[1] // 7.5 < wake.t_s // 7.5
            assert last_s.get(wake.row, 0) < frame.t_s <= wake.t_s
        last_s[wake.row] = wake.t_s
    assert sum(len(wake.frames) for wake in wakes) > 600


def test_a_radio_sends_no_faster_than_its_bandwidth_exchanges_included(tmp_path):
    scenario = make(tmp_path, pairs(1, 50), duration_s=3000, radio={"bandwidth_bps": 8})
    wakes = drive(scenario, lambda row, t_s: stamped(row, t_s) * 2, partner)
    arrivals_s = [frame.t_s for wake in wakes if wake.row == 0 for frame in wake.frames]
    assert np.diff(arrivals_s[:21]) == pytest.approx([50, 66] * 10)


def test_duplicates_come_after_their_originals_and_change_nothing_else(tmp_path):
    def run(duplicate):
        keys = {"radio": {"duplicate": duplicate, "jitter_s": 30}, "terrain": {"max_speed_m_per_day": 1e6}}
        scenario = make(tmp_path, field(60), DEFAULTS, duration_s=900, fault=every_fault(), **keys)
        return drive(scenario, ask=partner)

    plain = run(0)
    for share in (0.3, 1):
        seen, firsts = Counter(), []
        for wake in run(share):
            fresh = []
            for frame in wake.frames:
                seen[wake.row, frame.payload] += 1
                fresh += [frame] * (seen[wake.row, frame.payload] == 1)
            firsts.append(wake._replace(frames=fresh))
        assert firsts == plain
        assert max(seen.values()) == 2
        assert np.mean(list(seen.values())) - 1 == pytest.approx(share, rel=0.1)


@pytest.mark.parametrize("share", [0.03, 0.5])
def test_outages_have_their_share_and_mean_and_hit_both_directions(tmp_path, share):
    radio = {"outage_share": share, "outage_mean_s": 1200}
    wakes = drive(make(tmp_path, pairs(150, 50), duration_s=21600, radio=radio), lambda *_: [], partner)
    dead = np.array([wake.ranges_m == [None] for wake in sorted(wakes, key=lambda wake: wake.row)]).reshape(300, -1)
    assert dead.mean() == pytest.approx(share, rel=0.3)
    assert 60 * dead.sum() / np.sum(dead[:, 1:] & ~dead[:, :-1]) == pytest.approx(1200, rel=0.3)
    assert np.sum(dead[::2] & dead[1::2]) > 0.9 * dead[::2].sum()
    assert max(len(list(run)) for link in dead for is_dead, run in groupby(link) if is_dead) > 30


def test_links_follow_the_moving_ice_exactly(tmp_path):
    scenario = make(tmp_path, field(80), duration_s=1800, fault=every_fault()[5:6])
    wakes = drive(scenario, shares=3)
    heard = {(*origin(frame), wake.row) for wake in wakes for frame in wake.frames if origin(frame)[1] < 1680}
    expected = set()
    for wake in (wake for wake in wakes if wake.t_s < 1680):
        xy = scenario.ice.positions(wake.t_s)
        near = np.flatnonzero(np.hypot(*(xy - xy[wake.row]).T) <= 90)
        expected |= {(wake.row, wake.t_s, row) for row in near.tolist() if row != wake.row}
    assert heard == expected
    early, late = ({(a, b) for a, t_s, b in heard if t_s // 60 == number} for number in (0, 27))
    assert early - late and late - early


def test_collisions_lose_exactly_the_frames_that_overlap(tmp_path):
    stakes = [{"x": 3.0 * n} for n in range(60)]
    wakes = drive(make(tmp_path, stakes, duration_s=600, radio={"collisions": True}))
    heard = {(*origin(frame), wake.row) for wake in wakes for frame in wake.frames if origin(frame)[1] < 480}
    expected, sent = set(), 0
    for wake in (wake for wake in wakes if wake.t_s < 480):
        rivals = [other.row for other in wakes if other is not wake and abs(other.t_s - wake.t_s) < 0.2]
        listeners = [row for row in range(60) if 0 < abs(row - wake.row) <= 30]
        expected |= {(wake.row, wake.t_s, row) for row in listeners if all(abs(row - r) > 30 for r in rivals)}
        sent += len(listeners)
    assert heard == expected
    assert 0.5 < len(heard) / sent < 0.9


def test_exchanges_fail_as_often_as_the_air_is_busy(tmp_path):
    stakes = [{"x": 0.1 * n} for n in range(100)]
    wakes = drive(make(tmp_path, stakes, duration_s=1800, radio={"collisions": True}), ask=partner)
    busy = 100 * (0.2 + 0.064 + 2 * 0.064) / 60
    assert np.mean([wake.ranges_m != [None] for wake in wakes[200:]]) == pytest.approx(np.exp(-busy), abs=0.04)


@pytest.mark.parametrize("collisions", [False, True])
def test_sharing_stakes_out_changes_nothing(tmp_path, collisions):
    keys = {"radio": {"collisions": collisions, "duplicate": 0.2}, "terrain": {"max_speed_m_per_day": 1e6}}
    scenario = make(tmp_path, field(100), DEFAULTS, duration_s=900, fault=every_fault(), **keys)
    alone, shared = (drive(scenario, ask=lambda row: list(range(0, 100, 5)), shares=shares) for shares in (1, 5))
    assert alone == shared
    assert sum(len(wake.frames) for wake in alone) > 1000


def test_a_share_knows_only_its_neighbourhood(tmp_path):
    scenario = make(tmp_path, [{"x": 50.0 * n} for n in range(100)])
    emulator = Emulator(scenario, np.arange(100) // 10, 4)
    assert emulator.rows.tolist() == list(range(40, 50))
    assert emulator.peers == [3, 5]
    _, sent = emulator.send(emulator.rows, np.zeros(10), [[b"x"]] * 10)
    assert {peer: part.headers["sender"].tolist() for peer, part in emulator.route(sent).items()} == {3: [40], 5: [49]}


def test_traffic_counts_overhead_and_failed_exchanges(tmp_path):
    scenario = make(tmp_path, pairs(1, 50))
    emulator, rows, t_s = Emulator(scenario), np.array([0]), np.array([5.0])
    own, other = scenario.addresses.tolist()
    assert emulator.measure(rows, t_s, [[other, own, 7, -1, 2**70]]) == [[50, None, None, None, None]]
    traffic, _ = emulator.send(rows, t_s, [[bytes(243)]])
    assert traffic.size_bytes.tolist() == [16] * 5 + [255]
    assert traffic.t_s.tolist() == [5] * 6
    with pytest.raises(ValueError, match="256 bytes"):
        emulator.send(rows, t_s, [[bytes(244)]])


def test_malformed_transmissions_are_refused(tmp_path):
    _, sent = Emulator(make(tmp_path, pairs(1, 50))).send(np.arange(2), np.zeros(2), [[b"ab"], [b"c", b"def"]])
    blob = sent.to_bytes()
    assert Transmissions.from_bytes([blob, blob]).payloads.tolist() == [b"ab", b"c", b"def"] * 2
    for damaged in (blob + b"x", *(blob[:size] for size in range(len(blob)))):
        with pytest.raises(ValueError, match="transmissions"):
            Transmissions.from_bytes([damaged])
