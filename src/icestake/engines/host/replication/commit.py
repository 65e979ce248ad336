"""The way from a stake's acknowledgement to the record and to clients: straight on one machine, else by the mirror."""

import math
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache, partial
from itertools import chain
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from icestake.engines.host.idempotency.index import KeyIndex, Meaning, meaning
from icestake.engines.host.quarantine import Mending, set_aside_damaged
from icestake.engines.host.recorder import Recorder
from icestake.engines.host.replication.catch_up import CatchUp
from icestake.engines.host.replication.debt import Debt
from icestake.engines.host.replication.facts import Fact
from icestake.engines.host.replication.heritage import Heritage
from icestake.engines.host.replication.pulse import Pulse
from icestake.engines.host.replication.reconcile import Reconciliation, Source
from icestake.engines.host.replication.replica import Mirror
from icestake.engines.host.replication.spent import Spent
from icestake.engines.host.replication.stores import StakeDisks, scan_record
from icestake.engines.host.share import Share
from icestake.engines.host.transport.majority import Majority
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.streams import Streams
from icestake.files import listed
from icestake.record.accounting import recorded_lives
from icestake.record.reader import Record
from icestake.record.torn import torn_lists
from icestake.record.writer import SAME_ROWS, RecordWriter, name_of
from icestake.stake.ledger.disk import DERIVED_ID, reading_id, stem_of
from icestake.stake.ports import Reading
from icestake.storage.ack_log import Ack
from icestake.storage.copies import DISKS, LOGS
from icestake.storage.releases import FILE as RELEASED_FILE
from icestake.storage.releases import Releases, Span, holes, load_releases, save_releases
from icestake.storage.salvage import named_owner, salvage
from icestake.storage.sqlite import SUFFIX

_NOBODY = 0  # the stake of a log's entry that is no acknowledgement
_SAVE_EVERY_S = 1.0
_RECENT_ROUNDS = 60  # a restart may acknowledge again what its last life did in this time, or in three saves


