"""A scenario as the contract defines it: where the stakes are, and which faults strike them."""

import csv
import math
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np

DAY_S = 86400
DOWN = ("crash", "pause", "move")
RADIO = {"range_m": 90, "budget_bytes_per_hour": 9000, "outage_share": 0.03, "clock_error_s": 2.0, "clock_drift_ppm": 0}
BATTERY_WH = 80


@dataclass(frozen=True)
class Fault:
    kind: str
    start_s: float
    end_s: float
    stakes: np.ndarray  # a mask
    table: dict[str, Any]
    is_real: bool  # it struck a machine, and is not in the scenario

    @property
    def is_endless(self) -> bool:
        return self.end_s == math.inf

    @property
    def loses_disk(self) -> bool:
        return self.table.get("disk", "keep") != "keep"


def _spans(faults: list[Fault], t_s: float) -> Iterator[tuple[float, float]]:
    """The time up to `t_s`, cut wherever one of these faults starts or ends."""
    return pairwise(sorted({0, t_s, *(min(edge, t_s) for fault in faults for edge in (fault.start_s, fault.end_s))}))


class Truth:
    def __init__(self, path: Path) -> None:
        self.settings = settings = tomllib.loads(path.read_text(encoding="utf-8"))
        with (path.parent / settings["stakes"]).open(newline="", encoding="utf-8-sig") as file:
            rows = list(csv.DictReader(file))

        def columns(*names: str) -> np.ndarray:
            return np.array([[float(row.get(name) or 0) for name in names] for row in rows])

        self.ids = [row["id"] for row in rows]
        self.index = {name: place for place, name in enumerate(self.ids)}
        self.xyz = columns("x", "y", "z")
        self.velocity = columns("vx_m_per_day", "vy_m_per_day", "vz_m_per_day") / DAY_S
        self.gps, self.planted_s = columns("gps")[:, 0] > 0, columns("planted_s")[:, 0]
        groups = [set((row.get("group") or "").split("|")) - {""} for row in rows]
        self.groups = {name: np.array([name in own for own in groups]) for name in set().union(*groups)}
        self.round_s = settings.get("round_s", 60)
        self.rounds = int(settings.get("duration_s", 21600) // self.round_s)
        self.ends_s = self.round_s * np.arange(1.0, self.rounds + 1)
        self.radio = RADIO | settings.get("radio", {})
        terrain = settings.get("terrain", {}) | settings.get("datasheet", {}).get("terrain", {})
        self.bound_m_per_s = terrain.get("max_speed_m_per_day", 3.0) / DAY_S
        low, high = self.xyz[:, :2].min(axis=0) - 1000, self.xyz[:, :2].max(axis=0) + 1000
        self.box = np.floor(low / 1000) * 1000, np.ceil(high / 1000) * 1000
        self.faults: list[Fault] = []

    def add_fault(self, table: dict[str, Any], stakes: np.ndarray, is_real: bool = False) -> None:
        start_s = table["start_s"]
        if start_s < self.ends_s[-1]:
            end_s = start_s + table.get("duration_s", math.inf)
            self.faults.append(Fault(table["kind"], start_s, end_s, stakes, table, is_real))

    def matching(self, select: dict[str, Any]) -> np.ndarray:
        """The stakes that a `select` takes, before any `share` is drawn."""
        x, y, _ = self.xyz.T
        if "group" in select:
            return self.groups[select["group"]]
        if "ids" in select:
            return np.isin(self.ids, select["ids"])
        if "circle" in select:
            return np.hypot(x - select["circle"][0], y - select["circle"][1]) <= select["circle"][2]
        x0, y0, x1, y1 = select.get("box", (-math.inf, -math.inf, math.inf, math.inf))
        return (x0 <= x) & (x <= x1) & (y0 <= y) & (y <= y1)

    def of_kind(self, *kinds: str) -> list[Fault]:
        """A move with no duration stops nobody, and is of the kind "slip"."""
        return [f for f in self.faults if ("slip" if f.kind == "move" and f.end_s == f.start_s else f.kind) in kinds]

    def struck(self, kinds: tuple[str, ...], stakes: np.ndarray, from_s: Any, to_s: Any) -> np.ndarray:
        """Whether a fault of these kinds is in force on each stake at some time from `from_s` to `to_s`."""
        hit = np.zeros(len(stakes), bool)
        for fault in self.of_kind(*kinds):
            hit |= fault.stakes[stakes] & (fault.start_s <= to_s) & (from_s < fault.end_s)
        return hit

    def running_s(self, t_s: float, since_s: np.ndarray) -> np.ndarray:
        """How long each stake has run by then."""
        everyone, total_s = np.arange(len(self.ids)), np.zeros(len(self.ids))
        for from_s, to_s in _spans(self.of_kind(*DOWN), t_s):
            is_up = ~self.struck(DOWN, everyone, from_s, from_s)
            total_s += is_up * np.clip(to_s - np.maximum(self.planted_s, since_s), 0, to_s - from_s)
        return total_s

    def positions(self, t_s: float) -> np.ndarray:
        surges = self.of_kind("surge")
        travel_s = np.zeros(len(self.ids))
        for from_s, to_s in _spans(surges, t_s):
            factors = [np.where(f.stakes, f.table["factor"], 1) for f in surges if f.start_s <= from_s < f.end_s]
            travel_s += (to_s - from_s) * np.prod(factors, axis=0)
        xyz = self.xyz + self.velocity * travel_s[:, None]
        for move in self.of_kind("move", "slip"):
            xyz[move.stakes & (move.start_s <= t_s), :2] += move.table["by_m"]
        return xyz

    def linked(self, a: np.ndarray, b: np.ndarray, end_s: float) -> np.ndarray:
        """Whether each pair had a link all through the round that ends then. An outsider cannot see outages."""
        start_s, where = end_s - self.round_s, self.positions(end_s)
        up = (a != b) & (np.maximum(self.planted_s[a], self.planted_s[b]) <= start_s)
        up &= np.linalg.norm(where[a] - where[b], axis=-1) <= self.radio["range_m"]
        for fault in self.of_kind("partition", "silence", "deaf", "loss", *DOWN):
            if fault.start_s < end_s and start_s < fault.end_s:
                if fault.kind == "partition":
                    up &= fault.stakes[a] == fault.stakes[b]
                elif fault.kind != "loss" or fault.table["loss"] == 1:
                    up &= ~(fault.stakes[a] | fault.stakes[b])
        return up

    def connected_rounds(
        self, a: np.ndarray, b: np.ndarray, from_s: np.ndarray, to_s: np.ndarray, or_elsewhere: bool = False
    ) -> np.ndarray:
        """Whole rounds between these times in which each pair had a link.

        With `or_elsewhere`, a link of either end to any stake will do once the pair has been apart for a day.
        """
        counts, met_s, everyone = np.zeros(len(a), int), np.zeros(len(a)), np.arange(len(self.ids))
        for end_s in self.ends_s:
            up = self.linked(a, b, end_s)
            met_s[up] = end_s
            if or_elsewhere and (parted := met_s + DAY_S <= end_s - self.round_s).any():
                up |= parted & self.linked(np.stack([a, b])[..., None], everyone, end_s).any(axis=(0, 2))
            counts += up & (from_s <= end_s - self.round_s) & (end_s <= to_s)
        return counts
