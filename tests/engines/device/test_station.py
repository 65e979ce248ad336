"""The config, the disk, and the loop that joins a stake to the computer's times."""

import dataclasses
import os
import select
import shutil
import socket
import stat
import subprocess
import sys
from contextlib import ExitStack, closing
from datetime import UTC, datetime, timedelta
from functools import partial
from types import SimpleNamespace

import pytest
import tomli_w
from click.testing import CliRunner

from icestake.cli import main
from icestake.engines.device import control_socket, station
from icestake.engines.device.altimeter import Altimeter
from icestake.engines.device.clock import Clock
from icestake.engines.device.config import load_config
from icestake.engines.device.disk import own_disk
from icestake.engines.device.port import Port
from icestake.engines.device.radio import Radio, pack
from icestake.engines.device.start import Start
from icestake.engines.device.updates import Updates
from icestake.engines.device.upkeep import put_back
from icestake.errors import LaterError, UserError
from icestake.stake.ledger.disk import Changes, DiskError
from icestake.stake.model import model_of
from icestake.stake.ports import Alarm, Ellipse, Estimate, Frame, Output, Reading, address, ranging_address
from icestake.stake.radio import wire
from icestake.world.scenario import load_scenario
from tests.engines.device.bench import Cable
from tests.engines.device.conftest import CONFIG, SAFE
from tests.world import support

STAKES = [{"x": 500_000, "y": 5_150_000, "z": 2900, "gps": 1}, {"x": 500_040, "y": 5_150_000, "z": 2910}]
SURVEY = {"crs": "EPSG:32632", "start": "2026-07-03", "radio": {"range_m": 120}, "round_s": 30}


def icestake(*arguments):
    return CliRunner().invoke(main, ["stake", *map(str, arguments)])


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("altitude_m", "altitude", "unknown key 'altitude'; did you mean 'altitude_m'"),
        ("[devices]", "seed = 1\n[devices]", "unknown key 'seed'"),
        ("[devices]", "[ranging]\nerrors = 'e.csv'\n[devices]", "unknown key 'errors'"),
        ("[devices]", "[radio]\nloss = 2\n[devices]", "radio.loss"),
        ("start = 2026-07-03T00:00:00Z", "", "start: this key is required"),
        ("EPSG:32632", "EPSG:4326", "not a projected coordinate system"),
        ("EPSG:32632", "EPSG:3857", "give x and y in UTM"),
        ("499000, 5149000, 502000, 5152000", "8.9, 46.4, 9.1, 46.6", "box: must be in metres"),
        ("499000, 5149000, 502000, 5152000", "499000, 502000, 5149000", "box: must be [x0, y0, x1, y1]"),
        ('radio = "radio"', 'radio = "udp://127.0.0.1"', "udp://HOST:PORT"),
        ('radio = "radio"', 'radio = "gps"', "the same port"),
        ('data = "data"', 'data = "stake.toml/data"', "devices.data: cannot write"),
        ("[devices]", "[devices]\nsecret = '/dev/null'", "a secret needs 16 bytes"),
        ("[devices]", "[devices]\nsecret = 'absent'", "absent"),
        ("[devices]", "[terrain]\naltimeter = 'live'\n[devices]", "devices.altimeter go together"),
        ("[devices]", "[devices]\naltimeter = 'gps'", "gps and altimeter name the same port"),
        ("[devices]", "gps = 3\n[devices]", "gps: must be a table"),
    ],
)
def test_a_wrong_config_is_refused_with_its_cause(path, old, new, cause):
    path.write_text(SAFE + path.read_text().replace(old, new))
    result = icestake(path)
    assert result.exit_code == 2 and cause in result.output


def test_the_map_scale_follows_from_the_crs_and_the_altitude(config):
    assert config.told.sheet.terrain.map_scale == pytest.approx(0.9996 * (1 - 800 / 6.371e6), abs=2e-6)


def test_a_real_stake_assumes_real_hardware_unless_it_is_told_otherwise(config, tmp_path):
    sheet = config.told.sheet
    assert sheet.radio.clock_drift_ppm and sheet.gps.wander_sigma_m > 0 and sheet.terrain.max_slope_deg > 25
    keys = {"survey": "east", "gps": {"wander_sigma_m": 0}, "terrain": {"altimeter": "live"}}
    survey = support.write(tmp_path, STAKES, {}, **SURVEY, **keys)
    assert icestake(tmp_path / "s0.toml", "--write", "s0", "--scenario", survey, "--altimeter", "baro").exit_code == 0
    written = load_config(tmp_path / "s0.toml")
    assert written.told.sheet.gps == dataclasses.replace(sheet.gps, wander_sigma_m=0)
    assert (written.devices.altimeter, written.told.survey) == (
        str(tmp_path / "baro"),
        load_scenario(survey).designation,
    )


