"""How full the stakes' logs are, by their own word."""

import math

import numpy as np

from icestake.record.reader import Record


class LogFills:
    def __init__(self, record: Record) -> None:
        rows = record.table("uncollected").sort_by("t_s")
        self._names, self._stakes = record.names, record.places(rows["stake"])
        self._t_s, self._shares = rows["t_s"].to_numpy(), np.append(rows["share"].to_numpy(), np.nan)

    def at(self, t_s: float = math.inf) -> np.ndarray:
        """By place in the record's names: NaN if a stake has never said, and infinite if it can take no readings."""
        last, count = np.full(len(self._names), -1), np.searchsorted(self._t_s, t_s, side="right")
        np.maximum.at(last, self._stakes[:count], np.arange(count))
        return self._shares[last]
