"""Releases up to 0.10.0 dated a field log's row by the clock of the end that was handed it, and named that end first.

A row now has one name. These tell a reading of those releases from a new row, so that it is not stored again.
See journal/readings/a-row-has-one-name.md.
"""

from typing import NamedTuple

from icestake.stake.ports import RadioSheet, Reading

CLOCKS_S = 30.0  # two stakes may date one row this far apart, beyond their clocks' stated errors


class Twins(NamedTuple):
    radio: RadioSheet

    def apart_s(self, t_s: float) -> float:
        """The most by which two readings of a row of this time differ in theirs."""
        return 2 * self.radio.clock_error_s + CLOCKS_S + 2e-6 * self.radio.clock_drift_ppm * abs(t_s)

    def match(self, one: Reading, other: Reading) -> bool:
        """Whether they may be one row. Both ends get the same answer."""
        is_alike = {*one[:2]} == {*other[:2]} and abs(one.range_m - other.range_m) < 0.0075
        is_near = abs(one.t_s - other.t_s) <= self.apart_s(min(one.t_s, other.t_s, key=abs))
        return is_alike and is_near and not (one.key or other.key)
