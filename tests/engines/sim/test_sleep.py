"""Stand-in stakes that say when they wake and when their radios are on."""

import hashlib
import json
import math
import signal
from collections import defaultdict
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from benchmarks.audit import record as audit
from benchmarks.audit.findings import Findings
from benchmarks.audit.truth import Truth
from icestake.engines.sim import USAGE_FILE, run_sim
from icestake.engines.sim.share import Share
from icestake.field.status import describe, read_status
from icestake.field.survey import Survey
from icestake.record import spans
from icestake.record.check import check_runs
from icestake.record.tables import write_part
from icestake.stake.ledger.disk import Changes
from icestake.stake.ports import Ellipse, Estimate, Output, Pattern, Sleep, Window, address
from icestake.world.emulator import Emulator
from icestake.world.schedule import SLOTS
from tests.engines.sim.test_run import Diarist, table
from tests.world.support import DEFAULTS, every_fault, fault, field, make, pairs

FRAME = bytes(38)  # 0.2 s on the air


class Wake(NamedTuple):
    timer_s: float
    payloads: list[bytes]
    ranges_m: list[float | None]


def play(tmp_path, stakes, sleep, say=lambda *_: [], ask=lambda *_: [], **keys):
    """Each of the three is called with a stake's row and timer. Returns each row's wakes."""
    wakes = defaultdict(list)

    class Sleeper:
        def __init__(self, config, disk, now_s):
            self.row, self.disk = int(config.id[1:]), disk

        def read_gauges(self, gauges):
            pass

        def listen(self, now_s, frames, fixes, timer_s):
            self.timer_s, self.payloads = timer_s, [frame.payload for frame in frames]
            return [address(f"s{row}") for row in ask(self.row, timer_s)]

        def speak(self, ranges_m):
            wakes[self.row].append(Wake(self.timer_s, self.payloads, ranges_m))
            self.disk.commit(Changes())
            estimate = Estimate(0, 0, 0, 0, 0, 0, 100, (Ellipse(0, 0, 1e9, 1e9, 0),))
            return Output(say(self.row, self.timer_s), estimate, [], [], sleep=sleep(self.row, self.timer_s))

    run_sim(make(tmp_path, stakes, **{"duration_s": 600} | keys), tmp_path / "run", 1, make_stake=Sleeper)
    return wakes


def turn(timer_s, offset_s):
    """That instant of the next round."""
    return timer_s // 60 * 60 + 60 + offset_s


def settled(wakes):
    return [wake for wake in wakes if wake.timer_s > 180]


def test_a_stake_wakes_when_its_own_timer_says(tmp_path):
    wakes = play(
        tmp_path, pairs(5, 50), lambda row, timer_s: Sleep(timer_s + 8 + 5 * row), radio={"clock_drift_ppm": 5000}
    )
    for row, own in wakes.items():
        late_s = np.diff([wake.timer_s for wake in own]) - (8 + 5 * row)
        assert len(late_s) >= 9 and late_s.min() >= 0 and late_s.max() < 1e-3


def test_a_wake_needs_notice(tmp_path):
    wakes = play(tmp_path, pairs(1, 50), lambda row, timer_s: Sleep(timer_s - 1))
    assert np.diff([wake.timer_s for wake in wakes[0]]) == pytest.approx(7.5, abs=1e-3)


@pytest.mark.parametrize("kind", ["crash", "pause"])
def test_a_stake_that_was_stopped_when_it_was_due_wakes_within_a_round(tmp_path, kind):
    play(tmp_path, pairs(4, 50), lambda _, timer_s: Sleep(turn(timer_s, 20)), fault=[fault(kind, 130, 100)])
    woken = {row["stake"] for row in table(tmp_path / "run", "estimates") if 130 <= row["t_s"] < 300}
    assert len(woken) == 8
    assert not [row for row in table(tmp_path / "run", "estimates") if 130 <= row["t_s"] < 230]


