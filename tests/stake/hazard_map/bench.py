"""The real mapper, radio and handhelds, in stakes that are told their places, so that a test sets who can vouch."""

import math
from collections import Counter
from unittest.mock import patch

import shapely

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.record.handhelds import read_handhelds
from icestake.stake.core.alarms import Alarms
from icestake.stake.flood.relay import Relay
from icestake.stake.hazard_map import handheld
from icestake.stake.hazard_map.mapper import Mapper
from icestake.stake.model import model_of
from icestake.stake.ports import Ellipse, Estimate, Output, Sleep, address
from icestake.stake.radio import wire
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority
from icestake.stake.radio.duplicates import Duplicates
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.schedule.speaker import SETTLING_SHARE
from icestake.world.scenario import load_scenario
from tests.world.support import write

ROUND_S, SPACING_M, GROWTH_M_PER_S = 60, 45.0, 1 / 3600
LOST_M = 3000.0


def place(column, row):
    return SPACING_M * (column + row % 2 / 2), 0.87 * SPACING_M * row


class Bench:
    """`reach_m(column, row, round, rounds since boot)` gives each stake's reach.

    Each handheld is a cell and a round, and may add keys of its table. Those that stand book a disc of `radius_m`.
    """

    def __init__(self, folder, columns, rows, rounds, handhelds, reach_m=lambda *_: 2.5, alarms=None, **keys):
        self.cells = [(column, row) for column in range(columns) for row in range(rows)]
        stakes = [dict(zip("xy", place(*cell), strict=True)) for cell in self.cells]
        tables = [
            {"id": name, "at_s": on * ROUND_S, "x": place(*cell)[0] + 9, "y": place(*cell)[1] + 5, **dict(*more)}
            for name, (cell, on, *more) in handhelds.items()
        ]
        workers, self._reach_m, self._alarms = keys.pop("workers", 1), reach_m, alarms or (lambda *_: [])
        self._is_busy = keys.pop("is_busy", lambda *_: False)  # by column, row and round: it spends all that it can
        radius_m = keys.pop("radius_m", 1200.0)
        self._alarms_end = keys.pop("alarms_end", False)  # or else each stands once it has been raised
        self.bytes = Counter()  # by round: of the map's frames, with the radio's overhead
        path = write(folder, stakes, {}, duration_s=rounds * ROUND_S, handheld=tables, **keys)
        self.run = folder / "run"
        with patch.object(handheld, "RADIUS_M", radius_m):
            run_sim(load_scenario(path), self.run, workers, make_stake=lambda *arguments: _Stake(self, *arguments))
        self.rows = read_handhelds([self.run])

    def shown(self, name, number, column="clear"):
        """At the end of the round of this number, from 0."""
        return shapely.from_wkb([row[column] for row in self.rows[name] if row["t_s"] // ROUND_S == number][-1])

    def on(self, name, number, column="clear"):
        """The stakes on that ground."""
        ground = self.shown(name, number, column)
        return {cell for cell in self.cells if shapely.intersects_xy(ground, *place(*cell))}

    def check(self):
        return check_runs(self.run, central=False)


class _Stake:
    """It wakes once in a round, as a survey would, and briefly for its meetings and for urgent frames."""

    def __init__(self, bench, config, disk, now_s):
        model, own = model_of(config.sheet, config.box, config.round_s), address(config.id)
        self._bench, self._cell, self._own = bench, bench.cells[int(config.id[1:])], own
        self._boot_s = self._now_s = now_s
        self._budget, self._alarms = Budget(config.sheet.radio, config.round_s, now_s, own), Alarms()
        seed, self._duplicates = wire.survey_seed(model), Duplicates(config.sheet.radio)
        self._mapper = Mapper(Neighbours(own, 0, model), self._alarms, self._budget, disk, model, seed)
        self._relay = Relay(model, self._budget, seed, own)
        self._relay.subscribe(self._mapper.sweeper.flood, self._mapper.sweeper.hear_bookings)
        self._overhead_bytes, self._full_s = config.sheet.radio.frame_overhead_bytes, -math.inf

    def read_gauges(self, gauges):
        pass

    def listen(self, now_s, frames, fixes, timer_s):
        self._budget.refill(self._boot_s + timer_s)
        self._mapper.sift(self._relay.sift(self._duplicates.sift(frames, timer_s)))
        self._relay.hear(now_s, self._now_s)
        self._now_s, self._timer_s, self._budget.agenda.mesh_s = now_s, timer_s, now_s
        return []

    def speak(self, ranges_m):
        bench, now_s, agenda = self._bench, self._now_s, self._budget.agenda
        number = int((self._boot_s + self._timer_s) // ROUND_S)
        reach_m = bench._reach_m(*self._cell, number, self._timer_s / ROUND_S)
        x, y = (0.0, 0.0) if reach_m == LOST_M else place(*self._cell)
        estimate = Estimate(number, 0.0, x, y, 0.0, 0.0, GROWTH_M_PER_S, (Ellipse(x, y, reach_m, reach_m, 0.0),))
        if is_full := self._timer_s > self._full_s + 0.8 * ROUND_S:
            self._full_s = self._timer_s
        sent = self._relay.speak(now_s) + self._mapper.speak(now_s, estimate, is_brief=not is_full)
        bench.bytes[number] += sum(len(each) + self._overhead_bytes for each in sent)
        sent += self._survey(number) if is_full else []
        self._mapper.demand()
        self._relay.demand()
        met_s = min([each.at_s - now_s for each in agenda.meetings.values()], default=math.inf) + self._timer_s
        wake_s = met_s if met_s < self._full_s + 1.3 * ROUND_S else self._full_s + ROUND_S
        return Output(sent, estimate, [], [], sleep=Sleep(wake_s, tick_on=self._relay.patterns))

    def _survey(self, number):
        """Returns a heartbeat, now and then."""
        bench, budget = self._bench, self._budget
        for about, kind in list(self._alarms.standing) * bench._alarms_end:
            self._alarms.set(about, kind, False)
        for about, kind in bench._alarms(*self._cell, number):
            self._alarms.set(address(f"s{bench.cells.index(about)}"), kind, True)
        self._mapper.note_watch(self._now_s, has_result=True, is_in_doubt=False)
        heartbeat = [b"\1"] * ((number + self._own) % 4 == 0 and budget.available >= 13)
        budget.spend(13 * len(heartbeat))
        is_busy = bench._is_busy(*self._cell, number)
        budget.agenda.post_bytes(Priority.SETTLING, int(SETTLING_SHARE * budget.depth) * is_busy)
        budget.spend(budget.available * is_busy)
        return heartbeat
