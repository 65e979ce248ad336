"""Real `icestake stake` commands whose serial ports are pseudo-terminals, with the link emulator behind them.

The stakes, the emulator and the cables keep to a shared clock, on which they run in turns.
"""

import dataclasses
import json
import os
import re
import subprocess
import tempfile
import tty
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from functools import reduce
from operator import xor

import numpy as np
import pyproj

from icestake.engines.device.clock import Clock
from icestake.engines.device.config import config_text
from icestake.engines.device.port import Lines
from icestake.engines.device.radio import pack, unpack
from icestake.stake.ports import ranging_address
from icestake.world.emulator import Emulator
from icestake.world.instruments import Receivers
from icestake.world.schedule import SLOTS, step_start_s
from tests.engines.device.shared_clock import shared_clock

POLL_S = 10.0  # the emulator hands over what a radio has heard this often


def gga(lon, lat, quality=1, satellites=9, hdop=0.9, talker="GN", t_s=43200.0):
    def minutes(degrees, width):
        whole, rest = divmod(abs(degrees), 1)
        return f"{int(whole):0{width}d}{60 * rest:010.7f}"

    place = f"{minutes(lat, 2)},{'NS'[int(lat < 0)]},{minutes(lon, 3)},{'EW'[int(lon < 0)]}"
    time = datetime.fromtimestamp(t_s, UTC).strftime("%H%M%S.%f")[:9]
    return sentence(f"{talker}GGA,{time},{place},{quality},{satellites},{hdop},800.0,M,30.0,M,,")


def rmc(t_s, status="A", mode="A"):
    """`t_s` is Unix time."""
    time = datetime.fromtimestamp(t_s, UTC)
    return sentence(
        f"GNRMC,{time.strftime('%H%M%S.%f')[:9]},{status},4630.0,N,00800.0,E,0.0,0.0,{time:%d%m%y},,,{mode}"
    )


def sentence(body):
    return f"${body}*{reduce(xor, body.encode()):02X}\r\n".encode()


class Cable:
    """The device's end of a serial port that the stake knows by a fixed name, as under /dev/serial/by-id."""

    def __init__(self, path):
        self.path, self.fd, self.cut_lines = path, None, 0
        self.plug()

    def plug(self):
        fd, self._far = os.openpty()
        tty.setraw(self._far)
        os.set_blocking(fd, False)
        self._lines, self.fd = Lines(), fd
        self.path.symlink_to(os.ttyname(self._far))

    def unplug(self):
        if (fd := self.fd) is not None:
            self.fd = None
            self.path.unlink()
            os.close(fd)
            os.close(self._far)

    def write(self, data):
        if self.fd is not None:
            with suppress(BlockingIOError):
                os.write(self.fd, data)

    def read(self):
        """All that waits. A stake discards what a stalled radio has not taken, which may cut a line short."""
        lines = []
        with suppress(BlockingIOError):
            while self.fd is not None:
                lines += self._lines.feed(os.read(self.fd, 65536))
        whole = [unpack(line) for line in lines if re.search(rb"\*\w{8}$", line)]
        self.cut_lines += len(lines) - len(whole)
        return whole


class Computer:
    def __init__(self, folder, scenario, row, speedup, shared, is_planted=True):
        self.id, self._speedup, self._shared = scenario.stakes.ids[row], speedup, shared
        self.folder = folder = folder / self.id
        folder.mkdir()
        self.radio = Cable(folder / "radio")
        self.gps = Cable(folder / "gps") if scenario.stakes.gps[row] else None
        self.cables = [self.radio, self.gps] if self.gps else [self.radio]
        devices = {"data": "data"} | {cable.path.name: cable.path.name for cable in self.cables}
        self.config = folder / "stake.toml"
        self.config.write_text("unsigned = true\n" + config_text(scenario, self.id, devices))
        self.reports, self.process, self._printed = [], None, None
        self.boot() if is_planted else self.radio.unplug()

    def boot(self):
        with (self.folder / "log").open("ab") as log, (self.folder / "out").open("wb") as out:
            arguments = "stake", self.config, "--json", "--speedup", self._speedup
            self.process = self._shared.launch(*arguments, stdout=out, stderr=log)
        self._printed = (self.folder / "out").open("rb")

    def kill(self):
        if self.process:
            self.process.kill()
            with self._printed:
                self.reports += map(json.loads, self._printed)
            self.process = None

    def read(self):
        self.reports += map(json.loads, self._printed)
        assert self.process.returncode is None, f"{self.id} ended by itself:\n{self.log}"

    @property
    def log(self):
        return (self.folder / "log").read_text()