@pytest.mark.parametrize(
    ("windows", "keys", "is_heard"),
    [
        ((Window(9.99, 0.22, 60),), {"power": {}}, True),
        ((Window(9.99, 0.2, 60),), {"power": {}}, False),
        ((Window(10.01, 5, 60),), {"power": {}}, False),
        ((Window(10.1, 5, 60), Window(5, 5.1, 60)), {"power": {}}, True),
        (None, {"power": {}}, True),
        ((), {"power": {}}, False),
        ((), {}, True),
    ],
)
def test_a_frame_reaches_only_a_radio_that_listens_for_all_of_it(tmp_path, windows, keys, is_heard):
    def sleep(row, timer_s):
        return Sleep(turn(timer_s, 10 + 30 * row), listen=windows)

    wakes = play(tmp_path, pairs(1, 50), sleep, lambda *_: [FRAME], **keys)
    assert {len(wake.payloads) for wake in settled(wakes[1])} == {int(is_heard)}


def test_a_range_comes_only_from_a_radio_that_is_ready_for_all_of_the_exchange(tmp_path):
    def sleep(row, timer_s):
        return Sleep(turn(timer_s, 10 + 30 * row), listen=(), answer=(Window(10.05, 0.15, 60),))

    wakes = play(tmp_path, pairs(1, 50), sleep, ask=lambda row, _: [row ^ 1] * 4, power={})
    assert {tuple(wake.ranges_m) for wake in settled(wakes[0])} == {(None, 50, 50, None)}
    assert {tuple(wake.ranges_m) for wake in settled(wakes[1])} == {(None,) * 4}


@pytest.mark.parametrize(
    ("call", "wish", "callers", "woken_s"),
    [
        (b"a\x13", {}, 1, 257.9),
        (b"a\x13", {"rouse_s": 30}, 1, 270),
        (b"a\x23", {}, 1, 295),
        (b"a\x13", {"listen": ()}, 1, 295),
        (b"a\x13", {}, 2, 295),
    ],
)
def test_a_frame_that_is_heard_and_fits_wakes_a_stake_early(tmp_path, call, wish, callers, woken_s):
    def sleep(row, timer_s):
        return Sleep(turn(timer_s, 10 if row else 55), wake_on=(Pattern(1, b"\xf0", b"\x10"),) * (not row), **wish)

    def say(row, timer_s):
        return [call.ljust(len(FRAME))] * (row > 0 and 240 < timer_s < 300)

    stakes = [{"x": 10 * row} for row in range(1 + callers)]
    wakes = play(tmp_path, stakes, sleep, say, power={}, radio={"collisions": True})
    first = next(wake for wake in wakes[0] if wake.timer_s > 240)
    assert first.timer_s == pytest.approx(woken_s)
    assert woken_s == 295 or first.payloads == say(1, 250)


@pytest.mark.parametrize(("apart_s", "least", "most"), [(0, 0, 0.1), (1, 0.99, 1)])
def test_exchanges_fail_as_often_as_they_overlap(tmp_path, apart_s, least, most):
    def sleep(row, timer_s):
        return Sleep(turn(timer_s, 10 + row % 2 * apart_s))

    wakes = play(tmp_path, pairs(20, 50), sleep, ask=lambda row, _: [row ^ 1] * 8, radio={"collisions": True})
    results = [each is not None for own in wakes.values() for wake in settled(own) for each in wake.ranges_m]
    assert least <= np.mean(results) <= most


