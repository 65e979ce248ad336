"""The office's measures, from the folder of any run with gateways."""

import math
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from itertools import compress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import shapely
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import cKDTree

from icestake.cores import aside, cores, forked_map
from icestake.field.survey import Survey as FieldSurvey
from icestake.office.folder import adding, open_office
from icestake.office.intake import TABLES
from icestake.office.sweeps import Bits
from icestake.office.tables import read_parts
from icestake.record.check import check_runs
from icestake.stake.uplink.periods import lease_s
from icestake.world.run_folder import load_run_scenario
from icestake.world.scenario import Scenario

HOUR_S = 3600.0
LONE_M, LONE_S = 300.0, 1800.0  # a lone alarm follows no other so near
_SILENCING = "crash", "silence"
_MANY_STAKES = 2000  # whose maps are worth processes of their own


def lines(run: Path, twin: Path | None = None, maps: int = 5) -> Iterator[str]:
    """`twin` is the same run without gateways."""
    scenario = load_run_scenario(run)
    with aside(lambda: list(compare_maps(scenario, run, maps)), len(scenario.stakes) >= _MANY_STAKES) as compared:
        for name, each in sorted(alarm_waits_s(scenario, run).items()):
            yield f"{name}: {np.mean(np.array(each) <= HOUR_S):.1%} of {len(each)} within an hour; {_minutes(each)}"
        yield from _silence(scenario, *_bits(scenario, run))
        yield from _arrivals(scenario, run, *_bits(scenario, run))
        yield from _cost(scenario, run, twin)
        yield from compared()


def readings_in(run: Path) -> float:
    acked, held = ({each for (each,) in _rows(folder / "acks", "reading")} for folder in (run, run / "office"))
    return len(acked & held) / max(len(acked), 1)


