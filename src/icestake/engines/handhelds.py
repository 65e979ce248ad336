"""The handhelds that one share runs: the scenario's that stand nearest its stakes, and any that a client adds."""

import math
from typing import TYPE_CHECKING

import numpy as np

from icestake.record.handhelds import HandheldLog
from icestake.stake.hazard_map.grid import Chart, Grid
from icestake.stake.model import model_of
from icestake.stake.ports import StakeConfig
from icestake.world.emulator import Emulator
from icestake.world.guests import Guest, Guests, nearest_stake, radio_address
from icestake.world.scenario import Scenario
from icestake.world.schedule import SLOTS, step_start_s
from icestake.world.settings import HandheldTable
from icestake.world.transmissions import Transmissions

if TYPE_CHECKING:
    from icestake.stake.hazard_map.handheld import Handheld
    from icestake.stake.schedule.visitor import Visitor

MOST_VISITORS = 256  # that are remembered; the one that was asked for longest ago is dropped first
ROW_GAP_S = 15.0  # of a handheld that drives
_ANSWER_STEPS = 2  # from a guest's first word until other shares' frames reach it


def rounds_for_a_map(scenario: Scenario, x: float, y: float) -> int:
    """How long a handheld that is switched on there must listen, before it shows all that it can."""
    from icestake.stake.hazard_map.horizon import Horizon  # loads Numba

    model = model_of(scenario.sheet, scenario.box, scenario.round_s)
    furthest_m = np.nan_to_num(np.hypot(*(scenario.ice.xy - (x, y)).T), nan=np.inf).max()
    return Horizon(model).rounds_to(furthest_m / Grid(model).cell_m) + 1


class _Team:
    def __init__(self, table: HandheldTable, rounds: float) -> None:
        self.table, self.rounds = table, rounds
        self.on: tuple[Handheld, Guest, int] | None = None  # since that step
        self.timing: Visitor
        self.sent_bytes = 0
        self.result: tuple[float, Chart] | None = None


class Handhelds:
    """A handheld wakes when it is switched on, and then in the last slot of every round."""

    def __init__(self, scenario: Scenario, owners: np.ndarray, share: int, world: Emulator, log: HandheldLog):
        self._scenario, self._guests, self._log = scenario, Guests(scenario, owners, share, world), log
        own = (each for each in scenario.handhelds if owners[nearest_stake(scenario, each.x, each.y)] == share)
        self._teams = [_Team(table, math.inf) for table in own]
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
            if step % SLOTS == SLOTS - 1 if team.on else team.table.at_s <= self._wake_s(step):
                sent.append(self._wake(team, step))
        if step % SLOTS == SLOTS - 1:
            self._log.end_round()
        return sent

    def shares_around(self) -> set[int]:
        """Those with stakes that ever come in range of this share's handhelds of the scenario."""
        tables, around = (team.table for team in self._teams), self._guests.shares_around
        return {share for each in tables for share in around(each.x, each.y, radio_address(each.id))}

    def visit(self, name: str, x: float, y: float, rounds: int) -> tuple[float, Chart] | None:
        """Switches a handheld on for so many rounds. Call it again until it gives the time and the chart."""
        team = self._visitors.pop(name, None) or _Team(HandheldTable(id=name, x=x, y=y), rounds)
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
            self._log.take(t_s, name, handheld, guest.trip.place(t_s))

    def _wake(self, team: _Team, step: int) -> Transmissions:
        scenario, table, t_s = self._scenario, team.table, self._wake_s(step)
        if team.on is None:
            from icestake.stake.hazard_map.handheld import (
                Handheld,  # loads Numba, which an emulator does not need otherwise
            )
            from icestake.stake.schedule.visitor import Visitor

            config = StakeConfig(
                table.id, 0.0, scenario.box, scenario.round_s, scenario.sheet, survey=scenario.designation
            )
            guest = self._guests.admit(table.x, table.y, radio_address(table.id))
            team.on = Handheld(config, table.x, table.y, t_s), guest, step
            team.timing = Visitor(config)
        handheld, guest, first_step = team.on
        handheld.move_to(*(place := guest.trip.place(t_s)))
        team.timing.hear(heard := guest.read(step_start_s(step, scenario.round_s), t_s))
        sent = guest.send(team.timing.send_s(t_s), handheld.wake(t_s, heard))
        team.sent_bytes += int(sent.headers["air_bytes"].sum())
        if step >= first_step + SLOTS * team.rounds:
            team.result = t_s, handheld.chart()
        elif team.rounds == math.inf and step % SLOTS == SLOTS - 1:
            self._log.take(t_s, table.id, handheld, place, team.sent_bytes)
            team.sent_bytes = 0
        return sent
