"""Small surveys with gaps and faults in combination, and where their gaps truly are."""

from typing import Any, NamedTuple

import numpy as np
import shapely

from benchmarks import staged
from icestake.stake.ports import DAY_S
from icestake.world.builtin import Survey
from icestake.world.tables import Stakes

ORIGIN = np.array([425e3, 5150e3])
WIDE_M = 1.0  # no gap so wide may be clear
BOOKED_ROUNDS = 7  # from a sudden gap until a handheld must have closed it
_LEAD_ROUNDS = 15  # by which a team books ahead


class Tempo(NamedTuple):
    round_s: float
    rounds: int
    gaps: tuple[str, ...]
    events: tuple[str, ...]
    is_staged: bool = False  # its record is made up, so it has no office and no handheld


_EVENTS = "replanting", "new stakes", "storm", "pause", "inspection", "death"
_RADIO_EVENTS = *_EVENTS, "wipe", "wrong clocks", "restored office"
TEMPOS = {
    "hours": Tempo(60, 600, ("sudden", "sudden", "slab"), _RADIO_EVENTS),
    "days": Tempo(600, 864, ("sudden", "slow", "slow", "field"), _RADIO_EVENTS),
    "season": Tempo(3600, 2160, ("sudden", "slow", "slow", "field"), _EVENTS, is_staged=True),
}


class Gap(NamedTuple):
    """Its middle runs through these points, which ride with the ice."""

    xy: np.ndarray  # at time 0
    m_per_day: np.ndarray
    shares: np.ndarray  # of its width at each
    from_s: float
    to_s: float
    full_m: float

    def width_m(self, t_s: float) -> float:
        return float(np.interp(t_s, (self.from_s, self.to_s), (0, self.full_m)))

    def line(self, t_s: float, wide_by_s: float | None = None) -> shapely.LineString:
        """All of it, or the part that was `WIDE_M` wide by that time."""
        xy = self.xy + self.m_per_day * t_s / DAY_S
        xy = xy if wide_by_s is None else xy[self.shares * self.width_m(wide_by_s) >= WIDE_M]
        return shapely.LineString(xy if len(xy) > 1 else [])


