"""When each host was off, by its machines' pulses."""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.fleet.site import Fleet
from benchmarks.fleet.watch import PULSE_S
from icestake.world.builtin.scenarios import ROUND_S
from icestake.world.schedule import SLOTS

_SURELY_S = 5 * PULSE_S  # after its last pulse, by when a machine has stopped
_PAUSE_S = 5.0


class Outage(NamedTuple):
    """In Unix time."""

    host: int
    kind: str
    began: float
    ended: float
    is_takeover: bool = False


def outages(fleet: Fleet, notes: Path) -> list[Outage]:
    found = []
    for host, machines in fleet.holders().items():
        firsts_s = [fleet.reports(machine)[0]["first_s"] for machine in machines]
        for machine, first_s, next_s in zip(machines, firsts_s, [*firsts_s[1:], np.inf], strict=True):
            took, lost = (fleet.plan.start_at + each / fleet.plan.speedup for each in (first_s, next_s))
            stops = [Outage(host, *each) for each in _stops(fleet, notes, machine) if took < each[1] < lost]
            found += [each for each in stops if each.ended < lost]
            if np.isfinite(lost):  # one that was only cut off stopped by itself
                stopped = fleet.plan.start_at + fleet.reports(machine)[-1]["last_s"] / fleet.plan.speedup
                began = min((each.began for each in stops if each.ended >= lost), default=stopped)
                found.append(Outage(host, "crash", began, lost, True))
    return sorted(found, key=lambda each: each.began)


def _stops(fleet: Fleet, notes: Path, machine: int) -> Iterator[tuple[str, float, float]]:
    """A host dates its wakes up to a slot ahead of the clock."""
    off_s = _SURELY_S + ROUND_S / SLOTS / fleet.plan.speedup
    lives = [np.loadtxt(path, ndmin=1) for path in sorted(notes.glob(f"{machine}-*.pulses"))]
    for pulses, launched in zip(lives, [*(each[0] for each in lives[1:]), np.inf], strict=True):
        for last in np.flatnonzero(np.diff(pulses) > _PAUSE_S):
            yield "pause", float(pulses[last]) + off_s, float(pulses[last + 1]) - _SURELY_S
        yield "crash", float(pulses[-1]) + off_s, float(launched)
