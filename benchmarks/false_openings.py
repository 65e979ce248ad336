"""Puts a season's readings through the stakes' own watch for cracks: `python -m benchmarks.false_openings RUN...`.

That takes a tenth of the time of real stakes. Places are true, and every word reaches every neighbour.
"""

from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import click
import numpy as np
import shapely

from benchmarks import staged
from icestake.field.links.acks import read_histories
from icestake.field.zones.bars import beside
from icestake.record.crevasse_scores import true_line
from icestake.record.reader import Record
from icestake.stake.core.alarms import Alarms
from icestake.stake.hazard_map.vicinity import VOUCHES, standing
from icestake.stake.integrity.gaps.cracks import CrackWatch
from icestake.stake.integrity.gaps.opening import RANGE_CELLS
from icestake.stake.integrity.gaps.replay import LOOK_S
from icestake.stake.integrity.gaps.suspicions import Suspicions
from icestake.stake.model import model_of
from icestake.stake.ports import Reading
from icestake.stake.radio.neighbours import CHECKED, MAX_PEERS
from icestake.storage.memory import MemoryDisk
from icestake.world.run_folder import load_run_scenario
from icestake.world.scenario import Scenario

_STEP_S = 3 * LOOK_S


@click.command()
@click.argument("runs", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--jobs", default=2, show_default=True)
def main(runs: tuple[Path, ...], jobs: int) -> None:
    """The share of stakes under bars that are beside no stated crevasse, and the share of each crevasse under bars."""
    with ProcessPoolExecutor(jobs) as pool:
        for run, (links, closed, barred) in zip(runs, pool.map(measure, runs), strict=True):
            click.echo(f"{run}: {links} false links close {closed:.1%}; crevasses barred: {np.round(barred, 2)}")


def measure(run: Path) -> tuple[int, float, list[float]]:
    scenario = load_run_scenario(run)
    record = Record(run, scenario.stakes.ids)
    xy, pairs = scenario.ice.positions(record.last_t_s), replay(scenario, record)
    lines = [true_line(scenario, table, record.last_t_s) for table in scenario.crevasses]
    bars = beside(xy[pairs], scenario.map_range_m)
    false = bars[~shapely.intersects(shapely.union_all(lines), bars)]
    barred = [line.intersection(shapely.union_all(bars)).length / line.length for line in lines]
    return len(false), shapely.contains_xy(shapely.union_all(false), *xy.T).mean(), barred


def replay(scenario: Scenario, record: Record) -> np.ndarray:
    """The pairs of rows under `opening` at the end. A stake's address is its row."""
    model, rows = model_of(scenario.sheet, scenario.box, scenario.round_s), range(len(scenario.stakes))
    alarms = [Alarms() for _ in rows]
    same = {"peers": {}, "crowded": False, "table": np.zeros((1, CHECKED + 1))}
    around = [SimpleNamespace(address=row, plausible=lambda m: 0 < m < 1.5 * model.range_m, **same) for row in rows]
    kept_s = 64 * model.round_s
    watches = [
        CrackWatch(around[row], Suspicions(lambda t_s: t_s + kept_s), alarms[row], MemoryDisk("s"), model)
        for row in rows
    ]
    links = read_histories(record)
    a, b = (np.repeat(end, np.diff(links.offsets)) for end in (links.a, links.b))
    half_s = (links.known_s - links.t_s) * (links.results > 1)
    for now_s in np.arange(_STEP_S, record.last_t_s, _STEP_S).tolist():
        xy, new = scenario.ice.positions(now_s), (now_s - _STEP_S < links.known_s) & (links.known_s <= now_s)
        cells = xy @ (1, 1j) * RANGE_CELLS / model.range_m
        readings, peers = defaultdict(list), defaultdict(dict)
        columns = (column[new].tolist() for column in (a, b, links.t_s, links.range_m, links.results, half_s))
        for one, other, t_s, range_m, count, within_s in zip(*columns, strict=True):
            for row in one, other:
                readings[row].append(Reading(one, other, t_s, range_m, "", int(count), within_s, within_s))
        for one, other in staged.pairs_of(xy).tolist():
            peers[one][other] = peers[other][one] = SimpleNamespace(slot=0, heard_s=now_s)
        for row, watch in enumerate(watches):
            around[row].peers, around[row].round = peers[row], round(now_s / scenario.round_s)
            watch.take(readings[row], now_s)
            offsets = {peer: complex(cells[peer] - cells[row]) for peer in peers[row]}
            watch.look(now_s, offsets, float(np.hypot(*scenario.ice.velocity[row])))
            for peer in peers[row] if (gaps := watch.gaps(MAX_PEERS)) else ():
                watches[peer].hear(now_s, standing(row, VOUCHES, 1j) + gaps)
    named = {tuple(sorted((row, about))) for row in rows for about, _ in alarms[row].standing}
    return np.array([*named], int).reshape(-1, 2)


if __name__ == "__main__":
    main()