@pytest.mark.parametrize(("ranging", "paid"), [({}, 8), ({"exchange_bytes": 5}, 2), ({"answer_bytes": 0}, 0)])
def test_a_real_stake_pays_for_its_answers_unless_it_is_told_otherwise(path, tmp_path, ranging, paid):
    path.write_text(path.read_text() + (tomli_w.dumps({"ranging": ranging}) if ranging else ""))
    survey = support.write(tmp_path, STAKES, {}, **SURVEY, ranging=ranging)
    assert icestake(tmp_path / "s0.toml", "--write", "s0", "--scenario", survey).exit_code == 0
    assert [load_config(each).told.sheet.ranging.answer_bytes for each in (path, tmp_path / "s0.toml")] == [paid] * 2


def test_last_seasons_stake_of_the_same_id_has_another_ranging_address(path):
    """Only a name masks the address, so a file without one is refused."""
    path.write_text("unsigned = true" + CONFIG)
    assert (result := icestake(path)).exit_code == 2 and "no name" in result.output
    text, addresses = 'survey = "east"\n' + path.read_text(), set()
    for start in ("2026-07-03", "2027-07-03"):
        path.write_text(text.replace("2026-07-03", start))
        addresses.add(ranging_address(address("S1"), load_config(path).told.survey))
    assert len(addresses) == 2


def test_a_config_from_a_scenario_tells_what_a_run_would(tmp_path):
    survey = support.write(tmp_path, STAKES, {}, **SURVEY)
    for name, more in {"s0": [], "s1": ["--radio", "udp://127.0.0.1:7000"]}.items():
        assert icestake(tmp_path / f"{name}.toml", "--write", name, "--scenario", survey, *more).exit_code == 0
    scenario, (first, second) = load_scenario(survey), (load_config(tmp_path / f"s{n}.toml") for n in (0, 1))
    assert first.devices.gps and not second.devices.gps and second.devices.radio == "udp://127.0.0.1:7000"
    assert dataclasses.replace(first.told, id="s1", altitude_m=2910, number=1) == second.told
    radio = dataclasses.replace(scenario.sheet.radio, clock_drift_ppm=20, collisions=True)
    assert (first.told.box, first.told.round_s, first.told.sheet.radio) == (scenario.box, 30, radio)
    assert first.told.sheet.terrain.map_scale == pytest.approx(0.99914, abs=1e-5)
    assert "500040" not in (tmp_path / "s1.toml").read_text()
    assert "exists already" in icestake(tmp_path / "s0.toml", "--write", "s1", "--scenario", survey).output


@pytest.mark.parametrize(
    ("without", "stake", "cause"),
    [("crs", "s0", "needs the CRS"), ("start", "s0", "count from"), ("", "x", "no stake")],
)
def test_a_scenario_that_cannot_give_a_config(tmp_path, without, stake, cause):
    survey = support.write(tmp_path, STAKES, {}, **{key: value for key, value in SURVEY.items() if key != without})
    result = icestake(tmp_path / "new.toml", "--write", stake, "--scenario", survey)
    assert result.exit_code == 2 and cause in result.output and not (tmp_path / "new.toml").exists()


def test_a_disk_serves_one_process_and_one_survey(config):
    with own_disk(config), pytest.raises(LaterError, match="already running"), own_disk(config):
        pass
    for other in ({"start": config.start + timedelta(days=1)}, {"crs": "EPSG:32633"}):
        with pytest.raises(UserError, match="is from a survey with"), own_disk(config._replace(**other)):
            pass
    with own_disk(config._replace(crs="epsg:32632")):
        pass


def test_a_disk_of_a_survey_without_a_name_takes_one_and_then_no_other(config):
    with own_disk(config) as disk:
        disk.commit(Changes(slots=[("kept", b"1")]))
    with own_disk(config._replace(survey="east")) as disk:
        assert disk.slot("kept") == b"1"
    for other in ("west", None):
        with pytest.raises(UserError, match='with survey = "east"'), own_disk(config._replace(survey=other)):
            pass


def test_a_disk_that_was_set_aside_still_names_its_survey(config):
    config.disk.parent.mkdir()
    config.disk.write_bytes(b"ruined" * 1000)
    with own_disk(config) as disk:
        disk.set_aside()
        disk.commit(Changes(evidence_s=1.0))
    with pytest.raises(UserError, match="is from a survey with"), own_disk(config._replace(crs="EPSG:32633")):
        pass


