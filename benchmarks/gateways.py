"""What reaches the office, how soon, and at what cost: `python -m benchmarks.gateways catchment --twin`."""

import argparse
import shutil
import tempfile
from collections.abc import Iterator
from dataclasses import replace
from itertools import compress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import shapely
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import cKDTree

from icestake.engines.sim import run_sim
from icestake.field.survey import Survey as FieldSurvey
from icestake.office.folder import adding, open_office
from icestake.office.intake import TABLES
from icestake.office.tables import read_parts
from icestake.record.check import check_runs
from icestake.stake.ports import DAY_S
from icestake.world.builtin import Layout, sites, survey
from icestake.world.builtin.scenarios import BUILT_IN, FAST_BOUND, FAST_ICE_M_PER_DAY, SPEED_UP, Survey, storm_fault
from icestake.world.scenario import Scenario, load_scenario

ALARM_ROUNDS, REPORT_S = 60, 6 * 3600.0  # the targets


def catchment(seed: int) -> Survey:
    """A tenth of `frostmark`: one gateway's share."""
    layout = Layout(2000, 6, seed, speed_m_per_day=FAST_ICE_M_PER_DAY, clusters=(150,), storm=400)
    return survey(layout, 480, terrain=FAST_BOUND, fault=[storm_fault("silence", 120, 240)])


def crevassed(seed: int) -> Survey:
    """Four days on slow ice, with a crevasse and half a day of storm."""
    layout = Layout(200, 5, seed, speed_m_per_day=1.9, crevasse_m_per_day=0.1, storm=40)
    return survey(layout, 4 * 1440, fault=[storm_fault("silence", 2000, 720)])


def week(seed: int) -> Survey:
    """Half of `season-small`, as one of its two gateways has it: deaths, a storm on day 3 and a surge from day 5."""
    layout = Layout(500, 6, seed, speed_m_per_day=1.9, crevasse_m_per_day=0.1, clusters=(60,), storm=100)
    calm = survey(layout, 7 * 1440)
    doomed = np.random.default_rng(seed).choice(calm.stakes.ids, (7, 2), replace=False).tolist()
    faults = [
        {"kind": "crash", "start_s": (day + 0.25) * DAY_S, "select": {"ids": ids}} for day, ids in enumerate(doomed)
    ]
    surge = {"kind": "surge", "start_s": 5 * DAY_S, "duration_s": DAY_S, "factor": SPEED_UP, "select": {"all": True}}
    return Survey(calm.stakes, calm.settings | {"fault": [*faults, storm_fault("silence", 5040, 720), surge]})


def with_gateways(plain: Survey, count: int) -> Survey:
    stakes = plain.stakes
    return replace(plain, stakes=replace(stakes, gateway=np.isin(range(len(stakes)), sites.central(stakes.xy, count))))


def measure(scenario: Scenario, run: Path) -> dict[str, float]:
    """Of the stakes that are joined to a gateway by others that no fault struck. Alarms count when they are raised."""
    end_s, round_s, office = scenario.duration_s, scenario.round_s, run / "office"
    struck = _cut_off(scenario)

    def rows(folder: Path, *columns: str) -> list[tuple]:
        if not any(folder.glob("*.parquet")):
            return []
        return list(zip(*pq.read_table(folder, columns=list(columns)).to_pydict().values(), strict=True))

    names = "t_s", "stake", "about", "kind", "raised"
    arrived: dict[tuple, list[tuple[float, float]]] = {}
    for t_s, *alarm, received_s in rows(office / "alarms", *names, "received_s"):
        arrived.setdefault(tuple(alarm), []).append((t_s, received_s))
    trips = [
        min((got_s - t_s for own_s, got_s in arrived.get(tuple(alarm), []) if abs(own_s - t_s) < round_s), default=1e9)
        for t_s, *alarm in rows(run / "alarms", *names)
        if alarm[-1] and alarm[0] not in struck and t_s < end_s - ALARM_ROUNDS * round_s
    ]
    times_s = {name: [0.0, end_s] for name in scenario.stakes.ids if name not in struck}
    for stake, received_s in rows(office / "estimates", "stake", "received_s"):
        times_s.get(stake, []).append(received_s)
    acked = {reading for (reading,) in rows(run / "acks", "reading")}
    return {
        "alarms": len(trips),
        "in 60 rounds": float(np.mean(np.array(trips or [0]) <= ALARM_ROUNDS * round_s)),
        "median rounds": float(np.median(trips or [0])) / round_s,
        "report in 6 h": float(np.mean([np.diff(sorted(each)).max() <= REPORT_S for each in times_s.values()])),
        "readings in": len(acked & {reading for (reading,) in rows(office / "acks", "reading")}) / len(acked),
        "fullest log": max(rows(run / "uncollected", "share"))[0],
    }


