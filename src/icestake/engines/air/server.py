"""The link emulator behind real devices' ports, in real time."""

import selectors
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from datetime import UTC, timedelta
from pathlib import Path

import numpy as np

from icestake.engines.air.ports import RadioPort, SensorPort, gga, rmc
from icestake.engines.device.clock import Clock
from icestake.engines.device.radio import pack
from icestake.engines.device.sleep_lines import Hold, unpack_sleep, unpack_windows
from icestake.stake.ports import Frame, Sleep, ranging_address
from icestake.world import dozing
from icestake.world.datum import from_degrees
from icestake.world.emulator import Emulator, Wakes
from icestake.world.guests import Guest, Guests, radio_address
from icestake.world.instruments import altitudes_m
from icestake.world.scenario import Scenario
from icestake.world.schedule import SLOTS, step_start_s
from icestake.world.transmissions import Transmissions

POLLS = 6  # in a round: so often each radio hands over what it has heard, and each sensor speaks
OFF_ROUNDS = 2  # a radio that gets no line for so long has lost its power with its stake
VOLTS = 3.0, 3.6  # of an empty battery and a full one. It falls evenly, as no real cell's does
MOST_HELD = 256  # frames, for a sleeping stake
_LEAST_PERIOD_S = 1.0  # of a window that closes


@dataclass
class Kit:
    """The devices of one stake or handheld."""

    radio: RadioPort
    gps: SensorPort | None = None
    altimeter: SensorPort | None = None
    used_s: float = -np.inf
    hold: Hold | None = None
    held: list[Frame] = field(default_factory=list)
    call_s: float = np.inf  # when it will say `WAKE`
    is_flat: bool = False


@dataclass
class Team:
    name: str
    kit: Kit
    place_file: Path  # holds X,Y, which the user may change
    xy: tuple[float, float]
    guest: Guest | None = None


