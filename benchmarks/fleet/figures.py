"""How soon each fault was named and healed, and what `ask` took meanwhile. Only `ask.backwards` is a finding."""

import json
import tomllib
from pathlib import Path

import numpy as np

from benchmarks.audit.findings import Findings
from benchmarks.fleet.outages import outages
from benchmarks.fleet.site import Fleet
from icestake.world.placement import place
from icestake.world.scenario import load_scenario

_MINUTE_S, _TOGETHER_S = 60.0, 10.0
_CLOCKS_S = 0.1  # by which the machines' may differ
ASK = np.dtype([("machine", int), ("row", int), *((name, float) for name in ("due", "began", "ended", "t_s"))])


def measure(fleet: Fleet, notes: Path, found: Findings) -> None:
    plan, scenario, holders = fleet.plan, load_scenario(Path(fleet.plan.scenario)), fleet.holders()
    asks = np.concatenate([_read_asks(path) for path in notes.glob("*.asks")])
    views = {int(path.stem): list(map(json.loads, path.read_text().splitlines())) for path in notes.glob("*.views")}
    host_of = place(scenario, plan.hosts)[asks["row"]]
    check_order(asks, found)

    for each in (each for each in outages(fleet, notes) if each.is_takeover):
        answers = asks["ended"][(host_of == each.host) & (asks["began"] > each.began) & np.isfinite(asks["t_s"])]
        named = [_named_at(seen, each.host, each.began, each.ended) - each.began for seen in views.values()]
        named = [delay_s for delay_s in named if np.isfinite(delay_s)] or [np.inf]
        found.figures[f"takeover of host {each.host} at {each.began - plan.start_at:.0f} s"] = (
            f"named by {len(named)} machines in {min(named):.1f} to {max(named):.1f} s, "
            f"answers after {answers.min(initial=np.inf) - each.began:.1f} s"
        )

    faults = _faults(fleet, {scenario.stakes.ids[row]: host for row, host in enumerate(place(scenario, plan.hosts))})
    is_calm = asks["due"] > plan.start_at + _MINUTE_S
    is_calm &= asks["due"] < plan.start_at + scenario.duration_s / plan.speedup - _TOGETHER_S
    for began, ended, hosts in faults:
        name = f"{len(hosts)} hosts from {began - plan.start_at:.0f} to {ended - plan.start_at:.0f} s"
        is_calm &= (asks["due"] < began - _TOGETHER_S) | (asks["due"] > ended + _MINUTE_S)
        struck = [machine for host in hosts for machine in holders[host]]
        is_apart = ~np.isin(host_of, list(hosts)) & ~np.isin(asks["machine"], struck)
        is_during = (began <= asks["due"]) & (asks["due"] < began + _MINUTE_S)
        found.figures[f"{name}: the others' `ask` in that minute"] = _times(asks[is_apart & is_during])
        peers = [_peers_at(seen, ended + _MINUTE_S) for machine, seen in views.items() if _is_on(asks, machine, ended)]
        found.figures[f"{name}: peers a minute later, median and most"] = np.median(peers).item(), max(peers)
    found.figures["`ask` in calm"] = _times(asks[is_calm])


def _read_asks(path: Path) -> np.ndarray:
    lines = (line.split() for line in path.read_text().splitlines())
    return np.array([(int(path.stem), int(words[0]), *map(float, words[1:])) for words in lines], ASK)


def check_order(asks: np.ndarray, found: Findings) -> None:
    """No answer is older than one that any machine had before it asked."""
    asks = np.sort(asks[np.isfinite(asks["t_s"])], order=["row", "ended"])
    found.figures["answers of the steady load"] = len(asks)
    for some in np.split(asks, np.flatnonzero(np.diff(asks["row"])) + 1):
        newest_s = np.r_[-np.inf, np.maximum.accumulate(some["t_s"])]
        for ask in some[some["t_s"] < newest_s[np.searchsorted(some["ended"], some["began"] - _CLOCKS_S)]]:
            found.add("ask.backwards", f"machine {ask['machine']} got row {ask['row']} of {ask['t_s']:.0f} s")


def _faults(fleet: Fleet, host_of: dict[str, int]) -> list[tuple[float, float, set[int]]]:
    """Those declared, in Unix time. Hosts that were struck together share one."""
    plan, faults = fleet.plan, []
    for fault in sorted(tomllib.loads(fleet.faults.read_text())["fault"], key=lambda each: each["start_s"]):
        began = plan.start_at + fault["start_s"] / plan.speedup
        ended, hosts = began + fault["duration_s"] / plan.speedup, {host_of[each] for each in fault["select"]["ids"]}
        if faults and began < faults[-1][0] + _TOGETHER_S:
            faults[-1] = faults[-1][0], max(ended, faults[-1][1]), hosts | faults[-1][2]
        else:
            faults.append((began, ended, hosts))
    return faults


def _named_at(views: list[dict], host: int, began: float, ended: float) -> float:
    times = (view["at"] for view in views if view["troubles"].get(str(host)) == ["dead"])
    return next((at for at in times if began < at < ended), np.inf)


def _peers_at(views: list[dict], at: float) -> int:
    return next((view["peers"] for view in reversed(views) if view["at"] <= at), 0)


def _is_on(asks: np.ndarray, machine: int, at: float) -> bool:
    own = asks[asks["machine"] == machine]
    return bool(np.isfinite(own["t_s"][np.abs(own["due"] - at - _MINUTE_S) < _TOGETHER_S]).any())


def _times(asks: np.ndarray) -> str:
    """From when each was due. One that failed counts with its time."""
    if not len(asks):
        return "none"
    median_ms, slowest_ms = 1000 * np.quantile(asks["ended"] - asks["due"], [0.5, 0.99])
    failed = np.isnan(asks["t_s"]).sum()
    return f"{len(asks):,} calls, median {median_ms:.1f} ms, slowest 1% {slowest_ms:.0f} ms, {failed:,} failed"
