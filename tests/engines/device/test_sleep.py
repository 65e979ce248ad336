"""A real stake's loop on a battery, against the radio of `icestake air`, on a clock that runs only while it waits."""

import dataclasses
import select
import subprocess
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest

from icestake.cli.stake import _as_text
from icestake.engines.air.ports import LOOPBACK, RadioPort
from icestake.engines.air.server import AirServer, Kit
from icestake.engines.device import control_socket, rest, station
from icestake.engines.device.config import config_text, load_config
from icestake.engines.device.disk import own_disk
from icestake.engines.device.port import Port
from icestake.engines.device.radio import Radio, pack
from icestake.engines.device.sleep_lines import pack_windows, unpack_windows
from icestake.errors import UserError
from icestake.stake.ports import Ellipse, Estimate, Output, Pattern, Sleep, Window, address
from icestake.world.dozing import open_spans
from tests.world.support import make

STAKES = [{"x": 500_000, "y": 5_150_000}, {"x": 500_040, "y": 5_150_000}]
TICK_S = 0.25
RELAY_ON = (Pattern(0, b"\xff", b">"),)


class Bench:
    """Stake s0 wakes every ten minutes, and its radio is on for the first 10 s of each round. s1 is played by hand."""

    speedup, boot_s = 1.0, 0.0

    def __init__(self, folder, monkeypatch, suspend=None, **keys):
        self.t_s, self.suspended_s, self.wakes, self.reports, self.deeds = 0.0, 0.0, [], [], {}
        keys |= {"ranging": {"answer_bytes": 0}, "terrain": {"altimeter": "fixed"}}
        scenario = make(folder, STAKES, crs="EPSG:32632", start="2026-07-03", **keys)
        self.stack = ExitStack()
        kits = [Kit(self.stack.enter_context(closing(RadioPort()))) for _ in STAKES]
        self.air = AirServer(scenario, 1e-9, kits, [])
        self.air.clock, self.air._step = self, 0
        names = [f"udp://{LOOPBACK}:{kit.radio.number}" for kit in kits]
        devices = {"radio": names[0], "data": "data"} | ({"suspend": ["hook"]} if suspend else {})
        (folder / "s0.toml").write_text(config_text(scenario, "s0", devices))
        self.config = load_config(folder / "s0.toml")
        self.radio, self.other = (
            Radio(self.stack.enter_context(closing(Port("radio", name, 0))), told, self)
            for name, told in zip(
                names, (self.config.told, dataclasses.replace(self.config.told, id="s1")), strict=True
            )
        )
        self.other.port.connect()
        self._select, serve = select.select, self.air._ready.select
        monkeypatch.setattr(self.air._ready, "select", lambda wait_s: serve(0) or self._pass(wait_s))
        monkeypatch.setattr(station.select, "select", lambda readers, _, __, wait_s: self.wait(readers, wait_s))
        monkeypatch.setattr(rest.subprocess, "run", lambda command, **_: suspend(self, float(command[1])))
        monkeypatch.setattr(rest.random, "random", lambda: 0.5)

    def now_s(self):
        return self.t_s

    timer_s = now_s

    def _pass(self, wait_s):
        self.t_s += max(wait_s, 0) + 1e-9
        return []

    def wait(self, readers, wait_s):
        until_s = self.t_s + wait_s
        while not (ready := self._select(readers, [], [], 0))[0] and self.t_s < until_s:
            if self.t_s >= self.other.greeted_s + 60:
                self.other.greet()
            for at_s in [at_s for at_s in self.deeds if at_s <= self.t_s]:
                self.deeds.pop(at_s)(self.other)
            self.air.serve(min(self.t_s + TICK_S, until_s))
            while self._select([self.other.port], [], [], 0)[0]:
                self.other.read()
        return ready

    def read_gauges(self, gauges):
        pass

    def listen(self, now_s, frames, fixes, timer_s):
        self.wakes.append((timer_s, [(int(t_s), payload) for t_s, payload in frames]))
        return []

    def speak(self, ranges_m):
        windows, next_s = (Window(0, 10, 60),), self.wakes[-1][0] // 600 * 600 + 605
        sleep = Sleep(next_s, windows, windows, (Pattern(0, b"\xff", b"!"),), rouse_s=30)
        sleep = sleep._replace(tick_on=(Pattern(0, b"\xff", b"*"),), tick_s=0.5, period_s=20)
        return Output(
            [], Estimate(1, 0, 0, 0, 0, 0, 1, (Ellipse(0, 0, 1, 1, 0),)), [], [], sleep=sleep, relay_on=RELAY_ON
        )

    def relay(self, now_s, frames, timer_s):
        return [payload[1:] for _, payload in frames]

    def run(self, wakes, deeds):
        def publish(report):
            self.reports.append(report)
            if len(self.wakes) == wakes:
                raise KeyboardInterrupt

        calls = {name: getattr(self, name) for name in ("read_gauges", "listen", "speak", "relay")}
        self.deeds, stake = deeds, SimpleNamespace(now_s=0.0, **calls)
        with self.stack, own_disk(self.config), control_socket.listening(self.config.disk) as listener:
            running = station.Station(self.config, self, self.radio, None, listener)
            with pytest.raises(KeyboardInterrupt):
                running.live(lambda _: stake, publish)
        return [(pytest.approx(t_s, abs=0.01), frames) for t_s, frames in self.wakes[1:]]


def suspend(bench, seconds):
    """Until its alarm, or a line from the radio, which is lost as the computer resumes."""
    before_s = bench.t_s
    if bench.wait([bench.radio.port], seconds)[0]:
        bench.radio.port.read()
    bench.suspended_s += bench.t_s - before_s


def fail(bench, seconds):
    raise subprocess.CalledProcessError(1, "hook")


