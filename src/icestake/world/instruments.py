"""A stake's own sensors, with their errors: altimeter, GPS receiver and range finder."""

from collections.abc import Iterator

import numpy as np

from icestake.stake.ports import Fix, Mark, StakeConfig
from icestake.world.clocks import Clocks
from icestake.world.conditions import NO_GPS, Conditions
from icestake.world.draws import Of, derive, link_keys, normal, stake_keys, uniform, world_key
from icestake.world.faults import Fault
from icestake.world.gauss_markov import gauss_markov
from icestake.world.ragged import spread
from icestake.world.scenario import Scenario

_GLITCH_RANGES = 10


def altitudes_m(scenario: Scenario, rows: np.ndarray, t_s: float | np.ndarray | None = None) -> np.ndarray:
    """The z that each stake is told: as it was planted, unless its altimeter is live and is read at `t_s`."""
    keys, terrain = stake_keys(scenario.seed, scenario.addresses[rows]), scenario.hardware.terrain
    if t_s is None or terrain.altimeter == "fixed":
        t_s = scenario.stakes.planted_s[rows]
    return scenario.ice.altitudes(t_s, rows) + terrain.altimeter_sigma_m * normal(keys, Of.ALTIMETER)


def marks(scenario: Scenario, rows: np.ndarray) -> list[Mark | None]:
    """The crew's fix of each GPS stake as it is planted. No `gps_error` touches it."""
    keys, t_s = stake_keys(scenario.seed, scenario.addresses[rows]), scenario.stakes.planted_s[rows]
    errors = np.column_stack([normal(keys, Of.MARK_X), normal(keys, Of.MARK_Y)])
    fixes = np.column_stack([t_s, scenario.ice.positions(t_s, rows) + scenario.hardware.gps.mark_sigma_m * errors])
    return [Mark(*fix) if has else None for fix, has in zip(fixes.tolist(), scenario.stakes.gps[rows], strict=True)]


def stake_configs(scenario: Scenario, rows: np.ndarray, without: frozenset[str] = frozenset()) -> list[StakeConfig]:
    common = (
        scenario.box,
        scenario.round_s,
        scenario.sheet,
        without,
        scenario.readings is not None,
        scenario.designation,
    )
    stakes = scenario.stakes
    return [
        StakeConfig(
            stakes.ids[row], altitude_m, *common, stakes.is_gateway(row), mark=mark, number=int(stakes.numbers[row])
        )
        for row, altitude_m, mark in zip(rows, altitudes_m(scenario, rows).tolist(), marks(scenario, rows), strict=True)
    ]


