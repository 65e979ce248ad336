"""Which faults are in force, for whom, and when. Stakes are numbered by their place in `known`."""

from bisect import bisect_right
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from icestake.world.faults import Fault
from icestake.world.scenario import Scenario

STOPPED = ("crash", "pause")
NO_RADIO = (*STOPPED, "silence")
NO_GPS = (*NO_RADIO, "gps_outage")
_MOST_FOUND = 256

Kinds = tuple[str, ...]


class _InForce(NamedTuple):
    """The faults of some span. Stakes that are lost for good pile up, so those of faults that outlast it are joined."""

    faults: list[tuple[Fault, np.ndarray]]
    throughout: np.ndarray
    partly: list[tuple[Fault, np.ndarray]]  # the other faults


class Conditions:
    def __init__(self, scenario: Scenario, known: np.ndarray) -> None:
        self.planted_s = scenario.stakes.planted_s[known]
        masks = ((fault, np.isin(known, rows)) for fault, rows in scenario.faults)
        self._faults = [(fault, mask) for fault, mask in masks if mask.any()]
        self._kinds = {fault.acts_as for fault, _ in self._faults}
        self._edges_s = sorted({t_s for fault, _ in self._faults for t_s in (fault.start_s, fault.end_s)})
        self._found: dict[tuple[Kinds, int, int], _InForce] = {}  # by the edges that lie before each end of a span

    def hit(self, kinds: Kinds, stakes: np.ndarray, from_s: np.ndarray, to_s: np.ndarray) -> np.ndarray:
        """Whether a fault of these kinds selects each stake at any time in its span."""
        if not (found := self._find(kinds, from_s, to_s)):
            return np.zeros(len(stakes), bool)
        hit = found.throughout[stakes]
        for fault, selected in found.partly:
            hit |= selected[stakes] & (fault.start_s <= to_s) & (from_s < fault.end_s)
        return hit

    def out(self, kinds: Kinds, stakes: np.ndarray, from_s: np.ndarray, to_s: np.ndarray) -> np.ndarray:
        """Like `hit`, and also true of stakes that are not yet planted."""
        return self.hit(kinds, stakes, from_s, to_s) | (from_s < self.planted_s[stakes])

    def parted(self, a: np.ndarray, b: np.ndarray, from_s: np.ndarray, to_s: np.ndarray) -> np.ndarray:
        parted = np.zeros(len(a), bool)
        for _, selected, during in self._in_force(("partition",), from_s, to_s):
            parted |= (selected[a] != selected[b]) & during
        return parted

    def loss(self, usual: float, a: np.ndarray, b: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        """Each link's loss at zero distance: the worst that a fault sets at either end, else `usual`."""
        loss = np.full(len(a), -1.0)
        for fault, selected, during in self._in_force(("loss",), t_s, t_s):
            loss = np.where((selected[a] | selected[b]) & during, np.maximum(loss, fault.loss), loss)
        return np.where(loss < 0, usual, loss)

    def extra_range_m(self, a: np.ndarray, b: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        """Each faulty end adds its own error."""
        extra_m = np.zeros(len(a))
        for fault, selected, during in self._in_force(("range_error",), t_s, t_s):
            extra_m += fault.extra_m * during * np.add(selected[a], selected[b], dtype=float)
        return extra_m

    def _in_force(
        self, kinds: Kinds, from_s: np.ndarray, to_s: np.ndarray
    ) -> Iterator[tuple[Fault, np.ndarray, np.ndarray]]:
        if found := self._find(kinds, from_s, to_s):
            for fault, selected in found.faults:
                yield fault, selected, (fault.start_s <= to_s) & (from_s < fault.end_s)

    def _find(self, kinds: Kinds, from_s: np.ndarray, to_s: np.ndarray) -> _InForce | None:
        if self._kinds.isdisjoint(kinds) or not len(from_s):
            return None
        first_s, last_s = from_s.min(), to_s.max()
        key = kinds, bisect_right(self._edges_s, first_s), bisect_right(self._edges_s, last_s)
        if key not in self._found:
            if len(self._found) >= _MOST_FOUND:
                self._found.clear()
            self._found[key] = found = _InForce([], np.zeros(len(self.planted_s), bool), [])
            for fault, selected in self._faults:
                if fault.acts_as in kinds and fault.start_s <= last_s and first_s < fault.end_s:
                    found.faults.append((fault, selected))
                    if fault.start_s <= first_s and last_s < fault.end_s:
                        found.throughout[selected] = True
                    else:
                        found.partly.append((fault, selected))
        return self._found[key]