class Story:
    """One survey, drawn from a seed."""

    def __init__(self, seed: int, tempo: Tempo) -> None:
        self._rng = rng = np.random.default_rng(seed)
        self.seed, self.tempo, self.end_s = seed, tempo, tempo.rounds * tempo.round_s
        columns, rows = (14, 12) if tempo.is_staged else (int(rng.integers(7, 10)), 6)
        self._xy = ORIGIN + staged.grid(columns, rows, rng, rng.uniform(0.1, 0.3), rng.uniform(42, 50))
        self._middle, self._half_m = self._xy.mean(axis=0), np.ptp(self._xy, axis=0) / 2
        self._speed, self._shear = rng.uniform(0, 1), rng.uniform(0, 0.002) * rng.integers(2)
        self._planted_s = np.zeros(len(self._xy))
        self._gps = [0, rows - 1, 2 * rows + 2, len(self._xy) - 2 * rows - 3, len(self._xy) - rows, len(self._xy) - 1]
        self._faults: list[dict[str, Any]] = []
        self._crevasses: list[dict[str, Any]] = []
        self.gaps: list[Gap] = []
        self.outages_s: list[tuple[float, float]] = []  # in which some links are unread, or some news cannot pass
        self.inspections: list[tuple[float, shapely.Geometry]] = []
        self.restore_s: tuple[float, float] | None = None  # the office's backup, and its return to that
        self.kinds = [str(rng.choice(tempo.gaps)), *rng.choice(tempo.events, rng.integers(4), replace=False).tolist()]
        for kind in self.kinds:
            getattr(self, f"_{kind.replace(' ', '_')}")()

    def survey(self) -> Survey:
        rows = np.arange(len(self._xy))
        nearest = np.hypot(*(self._xy - self._middle + self._half_m / 2).T).argmin()
        columns = *self._xy.T, 2900.0 + 0 * rows, np.isin(rows, self._gps), *self._flow(self._xy).T, self._planted_s
        stakes = Stakes([f"S{row}" for row in rows], *columns, [()] * len(rows), gateway=rows == nearest)
        x, y = (self._xy[nearest] + 10).tolist()
        settings: dict[str, Any] = {
            "seed": self.seed,
            "duration_s": self.end_s,
            "round_s": self.tempo.round_s,
            "crs": "EPSG:32632",
        }
        settings |= {"fault": self._faults, "crevasse": self._crevasses, "handheld": [{"id": "team", "x": x, "y": y}]}
        settings["handheld"] = [*settings["handheld"], *self._drivers()]
        return Survey(stakes, settings)

    def _drivers(self) -> list[dict[str, Any]]:
        """Teams that cross the first gap four times: one as its news falls due, and one at any later time."""
        rng, gap, round_s = np.random.default_rng([self.seed, 1]), self.gaps[0], self.tempo.round_s
        if self.tempo.is_staged or len(gap.xy) < 2:
            return []
        teams, along = [], (gap.xy[-1] - gap.xy[0]) / np.hypot(*(gap.xy[-1] - gap.xy[0]))
        for name, leave_s in ("early", gap.to_s + BOOKED_ROUNDS * round_s), ("late", rng.uniform(gap.to_s, self.end_s)):
            at = rng.choice(gap.xy) + gap.m_per_day.mean(axis=0) * leave_s / DAY_S
            ends = at + np.outer(rng.permutation([-1, 1]), along[::-1] * (-1, 1)) * 300
            near, far = np.clip(ends, self._middle - self._half_m, self._middle + self._half_m).round(1).tolist()
            times = {"at_s": max(round(leave_s - _LEAD_ROUNDS * round_s), 0), "leave_s": round(leave_s)}
            trip = {"x": near[0], "y": near[1], "route": [far, near] * 2, "speed_kmh": 30 * 60 / round_s}
            teams.append({"id": name, **times, **trip})
        return teams

    def known_by_s(self, t_s: float, allowed_s: float) -> float:
        """The start of the last span so long, up to `t_s`, that had no outage."""
        for from_s, to_s in sorted(self.outages_s, key=lambda each: -each[1]):
            if from_s < t_s < to_s + allowed_s:
                t_s = from_s
        return t_s - allowed_s

    def _flow(self, xy: np.ndarray) -> np.ndarray:
        return np.outer(self._speed + self._shear * (xy - self._middle)[:, 1], (1, 0))

    def _time_s(self, low: float, high: float) -> float:
        """Between these shares of the run."""
        return float(round(self._rng.uniform(low, high) * self.end_s))

    def _place(self, share: float = 0.4) -> np.ndarray:
        return self._middle + share * self._half_m * self._rng.uniform(-1, 1, 2)

    def _axes(self) -> tuple[np.ndarray, np.ndarray]:
        turn = np.exp(2j * np.pi * self._rng.random())
        return np.array([turn.real, turn.imag]), np.array([-turn.imag, turn.real])

    def _some(self) -> np.ndarray:
        """A few stakes, a district or all."""
        away_m = np.hypot(*(self._xy - self._place(1)).T)
        return away_m <= np.quantile(away_m, self._rng.choice([0.03, 0.15, 0.4, 1]))

    def _fault(self, kind: str, from_s: float, for_s: float, is_struck: np.ndarray, **keys: Any) -> None:
        select = {"ids": [f"S{row}" for row in np.flatnonzero(is_struck)]}
        self._faults.append({"kind": kind, "start_s": from_s, "duration_s": for_s, "select": select, **keys})

    def _outage(self, kind: str, longest: float, **keys: Any) -> None:
        """Half of them hold the first gap's start."""
        for_s, from_s = self._time_s(longest / 4, longest), self._time_s(0.15, 0.6)
        if self._rng.integers(2):
            from_s = max(round(self.gaps[0].from_s - self._rng.random() * for_s), 0.12 * self.end_s)
        self._fault(kind, from_s, for_s, self._some(), **keys)
        self.outages_s.append((from_s, from_s + for_s))

    def _sudden(self, half_m: float = np.inf) -> None:
        (along, normal), at, t_s = self._axes(), self._place(), self._time_s(0.2, 0.5)
        width_m = float(np.exp(self._rng.uniform(np.log(1.1), np.log(70 if half_m == np.inf else 15))))
        by_m = width_m * (normal + along * self._rng.choice([0, 0, 0.5, 1.5]))
        ahead_m, aside_m = (self._xy - at) @ normal, (self._xy - at) @ along
        is_moved = (ahead_m > 0) & (ahead_m < 2 * half_m) & (np.abs(aside_m) < half_m)
        self._fault("move", t_s, 0, is_moved, by_m=by_m.tolist())
        xy = at + np.outer(np.arange(aside_m[is_moved].min(), aside_m[is_moved].max(), 5), along)
        xy = xy[shapely.contains_xy(shapely.multipoints(self._xy).convex_hull, *xy.T)]
        self.gaps.append(Gap(xy + by_m / 2, self._flow(xy), np.ones(len(xy)), t_s, t_s + 1, width_m))

    def _slab(self) -> None:
        self._sudden(self._rng.uniform(50, 80))

    def _crevasse(self, at: np.ndarray, half: np.ndarray, from_s: float, to_s: float, width_m: float) -> None:
        growth = [{"at_s": to_s, "opening_m": width_m}]
        self._crevasses.append({"line": np.array([at - half, at + half]).tolist(), "start_s": from_s, "growth": growth})
        xy = at + np.outer(along := np.linspace(-1, 1, 201), half)
        is_among = shapely.contains_xy(shapely.multipoints(self._xy).convex_hull, *xy.T)
        self.gaps.append(Gap(xy[is_among], self._flow(xy[is_among]), 1 - along[is_among] ** 4, from_s, to_s, width_m))

    def _slow(self) -> None:
        half, width_m = self._axes()[0] * self._rng.choice([75, 150, 400]), self._rng.uniform(1.1, 2)
        from_s = self._time_s(0, 0.3) * int(self._rng.integers(2))
        self._crevasse(self._place(), half, from_s, self._time_s(0.6, 0.9), width_m)

    def _field(self) -> None:
        (along, normal), at, apart_m = self._axes(), self._place(0.2), self._rng.uniform(40, 90)
        growth = self._time_s(0, 0.3), self._time_s(0.7, 0.9), self._rng.uniform(1.1, 1.6)
        for number in np.arange(count := self._rng.integers(2, 6)) - (count - 1) / 2:
            self._crevasse(at + number * apart_m * normal, 300 * along, *growth)

    def _replanting(self) -> None:
        by_m = self._axes()[0] * self._rng.choice([1, 2, 8, 25])
        self._outage("move", 0.02, by_m=by_m.tolist())

    def _new_stakes(self) -> None:
        """On both rims of the first gap, once it has begun."""
        gap = self.gaps[0]
        if len(gap.xy) > 1:
            along = (gap.xy[-1] - gap.xy[0]) / np.hypot(*(gap.xy[-1] - gap.xy[0]))
            out_m = along[::-1] * (-1, 1) * (gap.full_m / 2 + 6)
            middles = gap.xy[:: len(gap.xy) // 3 + 1]
            self._xy = np.vstack([self._xy, middles - out_m, middles + out_m])
            planted_s = np.full(2 * len(middles), gap.from_s + self._time_s(0.02, 0.3))
            self._planted_s = np.append(self._planted_s, planted_s)

    def _storm(self) -> None:
        self._outage("silence", 0.25)

    def _pause(self) -> None:
        self._outage("crash" if self.tempo.is_staged else "pause", 0.3)

    def _wipe(self) -> None:
        self._outage("crash", 0.03, disk=str(self._rng.choice(["empty", "old"])))

    def _death(self) -> None:
        self._fault("crash", self._time_s(0.15, 0.7), self.end_s, self._rng.permutation(len(self._xy)) < 2)

    def _wrong_clocks(self) -> None:
        step_s = float(self._rng.choice([-DAY_S, -3600, 3600, 30 * DAY_S]))
        is_struck = self._rng.permutation(len(self._xy)) < len(self._xy) // 5
        self._fault("clock", self._time_s(0.15, 0.6), self.end_s, is_struck, step_s=step_s)

    def _restored_office(self) -> None:
        self.restore_s = self._time_s(0.15, 0.4), self._time_s(0.5, 0.8)

    def _inspection(self) -> None:
        """Of all the ground that is sound then. Half of them come just before the first gap."""
        t_s = self._time_s(0.1, 0.8)
        if self._rng.integers(2):
            t_s = max(self.gaps[0].from_s - self._time_s(0.001, 0.05), 0.0)
        begun = shapely.union_all([gap.line(t_s).buffer(30 + gap.full_m) for gap in self.gaps if gap.from_s < t_s])
        ground = shapely.multipoints(self._xy + self._flow(self._xy) * t_s / DAY_S).convex_hull.buffer(20)
        if not (sound := ground.difference(begun)).is_empty:
            self.inspections.append((t_s, sound))
