"""The campaign's faults of receivers, radios and clocks, and stakes that are moved or lost.

They are drawn only where a stake could detect them: one wrong instrument in a run, with enough sound ones in reach to
outvote it, and no clock set back on a stake that loses its disk. Seeds from `WIDE_SEEDS` on draw all that the contract
allows. Lower ones leave out the hardest faults, and are kept so that they replay.
"""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from icestake.stake.ports import DAY_S, RadioSheet
from icestake.world.builtin.scenarios import ROUND_S
from icestake.world.faults import Fault, select_all
from icestake.world.tables import Stakes

Table = dict[str, Any]

KINDS = ("gps_error", "range_error", "ranging_outage", "move", "clock", "lost")
SOUND_RECEIVERS, SOUND_LINKS = 3, 6
HINDRANCES = ("crash", "pause", "silence", "partition", "loss", "ranging_outage", "move")
GPS_ERA_S = 1024 * 7 * DAY_S
WIDE_SEEDS = 100_000
MOST_MOVED = 0.07  # of the stakes: coverage counts them before they could know


@dataclass
class Draw:
    """Adds to `faults`, which must already hold every episode's other faults."""

    stakes: Stakes
    faults: list[Table]
    seed: int
    rng: np.random.Generator

    @property
    def _is_wide(self) -> bool:
        return self.seed >= WIDE_SEEDS

    def add(self, episodes_s: list[tuple[float, float]]) -> None:
        wrong: dict[str, Table] = {}
        for span_s in episodes_s:
            for kind in self.rng.choice(KINDS, self.rng.integers(0, 4), replace=False).tolist():
                start_s = round(self.rng.uniform(span_s[0], min(span_s[0] + 20 * ROUND_S, span_s[1])))
                lasts_s = round(min(ROUND_S * self._spread(5, 45), max(span_s[1] - start_s, 1)))
                times = {"start_s": start_s, "duration_s": lasts_s}
                if kind in ("gps_error", "range_error"):
                    if self._is_wide or not wrong:
                        wrong.setdefault(kind, times)
                else:
                    self.faults += getattr(self, f"_{kind}")(times)
        for kind, times in wrong.items():  # last, since they depend on all that could hide them
            self.faults += getattr(self, f"_{kind}")(times)

    def _gps_error(self, times: Table) -> list[Table]:
        receivers, rng = np.flatnonzero(self.stakes.gps), self.rng
        row = rng.choice(receivers)
        if self._in_reach(row, times)[receivers].sum() < SOUND_RECEIVERS - self._is_wide:
            return []
        errors: list[Table] = [
            {"offset_m": self._offset(4 if self._is_wide else 8, 200)},
            {"offset_m": self._offset(30, 5000), "share_of_fixes": round(rng.uniform(0.2, 0.6), 2)},
            {"offset_m": (-self.stakes.xy[row]).round().tolist(), "share_of_fixes": 0.5},
            {"frozen": True},
            {"time_error_s": float(rng.choice([-1, 1]) * rng.choice([18, 3600, DAY_S, GPS_ERA_S]))},
        ]
        return [self._on([row], "gps_error", times | errors[rng.integers(len(errors))])]

    def _range_error(self, times: Table) -> list[Table]:
        row = self.rng.integers(len(self.stakes))
        if (self._in_reach(row, times) & self._near(self.stakes.xy[row])).sum() < SOUND_LINKS:
            return []
        extra_m = round(self._spread(2, 40), 1)
        if self._is_wide and self.rng.random() < 0.3:
            extra_m = -min(extra_m, 10.0)
        rows = self._patch(row, self.rng.integers(2, 6)) if self._is_wide and self.rng.random() < 0.3 else [row]
        return [self._on(rows, "range_error", times | {"extra_m": extra_m})]

    def _ranging_outage(self, times: Table) -> list[Table]:
        return [self._on(self._some(), "ranging_outage", times)]

    def _move(self, times: Table) -> list[Table]:
        moves = []
        for row in self.rng.choice(len(self.stakes), self.rng.integers(1, 4), replace=False):
            by_m, duration_s = self._offset(3, 80), times["duration_s"] * int(self.rng.integers(2))
            if self._near(self.stakes.xy[row] + by_m).sum() > SOUND_LINKS:
                moves.append(self._on([row], "move", times | {"duration_s": duration_s, "by_m": by_m}))
                if self._is_wide and self.rng.random() < 0.4 and not any(f["kind"] == "move" for f in self.faults):
                    group = self._patch(row, self.rng.integers(2, int(MOST_MOVED * len(self.stakes)) + 1))
                    return [self._on(group, "move", times | {"duration_s": duration_s, "by_m": by_m})]
        return moves

    def _lost(self, times: Table) -> list[Table]:
        rows = self.rng.choice(np.flatnonzero(~self.stakes.gps | self._is_wide), self.rng.integers(1, 4), replace=False)
        return [self._on(rows, "crash", {"start_s": times["start_s"]})]

    def _clock(self, times: Table) -> list[Table]:
        """On the lower seeds, a step is too short to matter or longer than any downtime."""
        rng, start_s = self.rng, times["start_s"]
        size_s = self._spread(30, 15 * ROUND_S) if rng.random() < 0.3 else self._spread(7200, GPS_ERA_S)
        size_s = self._spread(30, 7200) if self._is_wide and rng.random() < 0.4 else size_s
        error: Table = {"step_s": round(size_s * rng.choice([-1, 1]))}
        if rng.random() < 0.3 and (self._is_wide or start_s > 50 * ROUND_S):
            error = {"reset": True}
        is_endless = rng.random() < 0.5
        harmless = ["keep"]
        if is_endless and error.get("step_s", 0) > 0:
            harmless += ["empty", "old"] if self._is_wide else ["empty"]
        rows = self._some()
        for fault, selected in self._selected():
            if fault.disk not in harmless:
                rows = np.setdiff1d(rows, selected[self._back_s(fault.end_s)[selected] >= start_s])
        if not len(rows):
            return []
        faults = [self._on(rows, "clock", ({"start_s": start_s} if is_endless else times) | error)]
        if rng.random() < 0.7:
            down_s = round(min(ROUND_S * self._spread(0.5, 10), times["duration_s"]))
            faults.append(self._on(rows, "crash", {"start_s": start_s, "duration_s": down_s}))
        return faults

    def _back_s(self, restart_s: float) -> np.ndarray:
        """When each stake first runs from then on. A lost disk only shows then, so it meets the clock of that time."""
        back_s = np.full(len(self.stakes), restart_s)
        for fault, selected in sorted(self._selected(), key=lambda each: each[0].start_s):
            if fault.kind in ("crash", "pause", "move"):
                held = selected[fault.start_s <= back_s[selected] + ROUND_S]
                back_s[held] = np.maximum(back_s[held], fault.end_s)
        return back_s + ROUND_S

    def _in_reach(self, row: int, times: Table) -> np.ndarray:
        """The other stakes that no fault stops, or cuts off from this one, at any time in the span."""
        free = np.arange(len(self.stakes)) != row
        for fault, selected in self._selected():
            overlaps = fault.start_s <= times["start_s"] + times["duration_s"] and times["start_s"] <= fault.end_s
            if overlaps and fault.kind in HINDRANCES:
                inside = np.isin(np.arange(len(free)), selected)
                free &= inside == inside[row] if fault.kind == "partition" else ~inside
        return free

    def _selected(self) -> list[Any]:
        return select_all([Fault.model_validate(table) for table in self.faults], self.stakes, self.seed, Path())

    def _some(self) -> np.ndarray:
        """One stake, a patch, a scatter, or all."""
        count, form = len(self.stakes), self.rng.choice(4, p=[0.25, 0.4, 0.25, 0.1])
        nearest = self._patch(self.rng.integers(count), count)
        some = round(count * self.rng.uniform(0.03, 0.5))
        return [nearest[:1], nearest[:some], self.rng.permutation(count)[:some], nearest][form]

    def _patch(self, row: int, count: int) -> np.ndarray:
        return np.argsort(np.hypot(*(self.stakes.xy - self.stakes.xy[row]).T))[:count]

    def _near(self, xy: np.ndarray) -> np.ndarray:
        return np.hypot(*(self.stakes.xy - xy).T) < 0.95 * RadioSheet.range_m

    def _on(self, rows: Any, kind: str, keys: Table) -> Table:
        return {"kind": kind, **keys, "select": {"ids": [self.stakes.ids[row] for row in sorted(rows)]}}

    def _spread(self, least: float, most: float) -> float:
        return float(np.exp(self.rng.uniform(np.log(least), np.log(most))))

    def _offset(self, least_m: float, most_m: float) -> list[float]:
        offset = self._spread(least_m, most_m) * np.exp(2j * np.pi * self.rng.random())
        return [round(float(offset.real), 1), round(float(offset.imag), 1)]
