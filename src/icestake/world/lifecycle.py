"""What an engine must do to each stake's program and disk, and when: planting, crashes and pauses, merged."""

from collections import defaultdict
from collections.abc import Iterator
from typing import Literal, NamedTuple

import numpy as np

from icestake.world.conditions import STOPPED
from icestake.world.faults import Fault
from icestake.world.scenario import Scenario

Action = Literal["snapshot", "kill", "wipe", "restore", "boot", "pause", "resume"]


class Event(NamedTuple):
    """`snapshot` keeps a copy of the disk for the `restore` of the same `fault`. Only a stopped disk is replaced.

    A stake that is due to boot during a pause boots when the pause ends. A paused stake may be killed.
    """

    t_s: float
    action: Action
    row: int
    fault: int = -1
    is_planting: bool = False  # the stake's first boot, at which it is told so


def events(scenario: Scenario, rows: np.ndarray) -> list[Event]:
    """In order of time, up to the end of the run."""
    faults: dict[int, list[tuple[int, Fault]]] = defaultdict(list)
    for number, (fault, selected) in enumerate(scenario.faults):
        if fault.acts_as in STOPPED:
            for row in np.intersect1d(selected, rows).tolist():
                faults[row].append((number, fault))
    planted = zip(np.asarray(rows).tolist(), scenario.stakes.planted_s[rows].tolist(), strict=True)
    every = (event for row, planted_s in planted for event in _life(row, planted_s, faults.get(row, [])))
    return sorted((event for event in every if event.t_s < scenario.duration_s), key=lambda event: event.t_s)


def _life(row: int, planted_s: float, faults: list[tuple[int, Fault]]) -> Iterator[Event]:
    times = {planted_s}
    for _, fault in faults:
        times |= {fault.start_s, fault.end_s, fault.start_s / 2}
    crashes = [(number, fault) for number, fault in faults if fault.acts_as == "crash"]
    alive = frozen = has_run = False
    for t_s in sorted(times):
        yield from (Event(t_s, "snapshot", row, n) for n, f in crashes if f.disk == "old" and f.start_s / 2 == t_s)
        for number, fault in crashes:
            if fault.start_s == t_s:
                if alive:
                    yield Event(t_s, "kill", row, number)
                alive = frozen = False
                if fault.disk != "keep":
                    yield Event(t_s, "wipe" if fault.disk == "empty" else "restore", row, number)
        in_force = any(fault.start_s <= t_s < fault.end_s for _, fault in faults)
        if not alive and not in_force and t_s >= planted_s:
            yield Event(t_s, "boot", row, is_planting=not has_run)
            alive = has_run = True
        elif alive and frozen != in_force:
            frozen = not frozen
            yield Event(t_s, "pause" if frozen else "resume", row)