def test_the_emulator_charges_each_part_at_its_price(tmp_path):
    def sleep(_, timer_s):
        return Sleep(turn(timer_s, 30), (Window(60, 4, 60), Window(62, 4, 60)), (Window(70, 3, 60),))

    stakes = [{"gps": 1, "planted_s": 600}, {"x": 50}]
    wakes = play(tmp_path, stakes, sleep, lambda *_: [FRAME], lambda row, _: [row ^ 1], power={}, duration_s=60_600)
    rows = sorted((row for row in table(tmp_path / "run", "energy") if row["stake"] == "s0"), key=lambda r: r["t_s"])
    assert [row["t_s"] for row in rows] == [43_200, 60_600]
    first_s, awake_s = wakes[0][0].timer_s, 30 + 1000 * 1.05
    expected_mj = {
        "suspended": 15 * (60_000 - awake_s),
        "awake": 400 * awake_s,
        "listen": 16 * (first_s + 999 * 6),
        "answer": 210 * (first_s + 7.5 + 999 * 3),
        "send": 400 * 1000 * (0.2 + 0.064),
        "gps": 25 * 30 * 100,
    }
    assert {part: rows[-1][f"{part}_wh"] * 3.6e6 for part in expected_mj} == pytest.approx(expected_mj)
    assert rows[-1]["wh"] * 3.6e6 == pytest.approx(sum(expected_mj.values()))
    assert rows[-1]["listened_s"] == pytest.approx(first_s + 999 * 6)
    report = check_runs(tmp_path / "run", central=False)
    mw = sum(expected_mj.values()) / 60_000
    assert f"worst {mw:.1f} mW, by 's0': suspended 14.7, awake 7.2, listen 1.6, answer 10." in report.text()
    assert report.measures["power"]["first_flat"] == {"stake": "s0", "day": pytest.approx((600 + 2.88e8 / mw) / 86400)}


def test_a_flat_stake_is_lost_for_good_and_leaves_no_gap_in_the_record(tmp_path):
    def sleep(row, timer_s):
        return Sleep(turn(timer_s, 30), answer=()) if row else None

    keys = {"power": {"battery_wh": 0.1}, "duration_s": 3600, "fault": [fault("crash", 2000, 100, 0)]}
    wakes = play(tmp_path, pairs(1, 50), sleep, lambda *_: [FRAME], lambda row, _: [0] * row, **keys)
    rows = sorted((row for row in table(tmp_path / "run", "energy") if row["stake"] == "s0"), key=lambda r: r["t_s"])
    flat_s = rows[0]["t_s"]
    assert flat_s == pytest.approx((0.1 * 3.6e6 - 30 * 385) / 249, abs=15)
    assert 0.1 <= rows[0]["wh"] == rows[1]["wh"] < 0.101
    assert flat_s - 68 < wakes[0][-1].timer_s < flat_s
    assert all((wake.ranges_m == [None]) == (wake.timer_s > flat_s) for wake in wakes[1])
    report = check_runs(tmp_path / "run", central=False)
    assert report.promises["honest"].holds and "1 are FLAT; the first was 's0'" in report.text()
    status = read_status([tmp_path / "run"])
    days = [0, pytest.approx((3.6e5 / status["stakes"][1]["mw"] - 3600) / 86400)]
    assert [each["battery_days"] for each in status["stakes"]] == days and 22 < status["stakes"][1]["mw"] < 45
    assert "1 are FLAT; 1 have under 7 days left; at their mean power so far, half have 0.1 days" in describe(status)


@pytest.mark.parametrize(
    "wish", [{"wake_s": math.nan}, {"listen": (Window(0, 1, 0),)}, {"wake_on": (Pattern(16, b"a", b"a"),)}]
)
def test_a_sleep_that_no_radio_could_keep_ends_the_run(tmp_path, wish):
    with pytest.raises(ValueError, match=r"a stake|a pattern"):
        play(tmp_path, pairs(1, 50), lambda *_: Sleep(**{"wake_s": 0} | wish))


def dozing(tmp_path, **keys):
    """Six stakes in a row that each sleep for 25 rounds."""
    play(tmp_path, [{"x": 30 * row} for row in range(6)], lambda _, timer_s: Sleep(timer_s + 1500), **keys)
    return tmp_path / "run"


