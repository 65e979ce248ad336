"""Which serials of each stake's news the office can answer for: it has that parcel's items, and all since a first."""

from collections import defaultdict

import numpy as np
import pyarrow as pa

from icestake.office.earlier.renewals import TICK_S
from icestake.office.reports import SERIALS
from icestake.stake.ports import DAY_S

RUN_S = 2 * DAY_S  # no run of serials is in use for longer, so an older one is another life's


def next_serial(serial: int) -> int:
    return serial % (SERIALS - 1) + 1


class Accounts:
    def __init__(self, news: pa.Table, is_held: list[bool]) -> None:
        has_items: dict[tuple[float, str, int, bool], bool] = defaultdict(lambda: True)
        made_s: dict[tuple[str, int], set[float]] = defaultdict(set)
        for row, has_item in zip(news.to_pylist(), is_held, strict=True):
            has_items[row["t_s"], row["stake"], row["serial"], row["is_first"]] &= has_item
            made_s[row["stake"], row["serial"]].add(row["t_s"])
        self._spans: dict[tuple[str, int], list[tuple[float, float]]] = defaultdict(list)
        for begun_s, stake, serial, is_first in [parcel for parcel in has_items if parcel[3]]:
            t_s, end_s = begun_s, begun_s + RUN_S
            while has_items.pop((t_s, stake, serial, is_first), False):
                later = (each for each in made_s[stake, next_serial(serial)] if t_s <= each < end_s)
                until_s = min(later, default=end_s)
                self._spans[stake, serial].append((t_s - TICK_S, until_s))
                t_s, serial, is_first = until_s, next_serial(serial), False

    def answer_for(self, stakes: pa.ChunkedArray, t_s: np.ndarray, serials: np.ndarray) -> np.ndarray:
        """For each report or renewal, whether the office has all the news that it rests on."""
        is_whole, rows = serials == 0, np.flatnonzero(serials > 0)
        for row, stake in zip(rows.tolist(), stakes.take(rows).to_pylist(), strict=True):
            spans = self._spans.get((stake, int(serials[row])), ())
            is_whole[row] = any(from_s <= t_s[row] <= until_s for from_s, until_s in spans)
        return is_whole