def test_a_stake_that_never_ran_has_no_status_and_no_readings(path, tmp_path):
    assert icestake(path, "--status").exit_code == icestake(path, "--collect", tmp_path).exit_code == 75
    assert "cannot read the stake's disk" in icestake(path, "--readings", tmp_path / "out.csv").output


def test_a_list_of_readings_outlives_a_disk_that_was_set_aside(path, config, tmp_path):
    out = tmp_path / "list.csv"
    with own_disk(config) as disk:
        disk.commit(Changes(add=[Reading(address(config.told.id), 7, 60.0, 45.0, "=key")]))
    assert [icestake(path, "--readings", out).output for _ in range(2)] == [f"Wrote 1 readings to {out}.\n"] * 2
    whole = out.read_text()
    for ending in "", "-twin":
        config.disk.with_name(config.disk.name + ending).write_bytes(b"ruined" * 1000)
    with own_disk(config) as disk:
        disk.set_aside()
    said = icestake(path, "--readings", out).output
    assert "was set aside as damaged" in said and "1 readings that this one lacks" in said
    assert (tmp_path / "list.earlier-1.csv").read_text() == whole


def test_the_unit_restarts_the_stake_and_gives_it_the_default_folder():
    unit = icestake("--unit").output.splitlines()
    assert {"Restart=always", "StateDirectory=icestake", "Type=notify"} <= set(unit)


def test_the_command_in_real_time_on_udp_with_a_ruined_disk_and_no_receiver(path, config):
    config.disk.parent.mkdir()
    config.disk.write_bytes(b"ruined" * 1000)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd, socket.socket(type=socket.SOCK_DGRAM) as radio:
        systemd.bind("")
        radio.bind(("127.0.0.1", 0))
        systemd.settimeout(600)
        radio.settimeout(600)
        text = path.read_text().replace('"radio"', f'"udp://127.0.0.1:{radio.getsockname()[1]}"')
        path.write_text(f"round_s = 1\n{SAFE}{text}[radio]\nbudget_bytes_per_hour = 540000\n")
        own = ranging_address(address("S1"), load_config(path).told.survey)
        environment = os.environ | {"NOTIFY_SOCKET": "@" + systemd.getsockname()[1:].decode()}
        with subprocess.Popen([sys.executable, "-m", "icestake", "stake", path], env=environment) as stake:
            try:
                assert [systemd.recv(99), systemd.recv(99)] == [b"READY=1", b"WATCHDOG=1"]
                while not (line := radio.recvfrom(999))[0].startswith(b"$SEND"):
                    radio.sendto(pack("READY", f"{own:012x}"), line[1])
                status = icestake(path, "--status").output
            finally:
                stake.terminate()
    assert stake.returncode == 0
    assert "NOT usable" in status and "gps       No such file" in status
    assert list(config.disk.parent.glob("*.damaged"))


class Script:
    """A computer whose time passes only while the station waits, and a stake that notes what it is told."""

    speedup = 1.0

    def __init__(self, monkeypatch, clock_s=500.0):
        self.t_s, self.offset_s = 7000.0, clock_s - 7000.0
        self.wakes, self.reports = [], []
        wait = select.select

        def pass_time(readers, _, __, wait_s):
            ready = wait(readers, [], [], 0)
            self.t_s += 0.0 if ready[0] else wait_s + 1e-6
            return ready

        monkeypatch.setattr(station.select, "select", pass_time)
        self.wait = wait

    def now_s(self):
        return self.t_s + self.offset_s

    def timer_s(self):
        return self.t_s

    def read_gauges(self, gauges):
        pass

    def listen(self, now_s, frames, fixes, timer_s):
        self.wakes.append((now_s, timer_s, frames))
        return [7]

    def speak(self, ranges_m):
        assert ranges_m == [None]
        estimate = Estimate(1, 10.0, 5.0, 5.0, 0.0, 0.0, 0.1, (Ellipse(5.0, 5.0, 2.0, 1.0, 0.0),))
        return Output([], estimate, [], [], [Alarm(7, "lost", len(self.wakes) == 1)] if len(self.wakes) < 3 else [])

    def run(self, config, cable, after_wake, wakes, has_run=False, altimeter=None):
        def publish(report):
            self.reports.append(report)
            after_wake(len(self.wakes))
            if len(self.wakes) == wakes:
                raise KeyboardInterrupt

        with (
            own_disk(config),
            control_socket.listening(config.disk) as listener,
            closing(Port("", str(cable.path), 9600)) as port,
        ):
            self.port = port
            self.radio = Radio(port, config.told, self)
            running = station.Station(config, self, self.radio, None, listener, altimeter)
            running.await_start(Start(config, self, has_run))
            with pytest.raises(KeyboardInterrupt):
                running.live(lambda now_s: setattr(self, "boot_s", now_s) or self, publish)

    def hear(self, cable, held_ms=0):
        cable.write(pack("HEARD", held_ms, "01"))
        assert self.wait([self.port], [], [], 60)[0]