class Receivers:
    """GPS. A receiver tries for a fix when it is planted, and every `interval_s` from then on.

    Where that is over a round, it also tries a round after each restart, as a real stake takes its first sentence.
    """

    def __init__(self, scenario: Scenario, known: np.ndarray) -> None:
        self.fitted = scenario.stakes.gps[known]
        self._gps = scenario.hardware.gps
        self._ice = scenario.ice.subset(known)
        self._keys = stake_keys(scenario.seed, scenario.addresses[known])
        self._sky_key = world_key(scenario.seed)
        self._clocks = Clocks(scenario, known)
        self._conditions = Conditions(scenario, known)
        self._errors = [
            (number, fault, np.isin(known, rows))
            for number, (fault, rows) in enumerate(scenario.faults)
            if fault.kind == "gps_error"
        ]
        self._restarts = [
            (fault.end_s + scenario.round_s, np.isin(known, rows) & self.fitted)
            for fault, rows in scenario.faults
            if fault.acts_as == "crash" and fault.start_s < fault.end_s and self._gps.interval_s > scenario.round_s
        ]
        self._last_sound: dict[int, tuple[float, float]] = {}  # by stake: how far it was sought, and its time

    def positions(self, stakes: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        """Where sound fixes taken at these times put these stakes."""
        keys = self._keys[stakes]
        fresh = derive(keys, t_s)
        bias = np.column_stack([normal(keys, Of.GPS_BIAS_X), normal(keys, Of.GPS_BIAS_Y)])
        noise = np.column_stack([normal(fresh, Of.GPS_X), normal(fresh, Of.GPS_Y)])
        gps = self._gps
        xy = self._ice.positions(t_s, stakes) + gps.bias_sigma_m * bias + gps.sigma_m * noise
        for sigma_m, whose in ((gps.wander_sigma_m, keys), (gps.shared_sigma_m, self._sky_key)):
            if sigma_m:
                slow = [gauss_markov(whose, axis, t_s, gps.correlation_s) for axis in (Of.GPS_SLOW_X, Of.GPS_SLOW_Y)]
                xy += sigma_m * np.column_stack(slow)
        return xy

    def fixes(self, stakes: np.ndarray, after_s: np.ndarray, until_s: np.ndarray) -> list[list[Fix]]:
        """Each stake's fixes in its span, stamped by its own clock."""
        fixes: list[list[Fix]] = [[] for _ in stakes]
        owner, t_s = self._tries(stakes, after_s, until_s)
        if len(owner):
            taken = ~self._conditions.hit(NO_GPS, stakes[owner], t_s, t_s)
            owner, t_s = owner[taken], t_s[taken]
            for place, row in zip(owner.tolist(), self._reported(stakes[owner], t_s).tolist(), strict=True):
                fixes[place].append(Fix(*row))
        return fixes

    def tracked_s(self, stakes: np.ndarray, after_s: np.ndarray, until_s: np.ndarray, fix_s: float) -> np.ndarray:
        """How long each receiver was on for the tries in its span, if one takes `fix_s`."""
        tries = np.bincount(self._tries(stakes, after_s, until_s)[0], minlength=len(stakes))
        return tries * min(fix_s, self._gps.interval_s)

    def _tries(self, stakes: np.ndarray, after_s: np.ndarray, until_s: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Each try for a fix in the stakes' spans, earliest first: its place in `stakes`, and its time."""
        if not self.fitted[stakes].any():
            return stakes[:0], until_s[:0]
        planted_s = self._conditions.planted_s[stakes]
        first = np.maximum(np.floor((after_s - planted_s) / self._gps.interval_s) + 1, 0)
        counts = (np.floor((until_s - planted_s) / self._gps.interval_s) + 1 - first) * self.fitted[stakes]
        owner, nth = spread(np.maximum(counts, 0).astype(np.int64))
        t_s = planted_s[owner] + (first[owner] + nth) * self._gps.interval_s
        for at_s, selected in self._restarts:
            restarted = np.flatnonzero(selected[stakes] & (after_s < at_s) & (at_s <= until_s))
            restarted = np.setdiff1d(restarted, owner[t_s == at_s]) if len(restarted) else restarted
            owner, t_s = np.append(owner, restarted), np.append(t_s, np.full(len(restarted), at_s))
        order = np.argsort(t_s, kind="stable")
        return owner[order], t_s[order]

    def _reported(self, stakes: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        """The stamp, x, y and own time of each fix, with what faults do to them."""
        taken_s, errors = t_s.copy(), np.zeros((len(stakes), 4))
        for fault, spoiled in self._spoiled(stakes, t_s):
            errors[spoiled] += (fault.time_error_s, *fault.offset_m, fault.time_error_s)
            for place in np.flatnonzero(spoiled & fault.frozen).tolist():
                taken_s[place] = self._last_sound_s(int(stakes[place]), t_s[place])
        return np.column_stack([self._clocks.read(stakes, t_s), self.positions(stakes, taken_s), t_s]) + errors

    def _spoiled(self, stakes: np.ndarray, t_s: np.ndarray) -> Iterator[tuple[Fault, np.ndarray]]:
        for number, fault, selected in self._errors:
            lots = uniform(derive(derive(self._keys[stakes], t_s), np.array([number])), Of.SPOILED_FIX)
            yield fault, selected[stakes] & (fault.start_s <= t_s) & (t_s < fault.end_s) & (lots < fault.share_of_fixes)

    def _last_sound_s(self, stake: int, before_s: float) -> float:
        """When the fix that a frozen receiver repeats was taken. One that never had a sound fix repeats its first."""
        planted_s = self._conditions.planted_s[stake]
        seen_s, sound_s = self._last_sound.get(stake, (-np.inf, planted_s))
        if seen_s > before_s:
            seen_s, sound_s = -np.inf, planted_s
        _, t_s = self._tries(np.array([stake]), np.array([seen_s]), np.array([before_s]))
        stakes = np.full(len(t_s), stake)
        unsound = self._conditions.hit(NO_GPS, stakes, t_s, t_s)
        for _, spoiled in self._spoiled(stakes, t_s):
            unsound |= spoiled
        self._last_sound[stake] = before_s, t_s[~unsound].max(initial=sound_s)
        return self._last_sound[stake][1]


class RangeFinder:
    """Turns true slant distances into readings."""

    def __init__(self, scenario: Scenario) -> None:
        self._ranging = ranging = scenario.hardware.ranging
        self._errors_m = scenario.errors_m
        self._wildest_m = _GLITCH_RANGES * scenario.hardware.radio.range_m
        self._offset_m = ranging.offset_sigma_m * normal(world_key(scenario.seed), Of.OFFSET)
        self._scale = 1 + ranging.scale_sigma * normal(world_key(scenario.seed), Of.SCALE)

    def read(self, a: np.ndarray, b: np.ndarray, exchange: np.ndarray, distance_m: np.ndarray) -> np.ndarray:
        """Takes the keys of the two ends, and a key that is fresh for each reading."""
        ranging, link = self._ranging, link_keys(a, b)
        if self._errors_m is None:
            bias_m = ranging.link_bias_sigma_m * normal(link, Of.LINK_BIAS)
        else:
            bias_m = self._errors_m[(uniform(link, Of.LINK_BIAS) * len(self._errors_m)).astype(np.int64)]
        blocked = uniform(link, Of.NLOS) < ranging.nlos_share
        detour_m = blocked * -ranging.nlos_mean_m * np.log(uniform(link, Of.NLOS_PATH))
        noise_m = ranging.sigma_m * normal(exchange, Of.NOISE)
        sound_m = self._scale * distance_m + self._offset_m + bias_m + detour_m + noise_m
        wild_m = self._wildest_m * (2 * uniform(exchange, Of.GLITCH_VALUE) - 1)
        return np.where(uniform(exchange, Of.GLITCH) < ranging.glitch_share, wild_m, sound_m)
