"""Writes one worker's or one link emulator's share of the run record."""

import math
import re
import secrets
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Self

from icestake.files import make_folder
from icestake.record.journal import Journal
from icestake.record.parts import COUNTED, PartList
from icestake.record.tables import SCHEMAS, Rows, by_stake, part_path, write_part
from icestake.record.tallies import Tally, footer, save_tally
from icestake.stake.ledger.disk import reading_id
from icestake.stake.ports import Estimate, Reading
from icestake.world.energy import Accounts

PART_NAME = re.compile(r".*-[0-9a-f]{10}-\d{6,}")
FLUSH_ROWS = 65_536
SAME_ROWS = "0" * 10  # the token of a writer whose every life writes the same rows


def name_of(address: int, ids: Mapping[int, str]) -> str:
    return ids.get(address) or f"{address:012x}"


class RecordWriter:
    """Buffers rows and writes them as Parquet parts. Any number of writers may share a run folder.

    `name` starts the file names. A random `token` follows it, so a restarted writer never overwrites a part.
    Rows are written by `flush`, by `close`, and whenever `flush_rows` are waiting.
    """

    def __init__(self, run: Path | str, name: str, flush_rows: int = FLUSH_ROWS, token: str = "") -> None:
        self._run = Path(run)
        self._prefix = f"{name}-{token or secrets.token_hex(5)}"
        self._flush_rows = flush_rows
        self._parts = 0
        self._journal: Journal | None = None
        for table in SCHEMAS:
            self._attempt(partial(make_folder, self._run / table))
        self._list = PartList(self._run, self._prefix)
        self._list.begin()
        self._rows = {table: Rows() for table in SCHEMAS}
        self._begun: Tally = [0] * (1 + len(COUNTED))  # of the parts before this one
        self._saved_tallies: tuple[Tally, Tally] | None = None
        self._start_part()

    def estimate(self, t_s: float, stake: str, estimate: Estimate, next_s: float = math.nan) -> None:
        rows = self._rows["estimates"]
        rows.ints.append(estimate.epoch)
        rows.floats.fromlist([t_s, *estimate[1:7], estimate.slack_m, next_s])
        rows.texts += (stake, estimate.cause)
        rows.lobes.append(len(estimate.region))
        for ellipse in estimate.region:
            rows.ellipses.extend(ellipse)
        self._count_row()

    def traffic(self, t_s: float, stake: str, size_bytes: int) -> None:
        rows = self._rows["traffic"]
        rows.ints.append(size_bytes)
        rows.floats.append(t_s)
        rows.texts.append(stake)
        self._count_row()

    def ack(
        self,
        t_s: float,
        stake: str,
        reading: str,
        a: str,
        b: str,
        range_m: float,
        count: int = 1,
        first_s: float = math.nan,
        last_s: float = math.nan,
    ) -> None:
        rows = self._rows["acks"]
        rows.ints.append(count)
        rows.floats.extend((t_s, range_m, first_s, last_s))
        rows.texts += (stake, reading, a, b)
        self._count_row()

    def alarm(self, t_s: float, stake: str, about: str, kind: str, raised: bool) -> None:
        rows = self._rows["alarms"]
        rows.floats.append(t_s)
        rows.ints.append(raised)
        rows.texts += (stake, about, kind)
        self._count_row()

    def acknowledged(self, t_s: float, stake: str, reading: Reading, ids: Mapping[int, str]) -> None:
        """`ids` is by radio address."""
        a, b = name_of(reading.a, ids), name_of(reading.b, ids)
        self.ack(t_s, stake, reading_id(reading), a, b, reading.range_m, reading.count, reading.first_s, reading.last_s)

    def kept(self, t_s: float, stake: str, used: Sequence[Reading], fill: float | None, ids: Mapping[int, str]) -> None:
        """Takes what an `Output` says of readings that are not acknowledged, or not collected."""
        for reading in used:
            rows = self._rows["used"]
            rows.floats.append(t_s)
            rows.texts += (stake, reading_id(reading), name_of(reading.b, ids))
            self._count_row()
        if fill is not None:
            rows = self._rows["uncollected"]
            rows.floats.extend((t_s, fill))
            rows.texts.append(stake)
            self._count_row()

    def energy(self, accounts: Accounts, ids: Sequence[str]) -> None:
        """`ids` is by row."""
        columns = accounts.rows, accounts.parts_wh, accounts.t_s, accounts.wh, accounts.listened_s
        for row, parts_wh, *numbers in zip(*(column.tolist() for column in columns), strict=True):
            rows = self._rows["energy"]
            rows.floats.extend(numbers + parts_wh)
            rows.texts.append(ids[row])
            self._count_row()

    def fault(self, fault: int, stake: str) -> None:
        rows = self._rows["faults"]
        rows.ints.append(fault)
        rows.texts.append(stake)
        self._count_row()

    def commit(self, sync: bool = True) -> None:
        """Journals the waiting rows, so that they survive a kill and, with `sync`, a power cut."""
        if self._waiting:
            self._journal = self._journal or Journal(self._run, self._part, self._attempt)
            self._journal.append(self._rows, sync)
            if sync and (tallies := (self._begun, self._tally())) != self._saved_tallies:
                save_tally(self._journal.path, *tallies)
                self._saved_tallies = tallies
                for table in (each for each in COUNTED if self._rows[each].texts and each not in self._announced):
                    self._list.count(table, self._part, self._rows[table].count(table))
                    self._announced.add(table)

    def flush(self) -> None:
        """Writes the waiting rows as synced Parquet parts."""
        self._write_part(self._part, self._rows, self._journal, self._tally())
        self._start_part()

    def reach(self, t_s: float) -> None:
        """Flushes, and tells readers that no earlier row is to come, though this writer may have had none."""
        self.flush()
        self._list.add("estimates", "", t_s)

    def close(self) -> None:
        self.flush()
        self._list.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _attempt(self, write: Callable[[], object]) -> object:
        return write()

    def _tally(self) -> Tally:
        """With the rows of this part."""
        before = zip(COUNTED, self._begun[1:], strict=True)
        return [self._parts, *(count + self._rows[table].count(table) for table, count in before)]

    def _write_part(self, part: str, tables: Mapping[str, Rows], journal: Journal | None, tally: Tally) -> None:
        """The estimates come last, since their footer counts the other rows as saved."""
        if journal:
            journal.append(tables, sync=False)
        for table in sorted(tables, key=lambda name: name == "estimates"):
            if tables[table].texts:
                written = tables[table].to_table(table)
                about = footer(self._run, self._prefix, tally) if table == "estimates" else None
                stored = by_stake(written) if table == "estimates" else written
                self._attempt(partial(write_part, part_path(self._run, table, part), stored, about))
                self._list.add_rows(table, part, written)
        if journal:
            journal.discard()

    def _start_part(self) -> None:
        self._part = f"{self._prefix}-{self._parts:06d}"
        self._begun = self._tally()
        self._parts += 1
        self._rows = {table: Rows() for table in SCHEMAS}
        self._waiting = 0
        self._announced: set[str] = set()  # the tables of which the list says that this journal has rows
        self._journal = None

    def _count_row(self) -> None:
        self._waiting += 1
        if self._waiting >= self._flush_rows:
            self.flush()