class AirServer:
    def __init__(self, scenario: Scenario, speedup: float, stakes: Sequence[Kit], teams: Sequence[Team]) -> None:
        assert scenario.start and scenario.crs
        self._scenario, self._start, self._stakes, self._teams = scenario, scenario.start.astimezone(UTC), stakes, teams
        self.clock, self._poll_s = Clock(scenario.start, speedup), scenario.round_s / POLLS
        hardware = replace(scenario.hardware, gps=replace(scenario.hardware.gps, interval_s=self._poll_s))
        if power := hardware.power:  # a poll is neither a wake nor a whole fix
            fix_s = self._poll_s * power.fix_s / scenario.hardware.gps.interval_s
            hardware = replace(hardware, power=replace(power, wake_s=0.0, fix_s=fix_s))
        polled = replace(scenario, round_s=self._poll_s, hardware=hardware)
        self._world = Emulator(polled)
        self._guests = Guests(polled, np.zeros(len(stakes), int), 0, self._world)
        self._project = from_degrees(scenario.crs, scenario.box).transform
        self._rows = {each: row for row, each in enumerate(scenario.addresses.tolist())}
        self._answers = [0] * len(stakes)
        self._step = max(int(self.clock.now_s() / self._poll_s * SLOTS), 0)
        self._ready = selectors.DefaultSelector()
        for row, kit in enumerate(stakes):
            self._ready.register(kit.radio, selectors.EVENT_READ, row)
        for team in teams:
            self._ready.register(team.kit.radio, selectors.EVENT_READ, team)

    def is_on(self, kit: Kit) -> bool:
        due_s = max(kit.used_s, kit.hold.sleep.wake_s) if kit.hold else kit.used_s
        return not kit.is_flat and self.clock.now_s() - due_s < OFF_ROUNDS * self._scenario.round_s

    def serve(self, until_s: float) -> None:
        while (now_s := self.clock.now_s()) < until_s:
            next_s = step_start_s(self._step + 1, self._poll_s)
            for key, _ in self._ready.select((min(next_s, until_s) - now_s) / self.clock.speedup):
                if isinstance(key.data, Team):
                    self._obey_team(key.data)
                else:
                    self._obey_stake(key.data)
            if next_s <= self.clock.now_s():
                for row in self._world.run_flat(self._step):
                    self._stakes[row].is_flat = True
                self._deliver(self._world.wake(self._step))
                self._call(step_start_s(self._step + 2, self._poll_s))
                for team in self._teams if self._step % SLOTS == 0 else ():
                    self._deliver_to_team(team, next_s)
                self._step += 1

    @property
    def lag_s(self) -> float:
        return max(self.clock.now_s() - step_start_s(self._step + 1, self._poll_s), 0.0)

    def _orders(self, kit: Kit, row: int | None = None) -> tuple[list[bytes], list[tuple[str, int]], int | None]:
        """The frames to send, the exchanges to make, and how many to answer. As on a radio, bad lines are dropped."""
        radio, kit.used_s = self._scenario.hardware.radio, self.clock.now_s()
        payloads, exchanges, allowed = [], [], None
        is_on_air = kit.used_s >= 0 and not kit.is_flat
        for fields in kit.radio.read():
            with suppress(ValueError):
                match fields:
                    case ["SEND", digits] if 0 < len(digits) / 2 <= radio.max_frame_bytes - radio.frame_overhead_bytes:
                        payloads.append(bytes.fromhex(digits))
                    case ["RANGE", number, peer]:
                        exchanges.append((number, int(peer, 16)))
                    case ["ALLOW", count] if row is not None and is_on_air:
                        allowed = min(max(int(count), 0), radio.budget_bytes_per_hour)
                        kit.radio.write("ANSWERED", self._answers[row])  # after `ASLEEP`, it would wake the computer
                    case ["ADDR", own] if not kit.is_flat:
                        self._greet(kit, row, own)
                    case ["WINDOWS", "listen" | "answer" as part, after_ms, *windows] if row is not None:
                        self._set_windows(row, part, kit.used_s + min(max(int(after_ms), 0), 1 << 31) / 1000, windows)
                    case ["SLEEP", *rest]:
                        kit.hold, kit.call_s = unpack_sleep(rest, kit.used_s), np.inf
                        kit.radio.write("ASLEEP")
        return (payloads, exchanges, allowed) if is_on_air else ([], [], None)

    def _greet(self, kit: Kit, row: int | None, own: str) -> None:
        held, kit.held, kit.hold, kit.call_s = kit.held, [], None, np.inf
        self._hand_over(kit, held)
        if (batteries := self._world.batteries) and (power := self._scenario.hardware.power) and row is not None:
            used = batteries.accounts(np.array([row]), max(kit.used_s, 0.0)).wh[0] / power.battery_wh
            kit.radio.write("BATTERY", f"{np.interp(1 - used, (0, 1), VOLTS):.3f}")
        kit.radio.write("READY", own)

    def _set_windows(self, row: int, part: str, from_s: float, fields: Sequence[str]) -> None:
        dozing.check_sleep(Sleep(from_s, windows := unpack_windows(fields, self._stakes[row].used_s)))
        if any(each.length_s < each.period_s < _LEAST_PERIOD_S for each in windows):
            raise ValueError("this radio cannot switch so often")
        if (radios := self._world.windows) and (batteries := self._world.batteries):
            spans = dozing.open_spans(windows, from_s, from_s + 2 * dozing.longest_sleep_s(self._scenario.round_s))
            (radios.listening if part == "listen" else radios.answering).replace(row, from_s, spans)
            if part == "listen" and (power := self._scenario.hardware.power):  # which comes once in each wake
                batteries.awake_s[row] += power.wake_s

    def _call(self, until_s: float) -> None:
        for kit in self._stakes:
            if kit.call_s < until_s:
                kit.call_s = np.inf
                kit.radio.write("WAKE")

    def _obey_stake(self, row: int) -> None:
        kit = self._stakes[row]
        payloads, exchanges, allowed = self._orders(kit, row)
        rows, t_s = np.array([row]), np.array([max(kit.used_s, 0.0)])
        peers = [ranging_address(peer, self._scenario.designation) for _, peer in exchanges]
        peers = [peer if peer in self._rows and self.is_on(self._stakes[self._rows[peer]]) else -1 for peer in peers]
        for (number, peer), range_m in zip(exchanges, self._world.measure(rows, t_s, [peers])[0], strict=True):
            kit.radio.write("RANGED", number, f"{peer:012x}", "" if range_m is None else f"{range_m:.3f}")
        if allowed is not None:
            self._world.allow(rows, [allowed])
        self._broadcast(self._world.send(rows, t_s, [payloads])[1])

    def _obey_team(self, team: Team) -> None:
        if (payloads := self._orders(team.kit)[0]) and team.guest:
            self._broadcast(team.guest.send(team.kit.used_s, payloads))

    def _broadcast(self, sent: Transmissions) -> None:
        self._world.hear(sent)
        self._guests.hear(sent)
        for team in self._teams:
            if team.guest:
                team.guest.overhear(sent)

    def _deliver(self, wakes: Wakes) -> None:
        gauges = self._world.gauges(wakes.rows, wakes.t_s)
        altitudes = dict(zip(wakes.rows.tolist(), altitudes_m(self._scenario, wakes.rows, wakes.t_s), strict=True))
        times = zip(wakes.t_s.tolist(), wakes.now_s.tolist(), strict=True)
        for row, (t_s, own_s), frames, fixes in zip(wakes.rows.tolist(), times, wakes.frames, wakes.fixes, strict=True):
            kit = self._stakes[row]
            self._hand_over(kit, frames, own_s - t_s)
            for fix in fixes[-1:]:
                self._tell_place(kit, fix.x, fix.y, t_s)
            if row in gauges:
                self._answers[row] = gauges[row].answered
            if kit.altimeter:
                kit.altimeter.write(pack("ALTITUDE", f"{altitudes[row]:.2f}"))

    def _deliver_to_team(self, team: Team, t_s: float) -> None:
        if team.guest:
            self._hand_over(team.kit, team.guest.read(t_s, t_s))
        xy, (x0, y0, x1, y1) = team.xy, self._scenario.box
        with suppress(OSError, ValueError):  # it stays put while its file is being edited
            x, y = map(float, team.place_file.read_text(encoding="utf-8-sig").split(","))
            xy = (x, y) if x0 <= x <= x1 and y0 <= y <= y1 else xy
        if team.guest is None or xy != team.xy:
            team.xy, team.guest = xy, self._guests.admit(*xy, radio_address(team.name))
        self._tell_place(team.kit, *team.guest.trip.place(t_s), t_s)

    def _hand_over(self, kit: Kit, frames: Sequence[Frame], ahead_s: float = 0.0) -> None:
        """The frames are stamped by a clock that is `ahead_s` ahead."""
        for t_s, payload in frames:
            if not kit.hold:
                kit.radio.write("HEARD", max(round(1000 * (self.clock.now_s() + ahead_s - t_s)), 0), payload.hex())
                continue
            kit.held = [*kit.held[1 - MOST_HELD :], Frame(t_s - ahead_s, payload)]
            sleep, period_s, relay_on = kit.hold
            if any(each.fits(payload) for each in relay_on):
                kit.call_s = -np.inf
            elif any(each.fits(payload) for each in sleep.wake_on):
                kit.call_s = min(kit.call_s, dozing.turn_s(sleep, self.clock.now_s(), period_s))

    def _tell_place(self, kit: Kit, x: float, y: float, t_s: float) -> None:
        if kit.gps:
            longitude, latitude = self._project(x, y, direction="INVERSE")
            told = longitude, latitude, self._start + timedelta(seconds=t_s)
            kit.gps.write(rmc(*told) + gga(*told))
