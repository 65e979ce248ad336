"""The tables of a finished run. Times are Unix times until they are printed."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import tomli_w

from benchmarks.audit.findings import Findings
from benchmarks.fleet.figures import ASK, check_order
from benchmarks.thousand.site import ROUND_S, Site
from icestake.world.placement import place
from icestake.world.scenario import load_scenario

Note = dict[str, Any]
_TICK_S, _MINUTE_S = 0.01, 60.0
_SURELY_S = 2.5  # after its last sample, by when a machine has stopped
_HOSTS = "supervisor", "emulator", "zygote"
_STOPPED = {"starting", "stakes_stopped", "dead", "unknown"}
_NOT_VOTING = {"learning_keys", "keys_blocked", "dead", "unknown"}


class Takeover(NamedTuple):
    host: int
    old: int  # the line of the machine that lost the place
    died: float | None  # None if it was alive
    resumed: float


class Figures:
    def __init__(self, site: Site, folder: Path, cut: Sequence[int], cut_at: tuple[float, float]) -> None:
        self._site, self._plan, self._cut, self._cut_at = site, site.plan, cut, cut_at
        self._notes = defaultdict[str, list[Note]](list)
        for path in folder.glob("*.jsonl"):
            for note in map(json.loads, path.read_text().splitlines()):
                self._notes[note["kind"]].append(note | {"rack": int(path.stem)})
        self._scenario = load_scenario(Path(site.plan.scenario))
        self._host_of = place(self._scenario, site.plan.hosts)
        self._end = site.unix_s(site.plan.rounds * ROUND_S)
        self._lives = {line: lives for line in site.lines if (lives := site.lives(line))}
        self._launches, self._stops = self._by_rack("launch"), dict[int, float]()  # when each rack first lost power
        for rack, times in self._by_rack("sample").items():
            again = self._launches[rack][1:] or [math.inf]
            if (last := max(at for at in times if at < again[0])) < self._end - _SURELY_S:
                self._stops[rack] = last + _SURELY_S
        self._lost = {rack for rack in self._stops if len(self._launches[rack]) == 1}
        self._takeovers = list(self._find_takeovers())

    def declare(self) -> None:
        """For `icestake check --faults`."""
        site, racks, spans = self._site, self._plan.racks, defaultdict(list)
        for each in self._takeovers:
            stopped = site.unix_s(self._lives[each.old][-1]["last_s"])
            spans["crash", each.died or stopped, each.resumed, True].append(each.host)
        for line, lives in self._lives.items():
            rack, began, host = line % racks, site.unix_s(lives[0]["first_s"]), lives[0]["host"]
            ousted = min((each.died or each.resumed for each in self._takeovers if each.old == line), default=math.inf)
            if rack in self._cut and began < self._cut_at[0] < ousted:
                spans["partition", *self._cut_at, False].append(host)
            if rack not in self._lost and began < self._stops.get(rack, -math.inf) < ousted:
                spans["crash", self._stops[rack], self._launches[rack][1], False].append(host)
        faults = []
        for (kind, began, ended, is_empty), hosts in spans.items():
            ids = [self._scenario.stakes.ids[row] for row in np.flatnonzero(np.isin(self._host_of, hosts))]
            times = {"start_s": site.survey_s(began), "duration_s": (ended - began) * self._plan.speedup}
            faults.append({"kind": kind, **times, "select": {"ids": ids}} | ({"disk": "empty"} if is_empty else {}))
        (site.root / "faults.toml").write_text(tomli_w.dumps({"fault": faults}))

    def lines(self) -> Iterator[str]:
        ticks, first = self._ticks(0, math.inf), min(map(min, self._launches.values()))
        yield f"launch to last exit: {max(each['at'] for each in self._notes['exit']) - first:.0f} s"
        yield f"exit codes: {dict(Counter(each['code'] for each in self._notes['exit']))}"
        yield f"core-seconds: { ({name: round(count * _TICK_S) for name, count in ticks.items()}) }"
        yield f"hosts over stakes: {sum(ticks[name] for name in _HOSTS) / ticks['stake']:.2f}"
        for name in ("skipped_rounds", "skipped_wakes", "packets_lost", "packets_received"):
            yield f"{name}: {sum(life[name] for lives in self._lives.values() for life in lives):,}"
        yield f"takeovers: {len(self._takeovers)}"
        yield from map(self._told, sorted(self._takeovers, key=lambda each: each.resumed))
        yield from (
            "",
            "| phase | half | 90% | last | stakes | hosts | sending | disk | others | stolen | idle | last racks |",
        )
        yield from self._phases()
        yield from ("", "| while | `ask`: median; slowest 1%; failed | `submit`: the same |")
        yield from self._calls()
        asks = [
            (each["rack"], *(each[name] for name in ("row", "due", "began", "at", "t_s")))
            for each in self._notes["ask"]
        ]
        check_order(np.array(asks, ASK), found := Findings())
        yield from ("", *found.lines())

    def _by_rack(self, kind: str) -> dict[int, list[float]]:
        times = defaultdict(list)
        for note in self._notes[kind]:
            times[note["rack"]].append(note["at"])
        return times

    def _find_takeovers(self) -> Iterator[Takeover]:
        died = {each["line"]: each["at"] for each in self._notes["kill"]}
        died |= {line: self._stops[rack] for rack in self._lost for line in self._site.lines_of(rack)}
        holders = sorted((lives[-1]["host"], lives[-1]["generation"], line) for line, lives in self._lives.items())
        for (host, _, old), (same, _, new) in pairwise(holders):
            if host == same:
                yield Takeover(host, old, died.get(old), self._site.unix_s(self._lives[new][0]["first_s"]))

    def _told(self, each: Takeover) -> str:
        """A lost rack counts from its last sample. Few stakes are asked for more than once a second."""
        if not each.died:
            return f"  host {each.host} was ALIVE, and replaced at {each.resumed - self._plan.start_at:.0f} s"
        died = each.died - _SURELY_S * (each.old % self._plan.racks in self._lost)
        asks = (ask for ask in self._notes["ask"] if ask["began"] > each.died and not math.isnan(ask["t_s"]))
        answered = min((ask["at"] for ask in asks if self._host_of[ask["row"]] == each.host), default=math.inf)
        return f"  host {each.host} ran after {each.resumed - died:.1f} s, and answered after {answered - died:.1f} s"

    def _ticks(self, began: float, ended: float) -> Counter[str]:
        ticks = Counter[str]()
        for each in self._notes["sample"]:
            if began < each["at"] <= ended:
                ticks.update(each["ticks"])
        return ticks

    def _row(self, name: str, began: float, times: dict[int, float], until: float | None = None) -> str:
        """Takes seconds by line or host. The shares are of all cores' time, until the 90% mark by default."""
        if not times:
            return f"| {name} |"
        marks = np.quantile(list(times.values()), [0.5, 0.9, 1], method="higher")
        ticks = self._ticks(began, until or began + min(marks[1], self._end - began + _MINUTE_S))
        total = sum(ticks[name] for name in ("user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen")) or 1
        known = [ticks["stake"], sum(ticks[name] for name in _HOSTS), ticks["tunnel"] + ticks["softirq"], ticks["disk"]]
        shares = [*known, total - sum(known) - ticks["stolen"] - ticks["idle"], ticks["stolen"], ticks["idle"]]
        last = Counter(line % self._plan.racks for line in sorted(times, key=times.__getitem__)[-len(times) // 10 :])
        cells = [*(f"{each:.1f}" for each in marks), *(f"{100 * each / total:.0f}" for each in shares)]
        never = sum(map(math.isinf, times.values()))
        return f"| {name} | {' | '.join(cells)} | {dict(last.most_common(5))}{f'; {never} never' * bool(never)} |"

    def _phases(self) -> Iterator[str]:
        site, plan, racks = self._site, self._plan, self._plan.racks
        storm = [site.unix_s(each * ROUND_S) for each in plan.storm]
        forked: dict[int, float] = {}
        for each in self._notes["sample"]:
            for line in (int(line) for line, count in each["stakes"].items() if int(line) >= 0 and count >= 19):
                forked.setdefault(line, each["at"] - self._launches[each["rack"]][0])
        first = min(map(min, self._launches.values()))
        yield self._row("launch: all forked", first, {line: s for line, s in forked.items() if line < plan.hosts})
        yield self._row("cold start: 90% usable", plan.start_at, self._usable_s(0, range(plan.hosts)))
        yield self._row("calm: lag at its end", plan.start_at + 2 * _MINUTE_S, self._lags_s(storm[0]), storm[0])
        yield self._row("storm: likewise", storm[0], self._lags_s(storm[1]), storm[1])
        if again := [times[1] for times in self._launches.values() if len(times) > 1]:
            yield self._row("power cut: stakes run", min(again), self._free_of_s(_STOPPED))
            yield self._row("power cut: votes again", min(again), self._free_of_s(_NOT_VOTING))
        in_storm = np.flatnonzero(np.bincount(self._host_of[self._scenario.stakes.in_group("storm")]) >= 10).tolist()
        yield self._row(f"rejoin: {len(in_storm)} hosts usable", storm[1], self._usable_s(plan.storm[1], in_storm))
        exits = {each["line"]: each["at"] - self._end for each in self._notes["exit"] if each["at"] > self._end}
        yield self._row("shutdown", self._end, {line: s for line, s in exits.items() if line % racks not in self._lost})

    def _usable_s(self, first_round: int, hosts: Iterable[int]) -> dict[int, float]:
        times = dict.fromkeys(hosts, math.inf)
        for each in (each for each in self._notes["usable"] if each["host"] in times):
            for rounds in np.flatnonzero(np.array(each["shares"][first_round:]) >= 0.9)[:1]:
                times[each["host"]] = min(times[each["host"]], (rounds + 1) * ROUND_S / self._plan.speedup)
        return times

    def _lags_s(self, at: float) -> dict[int, float]:
        samples = (each for each in self._notes["sample"] if at - 2 * _SURELY_S < each["at"] <= at)
        return {int(line): lag_s for each in samples for line, lag_s in each["lags_s"].items() if lag_s is not None}

    def _free_of_s(self, troubles: set[str]) -> dict[int, float]:
        """From each rack's second launch, as its `status` showed."""
        times: dict[int, float] = {}
        for each in self._notes["view"]:
            if (again := self._launches[each["rack"]][1:]) and each["at"] > again[0]:
                for host, states in each["states"].items():
                    if times.setdefault(int(host), math.inf) == math.inf and troubles.isdisjoint(states):
                        times[int(host)] = each["at"] - again[0]
        return times

    def _calls(self) -> Iterator[str]:
        """The stakes of a dead host or rack are left out while it is replaced, and the storm's of `submit`."""
        start, storm = self._plan.start_at, self._site.unix_s(self._plan.storm[0] * ROUND_S)
        dead = {each.host for each in self._takeovers if each.died}
        deaths = [each["at"] for each in self._notes["kill"]]
        spans: dict[str, Callable[[float], bool]] = {
            "cold start": lambda at: at < start + 2 * _MINUTE_S,
            "calm": lambda at: start + 2 * _MINUTE_S <= at < storm and all(not 0 < at - t < _MINUTE_S for t in deaths),
            "a dead machine's minute": lambda at: any(0 < at - t < _MINUTE_S for t in deaths),
            "partition": lambda at: self._cut_at[0] < at < self._cut_at[1],
            "a lost rack's minute": lambda at: any(0 < at - self._stops[rack] < _MINUTE_S for rack in self._lost),
        }
        if again := [times[1] for times in self._launches.values() if len(times) > 1]:
            spans["five minutes after the power cut"] = lambda at: 0 < at - min(again) < 5 * _MINUTE_S
            spans["from then on"] = lambda at: at - min(again) >= 5 * _MINUTE_S
        in_storm = self._scenario.stakes.in_group("storm")
        for name, is_in in spans.items():
            apart = dead if "minute" in name and "power" not in name else ()
            asks, submissions = (
                [each for each in self._notes[kind] if is_in(each["due"]) and self._host_of[each["row"]] not in apart]
                for kind in ("ask", "submit")
            )
            submissions = [each for each in submissions if not in_storm[each["row"]]]
            yield f"| {name} | {_times(asks)} | {_times(submissions)} |"


def _times(calls: list[Note]) -> str:
    """From when each was due. One that failed counts with its time."""
    if not calls:
        return "none"
    median_ms, slowest_ms = 1000 * np.quantile([each["at"] - each["due"] for each in calls], [0.5, 0.99])
    failed = np.mean([bool(each.get("outcome")) or math.isnan(each.get("t_s", 0.0)) for each in calls])
    return f"{median_ms:,.1f} ms; {slowest_ms:,.0f} ms; {failed:.2%} of {len(calls):,}"