class Bench:
    def __init__(self, folder, scenario, speedup, unplanted=()):
        self._stack = ExitStack()
        self._shared = shared = self._stack.enter_context(shared_clock())
        self.scenario, self.clock = scenario, Clock(scenario.start, speedup)
        self._emulator = Emulator(dataclasses.replace(scenario, round_s=POLL_S))
        rows = np.arange(len(scenario.stakes))
        self._receivers = Receivers(scenario, rows)
        self._to_degrees = pyproj.Transformer.from_crs(scenario.crs, 4326, always_xy=True).transform
        self._noise = np.random.default_rng(1)
        self._step = int(self.clock.now_s() / POLL_S * SLOTS)
        self.traffic = [[] for _ in rows]  # the time and size of all that each radio was handed
        self.computers = [Computer(folder, scenario, row, speedup, shared, row not in unplanted) for row in rows]

    def close(self):
        with self._stack:
            for computer in self.computers:
                computer.kill()
                for cable in computer.cables:
                    cable.unplug()

    def visit(self, *arguments):
        """Runs an operator's command while the air goes on. Gives what it printed, and its exit code."""
        with tempfile.TemporaryFile("w+") as said:
            process = self._shared.launch(*arguments, stdout=said, stderr=subprocess.STDOUT)
            while process.returncode is None:
                self.turn()
            said.seek(0)
            return said.read(), process.returncode

    def run_rounds(self, count, until=lambda: False):
        """Until every running stake has woken so often, or until the condition holds."""
        running = [(each, len(each.reports) + count) for each in self.computers if each.process]
        while any(len(each.reports) < goal for each, goal in running) and not until():
            assert self.clock.now_s() < self.scenario.duration_s, "a stake hangs"
            self.turn()

    def turn(self):
        left_s = step_start_s(self._step + 1, POLL_S) - self.clock.now_s()
        plugged = [each.radio.fd for each in self.computers if each.radio.fd is not None]
        self._shared.wait(left_s / self.clock.speedup, plugged)
        for row, computer in enumerate(self.computers):
            if computer.process:
                computer.read()
            if lines := computer.radio.read():
                self._obey(row, lines)
        while step_start_s(self._step + 1, POLL_S) <= self.clock.now_s():
            self._deliver(self._emulator.wake(self._step))
            self._step += 1

    def _obey(self, row, lines):
        radio, rows = self.computers[row].radio, np.array([row])
        t_s = np.array([self.clock.now_s()])
        for _, address in (line for line in lines if line[0] == "ADDR"):
            assert self._stake_address(address) == self.scenario.addresses[row]
            radio.write(pack("READY", address))
        asked = [line[1:] for line in lines if line[0] == "RANGE"]
        (ranges_m,) = self._emulator.measure(rows, t_s, [[self._stake_address(peer) for _, peer in asked]])
        unpowered = {self.scenario.addresses[n] for n, each in enumerate(self.computers) if each.radio.fd is None}
        for (number, peer), range_m in zip(asked, ranges_m, strict=True):
            has_failed = range_m is None or self._stake_address(peer) in unpowered
            radio.write(pack("RANGED", number, peer, "" if has_failed else f"{range_m:.3f}"))
        traffic, sent = self._emulator.send(
            rows, t_s, [[bytes.fromhex(each[1]) for each in lines if each[0] == "SEND"]]
        )
        self.traffic[row] += [(t_s[0], size) for size in traffic.size_bytes.tolist()]
        self._emulator.hear(sent)

    def _stake_address(self, digits):
        return ranging_address(int(digits, 16), self.scenario.designation)

    def _deliver(self, wakes):
        for row, t_s, now_s, frames in zip(wakes.rows, wakes.t_s, wakes.now_s, wakes.frames, strict=False):
            computer = self.computers[row]
            for frame in frames:
                held_ms = round(1000 * (self.clock.now_s() - t_s + now_s - frame.t_s))
                noise = self._noise.bytes(20) if self._noise.random() < 0.1 else b""
                computer.radio.write(noise + pack("HEARD", held_ms, frame.payload.hex()))
            if computer.gps:
                ((x, y),) = self._receivers.positions(np.array([row]), np.array([t_s]))
                wrong = self._to_degrees(x + 40, y)  # first, so that a careless stake would take it
                t_s += self.scenario.start.timestamp()
                computer.gps.write(rmc(t_s))
                damaged = gga(*wrong, t_s=t_s).replace(b",800.0,", b",801.0,")
                computer.gps.write(gga(*wrong, quality=6, t_s=t_s) + damaged + gga(*self._to_degrees(x, y), t_s=t_s))
