"""All that closes ground goes into a host's log, as readings do, and from there into any folder that lacks it.

Alarms return to alarms/. The stakes of this folder never knew of them and cannot take them back, so each that stood is
cleared just before those stakes first woke. The field tools take that for forgetting, which lifts no bar.
The few estimates that are logged return to inherited/, since they are no record by which promises can be judged.
"""

import math
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import pairwise

from icestake.engines.host.replication.facts import AlarmRow, Assembler, Fact, HazardFile, Place, signs_of, stop_after
from icestake.engines.host.replication.hazards import Hazards
from icestake.engines.host.share import Share
from icestake.errors import UserError, noted_in
from icestake.record.estimates import Estimates
from icestake.record.inherited import inherited_rows, save_inherited
from icestake.record.machines import reports_in
from icestake.record.reader import Record
from icestake.record.writer import RecordWriter
from icestake.stake.ports import Ellipse, Estimate
from icestake.storage.ack_log import Ack, Sign

_SAVE_EVERY_S = 1.0  # a log comes back some twenty entries at a time, and each save is a file
_JUST_BEFORE_S = 1e-3


class Heritage:
    def __init__(
        self,
        share: Share,
        earlier: Record,
        record: RecordWriter,
        logged: Iterable[Ack],
        log: Callable[[Sequence[Ack]], object],
    ) -> None:
        """`logged` has the signs of this host's logs that are here, and `log` adds to them."""
        self._share, self._record, self._log = share, record, log
        self._own, self._others = Assembler(), Assembler()
        self._hazards = Hazards(share.out, self.log)
        self._spans: list[tuple[float, float]] = []  # of the lives in this folder
        self._alarms: set[AlarmRow] = set()  # that earlier lives recorded, or this one has inherited
        with noted_in([]):
            self._spans = [(each.get("first_s") or 0.0, each.get("last_s", 0.0)) for each in reports_in(share.out)]
        with noted_in([]):
            self._alarms = {AlarmRow(**row) for row in earlier.table("alarms").to_pylist()}
        self._places = inherited_rows(share.out)
        self._new_alarms: set[AlarmRow] = set()
        self._new_places: list[Place] = []
        self._has_begun, self._due_s = False, -math.inf
        unlogged, has_places = set(self._alarms), False
        for fact in self._own.facts(logged):
            self._inherit(fact)
            if isinstance(fact, AlarmRow):
                unlogged.discard(fact)
            has_places |= isinstance(fact, Place)
        self.log(sorted(unlogged))
        self._unlogged = None if has_places or earlier.last_t_s is None else earlier

    @property
    def is_pending(self) -> bool:
        """Whether the log has something that the folder lacks."""
        return bool(self._new_alarms or self._new_places or self._hazards.unwritten)

    def log(self, facts: Iterable[Fact]) -> None:
        if signs := signs_of(facts):
            self._log(signs)

    def log_earlier_places(self) -> None:
        """If a whole log has none, as after an upgrade: those of each stop, of each hazard's sighting, and the last."""
        earlier, self._unlogged = self._unlogged, None
        if not earlier:
            return
        last_s, stops_s = earlier.last_t_s or 0.0, [0.0]
        while stops_s[-1] < last_s:
            stops_s.append(stop_after(stops_s[-1] + 1, self._share.scenario.round_s))
        times_s = sorted({each for each in (*stops_s, *self._hazards.sightings_s()) if 0 < each < last_s})
        for after_s, until_s in pairwise([-math.inf, *times_s, math.inf]):
            with suppress(UserError):
                rows = earlier.last_rows(after_s, until_s)
                self.log(_places_of(rows.take(rows.t_s > after_s)))

    def take(self, signs: Sequence[Ack], is_own: bool) -> None:
        """As another machine gives them."""
        if is_own:
            for fact in self._own.facts(signs):
                self._inherit(fact)
            return
        for fact in self._others.facts(each for each in signs if each.reading.b == Sign.HAZARD):
            assert isinstance(fact, HazardFile)
            self._hazards.take(fact, is_own=False)

    def begin(self, first_s: float) -> None:
        """No stake of this life wakes before then."""
        self._spans.append((first_s, math.inf))
        self._has_begun, self._unlogged = True, None
        self._save()

    def work(self) -> None:
        self._hazards.work()
        if self._has_begun and (self._new_alarms or self._new_places) and time.monotonic() >= self._due_s:
            self._save()

    def end(self) -> None:
        self._hazards.look()
        if self._has_begun:
            self._save()

    def _inherit(self, fact: Fact) -> None:
        if isinstance(fact, HazardFile):
            self._hazards.take(fact, is_own=True)
        elif isinstance(fact, AlarmRow):
            self._new_alarms |= {fact} - self._alarms
        elif fact[:2] not in self._places and not any(first_s <= fact.t_s < last_s for first_s, last_s in self._spans):
            self._places.add(fact[:2])
            self._new_places.append(fact)

    def _save(self) -> None:
        self._due_s = time.monotonic() + _SAVE_EVERY_S
        if self._new_places:
            rows = (
                {"t_s": t_s, "stake": stake, "next_s": None if math.isnan(next_s) else next_s, **estimate.as_row()}
                for t_s, stake, estimate, next_s in self._new_places
            )
            with suppress(OSError):
                save_inherited(self._share.out, rows)
                self._new_places = []
        if self._new_alarms:
            self.log(forgotten := list(self._forgotten()))
            rows_due, self._new_alarms = sorted([*self._new_alarms, *forgotten]), set()
            self._alarms.update(rows_due)
            for row in rows_due:
                self._record.alarm(*row)
            self._record.commit()

    def _forgotten(self) -> Iterator[AlarmRow]:
        """The end of each new alarm that stood when the next life in this folder began."""
        starts_s = [first_s for first_s, _ in self._spans if first_s < self._share.scenario.duration_s]
        next_s: dict[tuple[str, ...], float] = {}  # by alarm: the time of the row that follows
        for row in sorted(self._alarms | self._new_alarms, reverse=True):
            start_s = min((each for each in starts_s if each > row.t_s), default=math.inf)
            if row.raised and row in self._new_alarms and next_s.get(row[1:4], math.inf) >= start_s != math.inf:
                yield row._replace(t_s=max(start_s - _JUST_BEFORE_S, math.nextafter(row.t_s, math.inf)), raised=False)
            next_s[row[1:4]] = row.t_s


def _places_of(stakes: Estimates) -> Iterator[Place]:
    names = "epoch", "age_s", "x", "y", "vx", "vy", "growth_m_per_s"
    for row, stake in enumerate(stakes.ids):
        region = tuple(map(Ellipse._make, stakes.ellipses[stakes.owner == row].tolist()))
        numbers = {name: getattr(stakes, name)[row].item() for name in (*names, "slack_m")}
        yield Place(float(stakes.t_s[row]), stake, Estimate(region=region, **numbers), float(stakes.next_s[row]))