def _cut_off(scenario: Scenario) -> set[str]:
    stakes = scenario.stakes
    struck = [row for fault, rows in scenario.faults if fault.kind != "surge" for row in rows]
    links = cKDTree(stakes.xy).query_pairs(scenario.map_range_m, output_type="ndarray")
    links = links[~np.isin(links, struck).any(axis=1)]
    part = connected_components(coo_array((np.ones(len(links)), tuple(links.T)), (len(stakes),) * 2), False)[1]
    return set(compress(stakes.ids, ~np.isin(part, part[stakes.gateway])))


def as_known(scenario: Scenario, office: Path, t_s: float, out: Path) -> Path:
    """A copy of the office with only the rows that had reached a gateway by then."""
    open_office(out, scenario)
    for name, schema in TABLES.items():
        rows = pa.concat_tables([schema.empty_table(), *read_parts(office, name)])
        with adding(out) as tables:
            tables.add(name, rows.filter(rows[schema.names[-1]].to_numpy() <= t_s))
    return out


def compare_maps(scenario: Scenario, run: Path, count: int) -> Iterator[str]:
    """The full record's map and the office's at so many times, judged at the stakes' own places."""
    full = FieldSurvey([run])
    for t_s in np.linspace(0, scenario.duration_s, count + 1)[1:].tolist():
        with tempfile.TemporaryDirectory() as folder:
            moments = full.at(t_s), FieldSurvey([as_known(scenario, run / "office", t_s, Path(folder))]).at(t_s)
            own, theirs = (
                shapely.contains_xy(m.ground().clear, moments[0].stakes.x, moments[0].stakes.y) for m in moments
            )
            yield (
                f"at {t_s / 3600:.1f} h: clear {own.mean():.3f}, the office's {theirs.mean():.3f}, "
                f"only the office's {np.mean(theirs & ~own):.3f}; crevasses {[len(m.crevasses) for m in moments]}"
            )


def main() -> None:
    grounds = BUILT_IN | {"catchment": catchment, "crevassed": crevassed, "week": week}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ground", choices=grounds)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--twin", action="store_true", help="also run it without gateways")
    parser.add_argument("--keep", type=Path, help="a folder for the run")
    parser.add_argument("--days", type=float, help="stop early")
    parser.add_argument("--maps", type=int, default=5, help="compare the maps at so many times")
    args = parser.parse_args()
    plain = grounds[args.ground](args.seed)
    early = {"duration_s": args.days * DAY_S} if args.days else {}
    plain = Survey(replace(plain.stakes, gateway=None), plain.settings | {"collection": []} | early)
    for count in [args.gateways] + [0] * args.twin:
        with tempfile.TemporaryDirectory() as folder:
            scenario = load_scenario((with_gateways(plain, count) if count else plain).write(folder))
            run_sim(scenario, run := Path(folder) / "run", args.workers)
            if args.keep and count:
                shutil.copytree(run, args.keep)
            sent_bytes = pq.read_table(run / "traffic")["bytes"].to_numpy().sum()
            report = check_runs(run, central=False).to_json()["measures"]
            print(f"{count} gateways: open share {report['open_share']:.4f}, ", end="")
            print(f"{sent_bytes / len(scenario.stakes) / scenario.duration_s * 3600:.0f} bytes an hour", flush=True)
            if count:
                print(", ".join(f"{name} {value:.4g}" for name, value in measure(scenario, run).items()), flush=True)
                print(*compare_maps(scenario, run, args.maps), sep="\n", flush=True)


if __name__ == "__main__":
    main()
