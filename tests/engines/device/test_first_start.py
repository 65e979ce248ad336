"""What a real stake with a blank card may send: a head start if it is told, and only adverts until it hears one."""

import random
import shutil
import time
from types import SimpleNamespace

import pytest

from icestake.engines import firmware
from icestake.engines.device import planting, station
from icestake.engines.device.config import load_config
from icestake.engines.device.notice import NONE
from icestake.engines.device.radio import pack
from icestake.engines.device.start import Start
from icestake.engines.device.trickle import Trickle
from icestake.stake.radio.bucket import RUSH_S, WINDOW_S
from icestake.stake.stake import Stake
from tests.engines.device.conftest import CONFIG, SAFE
from tests.engines.device.test_station import Script, icestake


def switch_on(monkeypatch, ago_s):
    timer = SimpleNamespace(CLOCK_BOOTTIME=None, clock_gettime=lambda _: ago_s, time=time.time)
    monkeypatch.setattr(planting, "time", timer)


@pytest.fixture
def boot(path, monkeypatch):
    """Starts the stake at a time of its clock, and returns its budget's time."""
    path.write_text(f"head_start = true\n{SAFE}{CONFIG}")
    monkeypatch.setattr(firmware, "warm_up", lambda **_: None)
    switch_on(monkeypatch, 3700.0)

    def stop(*told):
        raise KeyboardInterrupt(Stake(*told).clock.budget_s)

    def start(clock_s):
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt) as stopped:
            script = Script(patch, clock_s)
            patch.setattr(station, "Clock", lambda *_: script)
            patch.setattr(firmware, "Stake", stop)
            station.run(path)
        return stopped.value.args[0]

    return start


def test_the_crews_word_counts_once_and_no_copy_of_the_card_repeats_it(path, boot, tmp_path, monkeypatch):
    data, image = tmp_path / "data", tmp_path / "image"
    assert icestake(path, "--planted").exit_code == 0
    shutil.copytree(data, image)
    assert [boot(9e5), boot(9e5)] == [0, RUSH_S]
    assert "too late" in icestake(path, "--planted").output
    shutil.rmtree(data)
    assert boot(0.0) == RUSH_S
    shutil.rmtree(data)
    image.rename(data)
    monkeypatch.setattr(planting, "BOOT_ID", path)
    assert boot(9e5) == RUSH_S


def test_a_card_that_replaces_one_which_ran_within_the_hour_cannot_be_given_the_word(path, boot, monkeypatch):
    switch_on(monkeypatch, 310.0)
    assert "55 more minutes" in icestake(path, "--planted").output
    switch_on(monkeypatch, 9e5)  # the card was changed while the computer ran
    (path.parent / "radio").touch()
    assert "more minutes" in icestake(path, "--planted").output
    assert boot(9e5) == RUSH_S


def test_a_stake_without_a_head_start_is_told_once_that_it_is_new(path, boot, monkeypatch, caplog):
    path.write_text(SAFE + CONFIG)
    told = []
    monkeypatch.setattr(Stake, "__init__", lambda _, config, *rest: told.append(config.is_new))
    monkeypatch.setattr(Stake, "clock", SimpleNamespace(budget_s=0), raising=False)
    assert icestake(path, "--planted").exit_code == 0
    boot(9e5)
    assert "counts as wiped" not in caplog.text
    shutil.rmtree(path.parent / "data")
    boot(9e5)
    assert told == [True, False] and "counts as wiped" in caplog.text


@pytest.mark.parametrize(("clock_s", "budget_s"), [(-3700.0, 0), (-3500.0, RUSH_S)])
def test_an_hour_of_waiting_for_the_start_is_as_good(boot, clock_s, budget_s):
    assert boot(clock_s) == budget_s


@pytest.mark.parametrize(("clock_s", "step_s", "is_seen"), [(-30, 0, True), (30, 0, False), (-30, 9e5, False)])
def test_a_stake_has_seen_the_start_only_if_its_timer_took_it_there(path, clock_s, step_s, is_seen):
    path.write_text(SAFE + CONFIG)
    clock = SimpleNamespace(now_s=lambda: clock_s, timer_s=lambda: 500.0, speedup=1.0)
    start = Start(load_config(path), clock, has_run=False)
    clock.now_s, clock.timer_s = lambda: clock_s + 200 + step_s, lambda: 700.0  # it has compiled meanwhile
    assert start.early_s() < 0 and start.was_seen == is_seen


@pytest.mark.parametrize(
    ("quiet_s", "slow_s", "is_seen"),
    [(4000, 420, True), (60, 420, False), (4000, 9e4, False)],
    ids=["slow", "late", "reset"],
)
def test_a_slow_clock_sees_the_start_by_its_neighbours_only_after_quiet_air(path, quiet_s, slow_s, is_seen):
    clock = SimpleNamespace(now_s=lambda: -slow_s - quiet_s, timer_s=lambda: 500.0, speedup=1.0)
    start = Start(load_config(path), clock, has_run=False)
    start.hear([])
    clock.now_s, clock.timer_s = lambda: -slow_s, lambda: 500.0 + quiet_s
    assert not start.was_seen
    start._deframer.messages = lambda _: [SimpleNamespace(sender=each, tick=1) for each in (7, 8)]
    start.hear([])
    assert start.why_clock_is_wrong and start.was_seen == is_seen


def test_a_file_without_the_key_neither_takes_a_head_start_nor_repays_one(path, boot):
    path.write_text(SAFE + CONFIG)
    assert "head_start = true" in icestake(path, "--planted").output
    assert boot(-3700.0) == WINDOW_S


def test_a_blank_card_sends_only_adverts_until_it_hears_one(path, cable, monkeypatch):
    path.write_text(f'office_key = "{64 * "a"}"\n{SAFE}{CONFIG}'.replace('"radio"', f'"{cable.path}"'))
    script, key, sent = Script(monkeypatch, 9e5), bytes.fromhex(64 * "a"), []
    neighbour = Trickle(7, key, NONE, 60.0, random.Random(1))
    monkeypatch.setattr(station, "Clock", lambda *_: script)

    def publish(report):
        frames = [bytes.fromhex(line[1]) for line in cable.read() if line[0] == "SEND"]
        sent.append([neighbour.hear(each, script.t_s) for each in frames])
        assert report["settings"]["is_asking"] == (len(sent) <= 31) and not report["is_time_proven"]
        for advert in neighbour.speak(script.t_s, script.now_s(), lambda _: True) if len(sent) == 30 else ():
            cable.write(pack("HEARD", 0, advert.hex()))
        if len(sent) == 45:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        station.run(path, publish=publish)
    before, after = ([is_advert for wake in wakes for is_advert in wake] for wakes in (sent[:30], sent[30:]))
    assert before and all(before) and not all(after)
