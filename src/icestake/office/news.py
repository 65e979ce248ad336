"""How old the office's news of each stake is, and when it is too old to count."""

from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components, dijkstra
from scipy.spatial import cKDTree

from icestake.office.intake import TABLES
from icestake.record.alarms import standing_alarms
from icestake.record.reader import Record
from icestake.record.run import Run
from icestake.stake.ports import DAY_S
from icestake.stake.uplink.renewals import TRIP_ROUNDS, lease_s, name_of
from icestake.stake.uplink.shipping import SHIP_S
from icestake.storage.reading_ids import is_measured

_COLUMNS = ["t_s", "stake", "complete", "serial", "gateway", "received_s"]


def _unread_s(round_s: float) -> float:
    """The greatest age of a stake's newest reading: a normal point spans a day, and then waits for a shipment."""
    return DAY_S + SHIP_S + TRIP_ROUNDS * round_s


class News:
    def __init__(self, run: Run) -> None:
        record, self._run = run.record, run
        reports, renewed = (_rows(record, "estimates", _COLUMNS, stem) for stem in ("day", "renewed"))
        rows = pa.concat_tables([reports, renewed])
        rows = rows.append_column("is_renewal", pa.array(np.arange(len(rows)) >= len(reports))).sort_by("t_s")
        self._is_renewal, self._renewals = rows["is_renewal"].to_numpy(), _rows(record, "renewals", ["t_s", "entry"])
        self._t_s, self._stake = rows["t_s"].to_numpy(), record.places(rows["stake"])
        self._is_complete = rows["complete"].to_numpy()
        self._is_unmet = ~self._is_complete & rows["serial"].is_valid().to_numpy()
        self._made_s = np.fmin(self._t_s, rows["received_s"].to_numpy())  # a fast clock gains no lease
        self._is_sent = rows["gateway"].is_valid().to_numpy()  # or else it was fetched
        self._gateway = np.full(len(rows), -1)
        self._gateway[self._is_sent] = record.places(rows["gateway"].drop_null())
        self._count, self._round_s = len(record.names), run.round_s

    def overdue(self, t_s: float) -> np.ndarray:
        """For each stake, whether it may have long held news that would bar ground.

        That is if its lease is over, its gateway is quiet, it has since been reported cut off, or it lies behind such;
        or if its newest word names news that has not come, or its readings have stopped coming.
        """
        rows = np.arange(np.searchsorted(self._t_s, t_s, side="right"))
        newest, heard_s = np.full(self._count, -1), np.full(self._count, -np.inf)
        np.maximum.at(newest, self._stake[rows], rows)
        sent = rows[self._is_sent[rows]]
        np.maximum.at(heard_s, self._gateway[sent], self._t_s[sent])
        complete, complete_s = rows[self._is_complete[rows]], np.full(self._count, -np.inf)
        np.maximum.at(complete_s, self._stake[complete], self._made_s[complete])
        is_live = t_s - heard_s <= TRIP_ROUNDS * self._round_s
        is_overdue, newest = t_s - complete_s > self._leases_s(is_live), newest[newest >= 0]
        is_cut_off = self._is_sent[newest] & (t_s - heard_s[self._gateway[newest]] > TRIP_ROUNDS * self._round_s)
        is_wall = np.zeros(self._count, bool)
        is_wall[self._stake[newest]] = is_cut_off | (t_s - self._t_s[newest] > lease_s(self._round_s))
        is_overdue |= is_wall | (self._unmet_s(rows, t_s) > complete_s) | self._unread(t_s)
        reported_s = np.full(self._count, -np.inf)
        reported_s[self._stake[newest]] = self._t_s[newest]
        index = self._run.scenario.stakes.index
        for alarm in standing_alarms(self._run.record, t_s):
            is_wall[index[alarm.about]] |= alarm.kind == "cut" and reported_s[index[alarm.about]] < alarm.t_s
        return is_overdue | self._behind(is_wall, is_live)

    def _leases_s(self, is_live: np.ndarray) -> np.ndarray:
        """For each stake, by the plan's hops to a live gateway."""
        scenario, hops = self._run.scenario, np.full(self._count, np.inf)
        is_planned = np.isfinite(scenario.stakes.x)
        if len(gateways := np.flatnonzero(is_live[is_planned])):
            hops[is_planned] = dijkstra(
                self._links(is_planned).tocsr(), indices=gateways, unweighted=True, min_only=True
            )
        return np.array([lease_s(self._round_s, each, scenario.sheet.power is not None) for each in hops.tolist()])

    def _links(self, among: np.ndarray) -> coo_matrix:
        tree = cKDTree(self._run.scenario.stakes.xy[among])
        return tree.sparse_distance_matrix(tree, self._run.scenario.map_range_m, output_type="coo_matrix")

    def _unread(self, t_s: float) -> np.ndarray:
        """Some gaps show only in readings. Those of a log that is replayed may end at any time."""
        record, scenario, since_s = self._run.record, self._run.scenario, t_s - _unread_s(self._round_s)
        is_unread = (scenario.stakes.planted_s < since_s) & (scenario.readings is None)
        for acks in record.batches("acks", since_s, t_s) if is_unread.any() else ():
            lately = acks.filter((pc.field("t_s") >= since_s) & (pc.field("t_s") <= t_s))
            lately = lately.filter(is_measured(lately["reading"]))  # a tape does not show that a stake's own arrive
            for end in "ab":
                is_unread[record.places(lately[end])] = False
        return is_unread

    def _unmet_s(self, rows: np.ndarray, t_s: float) -> np.ndarray:
        """For each stake, the time of its newest word within the lease that the office cannot answer for.

        Such a renewal fits no stake, so it counts against all of its name.
        """
        since_s, unmet_s = t_s - lease_s(self._round_s), np.full(self._count, -np.inf)
        rows, names = rows[self._t_s[rows] >= since_s], name_of(self._run.scenario.addresses)
        reports, renewed = rows[self._is_unmet[rows]], rows[self._is_renewal[rows]]
        np.maximum.at(unmet_s, self._stake[reports], self._made_s[reports])
        sent = self._renewals.filter((pc.field("t_s") >= since_s) & (pc.field("t_s") <= t_s))
        entries = set(zip(sent["t_s"].to_pylist(), sent["entry"].to_pylist(), strict=True))
        read = set(zip(self._t_s[renewed].tolist(), self._stake[renewed].tolist(), strict=True))
        unread = Counter((at_s, name_of(entry)) for at_s, entry in entries)
        unread -= Counter((at_s, int(names[stake])) for at_s, stake in read)
        newest_s = {name: at_s for at_s, name in sorted(unread)}
        return np.maximum(unmet_s, [newest_s.get(name, -np.inf) for name in names.tolist()])

    def _behind(self, is_wall: np.ndarray, is_live: np.ndarray) -> np.ndarray:
        """The stakes that the plan joins to a live gateway, but only by way of the wall."""
        is_planned = np.isfinite(self._run.scenario.stakes.x)
        return self._joined(is_planned, is_live) & ~self._joined(is_planned & (is_live | ~is_wall), is_live)

    def _joined(self, may_relay: np.ndarray, is_live: np.ndarray) -> np.ndarray:
        is_joined = np.zeros(self._count, bool)
        if (may_relay & is_live).any():
            part = connected_components(self._links(may_relay))[1]
            is_joined[may_relay] = np.isin(part, part[is_live[may_relay]])
        return is_joined


def _rows(record: Record, name: str, columns: list[str], stem: str = "day") -> pa.Table:
    parts = (rows.select(columns) for rows in record.office_rows(name, stem, TABLES[name]))
    return pa.concat_tables([TABLES[name].empty_table().select(columns), *parts])