class Acknowledgements:
    def __init__(
        self, share: Share, earlier: Record, network: Network | None, disks: Path, send: Callable[..., None]
    ) -> None:
        """`earlier` is what this machine's earlier lives recorded. `send` takes an emulator's number and a message."""
        self._share, self._disks, self._stakes = share, disks, StakeDisks(share, disks, send)
        self._ids = share.scenario.stakes.ids
        self._record = Recorder(share.out, f"host{share.index}", 1, share.host_count)
        self._is_dirty = False
        self._catch_up: CatchUp | None = None
        self._pulse: Pulse | None = None
        self._heritage: Heritage | None = None
        self._majority: Majority | None = None
        self._born_s = share.now_s()
        self._debt = Debt(share.out, disks)
        self.began_whole = not self._debt.is_owed  # on the logs that its last life left, and that one lacked none
        self._notes: list[Ack] = []  # of the gaps that the reconciliation in progress makes up for
        self._submitted: dict[Reading, Span | None] = {}  # in this life, with their places in the log until confirmed
        self.on_submitted: Callable[[Reading, Meaning], None] = lambda *_: None  # when either end first acknowledges it
        self.on_copied: Callable[[list[tuple[str, Meaning]]], None] = lambda _: None  # from another machine
        self._meanings = KeyIndex()
        self._recent: set[int] = set()  # hashes of measured readings that are in the record, and may come again
        if was_damaged := set_aside_damaged(share.out):
            earlier = Record(share.out)
        self._mending = Mending(share.out)
        self.last_published_s = earlier.last_t_s
        self._rows = sum(map(len, earlier.batches("acks")))
        torn = torn_lists(share.out)  # it was restored from a copy made while it ran
        self._saved = load_releases(share.out)
        self._recorded_s = recorded_lives(share.out) if network else {}  # until they are in the logs
        if was_damaged or torn or self._rows < self._saved.rows:
            self._saved = Releases({}, {}, 0)
            (share.out / RELEASED_FILE).unlink(missing_ok=True)
        has_holes = any(holes(self._saved.recorded[name], end) for name, end in self._saved.ends.items())
        self._recall(earlier, whole=bool(network) and (has_holes or not self._saved.ends))
        self._mirror = network and Mirror(
            network,
            disks / LOGS,
            self._release,
            self._restore,
            dict(self._saved.ends),
            network.clock,
            may_restore=lambda: self._stakes.is_read,
        )
        self.spent = Spent((share.out / DISKS, disks), share.scenario.hardware.power, self._log_signs)
        self._network, self._neighbours_of = network, cache(share.neighbours_of)
        self._inherited_bytes = 0  # of retired hosts' logs, as the last reconciliation began
        self._reconciliation = self._reconcile()
        if network and self._mirror:
            self._mirror.heirs_of, self._mirror.recorded = self._heirs_of, dict(self._saved.recorded)
            self._mirror.on_copy, self._mirror.on_loss = self._copied, self._make_up_for_gaps
            self._heritage = Heritage(share, earlier, self._record, self._mirror.own_signs(True), self._mirror.add)
            self._mirror.on_signs = self._take_signs
            self._catch_up = CatchUp(network, self._mirror.keepers() if share.is_rejoining else (), self._mirror.owes)
            self._pulse = Pulse(network, self._mirror, share.now_s)
            if self._saved.ends and (unreleased_s := self._mirror.unreleased_since_s) < math.inf:
                self._recall_measured(earlier.batches("acks", unreleased_s), unreleased_s)
        while not network and self.is_busy:
            self._reconcile_some()
        self._commit()
        for part_list in torn:
            part_list.mark_redone()
        if not earlier.table("faults").num_rows:
            self._record_faults()
        self._saved_s = time.monotonic()

    def begin(self, had_own_disk: bool) -> None:
        """Before this life tells another host anything. One that begins after the run's end has no map to guard."""
        self.began_whole &= had_own_disk
        if not self.began_whole and self._born_s < self._share.scenario.duration_s:
            self._debt.incur()
        if self._heritage and self.began_whole:
            self._heritage.log_earlier_places()

    def start_stakes(self, first_s: float) -> None:
        """None of this life wakes before then."""
        if self._heritage:
            self._heritage.begin(first_s)

    def log_facts(self, facts: Sequence[Fact]) -> None:
        if self._heritage:
            self._heritage.log(facts)

    @property
    def is_refilling(self) -> bool:
        """Whether this life or an earlier one began without its logs, and they are not back yet."""
        return self._debt.is_owed

    @property
    def lacks_history(self) -> bool:
        """Whether its folder may lack something that closes ground."""
        return self._debt.is_owed or bool(self._heritage and self._heritage.is_pending)

    @property
    def held_back(self) -> int:
        return self._mirror.held_back if self._mirror else 0

    @property
    def is_awaiting(self) -> bool:
        """Whether it needs more of other hosts."""
        return self.is_refilling or bool(self.held_back)

    @property
    def is_busy(self) -> bool:
        """Whether `work` has more to do at once. What other machines give back need not be logged again."""
        return self._is_starting or (self._reconciliation.is_busy and not self._awaits_logs)

    @property
    def _is_starting(self) -> bool:
        return not self._stakes.is_read or bool(self._mirror and self._mirror.is_restoring)

    @property
    def is_catching_up(self) -> bool:
        """Whether the readings of an earlier life may still be on their way back."""
        return self._awaits_logs or self.is_busy

    @property
    def _awaits_logs(self) -> bool:
        return self._catch_up is not None and self._catch_up.is_worth_waiting_for

    @property
    def is_whole(self) -> bool:
        """Whether they are known to be back."""
        is_here = self._reconciliation.is_done and not (self._catch_up and self._catch_up.awaited)
        return is_here and self._stakes.has_queued_all

    @property
    def _is_refilled(self) -> bool:
        """Whether its usual keepers have given back all that they have. Either may have lost its own disk."""
        if not (self._mirror and self._catch_up):
            return True
        return not (self.is_catching_up or self._mirror.usual_keepers() & self._catch_up.awaited)

    @property
    def has_its_log_back(self) -> bool:
        """From both usual keepers, or from one if the other stays silent."""
        if not (self._mirror and self._catch_up):
            return True
        usual, awaited = self._mirror.usual_keepers(), self._catch_up.awaited
        return not usual & awaited or (not self._awaits_logs and bool(usual - awaited))

    def recall_spent(self) -> None:
        """For a host that may have lost its folders."""
        if self._mirror:
            self.spent.unite(self._mirror.own_signs())

    @property
    def is_short_of_keepers(self) -> bool:
        return bool(self._mirror and self._mirror.is_short_of_keepers)

    def has_spread(self) -> bool:
        """Whether the copies that went with retired hosts have been made up."""
        return not self._mirror or (self._reconciliation.is_done and self._mirror.has_spread())

    def has_all_to_be_had(self, had_own_disk: bool) -> bool:
        """A host that kept its disk needs nothing of a machine that stays silent."""
        is_restored = bool(self._mirror and self._mirror.has_restored) and self._stakes.has_queued_all
        return self.is_whole or (had_own_disk and is_restored and not self._awaits_logs)

    def add(self, acks: Sequence[Ack]) -> None:
        acks = [ack for ack in acks if not ack.reading.key or self._is_news(ack)]
        if self._mirror:
            span = self._mirror.add(acks)
            self._submitted.update((ack.reading, span) for ack in acks if ack.reading.key)
        else:
            self._release(acks)

    def guard(self, t_s: float, readings: Sequence[Reading]) -> None:
        """Mirrors readings that may now be on this machine alone. Their other end recorded them, perhaps elsewhere."""
        if self._mirror:
            self._mirror.add([Ack(t_s, _NOBODY, reading) for reading in readings])

    def meaning_of(self, key: str) -> Meaning | None:
        return self._meanings.get(key)

    def meanings(self) -> Iterator[tuple[str, Meaning]]:
        """Of the keys in the record and in the logs, other hosts' too, which may have come back from the run."""
        logged = self._mirror.logged(only_keyed=True) if self._mirror else ()
        return chain(self._meanings, ((each.key, self._meaning(each)) for _, _, each in logged))

    def meanings_on_disks(self) -> Iterator[tuple[str, Meaning]]:
        """Those of submissions that still wait for their other end too. No stake may be running."""
        disks = (path for path in listed(self._disks, f"*{SUFFIX}") if named_owner(path) is not None)
        return ((each.key, self._meaning(each)) for path in disks for each in salvage(path)[0] if each.key)

    def has(self, reading: Reading, meant: Meaning) -> bool:
        """Whether a stake has acknowledged this submitted reading, with this meaning, in this life of the host."""
        return reading in self._submitted and self._meaning(reading) == meant

    def is_released(self, reading: Reading) -> bool:
        """Whether a submitted reading that was added may be called acknowledged, once `work` has synced the record."""
        if (span := self._submitted.get(reading)) and self._mirror and self._mirror.has_released(span):
            self._submitted[reading] = span = None
        return reading in self._submitted and not span

    @property
    def heard(self) -> list[tuple[int, int, float]]:
        """This life and other hosts', and how far each has said that its signs go."""
        return [(*name, signed_s) for name, signed_s in self._pulse.signed_s.items()] if self._pulse else []

    def depend_on(self, majority: Majority, is_in_touch: Callable[[float], bool]) -> None:
        if self._mirror and self._pulse:
            self._mirror.is_in_touch, majority.on_newcomer = is_in_touch, self._pulse.note_newcomer
            self._mirror.is_alive, self._majority = majority.is_alive, majority

    def copy_by(self, streams: Streams) -> None:
        if self._mirror:
            self._mirror.sender.streams = streams

    def beat(self, reported_s: float) -> None:
        """Takes how far the report in the host's folder goes."""
        if self._pulse and self._catch_up:
            self._pulse.beat(reported_s, len(self._catch_up.askers), self._majority.returns if self._majority else 0)

    def secure(self) -> int:
        """Makes all that was added outlive this process. On a full disk that takes until this much is `secured`."""
        if self._mirror:
            return self._mirror.secure()
        self._commit()
        return 0

    @property
    def secured(self) -> int:
        return self._mirror.secured if self._mirror else 0

    def work(self) -> None:
        self._reconcile_some()
        if self._network and self._mirror:
            if self._reconciliation.is_done:
                self._mirror.add(self._notes)
                self._notes = []
                if self._recorded_s and self._pulse and self._pulse.note_logged(self._recorded_s):
                    self._recorded_s = {}
                if self._mirror.bytes_of(self._network.retired) != self._inherited_bytes:
                    self._reconciliation = self._reconcile()
            self._mirror.work()
        if self._heritage:
            self._heritage.work()
        if self._catch_up:
            self._catch_up.work()
        self._commit()
        if self._debt.is_owed and self._is_refilled:
            self._debt.settle()
        if self._mending.lost and self._reconciliation.is_done and not (self._mirror and self._mirror.owes_earlier):
            self._mending.settle()
        if time.monotonic() - self._saved_s >= _SAVE_EVERY_S:
            self._save_released()
        self._record.tidy()

    def flush(self) -> None:
        """Passes on to the stakes all that has come back so far."""
        self._stakes.work(expects_more=False)

    def lost_hosts(self) -> set[int]:
        """Those that have not taken back the readings that this machine keeps for them."""
        return self._mirror.lost_hosts() if self._mirror else set()

    def close(self) -> None:
        if self._heritage:
            self._heritage.end()
        if self._pulse:
            self._pulse.end()
        self._record.close()
        self._save_released()
        self._meanings.close()
        self._stakes.close()
        if self._mirror:
            self._mirror.close()

    def _log_signs(self, signs: Sequence[Ack]) -> None:
        if self._mirror:
            self._mirror.add(signs)

    def _take_signs(self, signs: Sequence[Ack], is_own: bool) -> None:
        if is_own:
            self.spent.take_back(signs)
        if self._heritage:
            self._heritage.take(signs, is_own)

    def _reconcile_some(self) -> None:
        if self.is_busy and not self._is_starting:
            self._reconciliation.work()
        self._stakes.work(expects_more=self._awaits_logs)

    def _commit(self) -> None:
        if self._is_dirty:
            self._is_dirty = False
            self._record.commit()

    def _recall(self, earlier: Record, whole: bool) -> None:
        """Keeps every submitted key. Of the measured readings only the last few rounds', unless all will come again."""
        share = self._share
        recent_s = max(_RECENT_ROUNDS * share.scenario.round_s, 3 * _SAVE_EVERY_S * (share.speedup or 0))
        since_s = -math.inf if whole else (earlier.newest_s("acks") or 0.0) - recent_s
        for rows in earlier.batches("acks"):
            is_measured = pc.match_substring_regex(rows["reading"], f"^(?:{DERIVED_ID.pattern})$")
            for t_s, key, meant in _meanings(rows.filter(pc.invert(is_measured))):
                self._meanings.record(t_s, key, meant)
            self._recall_measured([rows], since_s)

    def _recall_measured(self, batches: Iterable[pa.Table], since_s: float) -> None:
        for rows in batches:
            is_bare = pc.invert(pc.match_substring(rows["reading"], "@"))  # a repeat would have another id today
            recent = rows.filter(pc.or_(pc.greater_equal(rows["t_s"], since_s), is_bare))
            self._recent.update(hash((stem_of(name), meant)) for _, name, meant in _meanings(recent))

    def _save_released(self) -> None:
        self._saved_s = time.monotonic()
        if self._mirror and (self._mirror.released, self._mirror.recorded) != self._saved[:2]:
            self._saved = Releases(dict(self._mirror.released), dict(self._mirror.recorded), self._rows)
            save_releases(self._share.out, self._saved)

    def _record_faults(self) -> None:
        """A replacement must write these again. Under the same name, they are one part and not two."""
        share = self._share
        with RecordWriter(share.out, f"host{share.index}", sys.maxsize, SAME_ROWS) as writer:
            for number, (_, rows) in enumerate(share.scenario.faults):
                for row in rows[share.host_of[rows] == share.index].tolist():
                    writer.fault(number, self._ids[row])

    def _is_news(self, ack: Ack) -> bool:
        if is_news := ack.reading not in self._submitted:
            self._submitted[ack.reading] = None
            self._meanings.learn(ack.t_s, ack.reading.key, meant := self._meaning(ack.reading))
            self.on_submitted(ack.reading, meant)
        return is_news

    def _release(self, acks: Sequence[Ack]) -> None:
        for t_s, stake, reading in acks:
            if stake == _NOBODY:
                continue
            if reading.key:
                is_news = self._meanings.record(t_s, reading.key, self._meaning(reading))
            else:
                is_news = not self._recent or self._hash(reading) not in self._recent
                if t_s < self._born_s:  # it may have been logged again by a later life
                    self._recent.add(self._hash(reading))
            if is_news:
                self._record.acknowledged(t_s, name_of(stake, self._share.ids), reading, self._share.ids)
                self._is_dirty, self._rows = True, self._rows + 1
                self._mending.count(t_s)

    def _reconcile(self) -> Reconciliation:
        """A row of the record needs an entry that is an acknowledgement, since a replacement records only those."""
        on_disks, recorded = self._stakes.scan, partial(scan_record, self._share.out)
        if not (self._network and (mirror := self._mirror)):
            return Reconciliation([Source(recorded), Source(on_disks, self._record_again)], self._give_to_stakes)

        def logged(are_acks: bool) -> Iterator[list[Ack]]:
            lots = mirror.lots_of({self._share.index})
            return ([ack for ack in acks if (ack.stake != _NOBODY) == are_acks] for acks in lots)

        retired = self._network.retired
        self._inherited_bytes = mirror.bytes_of(retired)
        sources = [
            Source(partial(logged, True)),
            Source(recorded, self._log_again),
            Source(partial(logged, False)),
            Source(lambda: map(self._stakes.with_an_end_here, mirror.lots_of(retired)), self._guard_again),
            Source(on_disks, self._guard_again),
        ]
        return Reconciliation(sources, self._give_to_stakes)

    def _heirs_of(self, host: int) -> set[int]:
        """A retired host's stakes can give a neighbour nothing back, so the neighbour's host logs what they share."""
        retired = self._network.retired if self._network else frozenset()
        return set(self._neighbours_of(host)) - retired - {self._share.index} if host in retired else set()

    def _log_again(self, acks: Sequence[Ack]) -> None:
        """These are rows of the record, and get no second one when they are released."""
        assert self._mirror
        self._recent.update(self._hash(ack.reading) for ack in acks)
        self._mirror.add(acks)

    def _guard_again(self, acks: Sequence[Ack]) -> None:
        self.guard(max(ack.t_s for ack in acks), [ack.reading for ack in acks])

    def _record_again(self, acks: Sequence[Ack]) -> None:
        """A stake that was killed before it had answered will acknowledge them too."""
        self._release(acks)
        self._recent.update(self._hash(ack.reading) for ack in acks)

    def _make_up_for_gaps(self) -> None:
        """A submission that was not yet released is added again when its client repeats it."""
        assert self._mirror
        self._submitted = {reading: None for reading, span in self._submitted.items() if not span}
        self._reconciliation, self._notes = self._reconcile(), self._mirror.notes_of_gaps()

    def _copied(self, acks: Sequence[Ack]) -> None:
        self.on_copied([(reading.key, self._meaning(reading)) for _, _, reading in acks if reading.key])

    def _restore(self, acks: Sequence[Ack]) -> None:
        if self._catch_up:
            self._catch_up.moved()
        self._give_to_stakes(acks)

    def _give_to_stakes(self, acks: Sequence[Ack]) -> None:
        for t_s, _, reading in acks:
            if reading.key:
                self._meanings.learn(t_s, reading.key, self._meaning(reading))
        self._stakes.add(acks)

    def _hash(self, reading: Reading) -> int:
        return hash((stem_of(reading_id(reading)), self._meaning(reading)))

    def _meaning(self, reading: Reading) -> Meaning:
        return meaning(name_of(reading.a, self._share.ids), name_of(reading.b, self._share.ids), reading.range_m)


def _meanings(acks: pa.Table) -> Iterator[tuple[float, str, Meaning]]:
    for batch in acks.select(["t_s", "reading", "a", "b", "range_m"]).to_batches(10_000):
        for t_s, name, a, b, range_m in zip(*(column.to_pylist() for column in batch.columns), strict=True):
            yield t_s, name, meaning(a, b, range_m)
