"""The link emulator behind real devices' ports, in real time."""

import selectors
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import UTC, timedelta
from pathlib import Path

import numpy as np

from icestake.engines.air.ports import RadioPort, SensorPort, gga
from icestake.engines.device.clock import Clock
from icestake.engines.device.radio import pack
from icestake.stake.ports import Frame, address, ranging_address
from icestake.world.datum import from_degrees
from icestake.world.emulator import Emulator, Wakes
from icestake.world.guests import Guest, Guests
from icestake.world.scenario import Scenario
from icestake.world.schedule import SLOTS, step_start_s
from icestake.world.transmissions import Transmissions

POLLS = 6  # in a round: so often each radio hands over what it has heard, and each sensor speaks
OFF_ROUNDS = 2  # a radio that gets no line for so long has lost its power with its stake


@dataclass
class Kit:
    """The devices of one stake or handheld."""

    radio: RadioPort
    gps: SensorPort | None = None
    altimeter: SensorPort | None = None
    used_s: float = -np.inf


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
        return self.clock.now_s() - kit.used_s < OFF_ROUNDS * self._scenario.round_s

    def serve(self, until_s: float) -> None:
        while (now_s := self.clock.now_s()) < until_s:
            next_s = step_start_s(self._step + 1, self._poll_s)
            for key, _ in self._ready.select((min(next_s, until_s) - now_s) / self.clock.speedup):
                if isinstance(key.data, Team):
                    self._obey_team(key.data)
                else:
                    self._obey_stake(key.data)
            if next_s <= self.clock.now_s():
                self._deliver(self._world.wake(self._step))
                for team in self._teams if self._step % SLOTS == 0 else ():
                    self._deliver_to_team(team, next_s)
                self._step += 1

    @property
    def lag_s(self) -> float:
        return max(self.clock.now_s() - step_start_s(self._step + 1, self._poll_s), 0.0)

    def _orders(self, kit: Kit) -> tuple[list[bytes], list[tuple[str, int]], int | None]:
        """The frames to send, the exchanges to make, and how many to answer. As on a radio, bad lines are dropped."""
        radio, kit.used_s = self._scenario.hardware.radio, self.clock.now_s()
        payloads, exchanges, allowed = [], [], None
        for fields in kit.radio.read():
            with suppress(ValueError):
                match fields:
                    case ["SEND", digits] if 0 < len(digits) / 2 <= radio.max_frame_bytes - radio.frame_overhead_bytes:
                        payloads.append(bytes.fromhex(digits))
                    case ["RANGE", number, peer]:
                        exchanges.append((number, int(peer, 16)))
                    case ["ALLOW", count]:
                        allowed = min(max(int(count), 0), radio.budget_bytes_per_hour)
        return (payloads, exchanges, allowed) if kit.used_s >= 0 else ([], [], None)

    def _obey_stake(self, row: int) -> None:
        kit = self._stakes[row]
        payloads, exchanges, allowed = self._orders(kit)
        rows, t_s = np.array([row]), np.array([max(kit.used_s, 0.0)])
        peers = [ranging_address(peer, self._scenario.designation) for _, peer in exchanges]
        peers = [peer if peer in self._rows and self.is_on(self._stakes[self._rows[peer]]) else -1 for peer in peers]
        for (number, peer), range_m in zip(exchanges, self._world.measure(rows, t_s, [peers])[0], strict=True):
            kit.radio.write("RANGED", number, f"{peer:012x}", "" if range_m is None else f"{range_m:.3f}")
        if allowed is not None:
            self._world.allow(rows, [allowed])
            kit.radio.write("ANSWERED", self._answers[row])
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
        times = zip(wakes.t_s.tolist(), wakes.now_s.tolist(), strict=True)
        for row, (t_s, own_s), frames, fixes in zip(wakes.rows.tolist(), times, wakes.frames, wakes.fixes, strict=True):
            kit = self._stakes[row]
            self._hand_over(kit, frames, own_s - t_s)
            for fix in fixes[-1:]:
                self._tell_place(kit, fix.x, fix.y, t_s)
            if row in gauges:
                altitude_m, self._answers[row] = gauges[row][:2]
                if kit.altimeter and altitude_m is not None:
                    kit.altimeter.write(pack("ALTITUDE", f"{altitude_m:.2f}"))

    def _deliver_to_team(self, team: Team, t_s: float) -> None:
        if team.guest:
            self._hand_over(team.kit, team.guest.read(t_s, t_s))
        xy, (x0, y0, x1, y1) = team.xy, self._scenario.box
        with suppress(OSError, ValueError):  # it stays put while its file is being edited
            x, y = map(float, team.place_file.read_text(encoding="utf-8-sig").split(","))
            xy = (x, y) if x0 <= x <= x1 and y0 <= y <= y1 else xy
        if team.guest is None or xy != team.xy:
            team.xy, team.guest = xy, self._guests.admit(*xy, address(f"handheld {team.name}"))
        self._tell_place(team.kit, *xy, t_s)

    def _hand_over(self, kit: Kit, frames: Sequence[Frame], ahead_s: float = 0.0) -> None:
        """The frames are stamped by a clock that is `ahead_s` ahead."""
        for frame in frames:
            held_s = self.clock.now_s() + ahead_s - frame.t_s
            kit.radio.write("HEARD", max(round(1000 * held_s), 0), frame.payload.hex())

    def _tell_place(self, kit: Kit, x: float, y: float, t_s: float) -> None:
        if kit.gps:
            longitude, latitude = self._project(x, y, direction="INVERSE")
            kit.gps.write(gga(longitude, latitude, self._start + timedelta(seconds=t_s)))
