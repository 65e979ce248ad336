"""The handhelds that one share runs: the scenario's that stand nearest its stakes, and any that a client adds."""

import math
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from icestake.record.handhelds import HandheldLog
from icestake.stake.hazard_map.grid import Chart
from icestake.stake.ports import StakeConfig
from icestake.world.emulator import Emulator
from icestake.world.guests import Guest, Guests, nearest_stake, radio_address
from icestake.world.scenario import Scenario
from icestake.world.schedule import SLOTS, step_start_s
from icestake.world.settings import HandheldTable
from icestake.world.transmissions import Transmissions

if TYPE_CHECKING:
    from icestake.stake.hazard_map.handheld import Handheld

MOST_VISITORS = 256  # that are remembered; the one that was asked for longest ago is dropped first
ROW_GAP_S = 15.0  # of a handheld that drives
ARRIVED_ROUNDS = 30  # after which a team is in camp, and books no more
_WALK_M_PER_S = 1.0  # that a visitor books, since it stays where it is
_ANSWER_STEPS = 2  # from a guest's first word until other shares' frames reach it


class Visit(NamedTuple):
    """What a client asks of a handheld that stands still: a disc, or else the way through some points."""

    x: float
    y: float
    rounds: int
    radius_m: float
    way: list[list[float]]


def told(scenario: Scenario, name: str) -> StakeConfig:
    return StakeConfig(name, 0.0, scenario.box, scenario.round_s, scenario.sheet, survey=scenario.designation)


class _Team:
    def __init__(self, table: HandheldTable, visit: Visit | None = None) -> None:
        self.table, self.visit = table, visit
        self.on: tuple[Handheld, Guest, int] | None = None  # since that step
        self.sent_bytes = 0
        self.result: tuple[float, Chart] | None = None


class Handhelds:
    """A handheld wakes in every step from when it is switched on."""

    def __init__(self, scenario: Scenario, owners: np.ndarray, share: int, world: Emulator, log: HandheldLog):
        self._scenario, self._guests, self._log = scenario, Guests(scenario, owners, share, world), log
        own = (each for each in scenario.handhelds if owners[nearest_stake(scenario, each.x, each.y)] == share)
        self._teams = [_Team(table) for table in own]
        self._visitors: dict[str, _Team] = {}

    def step(self, step: int, heard: Transmissions) -> list[Transmissions]:
        """Takes all that the share hears as this step begins. Returns what its handhelds send."""
        self._guests.hear(heard)
        sent = []
        for team in [*self._teams, *(each for each in self._visitors.values() if not each.result)]:
            if team.on and step >= team.on[2] + _ANSWER_STEPS:
                team.on[1].overhear(heard)
            if team.on and team.table.route:
                self._log_drive(team.table.id, *team.on[:2], step)
            if team.table.at_s <= self._wake_s(step):
                sent += self._wake(team, step)
        if step % SLOTS == SLOTS - 1:
            self._log.end_round()
        return sent

    def shares_around(self) -> set[int]:
        """Those with stakes that ever come in range of this share's handhelds of the scenario."""
        tables, around = (team.table for team in self._teams), self._guests.shares_around
        return {share for each in tables for share in around(each.x, each.y, radio_address(each.id))}

    def visit(self, name: str, visit: Visit) -> tuple[float, Chart] | None:
        """Switches a handheld on. Call it again until it gives the time and the chart."""
        team = self._visitors.pop(name, None) or _Team(HandheldTable(id=name, x=visit.x, y=visit.y), visit)
        if not team.result:
            if len(self._visitors) >= MOST_VISITORS:
                del self._visitors[next(iter(self._visitors))]
            self._visitors[name] = team
        return team.result

    def close(self) -> None:
        self._log.flush()

    def _wake_s(self, step: int) -> float:
        return step_start_s(2 * step + 1, self._scenario.round_s) / 2

    def _log_drive(self, name: str, handheld: "Handheld", guest: Guest, step: int) -> None:
        """What it has shown since the last step. The rows fall between the ends of rounds."""
        first, stop = (math.ceil(self._wake_s(each) / ROW_GAP_S - 0.5) for each in (step - 1, step))
        for t_s in filter(guest.trip.is_driving, ((number + 0.5) * ROW_GAP_S for number in range(first, stop))):
            handheld.move_to(*(place := guest.trip.place(t_s)))
            self._log.take(t_s, name, handheld, place)

    def _switch_on(self, team: _Team, step: int) -> tuple["Handheld", Guest, int]:
        from icestake.stake.hazard_map.handheld import (
            Handheld,  # loads Numba, which an emulator does not need otherwise
        )

        table, visit = team.table, team.visit
        guest = self._guests.admit(table.x, table.y, radio_address(table.id))
        handheld = Handheld(told(self._scenario, table.id), table.x, table.y, self._wake_s(step))
        if visit and not visit.way:
            handheld.book_disc(visit.radius_m)
        elif visit or table.route:
            way, leave_s = (visit.way, None) if visit else (table.route, guest.trip.leave_s)
            handheld.book_route(way, guest.trip.speed_m_per_s if table.route else _WALK_M_PER_S, leave_s)
        return handheld, guest, step

    def _wake(self, team: _Team, step: int) -> list[Transmissions]:
        t_s, is_last = self._wake_s(step), step % SLOTS == SLOTS - 1
        handheld, guest, first_step = team.on = team.on or self._switch_on(team, step)
        handheld.move_to(*(place := guest.trip.place(t_s)))
        frames = handheld.wake(t_s, guest.read(step_start_s(step, self._scenario.round_s), t_s))
        if team.table.route and t_s > guest.trip.arrive_s + ARRIVED_ROUNDS * self._scenario.round_s:
            frames = []
        is_told = frames or is_last or step == first_step  # a share that has restarted must learn of it again
        sent = [guest.send(handheld.send_s(t_s), frames)] if is_told else []
        team.sent_bytes += sum(int(each.headers["air_bytes"].sum()) for each in sent)
        if team.visit and step >= first_step + SLOTS * team.visit.rounds:
            team.result = t_s, handheld.chart()
        elif is_last and not team.visit:
            self._log.take(t_s, team.table.id, handheld, place, team.sent_bytes)
            team.sent_bytes = 0
        return sent