def test_a_stake_whose_folder_was_removed_has_its_disk_its_lock_and_its_socket_again(config):
    with ExitStack() as stack:
        disk = stack.enter_context(own_disk(config))
        stack.enter_context(control_socket.listening(config.disk))
        assert put_back(stack, config, disk) is None
        shutil.rmtree(config.disk.parent)
        assert put_back(stack, config, disk) and control_socket.is_there(config.disk) and config.disk.exists()
        with pytest.raises(LaterError, match="already running"), own_disk(config):
            pass


def test_a_stake_whose_folder_was_replaced_by_a_copy_has_its_lock_again(config, tmp_path):
    with ExitStack() as stack:
        disk = stack.enter_context(own_disk(config))
        copy = shutil.copytree(config.disk.parent, tmp_path / "backup")
        shutil.rmtree(config.disk.parent)
        copy.rename(config.disk.parent)
        put_back(stack, config, disk)
        with pytest.raises(LaterError, match="already running"), own_disk(config):
            pass


def test_a_stake_listens_again_if_a_copy_of_its_socket_took_the_name(config):
    with ExitStack() as stack:
        disk = stack.enter_context(own_disk(config))
        stack.enter_context(control_socket.listening(config.disk))
        (name := config.disk.with_suffix(".socket")).unlink()
        os.mknod(name, stat.S_IFSOCK)  # as `cp -a` does
        assert put_back(stack, config, disk) and put_back(stack, config, disk) is None


def test_a_stake_leaves_the_files_alone_if_another_was_first_to_start_on_the_copy(config, tmp_path):
    with ExitStack() as stack:
        first = stack.enter_context(own_disk(config))
        copy = shutil.copytree(config.disk.parent, tmp_path / "backup")
        shutil.rmtree(config.disk.parent)
        copy.rename(config.disk.parent)
        with own_disk(config) as second:
            second.commit(Changes(slots=[("writer", b"second")]))
            assert put_back(stack, config, first) is None
            with pytest.raises(DiskError, match="already running"):
                first.commit(Changes(slots=[("writer", b"first")]))
    with own_disk(config) as disk:
        assert disk.slot("writer") == b"second"


def test_a_step_of_the_clock_moves_neither_the_wakes_nor_the_timer(config, cable, monkeypatch):
    script = Script(monkeypatch)

    def after_wake(count):
        if count == 2:
            script.hear(cable)
            script.offset_s -= 86400

    script.run(config, cable, after_wake, 5)
    assert [round(now_s - timer_s) for now_s, timer_s, _ in script.wakes] == [500] * 2 + [500 - 86400] * 3
    assert 240 - 8 < script.wakes[4][1] - script.wakes[0][1] < 240 + 8
    now_s, _, (frame,) = script.wakes[2]
    assert 0 < now_s - frame.t_s < 60


def test_after_a_suspension_old_frames_and_missed_rounds_are_dropped(config, cable, monkeypatch):
    script = Script(monkeypatch)

    def after_wake(count):
        if count == 1:
            script.hear(cable)
            script.t_s += 3600

    script.run(config, cable, after_wake, 4)
    assert script.wakes[1][1] > 3600 and script.wakes[3][1] > script.wakes[1][1] + 80
    assert not any(frames for _, _, frames in script.wakes)


@pytest.mark.parametrize("pause_s", [100, 720])
def test_a_frame_that_was_read_before_a_pause_is_no_news_after_it(config, cable, monkeypatch, pause_s):
    script = Script(monkeypatch)

    def after_wake(count):
        if count == 1:
            script.hear(cable)
            script.radio.read()
            script.t_s += pause_s

    script.run(config, cable, after_wake, 3)
    assert not any(frames for _, _, frames in script.wakes)


def test_a_frame_that_the_radio_held_for_rounds_is_no_news(config, cable, monkeypatch):
    script = Script(monkeypatch)
    script.run(config, cable, lambda _: script.hear(cable, held_ms=600_000), 3)
    assert not any(frames for _, _, frames in script.wakes)


