"""A failure detector. It raises `cut` about a neighbour that nobody hears any more, and `lost` if that is no storm.

One silent link proves nothing. So a stake first pings the neighbour's radio, and then asks, as in SWIM (Das et al.,
2002). The neighbour answers if it hears the question. If that is repeated, the others pass it on, and say whether they
hear the neighbour or miss it too.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace

from icestake.stake.core.alarms import Alarms
from icestake.stake.core.defaults import never
from icestake.stake.gnss.beacons import Beacons
from icestake.stake.ledger.disk import Disk, peer_of
from icestake.stake.ledger.slot import Slot, store
from icestake.stake.model import Model
from icestake.stake.ports import Reading
from icestake.stake.radio import wire
from icestake.stake.radio.heartbeats import Heartbeats, Sender
from icestake.stake.radio.neighbours import FLAGS, LINKS, Neighbours
from icestake.stake.radio.outbox import Outbox
from icestake.stake.schedule.speaker import HEARTBEAT_ROUNDS, UNHEARD_HEARTBEAT_ROUNDS

# Times, in heartbeats. journal/crevasses/gaps-that-tear-links.md has the sums behind them.
OVERDUE, ABSENT = 2, 4  # the least silence that is asked about: of a stake that was heard until then, and of any other
DEAF = 2  # a stake that hears nobody for so long is cut off itself
PAUSE = 0.3  # one that does not wake for so long loses frames that were waiting
ASKING, QUICK_QUESTIONS = 0.1, 5  # between the first questions. The gaps then double, up to ABSENT
FRESH = 0.5  # for so long a frame shows that its sender is there, and a record is worth sending
ANSWERING = 1.5  # until whoever hears a neighbour has said so, even if every question was lost
RANGING = 0.7  # two appointments come within this time
SETTLING = 1.6  # until the witnesses have told each other how many they miss
REMEMBERING, TOGETHER = 6, 10  # for a rumour that is not repeated; between the first words of two losses of one event
EXCUSED = 16  # a dead link to a stake that others hear is left alone for so long, and twice as long each time
# The most that lost frames may explain of a silence: that is asked about; that counts as a dead link. Then the same
# where other links have just fallen silent.
SUSPECT, SURE, ALSO_SUSPECT, ALSO_SURE = 0.16, 0.02, 0.5, 0.06
FEWEST_LINKS = 4  # outages seldom take so many neighbouring links at once, so these need not wait for ANSWERING
FEWEST_IN_A_JAM = 8  # the same in a crowd whose frames collide, where calm runs had up to six
FIRST_PINGS, SURE_PINGS = 2, 8  # that must fail before it asks; and before it gives up
HUNG = 0.01  # once lost frames explain no more of a silence, the stake is missed even if its radio answers
MOST_ANSWERS = 5  # to one question
CHANCE = 1e-3  # the most that dead links alone may explain of `lost`
LEAST_DEAD_SHARE = 0.03  # runs of lost frames look like outages
MOST_LOST = 6  # stakes missed within three hops at once; more are a storm, a partition or a power cut
FEW_LOST, CARRY_ON = 3, 0.45  # with more, a pocket must hear this share of a stake's neighbours carry on
MOST_RUMOURS = 64
# A ward is a stake of a crowd that has ranged this one, and is not its peer. It may be nobody's, and speak only hourly.
WARD_BEATS, WARD_SPREAD = UNHEARD_HEARTBEAT_ROUNDS / HEARTBEAT_ROUNDS + 0.5, 1  # its watchers ask one after another
MOST_WARD_CASES = 3  # at once, so that a crowd that has fallen silent is not jammed with questions
IN_EARSHOT = 0.9  # of the radio's range: a logged neighbour that was last further off may have drifted away
# What a record says of a stake. Any other value says that the sender surely misses it, and so many stakes in all.
HEARD, ASKS, ASKS_AGAIN, JUST_MISSED, CALLS, LOST, HEARSAY = 0, *range(250, 256)
_TAG = 0xFFFFFF
RECORD = wire.Fields(24, 8)
_KINDS = {kind: Slot(kind, "<Q") for kind in ("lost", "cut")}  # the stakes that each kind of alarm names
_WATCHED, _MET = Slot("watched", "<QdIdd"), Slot("met", "<Qd")


@dataclass(slots=True)
class _Case:
    """A silence that is being asked about."""

    first_s: float
    is_sudden: bool  # the stake was heard until it began. Otherwise the link may have been dead for hours
    may_have_left: bool  # the ice could have carried it out of range
    asked_s: float = -math.inf
    asked: int = 0
    unanswered: int = 0  # questions that went out, while other stakes were heard well
    told: int = 0  # how many stakes it has said that it misses ...
    told_s: float = math.inf  # ... and since when
    witnesses: dict[int, int] = field(default_factory=dict)  # how many stakes each misses


@dataclass(slots=True)
class _Watch:
    """A neighbour. The ranged ones are kept on the disk, or a new life would never miss one that it has not heard."""

    address: int
    heard_s: float
    links: int = 0  # that it last said it had
    flat_m: float = 0.0  # 0 until it is ranged
    ranged_s: float = 0.0
    is_awaited: bool = False  # this life has not heard it
    paused_s: float = 0.0  # for which this stake has not run since it heard it
    is_long_gone: bool = False  # it was already missed when this stake was cut off
    excuses: int = 0  # how often others have heard it since this stake did ...
    excused_s: float = -math.inf  # ... and until when that is enough
    is_wanted: bool = False  # another stake asks after it
    answered_s: float = -math.inf  # when its radio last answered an exchange
    failures: int = 0  # of exchanges, since it was last heard or answered
    met_s: float = -math.inf  # when it was first heard, if that was after this stake's other neighbours
    is_alive: bool = False  # by the word of stakes that came only after it fell silent
    case: _Case | None = None
    sender: Sender = field(default_factory=Sender)


@dataclass(slots=True)
class _Spell:
    """The first and the last time that something was said."""

    first_s: float = -math.inf
    last_s: float = -math.inf


def _grade(missing: int) -> int:
    return (missing > 0) + (missing > FEW_LOST) + (missing > MOST_LOST)


class FailureDetector:
    def __init__(
        self,
        neighbours: Neighbours,
        beacons: Beacons,
        outbox: Outbox,
        alarms: Alarms,
        disk: Disk,
        model: Model,
        since_s: float | None,
    ) -> None:
        """The neighbours of earlier lives are waited for from `since_s`, or not at all by a stake that was moved."""
        self._neighbours, self._outbox, self._alarms, self._disk, self._model = neighbours, outbox, alarms, disk, model
        self._beacons, self._beat_s = beacons, neighbours.absent_s / ABSENT
        self._heartbeats = Heartbeats(model, self._beat_s)
        self._watches: dict[int, _Watch] = {}  # this and the rest are by tag
        self._rumours: dict[int, _Spell] = {}  # that each stake is surely missing
        self._untold: set[int] = set()  # rumours from a witness, which have not been passed on
        self._silent_links: dict[tuple[int, int], float] = {}  # when a neighbour last said that it has just missed it
        self._said: dict[int, tuple[int, float]] = {}  # this stake's last word of each, and when
        self._storm = _Spell()  # that a neighbour misses a whole crowd
        self._now_s = self._due_s = self._listed_s = -math.inf  # this wake, the next review, the last list of peers
        self._heard_s = self._hearing_s = -math.inf  # when it last heard anyone, and since when without a long gap
        self._clear_s = -math.inf  # when it last had two messages running from one peer
        self._wake_s = math.inf  # for its cases
        self.quiet: dict[int, tuple[float, float]] = {}  # by address: when each would be suspect with another, or alone
        self.has_pulsed: Callable[[int, float], bool] = never  # by tag, since a time: for a handheld
        self._is_among_strangers = True  # it has heard no neighbour of an earlier life
        self._answers = 0  # that it still owes to questions about itself
        self._has_news = False  # for the radio or the record
        self._named: dict[str, dict[int, int]] = {kind: {} for kind in _KINDS}  # the alarms' addresses
        self._lost, self._cut = self._named.values()
        for kind, named in self._named.items():
            named |= {each & _TAG: each for (each,) in _KINDS[kind].load(disk)}
        self._logged: dict[int, Reading] = {}  # by address: the newest with each stake that is no peer
        self._wards: dict[int, _Watch] = {}  # by tag, while they are not asked about
        rows = _WATCHED.load(disk)
        self._saved = {row[0] for row in rows}
        for address, _, links, flat_m, ranged_s in rows if since_s is not None else ():
            self._watches[address & _TAG] = _Watch(address, since_s or 0.0, links, flat_m, ranged_s, True)
        for address, met_s in _MET.load(disk):
            if watch := self._watches.get(address & _TAG):
                watch.met_s = met_s
        self._has_past = bool(self._watches)
        for tag in self._cut.keys() - self._watches.keys():  # nobody would ask after it
            del self._cut[tag]
        for kind, named in self._named.items():
            for address in named.values():
                alarms.set(address, kind, True)

    def take(self, readings: Iterable[Reading]) -> None:
        """The logs name the neighbours too, and outlast a disk."""
        for reading in readings:
            address = peer_of(reading, self._neighbours.address)
            if address not in self._neighbours.peers and reading.t_s >= self._logged.get(address, reading).t_s:
                self._logged[address] = reading

    def look(self, now_s: float, messages: Sequence[wire.Message]) -> bool:
        """Call it in every wake, asleep too. True if the stake must get up, to send a record or report an alarm."""
        round_s, skipped = self._model.round_s, self._neighbours.skipped
        if now_s - self._now_s > PAUSE * self._beat_s + skipped * round_s:
            for watch in self._watches.values():
                watch.paused_s += now_s - self._now_s - (skipped + 1) * round_s
        self._now_s, self._has_news = now_s, False
        if now_s - self._heard_s > DEAF * self._beat_s:
            self._hearing_s = now_s
            for watch in self._watches.values():
                watch.is_long_gone |= bool(watch.case and watch.case.told)
                watch.case, watch.paused_s = None, 0.0
        if self._neighbours.crowded:  # most bystanders' frames are never opened, so none may count
            peers, sought = self._neighbours.peers, self.sought()
            for ward in filter(None, (self._wards.get(each.sender & _TAG) for each in messages)):
                if ward.is_wanted:
                    self._say(ward.address & _TAG, HEARD)
                ward.heard_s, ward.is_wanted = now_s, False
            messages = [each for each in messages if each.sender in peers or each.sender in sought]
        for message in messages:
            self._meet(message, now_s - min(max((now_s - message.t_s) // round_s, 0), skipped) * round_s)
        if messages:
            self._neighbours.rangeability.frame_loss = self._heartbeats.loss()
        if self._said:
            self._drop_records()
        for message in messages:
            if wire.MISSING in message.body:
                for kind, body in wire.sections(message.body):
                    if kind == wire.MISSING:
                        self._hear(message.sender, body)
        self._outbox.is_missed = self._answers > 0
        if self._answers:
            self._answers -= 1
            self._say(self._neighbours.address & _TAG, HEARD)
        if now_s >= self._due_s or skipped:
            self._review()
        return self._has_news

    @property
    def wake_s(self) -> float:
        """When it must look again, whatever is heard."""
        if self._answers:
            return self._now_s
        paired_s = sorted([math.inf, math.inf, *(each_s for each_s, _ in self.quiet.values())])
        return min(self._wake_s, paired_s[1], *(alone_s for _, alone_s in self.quiet.values()))

    def note_exchanges(self, address: int, failures: int, now_s: float) -> None:
        """No failures are an answer: the link is not torn."""
        if not (watch := self._watches.get(tag := address & _TAG)):
            return
        if failures:
            watch.failures += failures
            self._wake_s = now_s if watch.case and not watch.case.asked else self._wake_s
            return
        watch.failures, watch.answered_s = 0, now_s
        if not self._is_hung(watch):
            self.quiet.pop(address, None)
            if tag in self._rumours or (watch.case and watch.case.asked > 1):
                self._say(tag, HEARD)
            if watch.case or tag in self._cut or tag in self._lost:
                self._found(tag)
            if (ward := self._wards.get(tag)) and address not in self._neighbours.peers:
                ward.answered_s, ward.heard_s = now_s, watch.heard_s
                del self._watches[tag]

    def to_ping(self) -> list[int]:
        """The silent stakes whose radios have yet to fail so often that chance does not explain it.

        Many that are silent at once need few pings each, and the bytes are better spent on questions.
        """
        silent = sorted([each for each in self._watches.values() if each.case], key=lambda each: each.failures)
        least = SURE_PINGS if len(silent) < FEWEST_LINKS or self._neighbours.listens else FIRST_PINGS
        return [each.address for each in silent if self._lacks_pings(each, least)]

    def _lacks_pings(self, watch: _Watch, least: int) -> bool:
        """No verdict waits long for a ping that cannot be made."""
        if not (case := watch.case) or watch.failures >= least or self._model.replayed:
            return False
        if watch.answered_s > watch.heard_s and self._is_hung(watch):
            return False
        return self._now_s - case.first_s < (RANGING if least == FIRST_PINGS else ANSWERING) * self._beat_s

    def sought(self) -> set[int]:
        """The stakes that it misses, peers or not. Their frames must reach it, in a crowd too."""
        missed = {watch.address for watch in self._watches.values() if watch.is_awaited or watch.case}
        return missed.union(self._lost.values(), self._cut.values())

    def wards(self) -> list[int]:
        """Their frames must reach it too."""
        return [each.address for each in self._wards.values()]

    def unheard(self) -> dict[int, float]:
        """By tag, the last range to each neighbour of an earlier life of which this one has had no word."""
        return {tag: each.flat_m for tag, each in self._watches.items() if each.is_awaited and not each.excuses}

    def _drop_records(self) -> None:
        """Each is sent once, and only while it is fresh."""
        fresh_s = self._now_s - FRESH * self._beat_s
        for tag, (_, said_s) in list(self._said.items()):
            is_sent, watch = self._outbox.was_sent(wire.MISSING, tag), self._watches.get(tag)
            if is_sent and watch and watch.case and self._clear_s >= fresh_s:
                watch.case.unanswered += 1
            if is_sent or said_s < fresh_s:
                self._unsay(tag)

    def _meet(self, message: wire.Message, heard_s: float) -> None:
        """A stake that never slept would have had the message at `heard_s`."""
        watch, self._heard_s = self._watches.get(tag := message.sender & _TAG), self._now_s
        if watch:
            if watch.is_wanted or (watch.case and watch.case.asked > 1):
                self._say(tag, HEARD)
            if self._heartbeats.take(watch.sender, message):
                self._clear_s = heard_s
            watch.heard_s, watch.paused_s, watch.excused_s, watch.excuses = heard_s, 0.0, -math.inf, 0
            watch.failures = 0
            self._is_among_strangers &= not watch.is_awaited
            watch.is_awaited = watch.is_wanted = watch.is_long_gone = watch.is_alive = False
        if tag in self._lost:
            self._say(tag, HEARD)
        if (watch and watch.case) or self._rumours or self._silent_links or self._cut or self._lost:
            self._found(tag)

    def _hear(self, sender: int, body: bytes) -> None:
        for tag, word in map(RECORD.unpack, RECORD.records(body)):
            watch = self._watches.get(tag)
            if tag == self._neighbours.address & _TAG:
                if word != HEARD:  # as often as one answer takes to arrive
                    self._answers = min(int(1 / (1 - self._heartbeats.loss())), MOST_ANSWERS)
            elif word == HEARD and watch and self._came_later(sender, watch):
                self._hear_from_newcomer(watch)
            elif word == HEARD:
                self._hear_of(tag, watch)
            elif word == CALLS:
                self._unsay(tag, CALLS)
            elif word == ASKS:
                continue
            elif watch and not watch.is_awaited and self._now_s - watch.heard_s <= FRESH * self._beat_s:
                self._say(tag, HEARD)
            else:
                self._take_witness(sender, tag, word, watch or self._hear_of_ward(tag))

    @property
    def _meeting_s(self) -> float:
        """The `met_s` of a stake that is first heard now."""
        is_settled = self._has_past or self._neighbours.round * self._model.round_s > ABSENT * self._beat_s
        return self._now_s if is_settled else -math.inf

    def _came_later(self, sender: int, silent: _Watch) -> bool:
        """A crowd swaps its peers, so an old stake may seem new there. Its word then counts for no more."""
        met_s = watch.met_s if (watch := self._watches.get(sender & _TAG)) else self._meeting_s
        return met_s > (silent.ranged_s if silent.is_awaited else silent.heard_s)

    def _hear_from_newcomer(self, watch: _Watch) -> None:
        """The stake lives. But a new link to it may span the gap that tore the old ones, and show nothing of that."""
        watch.is_alive = True
        if watch.address & _TAG in self._lost:
            self._raise("cut", watch.address)
            self._withdraw("lost", watch.address & _TAG)

    def _hear_of(self, tag: int, watch: _Watch | None) -> None:
        """Another stake hears it. That excuses only a link that was being asked about, and not for good."""
        self._unsay(tag, HEARD)
        if ward := self._wards.get(tag):
            ward.heard_s, ward.is_wanted = self._now_s, False
        if watch:
            watch.is_wanted = False
            if watch.case:
                if watch.case.asked > 1:  # those who heard the question may not hear the answer
                    self._say(tag, HEARD)
                self._excuse(watch)
        self._found(tag)

    def _take_witness(self, sender: int, tag: int, word: int, watch: _Watch | None) -> None:
        now_s, is_sure = self._now_s, word < ASKS
        self._due_s = now_s
        if word == HEARSAY and tag not in self._rumours and self._spreads_hearsay():
            self._untold.add(tag)
        if (is_sure or word == HEARSAY) and (tag in self._rumours or len(self._rumours) < MOST_RUMOURS):
            self._renew(self._rumours.setdefault(tag, _Spell()))
        if word == HEARSAY:
            return
        if is_sure and word > MOST_LOST:
            self._renew(self._storm)
        is_new = is_sure and tag in self._rumours and now_s - self._rumours[tag].first_s < ANSWERING * self._beat_s
        if (word == JUST_MISSED or is_new) and len(self._silent_links) < MOST_RUMOURS:
            self._silent_links[sender, tag] = now_s
        if tag in self._lost:
            if word != LOST:
                self._say(tag, LOST)
        elif watch and not watch.case and word != LOST:
            if self._chance(watch) <= ALSO_SUSPECT:
                self._suspect(watch)
            else:
                watch.is_wanted = True
                self._say(tag, CALLS)
        if watch and watch.case:
            if word == LOST and watch.case.told:
                self._lose(watch, watch.case)
            elif is_sure:
                watch.case.witnesses[sender] = word
        elif is_sure and tag in self._rumours:
            self._untold.add(tag)

    def _spreads_hearsay(self) -> bool:
        """Those who miss several stakes pass names along the rim, until there are enough to show a storm."""
        return len(self._rumours) <= MOST_LOST and sum(each.case is not None for each in self._watches.values()) > 1

    def _silent_s(self, watch: _Watch) -> float:
        """Only time in which this stake could have heard it."""
        unheard_s = self._unheard_s(watch)
        is_answered = watch.answered_s > watch.heard_s and not self._is_hung(watch)
        return min(unheard_s, self._now_s - watch.answered_s) if is_answered else unheard_s

    def _unheard_s(self, watch: _Watch) -> float:
        return self._now_s - max(watch.heard_s, self._hearing_s) - watch.paused_s

    def _is_hung(self, watch: _Watch) -> bool:
        """Whether its computer must have stopped, if its radio still answers."""
        beats = max(self._heartbeats.to_miss(watch.sender, HUNG), ABSENT)
        beats *= math.ceil(WARD_BEATS) if watch.address & _TAG in self._wards else 1
        return self._unheard_s(watch) >= self._heartbeats.overdue_s(beats)

    def _chance(self, watch: _Watch) -> float:
        return self._heartbeats.chance(watch.sender, self._silent_s(watch), watch.case.unanswered if watch.case else 0)

    def _is_sudden(self, watch: _Watch) -> bool:
        return not (watch.is_awaited or watch.is_long_gone or watch.excuses)

    def _may_suspect(self, watch: _Watch) -> bool:
        is_known = watch.case or watch.address & _TAG in self._lost or self._now_s < watch.excused_s
        return bool(watch.flat_m) and not is_known

    def _suspect(self, watch: _Watch) -> None:
        if self._may_suspect(watch):
            model, due_s = self._model, watch.heard_s + self._beat_s
            drift_m = 2 * model.bound_m_per_s * (due_s - watch.ranged_s) + 3 * model.link_sigma_m
            watch.case = _Case(self._now_s, self._is_sudden(watch), watch.flat_m + drift_m > model.range_m)

    def _review(self) -> None:
        now_s, beat_s = self._now_s, self._beat_s
        if now_s - self._listed_s >= FRESH * beat_s:
            self._list_peers()
        self._rumours = {tag: each for tag, each in self._rumours.items() if now_s - each.last_s < TOGETHER * beat_s}
        self._silent_links = {link: t_s for link, t_s in self._silent_links.items() if now_s - t_s < beat_s}
        self._due_s = self._listed_s + beat_s
        self._open_cases()
        if cases := [(watch, watch.case) for watch in self._watches.values() if watch.case]:
            (self._judge_alone if self._neighbours.listens else self._judge)(cases)
        else:
            self._untold.clear()

    def _list_peers(self) -> None:
        neighbours, watches = self._neighbours, self._watches
        self._listed_s = self._now_s
        for address, peer in neighbours.peers.items():
            if (watch := watches.get(address & _TAG)) is None:
                watch = watches[address & _TAG] = _Watch(address, peer.heard_s, met_s=self._meeting_s)
            if peer.link:
                watch.links = int(neighbours.table[peer.slot, FLAGS]) // LINKS
                watch.flat_m, watch.ranged_s = peer.flat_m, peer.link.t_s
        if self._logged and neighbours.round * self._model.round_s > DEAF * self._beat_s:
            self._await_the_logged()
        self._review_wards()
        for tag, watch in list(watches.items()):
            is_awaited = watch.is_awaited and not watch.excuses
            if not (watch.address in neighbours.peers or watch.case or is_awaited or tag in self._cut):
                del watches[tag]
        ranged = [each for each in watches.values() if each.flat_m]
        if (addresses := {each.address for each in ranged}) != self._saved:
            rows = _WATCHED.holding((w.address, w.heard_s, w.links, w.flat_m, w.ranged_s) for w in ranged)
            if store(self._disk, rows, _MET.holding((w.address, w.met_s) for w in ranged if w.met_s > -math.inf)):
                self._saved = addresses

    def _await_the_logged(self) -> None:
        """In a crowd, only those that would be peers if they were heard. Others that have ranged it are its wards."""
        neighbours, model = self._neighbours, self._model
        born_s = self._now_s - neighbours.round * model.round_s
        for address, reading in self._logged.items():
            if address not in neighbours.peers and reading.range_m < IN_EARSHOT * model.range_m:
                watch = _Watch(address, born_s, len(neighbours.peers), reading.range_m, reading.t_s, True)
                if not neighbours.crowded or neighbours.outranks(address):
                    self._watches.setdefault(address & _TAG, watch)
                elif reading.a == address or model.replayed:  # a log's row does not say which end asked
                    watch.heard_s = max(born_s, reading.last_s)
                    self._wards.setdefault(address & _TAG, watch)
        self._logged = {}

    def _review_wards(self) -> None:
        """Only a crowd's backbone is listened to, so only it can ask."""
        if not self._neighbours.crowded or self._neighbours.listens:
            self._wards = {}
        room = MOST_WARD_CASES - sum(tag in self._watches and tag not in self._cut for tag in self._wards)
        for tag, ward in self._wards.items():
            lot = (tag ^ self._neighbours.address) % 16 / 16
            if room > 0 and self._silent_s(ward) > (WARD_BEATS + WARD_SPREAD * lot) * self._beat_s:
                room -= self._miss_ward(tag) is not None

    def _hear_of_ward(self, tag: int) -> _Watch | None:
        """Another stake asks after it. This one joins in if it is overdue, and otherwise only passes the call on."""
        if not (ward := self._wards.get(tag)):
            return None
        if not ward.is_wanted:
            ward.is_wanted = True
            self._say(tag, CALLS)
        return self._miss_ward(tag) if self._silent_s(ward) > WARD_BEATS * self._beat_s else None

    def _miss_ward(self, tag: int) -> _Watch | None:
        """From now on it is asked about like a peer. If others hear it, it is left alone for as long again."""
        if tag in self._watches or tag in self._lost:
            return None
        watch = self._watches[tag] = replace(self._wards[tag], sender=Sender(), failures=0)
        self._wards[tag].heard_s = self._now_s
        return watch

    def _open_cases(self) -> None:
        """A gap silences several of a dozen links. One alone is given another heartbeat, which saves most questions."""
        heartbeats, links, overdue = self._heartbeats, self._count_silent_links(), {}
        is_one_enough = links or self._neighbours.sparse
        self._wake_s = self._now_s if links >= FEWEST_LINKS / 2 else math.inf
        self.quiet.clear()
        for watch in filter(self._may_suspect, self._watches.values()):
            if (silent_s := self._silent_s(watch)) <= self._beat_s:
                continue
            missed, is_sudden = heartbeats.missed(silent_s), self._is_sudden(watch)
            if is_sudden and links >= FEWEST_LINKS / 2 and self._chance(watch) <= ALSO_SUSPECT:
                self._suspect(watch)
            elif missed >= (OVERDUE if is_sudden else ABSENT) and self._chance(watch) <= SUSPECT:
                overdue[watch.address & _TAG] = missed
            self._due_s = min(self._due_s, self._now_s + heartbeats.overdue_s(max(missed + 1, OVERDUE)) - silent_s)
            if is_sudden:
                enough, since_s = heartbeats.to_miss(watch.sender, SUSPECT), self._now_s - silent_s
                paired_s, alone_s = (heartbeats.overdue_s(max(enough, least)) for least in (OVERDUE, OVERDUE + 1))
                self.quiet[watch.address] = since_s + paired_s, since_s + (paired_s if is_one_enough else alone_s)
        for tag, missed in overdue.items():
            if missed > OVERDUE or len(overdue) > 1 or is_one_enough:
                self._suspect(self._watches[tag])

    def _count_silent_links(self) -> int:
        """Its own and its neighbours', that have just fallen silent and left a question unanswered."""
        own = sum(bool(each.case and each.case.asked > 1) and self._is_asking(each) for each in self._watches.values())
        return own + len(self._silent_links)

    def _is_asking(self, watch: _Watch) -> bool:
        """Whether it has just fallen silent."""
        if not (case := watch.case):
            return False
        return case.is_sudden and self._now_s - case.first_s < ANSWERING * self._beat_s

    def _judge(self, cases: list[tuple[_Watch, _Case]]) -> None:
        now_s, beat_s = self._now_s, self._beat_s
        firsts_s = {tag: each.first_s for tag, each in self._rumours.items() if self._lasts(each)}
        self._untold &= firsts_s.keys() - {watch.address & _TAG for watch, _ in cases}
        while self._untold and (len(cases) > 1 or cases[0][1].witnesses):
            self._say(self._untold.pop(), HEARSAY)
        firsts_s |= {watch.address & _TAG: case.first_s for watch, case in cases if case.asked > 1}
        is_jammed = self._neighbours.crowded and self._model.sheet.radio.collisions
        failed = sum(case.is_sudden and watch.failures >= FIRST_PINGS for watch, case in cases)
        has_company = self._count_silent_links() >= (FEWEST_IN_A_JAM if is_jammed else FEWEST_LINKS)
        for watch, case in cases:
            if self._lacks_pings(watch, FIRST_PINGS) and failed < FEWEST_LINKS - 1:
                self._due_s, self._wake_s = now_s, min(self._wake_s, case.first_s + RANGING * beat_s)
                continue
            if not case.asked and watch.failures:  # they count as its first questions
                case.asked = case.unanswered = min(watch.failures // FIRST_PINGS, 2)
            is_heard = self.has_pulsed(watch.address & _TAG, max(case.first_s, now_s - FRESH * beat_s))
            chance = self._chance(watch) if case.unanswered > 2 and not is_heard else 1.0
            is_torn = has_company and self._is_asking(watch) and chance <= ALSO_SURE
            is_sure = case.told or is_torn or (chance <= SURE and now_s - case.first_s >= ANSWERING * beat_s)
            missing = sum(self._is_together(case, first_s) for first_s in firsts_s.values()) if is_sure else 0
            if is_torn or (is_sure and (case.witnesses or missing > FEW_LOST)):
                self._raise("cut", watch.address)
            self._ask(watch, case, missing)
            if now_s - case.told_s < SETTLING * beat_s or self._is_in_storm(watch, case, missing):
                continue
            is_overdue = self._silent_s(watch) >= (ABSENT + SETTLING) * beat_s and not watch.is_alive
            if is_overdue and self._is_proven(watch, case):
                self._lose(watch, case)
            elif case.may_have_left and not self._is_together(case, now_s):  # or it would witness each later leaving
                self._withdraw("cut", watch.address & _TAG)
                watch.case, watch.excused_s, watch.excuses = None, math.inf, 1

    def _judge_alone(self, cases: list[tuple[_Watch, _Case]]) -> None:
        """Few heed a crowd's listener, so none would tell it that a link is only out. It counts its own that fail."""
        now_s, links = self._now_s, sum(bool(each.flat_m) for each in self._watches.values())
        failed = [watch for watch, case in cases if case.is_sudden and watch.failures >= SURE_PINGS]
        for watch in failed if len(failed) >= min(max(links / 2, FEWEST_LINKS - 1), FEWEST_IN_A_JAM) else ():
            self._raise("cut", watch.address)
        for watch, case in cases:
            if watch.address & _TAG in self._cut:
                continue
            self._due_s = now_s
            if now_s - case.first_s >= ABSENT * self._beat_s:
                self._excuse(watch)

    def _excuse(self, watch: _Watch) -> None:
        watch.case, watch.excused_s = None, self._now_s + EXCUSED * self._beat_s * 2**watch.excuses
        watch.excuses += 1

    def _ask(self, watch: _Watch, case: _Case, missing: int) -> None:
        """`missing` is 0 until the stake is sure of this one."""
        now_s, round_s = self._now_s, self._model.round_s
        gap_s = min(ASKING * 2 ** min(max(case.asked - QUICK_QUESTIONS + 1, 0), 9), ABSENT) * self._beat_s
        is_news = _grade(missing) != _grade(case.told)
        if is_news or now_s >= case.asked_s + gap_s - round_s / 2:
            word = ASKS if not case.asked else JUST_MISSED if self._is_asking(watch) else ASKS_AGAIN
            self._say(watch.address & _TAG, min(missing, ASKS - 1) or word)
            case.asked_s, case.asked, case.told = now_s, case.asked + 1, missing
            case.told_s = now_s if is_news else case.told_s
        is_young = now_s - case.first_s < ANSWERING * self._beat_s
        self._due_s = min(self._due_s, now_s if is_young else now_s + FRESH * self._beat_s)
        if self._is_together(case, now_s):
            self._wake_s = min(self._wake_s, now_s if is_young else now_s + FRESH * self._beat_s)

    def _renew(self, spell: _Spell) -> None:
        if self._now_s - spell.last_s > TOGETHER * self._beat_s:
            spell.first_s = self._now_s
        spell.last_s = self._now_s

    def _lasts(self, spell: _Spell) -> bool:
        return self._now_s - spell.last_s < REMEMBERING * self._beat_s

    def _is_together(self, case: _Case, first_s: float) -> bool:
        """What went missing long before does not explain a stake's loss."""
        return abs(case.first_s - first_s) < TOGETHER * self._beat_s

    def _is_in_storm(self, watch: _Watch, case: _Case, missing: int) -> bool:
        missing = max([missing, *case.witnesses.values()])
        is_beside = self._lasts(self._storm) and self._is_together(case, self._storm.first_s)
        is_inside = len(case.witnesses) + 1 < CARRY_ON * watch.links and not self._is_joined(watch)
        return missing > MOST_LOST or (missing > FEW_LOST and (is_beside or is_inside))

    def _is_joined(self, watch: _Watch) -> bool:
        """Whether most anchors were heard of after a silence began. From a pocket, a storm looks like a few losses."""
        held, begun = self._beacons.held.values(), (watch.heard_s + self._beat_s) / self._model.round_s
        return 2 * sum(each.stamp > begun for each in held) > len(held)

    def _is_proven(self, watch: _Watch, case: _Case) -> bool:
        """Each other witness, and each other missing stake, is one more dead link. Outages that last long are rare."""
        if watch.is_awaited and self._is_among_strangers and not case.witnesses:  # it may be this stake that has left
            return False
        radio = self._model.sheet.radio
        outage_s = max(radio.outage_mean_s * (radio.outage_share > 0), ABSENT * self._beat_s)
        lasts = 1.0 if case.may_have_left else math.exp((watch.heard_s - self._now_s) / outage_s)
        others = case.told - 1 if case.is_sudden and self._is_joined(watch) else 0
        return lasts * max(radio.outage_share, LEAST_DEAD_SHARE) ** (len(case.witnesses) + others) <= CHANCE

    def _say(self, tag: int, word: int) -> None:
        self._said[tag], self._has_news = (word, self._now_s), True
        self._outbox.post(wire.MISSING, tag, RECORD.pack(tag, word), eager=1)
        if word != HEARD:  # whoever waits for that is awake
            self._outbox.address(wire.MISSING, tag, self._watches[tag].address if word == ASKS else None)

    def _unsay(self, tag: int, word: int | None = None) -> None:
        if tag in self._said and word in (None, self._said[tag][0]):
            del self._said[tag]
            self._outbox.withdraw(wire.MISSING, tag)

    def _found(self, tag: int) -> None:
        if watch := self._watches.get(tag):
            watch.case = None
        if tag in self._said and self._said[tag][0] != HEARD:
            self._unsay(tag)
        self._rumours.pop(tag, None)
        self._silent_links = {link: t_s for link, t_s in self._silent_links.items() if link[1] != tag}
        for kind in _KINDS:
            self._withdraw(kind, tag)

    def _lose(self, watch: _Watch, case: _Case) -> None:
        """Several that vanish together may also stand beyond a short gap, so their links stay cut."""
        watch.case = None
        self._raise("lost", watch.address)
        if case.told <= 1:
            self._withdraw("cut", watch.address & _TAG)
        self._say(watch.address & _TAG, LOST)

    def _raise(self, kind: str, address: int) -> None:
        if address & _TAG not in self._named[kind]:
            self._named[kind][address & _TAG] = address
            self._alarms.set(address, kind, True)
            self._save(kind)

    def _withdraw(self, kind: str, tag: int) -> None:
        if address := self._named[kind].pop(tag, None):
            self._alarms.set(address, kind, False)
            self._save(kind)

    def _save(self, kind: str) -> None:
        self._has_news = True
        _KINDS[kind].store(self._disk, zip(self._named[kind].values()))
