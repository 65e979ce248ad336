"""The evidence that a central solver is given: one reading on every link and one fix per receiver."""

import math
from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree
from scipy.stats import median_abs_deviation

from icestake.record.mirrors import mirror_ambiguous
from icestake.stake.ports import RangingSheet
from icestake.world.channel import is_one_way
from icestake.world.draws import derive, link_keys, stake_keys
from icestake.world.instruments import RangeFinder, Receivers, altitudes_m
from icestake.world.scenario import FieldReadings, Scenario

_LEAST_SIGMA_M = 0.005  # keeps the weights finite when a scenario has perfect hardware


@dataclass(frozen=True)
class Network:
    """Stakes are numbered by their place in `rows`. Ranges are levelled with the altimeters, in map metres."""

    rows: np.ndarray  # of the scenario's table of stakes
    xy: np.ndarray  # the truth
    links: np.ndarray  # (links, 2)
    range_m: np.ndarray
    sigma_m: np.ndarray  # of each range, if its link is clear
    gps: np.ndarray
    fixes: np.ndarray  # (receivers, 2)
    gps_sigma_m: float
    offset_sigma_m: float
    ranging: RangingSheet
    radio_range_m: float
    shared_sigma_m: float = 0.0  # of the error that all fixes share, which shifts the whole solve

    def ambiguous(self, links: np.ndarray, gps: np.ndarray) -> np.ndarray:
        """Which stakes would be mirror-ambiguous with these links and receivers."""
        tolerance_m = float(np.median(self.sigma_m)) / 2 if len(self.links) else 0.0
        return mirror_ambiguous(self.xy, links, gps, tolerance_m)


def read_network(scenario: Scenario, t_s: float = 0.0) -> Network:
    """Read by the world's own instruments, so links and receivers have the biases that the stakes meet."""
    rows = np.flatnonzero(scenario.stakes.planted_s <= t_s)
    xy, hardware = scenario.ice.positions(t_s, rows), scenario.hardware
    if scenario.readings is None:
        xyz = np.column_stack([xy / scenario.map_scale, scenario.ice.altitudes(t_s, rows)])
        links = KDTree(xyz).query_pairs(hardware.link_range_m, output_type="ndarray")
        keys = stake_keys(scenario.seed, scenario.addresses[rows])
        links = links[~is_one_way(hardware.radio, *keys[links.T])]
        a, b = keys[links.T]
        exchanges = derive(link_keys(a, b), np.array([float(t_s)]))
        distance_m = np.linalg.norm(xyz[links[:, 0]] - xyz[links[:, 1]], axis=1)
        slant_m = RangeFinder(scenario).read(a, b, exchanges, distance_m)
    else:
        links, slant_m = _nearest_readings(scenario.readings, rows, t_s)
    bias_m, offset_m = hardware.ranging.link_bias_sigma_m, hardware.ranging.offset_sigma_m
    if scenario.errors_m is not None:
        bias_m = float(median_abs_deviation(scenario.errors_m, scale="normal"))
        offset_m = float(np.hypot(offset_m, np.median(scenario.errors_m)))
    altitude_m = altitudes_m(scenario, rows, t_s)
    range_m, sigma_m = _level(
        slant_m,
        max(np.hypot(bias_m, hardware.ranging.sigma_m), _LEAST_SIGMA_M),
        altitude_m[links[:, 0]] - altitude_m[links[:, 1]],
        np.sqrt(2) * hardware.terrain.altimeter_sigma_m,
    )
    range_m, sigma_m = range_m * scenario.map_scale, sigma_m * scenario.map_scale
    gps = np.flatnonzero(scenario.stakes.gps[rows])
    fixes = Receivers(scenario, rows).positions(gps, np.full(len(gps), float(t_s)))
    own_m = math.hypot(hardware.gps.sigma_m, hardware.gps.bias_sigma_m, hardware.gps.wander_sigma_m)
    noise = max(own_m, _LEAST_SIGMA_M), offset_m, hardware.ranging, hardware.radio.range_m, hardware.gps.shared_sigma_m
    return Network(rows, xy, links, range_m, sigma_m, gps, fixes, *noise)


def _nearest_readings(readings: FieldReadings, rows: np.ndarray, t_s: float) -> tuple[np.ndarray, np.ndarray]:
    order = np.argsort(np.abs(readings.t_s - t_s), kind="stable")
    order = order[np.isin(readings.a[order], rows) & np.isin(readings.b[order], rows)]
    pairs, first = np.unique(np.column_stack([readings.a, readings.b])[order], axis=0, return_index=True)
    return np.searchsorted(rows, pairs), readings.range_m[order[first]]


def _level(slant_m: np.ndarray, sigma_m: float, rise_m: np.ndarray, rise_sigma_m: float) -> tuple[np.ndarray, ...]:
    """Horizontal ranges and their errors, from the error of the squared range."""
    level_m = np.sqrt(np.maximum(slant_m**2 - rise_m**2 + rise_sigma_m**2, 0))
    squared_sigma = np.sqrt(4 * (slant_m * sigma_m) ** 2 + 4 * (rise_m * rise_sigma_m) ** 2 + 2 * rise_sigma_m**4)
    level_sigma_m = squared_sigma / np.maximum(2 * level_m, np.sqrt(squared_sigma) + _LEAST_SIGMA_M)
    return np.copysign(level_m, slant_m), np.maximum(level_sigma_m, sigma_m)
