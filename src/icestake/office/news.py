"""For which stakes the office's news is fresh and whole, so that its map may rest on them."""

from functools import cached_property

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from icestake.office.intake import TABLES
from icestake.office.sweeps import Bits
from icestake.record.reader import Record
from icestake.record.run import Run
from icestake.stake.ports import DAY_S
from icestake.stake.uplink.parcels import WIPED
from icestake.stake.uplink.periods import ALARMED_S, KEPT_S, lease_s
from icestake.storage.reading_ids import is_measured

_REPORT_S = 3600.0  # between the estimates of a stake's history, and of earlier releases' gateways
_UNREAD_S, _UNREAD_ROUNDS = 1.5 * DAY_S, 60  # the greatest age of a stake's newest reading: its record, and the trip
_COLUMNS = ["t_s", "stake", "complete", "number", "received_s"]


class News:
    def __init__(self, run: Run) -> None:
        record, self._run = run.record, run
        rows = pa.concat_tables([_rows(record, "estimates", _COLUMNS, stem) for stem in ("day", "renewed")])
        rows, self._sweeps = rows.sort_by("t_s"), _rows(record, "sweeps", TABLES["sweeps"].names)
        self._t_s, self._stake = rows["t_s"].to_numpy(), record.places(rows["stake"])
        self._is_complete, self._number = rows["complete"].to_numpy(), rows["number"].fill_null(-1).to_numpy()
        self._made_s = np.fmin(self._t_s, rows["received_s"].to_numpy())  # a fast clock gains no lease
        self._count, self._lease_s = len(record.names), lease_s(run.round_s)

    def overdue(self, t_s: float) -> np.ndarray:
        """For each stake, whether it may hold news that would bar ground, beyond what it has learnt in the last lease.

        That is unless the office has its newest standing whole, and a fresh bit that vouches for that.
        """
        rows = np.arange(np.searchsorted(self._t_s, t_s, side="right"))
        newest, bits, stake = self._newest(rows), *self._bits(rows, t_s)
        told_s, made_s = (np.append(each, -np.inf)[newest] for each in (self._t_s, self._made_s))
        swept_s = self._latest(stake[bits.is_sweep], bits.t_s[bits.is_sweep])
        counts = ~bits.is_sweep | (bits.t_s == swept_s[stake])  # a flare may have overtaken an older bit
        is_whole, needed_s = (
            np.append(self._is_complete, False)[newest],
            self._latest(stake[counts], bits.since_s[counts]),
        )
        is_vouching = bits.is_sweep & (bits.t_s <= told_s[stake] + KEPT_S)
        word_s = np.maximum(self._latest(stake[is_vouching], bits.t_s[is_vouching]), made_s)
        is_swept = is_whole & (told_s >= needed_s) & (word_s >= t_s - self._lease_s)
        reports = rows[self._is_complete[rows] & (self._number[rows] < 0)]
        reported_s = self._latest(self._stake[reports], self._made_s[reports])
        is_reported = reported_s >= np.maximum(np.maximum(needed_s, told_s), t_s - _REPORT_S - self._lease_s)
        return ~(is_swept | is_reported) | self._unread(t_s)

    def alarmed(self, t_s: float) -> np.ndarray:
        """For each stake, whether it has raised an alarm whose details the office still lacks."""
        rows = np.arange(np.searchsorted(self._t_s, t_s, side="right"))
        bits, whole = Bits.of(self._lately(t_s)), rows[self._is_complete[rows]]
        stake = _looked_up(bits.number, self._run.scenario.stakes.numbers, np.arange(len(self._run.scenario.stakes)))
        is_told = bits.is_alarmed & (stake >= 0)
        raised_s = np.maximum(bits.since_s, bits.t_s - ALARMED_S - self._lease_s)  # at the earliest
        needed_s = self._latest(stake[is_told], raised_s[is_told])
        return needed_s > self._latest(self._stake[whole], self._t_s[whole])

    def wipes(self, t_s: float) -> tuple[np.ndarray, np.ndarray]:
        """The stake and the time of each boot with an empty disk by then that any standing has named."""
        named = self._wipes.filter(pc.field("of_s") <= t_s)
        return self._run.record.places(named["stake"]), named["of_s"].to_numpy()

    @cached_property
    def _wipes(self) -> pa.Table:
        items = _rows(self._run.record, "news", ["stake", "of_s", "kind"]).filter(pc.field("kind") == WIPED)
        return items.group_by(["stake", "of_s"], use_threads=False).aggregate([])

    def _newest(self, rows: np.ndarray) -> np.ndarray:
        """For each stake, the row of its newest standing among these that came by radio, or -1."""
        newest, standings = np.full(self._count, -1), rows[self._number[rows] >= 0]
        np.maximum.at(newest, self._stake[standings], standings)
        return newest

    def _lately(self, t_s: float) -> pa.Table:
        return self._sweeps.filter((pc.field("t_s") >= t_s - self._lease_s) & (pc.field("t_s") <= t_s))

    def _bits(self, rows: np.ndarray, t_s: float) -> tuple[Bits, np.ndarray]:
        """Those of the last lease, and the stake of each. A number is the stake's whose standing last had it."""
        bits, standings = Bits.of(self._lately(t_s)), rows[self._number[rows] >= 0]
        stake = _looked_up(bits.number, self._number[standings], self._stake[standings])
        return Bits(*(each[stake >= 0] for each in bits)), stake[stake >= 0]

    def _latest(self, stakes: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        latest_s = np.full(self._count, -np.inf)
        np.maximum.at(latest_s, stakes, t_s)
        return latest_s

    def _unread(self, t_s: float) -> np.ndarray:
        """Some gaps show only in readings. Those of a log that is replayed may end at any time."""
        record, scenario = self._run.record, self._run.scenario
        since_s = t_s - _UNREAD_S - _UNREAD_ROUNDS * scenario.round_s
        is_unread = (scenario.stakes.planted_s < since_s) & (scenario.readings is None)
        for acks in record.batches("acks", since_s, t_s) if is_unread.any() else ():
            lately = acks.filter((pc.field("t_s") >= since_s) & (pc.field("t_s") <= t_s))
            lately = lately.filter(is_measured(lately["reading"]))  # a tape does not show that a stake's own arrive
            for end in "ab":
                is_unread[record.places(lately[end])] = False
        return is_unread


def _looked_up(wanted: np.ndarray, keys: np.ndarray, values: np.ndarray) -> np.ndarray:
    """The last value under each of the wanted keys, or -1."""
    table = np.full(max(wanted.max(initial=0), keys.max(initial=0)) + 1, -1)
    table[keys] = values
    return table[wanted]


def _rows(record: Record, name: str, columns: list[str], stem: str = "day") -> pa.Table:
    parts = (rows.select(columns) for rows in record.office_rows(name, stem, TABLES[name]))
    return pa.concat_tables([TABLES[name].empty_table().select(columns), *parts])
