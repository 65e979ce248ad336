"""A small survey in the sim, with a log of every wake."""

from collections import defaultdict
from typing import NamedTuple

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.ports import Output
from icestake.stake.stake import Stake
from tests.stake.net import ROUND_S, grid, reach_m
from tests.world.support import DEFAULTS, make

PLACES = {name.replace(",", "-"): place for name, place in grid(6).items()}
RECEIVERS = "0-0", "0-5", "5-0", "5-5"


class Wake(NamedTuple):
    round: float
    output: Output


def stakes(**columns):
    """A further column is given as a function of a stake's name."""
    return [
        {"id": name, "x": z.real, "y": z.imag, "gps": int(name in RECEIVERS)}
        | {column: of(name) for column, of in columns.items()}
        for name, z in PLACES.items()
    ]


def during(kind, first, rounds, names, **keys):
    times = {"start_s": first * ROUND_S} | ({} if rounds is None else {"duration_s": rounds * ROUND_S})
    return {"kind": kind, **times, **keys, "select": {"ids": list(names)}}


class Watched:
    def __init__(self, folder, rounds, rows=None, **keys):
        self.wakes = wakes = defaultdict(list)
        self.stakes = newest = {}

        class Logged(Stake):
            def __init__(self, config, *rest):
                super().__init__(config, *rest)
                self._log, newest[config.id] = wakes[config.id], self

            def speak(self, ranges_m):
                self._log.append(Wake(self.now_s / ROUND_S, super().speak(ranges_m)))
                return self._log[-1].output

        self.out = folder / "run"
        scenario = make(folder, rows or stakes(), DEFAULTS, duration_s=rounds * ROUND_S, **keys)
        run_sim(scenario, self.out, 1, make_stake=Logged)
        self.report = check_runs(self.out, central=False)

    def first(self, name, after, holds):
        """The round of the stake's first such output after that round."""
        return next(each.round for each in self.wakes[name] if each.round > after and holds(each.output))

    def usable_again(self, name, after):
        return self.first(name, after, lambda output: not output.estimate.age_s > 1 and reach_m(output.estimate) <= 5)

    def assert_safe(self):
        broken = [name for name, verdict in self.report.promises.items() if not verdict.holds]
        assert not broken, self.report.text()