def says(payload):
    return lambda radio: radio.send(payload)


@pytest.mark.parametrize("hook", [None, suspend, fail])
def test_a_stake_sleeps_until_it_is_due_or_called_and_gets_what_its_radio_held(tmp_path, monkeypatch, hook):
    bench = Bench(tmp_path, monkeypatch, hook, power={})
    deeds = {122: says(b"held"), 200: says(b"!unheard"), 722: says(b"!call")}
    assert bench.run(4, deeds) == [(605, [(122, b"held")]), (750, [(722, b"!call")]), (1205, [])]
    assert (bench.suspended_s > 1130) == (hook is suspend)
    assert ("devices.suspend failed" in _as_text(bench.reports[-1], {})) == (hook is fail)


@pytest.mark.parametrize("keys", [{}, {"power": {}, "suspend": suspend}])
def test_an_urgent_frame_wakes_a_stake_at_the_next_tick(tmp_path, monkeypatch, keys):
    bench = Bench(tmp_path, monkeypatch, **keys)
    assert bench.run(3, {122: says(b"*news")}) == [(140.5, [(122, b"*news")]), (605, [])]


@pytest.mark.parametrize("keys", [{}, {"power": {}, "suspend": suspend}])
def test_a_frame_is_relayed_between_wakes_and_kept_for_the_next(tmp_path, monkeypatch, keys):
    bench = Bench(tmp_path, monkeypatch, **keys)
    assert bench.run(2, {122: says(b">word")}) == [(605, [(122, b">word")])]
    ((t_s, payload),) = bench.other.take_frames()
    assert payload == b"word" and 125 < t_s < 136


def test_on_mains_the_radio_always_listens_and_the_stake_still_sleeps(tmp_path, monkeypatch):
    bench = Bench(tmp_path, monkeypatch)
    assert bench.run(3, {140: says(b"held"), 440: says(b"!")}) == [(450, [(140, b"held"), (440, b"!")]), (605, [])]
    assert bench.reports[-1]["devices"]["radio"] == "working" and "battery" not in bench.reports[-1]


def test_a_sleeping_radio_answers_ranging_only_in_its_windows(tmp_path, monkeypatch):
    ranges_m = []
    deeds = dict.fromkeys((303, 330), lambda radio: radio.ask_ranges([address("s0")]))
    deeds |= dict.fromkeys((310, 340), lambda radio: ranges_m.extend(radio.take_ranges()))
    Bench(tmp_path, monkeypatch, suspend, power={}).run(2, deeds)
    assert ranges_m == [pytest.approx(40, abs=0.1), None]


def test_frames_are_no_news_after_a_suspension_that_overran(tmp_path, monkeypatch):
    bench = Bench(tmp_path, monkeypatch, lambda bench, seconds: suspend(bench, seconds + 100), power={})
    assert [frames for _, frames in bench.run(2, {122: says(b"held")})] == [[]]


def test_the_status_gives_the_voltage_and_the_days_left(tmp_path, monkeypatch):
    bench = Bench(tmp_path, monkeypatch, suspend, power={"battery_wh": 8})
    bench.run(4, {})
    first_s, battery = bench.wakes[0][0], bench.reports[-1]["battery"]
    drawn_mj = 15 * (1802 - first_s) + 400 * (first_s + 3) + 16 * (first_s + 295) + 210 * (first_s + 7.5 + 295)
    assert battery["mw"] == pytest.approx(drawn_mj / 1805, rel=0.02)
    assert battery["days_left"] == pytest.approx((8 * 3.6e6 / battery["mw"] - 1805) / 86400)
    assert battery["volts"] == pytest.approx(3.6 - 0.6 * drawn_mj / 3.6e6 / 8, abs=0.001)
    assert f"3.60 V; {battery['mw']:.1f} mW" in _as_text(bench.reports[-1], {})


def test_air_drops_sleep_lines_that_make_no_sense(tmp_path, monkeypatch):
    lines = [
        ("SLEEP",),
        ("SLEEP", 1, 1, 0),
        ("SLEEP", 9**99, "", 1),
        ("SLEEP", 1, "", 1, "now:0:zz:00"),
        ("WINDOWS", "x", 0),
    ]
    lines += [("WINDOWS", "answer", 0, window) for window in ("0:1:0", "0:1:2", "1", "0:-1:", "a:1:")]
    deeds = {122: lambda radio: [radio.port.write(pack(*line)) for line in lines], 123: says(b"sound")}
    assert Bench(tmp_path, monkeypatch, power={}).run(2, deeds) == [(605, [(123, b"sound")])]


@pytest.mark.parametrize(
    "windows",
    [
        None,
        (),
        (Window(3, 2, 60), Window(1e7 - 1, 5)),
        (Window(1e7 + 9, 70, 60), Window(5, 5)),
        (Window(1e7 + 99, 1, 7),),
    ],
)
def test_windows_mean_the_same_at_the_radio(windows):
    there = open_spans(unpack_windows(pack_windows(windows, 1e7), 1e7), 1e7, 1e7 + 600)
    assert there == [pytest.approx(span, abs=1e-3) for span in open_spans(windows, 1e7, 1e7 + 600)]


def test_a_computer_on_mains_may_not_suspend(path):
    path.write_text(path.read_text() + 'suspend = ["rtcwake"]')
    with pytest.raises(UserError, match=r"needs a .power. table"):
        load_config(path)


@pytest.mark.parametrize("hook", [None, lambda bench, seconds: None])
def test_a_computer_that_stays_up_is_charged_for_that(tmp_path, monkeypatch, hook):
    bench = Bench(tmp_path, monkeypatch, hook, power={})
    bench.run(4, {})
    assert bench.reports[-1]["battery"]["days_left"] < 80 / 0.4 / 24
