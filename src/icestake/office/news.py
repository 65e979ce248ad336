"""For which stakes the office's news is fresh and whole, so that its map may rest on them."""

from functools import cached_property

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from icestake.office.intake import TABLES
from icestake.office.sweeps import AGES_S, Bits
from icestake.record.reader import Record
from icestake.record.run import Run
from icestake.stake.ports import DAY_S
from icestake.stake.uplink.parcels import READ, WIPED
from icestake.stake.uplink.periods import ALARMED_S, KEPT_S, lease_s
from icestake.storage.reading_ids import is_measured

_REPORT_S = 3600.0  # between the estimates of a stake's history, and of earlier releases' gateways
_UNREAD_S, _UNREAD_ROUNDS = 1.5 * DAY_S, 60  # the greatest age of a stake's newest reading: its record, and the trip
_COLUMNS = ["t_s", "stake", "complete", "number", "items", "received_s"]


class News:
    def __init__(self, run: Run) -> None:
        record, self._run = run.record, run
        rows = pa.concat_tables([_rows(record, "estimates", _COLUMNS, stem) for stem in ("day", "renewed")])
        rows, self._sweeps = rows.sort_by("t_s"), _rows(record, "sweeps", TABLES["sweeps"].names)
        self._t_s, self._stake = rows["t_s"].to_numpy(), record.places(rows["stake"])
        self._is_complete, self._number = rows["complete"].to_numpy(), rows["number"].fill_null(-1).to_numpy()
        self._item_count = rows["items"].fill_null(0).to_numpy()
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
        stake = self._stakes_of(bits)
        is_told = bits.is_alarmed & (stake >= 0)
        raised_s = np.maximum(bits.since_s, bits.t_s - ALARMED_S - self._lease_s)  # at the earliest
        needed_s = self._latest(stake[is_told], raised_s[is_told])
        return needed_s > self._latest(self._stake[whole], self._t_s[whole])

    def untold_s(self, t_s: float) -> np.ndarray:
        """For each stake, when it last had news that has yet to come, and may be of any link. Or minus infinity."""
        rows, sent_s = np.arange(np.searchsorted(self._t_s, t_s, side="right")), pc.field("t_s")
        bits = Bits.of(self._sweeps.filter(pc.field("is_alarmed") & (sent_s >= t_s - KEPT_S) & (sent_s <= t_s)))
        told, stake = rows[self._is_complete[rows] | self._is_named[rows]], self._stakes_of(bits)
        told_s = self._latest(self._stake[told], self._t_s[told])
        is_untold = (stake >= 0) & (bits.since_s > told_s[stake])
        newest_s = np.append(self._t_s, -np.inf)[self._newest(rows)]
        partial_s = np.where(newest_s > told_s, newest_s, -np.inf)
        return np.maximum(self._latest(stake[is_untold], bits.t_s[is_untold]), partial_s)

    def outdated_s(self, t_s: float) -> np.ndarray:
        """For each stake, when a bit last named a standing that has yet to come whole. Or minus infinity."""
        rows = np.arange(np.searchsorted(self._t_s, t_s, side="right"))
        whole, (bits, stake) = rows[self._is_complete[rows]], self._bits(rows, t_s)
        is_later = bits.since_s > self._latest(self._stake[whole], self._t_s[whole])[stake]
        return self._latest(stake[is_later], bits.t_s[is_later])

    def stepped(self, t_s: float) -> tuple[np.ndarray, np.ndarray]:
        """The ends of each link that a stake's newest standing names, while that is not whole; and the step's time."""
        rows = self._newest(np.arange(np.searchsorted(self._t_s, t_s, side="right")))
        rows, record = rows[(rows >= 0) & ~np.append(self._is_complete, True)[rows]], self._run.record
        items = self._items.filter(pc.field("kind") == READ)
        ends = np.column_stack([record.places(items[end]) for end in ("stake", "about")])
        is_awaited = items["t_s"].to_numpy() == self._latest(self._stake[rows], self._t_s[rows])[ends[:, 0]]
        return ends[is_awaited], items["of_s"].to_numpy()[is_awaited]

    def wipes(self, t_s: float) -> tuple[np.ndarray, np.ndarray]:
        """The stake and the time of each boot with an empty disk by then that any standing has named."""
        named = self._items.filter((pc.field("kind") == WIPED) & (pc.field("of_s") <= t_s))
        named = named.group_by(["stake", "of_s"], use_threads=False).aggregate([])
        return self._run.record.places(named["stake"]), named["of_s"].to_numpy()

    @cached_property
    def _items(self) -> pa.Table:
        """Of the standings."""
        items = _rows(self._run.record, "news", ["t_s", "stake", "of_s", "about", "kind", "serial", "received_s"])
        return items.filter(pc.field("serial").is_null())

    @cached_property
    def _is_named(self) -> np.ndarray:
        """For each row that is a standing, whether all its items have come by radio, if not all that they name."""
        items = self._items.filter(pc.field("received_s").is_valid())
        keys = np.sort(self._run.record.places(items["stake"]) * AGES_S + items["t_s"].to_numpy())
        first, stop = (keys.searchsorted(self._stake * AGES_S + self._t_s, side) for side in ("left", "right"))
        return (self._number >= 0) & (stop - first >= self._item_count)

    def _stakes_of(self, bits: Bits) -> np.ndarray:
        """By the scenario's numbers, or -1."""
        stakes = self._run.scenario.stakes
        return _looked_up(bits.number, stakes.numbers, np.arange(len(stakes)))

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
