"""The rounds in which a stake that was moved cannot yet be expected to know it."""

import numpy as np
from scipy.spatial import KDTree

from icestake.record.run import DOWN, Run

RESTART_ROUNDS = 2
RANGING_ROUNDS = 30


def unaware(run: Run) -> list[tuple[int, np.ndarray, np.ndarray]]:
    """For each move: its first round, its stakes, and the round from which each must know of it.

    That is two rounds after the restart, or after 30 rounds of ranging.
    """
    moves = []
    for _, fault, stakes, _ in run.incidents:
        if fault.kind != "move":
            continue
        able_s = np.zeros(len(stakes))
        needed_s = (RESTART_ROUNDS if fault.acts_as == "crash" else RANGING_ROUNDS) * run.round_s
        moved, stops = stakes, np.full(len(run.ids), first := max(run.rounds_begun(fault.start_s) - 1, 0))
        for index in range(first, run.rounds):
            t_s = float(run.ends_s[index])
            if fault.acts_as == "crash":
                able_s = run.running_s(t_s, fault.start_s)[stakes]
            else:
                span_s = min(run.round_s, t_s - fault.start_s)
                able_s = able_s + span_s * _can_range(run, stakes, t_s - span_s / 2)
            stakes, able_s = stakes[able_s < needed_s], able_s[able_s < needed_s]
            if not len(stakes):
                break
            stops[stakes] = index + 1
        moves.append((first, moved, stops[moved]))
    return moves


def _can_range(run: Run, stakes: np.ndarray, t_s: float) -> np.ndarray:
    """Whether each has a neighbour from which no fault cuts it off."""
    able = (run.scenario.stakes.planted_s <= t_s) & ~run.struck((*DOWN, "silence", "ranging_outage", "deaf"), t_s)
    a, b = _links(run, stakes, t_s)
    live = able[a] & able[b] & (a != b)
    for _, fault, selected, _ in run.incidents:
        if fault.start_s <= t_s < fault.end_s and (fault.kind == "partition" or fault.loss == 1):
            inside_a, inside_b = np.isin(a, selected), np.isin(b, selected)
            live &= inside_a == inside_b if fault.kind == "partition" else ~(inside_a | inside_b)
    return np.isin(stakes, a[live])


def _links(run: Run, stakes: np.ndarray, t_s: float) -> tuple[np.ndarray, np.ndarray]:
    """Pairs of rows, among which are all links from `stakes`."""
    scenario = run.scenario
    if (readings := scenario.readings) is not None:
        return np.concatenate([readings.a, readings.b]), np.concatenate([readings.b, readings.a])
    xyz, range_m = (
        np.column_stack([scenario.ice.positions(t_s) / scenario.map_scale, scenario.ice.altitudes(t_s)]),
        scenario.hardware.link_range_m,
    )
    pairs = KDTree(xyz[stakes]).sparse_distance_matrix(KDTree(xyz), range_m, output_type="ndarray")
    return stakes[pairs["i"]], pairs["j"]