@pytest.mark.parametrize(("stall_s", "sent"), [(0, 1), (1800, 0)])
def test_frames_that_were_paid_for_before_a_stall_are_not_sent_after_it(config, cable, monkeypatch, stall_s, sent):
    script = Script(monkeypatch)

    def speak(ranges_m):
        script.t_s += stall_s
        return Script.speak(script, ranges_m)._replace(payloads=[b"late"])

    script.speak = speak
    script.run(config, cable, lambda _: None, 1)
    assert script.reports[0]["bytes_last_hour"] == 16 + sent * (4 + 12)


def test_a_stake_reads_its_live_altimeter_and_keeps_off_the_air_without_it(config, cable, monkeypatch, tmp_path):
    script, told, barometer = Script(monkeypatch), [], Cable(tmp_path / "barometer")
    script.read_gauges = told.append
    script.speak = lambda ranges_m: Script.speak(script, ranges_m)._replace(payloads=[b"word"])

    def plug_in(wakes):
        script.hear(cable)
        if wakes == 4:
            barometer.write(pack("ALTITUDE", 812.5))
            assert script.wait([port], [], [], 60)[0]

    with closing(Port("altimeter", str(barometer.path), 9600)) as port:
        script.run(config, cable, plug_in, 5, altimeter=Altimeter(port, config.told, script))
    barometer.unplug()
    assert [each.altitude_m for each in told] == [None] * 4 + [812.5]
    assert [len(frames) for _, _, frames in script.wakes] == [0] * 4 + [1]
    assert [each["bytes_last_hour"] for each in script.reports] == [0] * 4 + [16 + 4 + 12]
    assert ["off the air" in each["devices"]["altimeter"] for each in script.reports] == [True] * 4 + [False]


def test_the_status_is_carried_forward_and_shows_a_mute_radio(config, cable, monkeypatch):
    script = Script(monkeypatch)
    script.run(config, cable, lambda _: None, 2)
    first, second = script.reports  # each comes 30 s after its wake began, as the radio never answers
    assert (first["estimate"]["reach_m"], first["estimate"]["age_s"]) == pytest.approx((5.0, 40.0), abs=0.01)
    assert (first["alarms"], second["alarms"]) == ([{"about": "000000000007", "kind": "lost"}], [])
    assert "does not answer" in second["devices"]["radio"]


@pytest.mark.parametrize(("clock_s", "boot_s"), [(-1000, 0), (-115_000, 0), (-1e9, -1e9)])
def test_a_stake_waits_for_the_start_unless_its_clock_is_far_off(config, cable, monkeypatch, clock_s, boot_s):
    script = Script(monkeypatch, clock_s)
    script.run(config, cable, lambda _: None, 1)
    assert script.boot_s == pytest.approx(boot_s, abs=1)


def test_a_stake_that_has_run_is_not_silenced_by_a_clock_before_the_start(config, cable, monkeypatch):
    script = Script(monkeypatch, -1000)
    script.run(config, cable, lambda _: None, 1, has_run=True)
    assert script.boot_s == pytest.approx(-1000, abs=1)


@pytest.mark.parametrize(("running", "boot_s"), [([7], 0), ([7, 8], -5000)])
def test_two_running_neighbours_show_that_an_early_clock_is_wrong(config, cable, monkeypatch, running, boot_s):
    frames = []
    for sender in running:
        model = model_of(config.told.sheet, config.told.box, config.told.round_s)
        framer = wire.Framer(sender, 0, 0, wire.survey_seed(model, config.told.survey), 243, 12)
        framer.tick = 1
        frames += [Frame(0.0, payload) for payload in framer.frames(b"")]
    monkeypatch.setattr(Radio, "take_frames", lambda *_: frames)
    script = Script(monkeypatch, -5000)
    script.run(config, cable, lambda _: None, 1)
    assert script.boot_s == pytest.approx(boot_s, abs=20)


def test_the_clock_counts_from_the_surveys_start():
    assert Clock(datetime.now(UTC) - timedelta(days=10)).now_s() // 86400 == 10


def test_the_status_gives_the_surveys_time_and_not_a_clock_that_was_found_wrong(config, path, cable, monkeypatch):
    script = Script(monkeypatch, 9000.0)
    stake = SimpleNamespace(now_s=5400.0, listen=script.listen, speak=script.speak, read_gauges=lambda _: None)

    def publish(report):
        raise KeyboardInterrupt(report["t_s"])

    with (
        own_disk(config),
        control_socket.listening(config.disk) as listener,
        closing(Port("", str(cable.path), 9600)) as port,
    ):
        running = station.Station(config, script, Radio(port, config.told, script), None, listener)
        running.follow(Updates(partial(load_config, path), script), lambda _: False)
        with pytest.raises(KeyboardInterrupt) as stop:
            running.live(lambda _: stake, publish)
    assert stop.value.args[0] == pytest.approx(5400, abs=60)