def alarm_waits_s(scenario: Scenario, run: Path) -> dict[str, list[float]]:
    """Of the stakes that had a way to a gateway for the next hour. One is known by its bit, or by its details."""
    bits, stake = _bits(scenario, run)
    flagged, told = defaultdict(list), defaultdict(list)
    for row, t_s in zip(stake[bits.is_alarmed].tolist(), bits.t_s[bits.is_alarmed].tolist(), strict=True):
        flagged[scenario.stakes.ids[row]].append(t_s)
    for *alarm, received_s in _rows(run / "office" / "alarms", "stake", "about", "kind", "raised", "received_s"):
        told[tuple(alarm)].append(received_s)
    raised = sorted(each for each in _rows(run / "alarms", "t_s", "stake", "about", "kind", "raised") if each[-1])
    times_s, xy = (
        np.array([each[0] for each in raised]),
        scenario.stakes.xy[[scenario.stakes.index[e[1]] for e in raised]],
    )
    joined: dict[int, set[str]] = {}
    waits_s = defaultdict(list)
    for at, (t_s, *alarm) in enumerate(raised):
        if (span := int(t_s // 600)) not in joined:
            joined[span] = _joined(scenario, 600.0 * span, 600.0 * (span + 1) + HOUR_S)
        if t_s > scenario.duration_s - HOUR_S or alarm[0] not in joined[span]:
            continue
        detail_s, bit_s = (_first_after(each, t_s - 5) for each in (told[tuple(alarm)], flagged[alarm[0]]))
        waits_s["alarms known"].append(min(detail_s, bit_s) - t_s)
        waits_s["alarms' details"].append(detail_s - t_s)
        if not (np.hypot(*(xy[:at] - xy[at])[times_s[:at] > t_s - LONE_S].T) < LONE_M).any():
            waits_s["lone cuts known" if alarm[2] == "cut" else "lone alarms known"].append(min(detail_s, bit_s) - t_s)
    return waits_s


def _silence(scenario: Scenario, bits: Bits, stake: np.ndarray) -> Iterator[str]:
    """From a stake's falling silent until the lease of its last bit ends. An alarm may close its ground sooner."""
    waits_s, span_s = [], lease_s(scenario.round_s)
    for fault, rows in scenario.faults:
        if fault.kind in _SILENCING and min(fault.end_s, scenario.duration_s) > fault.start_s + 2 * span_s:
            last_s, is_before = np.full(len(scenario.stakes), -np.inf), bits.is_sweep & (bits.t_s < fault.end_s)
            np.maximum.at(last_s, stake[is_before], bits.t_s[is_before])
            waits_s += [each for each in (last_s[rows] + span_s - fault.start_s).tolist() if each > 0]
    yield f"silent ground closed, at {len(waits_s)} stakes: {_minutes(waits_s)}"


def _arrivals(scenario: Scenario, run: Path, bits: Bits, stake: np.ndarray) -> Iterator[str]:
    """Of the stakes that always had a way to a gateway."""
    joined, end_s = _joined(scenario, 0.0, math.inf), scenario.duration_s
    first_s = dict.fromkeys(joined, math.inf)
    standings = [row for row in _office(run, "estimates").to_pylist() if row["stake"] in joined]
    for row in standings:
        first_s[row["stake"]] = min(first_s[row["stake"]], row["received_s"])
    yield f"first standing: {_minutes([*first_s.values()])}; {len(standings) / max(len(joined), 1):.2f} a stake in all"
    is_counted = bits.is_sweep & (bits.t_s > end_s / 4) & np.isin(stake, [scenario.stakes.index[e] for e in joined])
    period = np.rint(bits.t_s[is_counted] / (lease_s(scenario.round_s) / 2.25)).astype(np.int64)
    arrived = len(np.unique(period * len(scenario.stakes) + stake[is_counted]))
    yield f"bits that arrive, after the first quarter: {arrived / max(len(np.unique(period)) * len(joined), 1):.3f}"
    fullest = max(_rows(run / "uncollected", "share"), default=[0.0])[0]
    yield f"readings in the office: {readings_in(run):.3f}; the fullest log {fullest:.2f}"


def _cost(scenario: Scenario, run: Path, twin: Path | None) -> Iterator[str]:
    hours, spent = scenario.duration_s / HOUR_S, []
    for folder in filter(None, (run, twin)):
        share = check_runs(folder, central=False).to_json()["measures"]["open_share"]
        sent, drawn = _by_stake(folder / "traffic", "bytes", "sum"), _by_stake(folder / "energy", "wh", "max")
        spent.append(
            (share, np.array([[each.get(name, 0.0) for name in scenario.stakes.ids] for each in (sent, drawn)]))
        )
    share, amounts = spent[0] if twin is None else (spent[0][0] - spent[1][0], spent[0][1] - spent[1][1])
    size, mw = (np.quantile(each, (0.5, 0.99)) / hours for each in amounts * [[1], [1000]])
    yield (
        f"{'less the twin: ' * bool(twin)}open share {share:.4f}; median and 99th percentile stake: "
        f"{size[0]:.0f} and {size[1]:.0f} bytes an hour, {mw[0]:.1f} and {mw[1]:.1f} mW"
    )


def compare_maps(scenario: Scenario, run: Path, count: int) -> Iterator[str]:
    """The full record's map and the office's at so many times, judged at the stakes' own places."""
    full, shares = FieldSurvey([run]), []

    def compared(t_s: float) -> tuple[tuple[float, float], str]:
        with tempfile.TemporaryDirectory() as folder:
            moments = full.at(t_s), FieldSurvey([as_known(scenario, run / "office", t_s, Path(folder))]).at(t_s)
            own, theirs = (
                shapely.contains_xy(m.ground().clear, moments[0].stakes.x, moments[0].stakes.y) for m in moments
            )
            return (own.mean(), theirs.mean()), (
                f"at {t_s / HOUR_S:.1f} h: clear {own.mean():.3f}, the office's {theirs.mean():.3f}, "
                f"only the office's {np.mean(theirs & ~own):.3f}; usable {[int(m.usable.sum()) for m in moments]}; "
                f"crevasses {[len(m.crevasses) for m in moments]}"
            )

    workers = min(count, cores()) if len(scenario.stakes) >= _MANY_STAKES else 1
    for share, line in forked_map(compared, np.linspace(0, scenario.duration_s, count + 1)[1:].tolist(), workers):
        shares.append(share)
        yield line
    if shares:
        yield f"the office's clear share, over the full record's: {np.divide(*np.sum(shares, axis=0)[::-1]):.3f}"


def as_known(scenario: Scenario, office: Path, t_s: float, out: Path) -> Path:
    """A copy of the office with only the rows that had reached a gateway by then."""
    open_office(out, scenario)
    with adding(out) as tables:
        for name, schema in TABLES.items():
            rows = _office(office.parent, name)
            tables.add(name, rows.filter(rows[schema.names[-1]].to_numpy() <= t_s))
    return out


def _joined(scenario: Scenario, from_s: float, until_s: float) -> set[str]:
    """The stakes that are joined to a gateway by others that no fault strikes in that time."""
    stakes = scenario.stakes
    faults = [(fault, rows) for fault, rows in scenario.faults if fault.kind in (*_SILENCING, "partition", "pause")]
    struck = [row for fault, rows in faults if fault.start_s < until_s and fault.end_s > from_s for row in rows]
    links = cKDTree(stakes.xy).query_pairs(scenario.map_range_m, output_type="ndarray")
    links = links[~np.isin(links, struck).any(axis=1)]
    part = connected_components(coo_array((np.ones(len(links)), tuple(links.T)), (len(stakes),) * 2), False)[1]
    return set(
        compress(stakes.ids, np.isin(part, part[np.setdiff1d(np.flatnonzero(stakes.gateway), struck).astype(int)]))
    )


def _bits(scenario: Scenario, run: Path) -> tuple[Bits, np.ndarray]:
    """And the row of each one's stake."""
    bits, order = Bits.of(_office(run, "sweeps")), scenario.stakes.numbers.argsort()
    return bits, order[np.searchsorted(scenario.stakes.numbers, bits.number, sorter=order)]


def _office(run: Path, name: str) -> pa.Table:
    return pa.concat_tables([TABLES[name].empty_table(), *read_parts(run / "office", name)])


def _rows(folder: Path, *columns: str) -> list[tuple]:
    if not any(folder.glob("*.parquet")):
        return []
    return list(zip(*pq.read_table(folder, columns=list(columns)).to_pydict().values(), strict=True))


def _by_stake(folder: Path, column: str, how: str) -> dict[str, float]:
    if not any(folder.glob("*.parquet")):
        return {}
    rows = pq.read_table(folder, columns=["stake", column])
    rows = rows.set_column(0, "stake", rows["stake"].cast(pa.string())).group_by("stake").aggregate([(column, how)])
    return dict(zip(*rows.to_pydict().values(), strict=True))


def _first_after(times_s: list[float], t_s: float) -> float:
    return min((each for each in times_s if each >= t_s), default=math.inf)


def _minutes(waits_s: list[float]) -> str:
    half, most, worst = np.quantile(waits_s or [math.nan], (0.5, 0.95, 1.0), method="higher") / 60
    return f"minutes for half {half:.1f}, for 95% {most:.1f}, for all {worst:.1f}"