def rewrite(run, change):
    for path in (run / "estimates").glob("*.parquet"):
        rows = pq.read_table(path)
        write_part(path, pa.Table.from_pylist([each for row in rows.to_pylist() if (each := change(row))], rows.schema))


@pytest.mark.parametrize("span_rounds", [7, 1000])
def test_a_sleeping_stake_writes_no_row_and_is_neither_a_gap_nor_silent(tmp_path, monkeypatch, span_rounds):
    monkeypatch.setattr(spans, "SPAN_STAKE_ROUNDS", 6 * span_rounds)
    run = dozing(tmp_path, duration_s=4200)
    rows, report, status = table(run, "estimates"), check_runs(run, central=False), read_status([run])
    assert len(rows) == 6 * 3 and all(1500 <= row["next_s"] - row["t_s"] <= 1501 for row in rows)
    assert report.run.complete and report.promises["honest"].holds and report.totals["stakes"].sum() == 6 * 70
    assert not (status["silent"] or status["stopped"]) and min(each["age_s"] for each in status["stakes"]) > 1100
    assert not Survey([run]).at().vanished.any()
    assert json.loads((run / USAGE_FILE).read_text())["stake_rounds"] == 6 * 51


@pytest.mark.parametrize(
    ("change", "clause", "number"),
    [
        (lambda row: None, "silent", 26),
        (lambda row: row | {"t_s": row["t_s"] + 1.5}, "silent", 26),
        (lambda row: row | {"next_s": None}, "silent", 27),
        (lambda row: row | {"next_s": row["t_s"] + 3601}, "sleep", 26),
        (lambda row: row | {"growth_m_per_s": 1, "region": [Ellipse(0, 0, 200, 200, 0)._asdict()]}, "sleep", 26),
    ],
)
def test_a_row_that_breaks_its_word_breaks_honest(tmp_path, change, clause, number):
    run = dozing(tmp_path, duration_s=4200)
    rewrite(run, lambda row: change(row) if row["stake"] == "s0" and 1500 < row["t_s"] < 1600 else row)
    breaches = check_runs(run, central=False).promises["honest"].breaches
    assert [(each.clause, each.round, each.stake) for each in breaches] == [(clause, number, "s0")]


def test_a_stake_that_dies_in_its_sleep_is_missed_ten_rounds_after_it_was_due(tmp_path):
    def sleep(row, timer_s):
        return Sleep(timer_s + 1500) if row else None

    play(tmp_path, pairs(2, 50), sleep, duration_s=4200, fault=[fault("crash", 100, 1e6, 1)])
    survey = Survey([tmp_path / "run"])
    assert [survey.at(t_s).vanished.tolist() for t_s in (1980, 2220)] == [[False] * 4, [False, True, False, False]]
    assert read_status([tmp_path / "run"])["silent"] == ["s1"]


def test_a_stake_that_restarts_in_its_sleep_is_not_held_to_its_old_instant(tmp_path):
    def sleep(_, timer_s):
        return Sleep(600.5) if 200 < timer_s < 300 else None

    play(tmp_path, pairs(3, 50), sleep, duration_s=660, fault=[fault("crash", 500, 99)])
    assert check_runs(tmp_path / "run", central=False).promises["honest"].holds


@pytest.mark.parametrize("is_mute", [False, True])
def test_the_sleep_of_its_last_life_excuses_no_restarted_stake(tmp_path, is_mute):
    run = dozing(tmp_path, duration_s=1800, fault=[fault("crash", 500, 100, 0)])
    rewrite(run, lambda row: row | {"t_s": 1400.0} if is_mute and 600 <= row["t_s"] < 660 else row)
    breaches = check_runs(run, central=False).promises["honest"].breaches
    assert [(each.clause, each.round, each.stake) for each in breaches] == [("silent", 11, "s0")] * is_mute
    record, found = audit.Record([run], Truth(run / "scenario" / "scenario.toml")), Findings()
    audit.read_faults(record, None, found)
    audit.check_form(record, found)
    assert found.figures["stake-rounds with no row though running"] == 13 * is_mute


