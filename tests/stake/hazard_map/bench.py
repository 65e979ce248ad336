"""The real mapper, radio and handhelds, in stakes that are told their places, so that a test sets who can vouch."""

from collections import Counter

import shapely

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.record.handhelds import read_handhelds
from icestake.stake.core.alarms import Alarms
from icestake.stake.hazard_map.mapper import Mapper
from icestake.stake.model import model_of
from icestake.stake.ports import Ellipse, Estimate, Output, address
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
    """`reach_m(column, row, round, rounds since boot)` gives each stake's reach."""

    def __init__(self, folder, columns, rows, rounds, handhelds, reach_m=lambda *_: 2.5, alarms=None, **keys):
        self.cells = [(column, row) for column in range(columns) for row in range(rows)]
        stakes = [dict(zip("xy", place(*cell), strict=True)) for cell in self.cells]
        tables = [
            {"id": name, "at_s": on * ROUND_S, "x": place(*cell)[0] + 9, "y": place(*cell)[1] + 5}
            for name, (cell, on) in handhelds.items()
        ]
        workers, self._reach_m, self._alarms = keys.pop("workers", 1), reach_m, alarms or (lambda *_: [])
        self._is_busy = keys.pop("is_busy", lambda *_: False)  # by column, row and round: it spends all that it can
        self._dozes = keys.pop("dozes", False)  # the mapper then runs only when it asks to, or in every tenth round
        self._alarms_end = keys.pop("alarms_end", False)  # or else each stands once it has been raised
        self.frames, self.wakes = Counter(), Counter()  # by round: the map's, and those that it asked for
        path = write(folder, stakes, {}, duration_s=rounds * ROUND_S, handheld=tables, **keys)
        self.run = folder / "run"
        run_sim(load_scenario(path), self.run, workers, make_stake=lambda *arguments: _Stake(self, *arguments))
        self.rows = read_handhelds([self.run])

    def shown(self, name, number, column="clear"):
        """In the round of this number, from 0."""
        return shapely.from_wkb(next(row[column] for row in self.rows[name] if row["t_s"] // ROUND_S == number))

    def on(self, name, number, column="clear"):
        """The stakes on that ground."""
        ground = self.shown(name, number, column)
        return {cell for cell in self.cells if shapely.intersects_xy(ground, *place(*cell))}

    def check(self):
        return check_runs(self.run, central=False)


class _Stake:
    def __init__(self, bench, config, disk, now_s):
        model, own = model_of(config.sheet, config.box, config.round_s), address(config.id)
        self._bench, self._cell, self._boot_s = bench, bench.cells[int(config.id[1:])], now_s
        self._budget, self._alarms = Budget(config.sheet.radio, config.round_s, now_s, own), Alarms()
        parts = Neighbours(own, 0, model), self._alarms, self._budget, disk
        self._mapper = Mapper(*parts, model, wire.survey_seed(model))
        self._own, self._duplicates, self._held = own, Duplicates(config.sheet.radio), []

    def read_gauges(self, gauges):
        pass

    def listen(self, now_s, frames, fixes, timer_s):
        self._now_s = now_s
        self._budget.refill(now_s)
        self._held += self._duplicates.sift(frames, now_s)
        return []

    def speak(self, ranges_m):
        bench, number = self._bench, int(self._now_s // ROUND_S)
        reach_m = bench._reach_m(*self._cell, number, (self._now_s - self._boot_s) / ROUND_S)
        x, y = (0.0, 0.0) if reach_m == LOST_M else place(*self._cell)
        estimate = Estimate(number, 0.0, x, y, 0.0, 0.0, GROWTH_M_PER_S, (Ellipse(x, y, reach_m, reach_m, 0.0),))
        for about, kind in list(self._alarms.standing) * bench._alarms_end:
            self._alarms.set(about, kind, False)
        for about, kind in bench._alarms(*self._cell, number):
            self._alarms.set(address(f"s{bench.cells.index(about)}"), kind, True)
        heartbeat = [b"\1"] * ((number + self._own) % 4 == 0 and self._budget.available >= 13)
        self._budget.spend(13 * len(heartbeat))
        is_busy = bench._is_busy(*self._cell, number)
        self._budget.agenda.post_bytes(Priority.SETTLING, int(SETTLING_SHARE * self._budget.depth) * is_busy)
        self._budget.spend(self._budget.available * is_busy)
        payloads = heartbeat + self._map(number, estimate)
        return Output(payloads, estimate, [], [], relay_on=self._mapper.relay_on)

    def relay(self, now_s, frames, timer_s):
        self._budget.refill(now_s)
        return self._mapper.relay(now_s, frames)

    def _map(self, number, estimate):
        bench, mapper = self._bench, self._mapper
        if bench._dozes and (number + self._own) % 10:
            is_roused = any(each.fits(frame.payload) for each in mapper.wake_on for frame in self._held)
            if self._now_s < mapper.due_s and not is_roused:
                return []
            bench.wakes[number] += 1
        mapper.sift(self._held)
        self._held, sent = [], mapper.speak(self._now_s, estimate)
        bench.frames[number] += len(sent)
        return sent