def test_no_stake_sleeps_for_over_an_hour(tmp_path):
    wakes = play(tmp_path, pairs(4, 50), lambda *_: Sleep(math.inf), duration_s=9000, radio={"clock_drift_ppm": 5000})
    assert {len(own) for own in wakes.values()} == {3}
    assert check_runs(tmp_path / "run", central=False).promises["honest"].holds


class Fitful(Diarist):
    """Sleeps as all that it has met decides."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.met = self.met.digest()  # between wakes, so that it can be saved

    def read_gauges(self, gauges):
        self.met = hashlib.blake2b(self.met + repr(gauges).encode())

    def listen(self, now_s, frames, fixes, timer_s):
        self.timer_s = timer_s
        return super().listen(now_s, frames, fixes, timer_s)

    def speak(self, ranges_m):
        output = super().speak(ranges_m)
        self.met = lots = self.met.digest()
        windows = [(Window(lots[n], 10 + lots[n + 1] / 8, 45), Window(self.timer_s, 3)) for n in (0, 2)]
        sleep = Sleep(self.timer_s + lots[4], *windows, (Pattern(6, b"\x03", b"\x01"),), lots[5] % 2 * lots[6] or None)
        relay_on = (Pattern(7, b"\x03", b"\x01"),) * (lots[8] % 2)
        return output._replace(answers=2, sleep=sleep if lots[7] % 8 else None, relay_on=relay_on)

    def relay(self, *told):
        self.met = hashlib.blake2b(self.met + repr(told).encode()).digest()
        return [self.met[:9]]


@pytest.mark.parametrize("collisions", [False, True])
def test_sleepers_give_the_same_record_on_any_number_of_workers_and_through_a_stop(tmp_path, monkeypatch, collisions):
    radio, terrain = {"collisions": collisions, "clock_drift_ppm": 20}, {"max_speed_m_per_day": 1e6}
    keys = {"radio": radio, "terrain": terrain, "ranging": {"answer_bytes": 8}, "power": {"battery_wh": 0.05}}
    scenario = make(tmp_path, field(120), DEFAULTS, duration_s=1200, fault=every_fault(), **keys)
    records, step = [], Share.step

    def stopping(share, number, mail):
        if number == 77:
            signal.raise_signal(signal.SIGINT)
        return step(share, number, mail)

    with monkeypatch.context() as patched, pytest.raises(KeyboardInterrupt):
        patched.setattr(Share, "step", stopping)
        run_sim(scenario, tmp_path / "1", 1, make_stake=Fitful)
    for workers in (1, 2, 5):
        run_sim(scenario, run := tmp_path / str(workers), workers, make_stake=Fitful, resume=True)
        records.append([table(run, name) for name in ("estimates", "traffic", "energy")])
    assert records[0] == records[1] == records[2]
    assert 0 < sum(row["wh"] >= 0.05 for row in records[0][2] if row["t_s"] == 1200) < 120


def test_a_stake_that_is_roused_into_a_pause_still_wakes_when_it_said(tmp_path):
    scenario = make(tmp_path, pairs(20, 50), duration_s=600, fault=[fault("pause", 130, 100)])
    world, due_s, woke_s = Emulator(scenario, np.zeros(40, int), 0), 245.0, {}
    for step in range(10 * SLOTS):
        woken = world.wake(step)
        for row, t_s in zip(woken.rows.tolist(), woken.t_s.tolist(), strict=True):
            if t_s < 60:
                world.rest(row, t_s, t_s, Sleep(due_s), 0)
                world.rouse(row, 135.0)
            else:
                woke_s.setdefault(row, t_s)
    assert len(woke_s) == 40 and 230 <= min(woke_s.values()) <= max(woke_s.values()) <= due_s + 0.1
