"""Whether a stake still stands where its stored ranges say. It may have been replanted, or have toppled.

After a restart a stored link carries no position until a fresh result has checked it. At any time, results that no
ice could have caused are put to a vote of the links. A neighbour's move breaks a few of them, and a broken radio all
by or to the same length. If it is this stake that has moved, it begins a new life without its old ranges.

Only its own links and fixes can restart a stake. What peers say can do no more than close its ground.
"""

import math
from collections.abc import Iterator
from statistics import median
from typing import NamedTuple

from icestake.stake.bootstrap.local_frame import LocalFrame
from icestake.stake.bp.choice import Choice
from icestake.stake.bp.mode import NOW
from icestake.stake.core.gaussian import Gaussian
from icestake.stake.integrity.move_alarm import MoveAlarm
from icestake.stake.integrity.move_notice import NEWS, WARNING_HOPS, MoveNotice, hops_in
from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, Estimate, Reading
from icestake.stake.radio.link import WILD_SIGMAS, LinkRange, noise_m
from icestake.stake.radio.neighbours import ABSENT_ROUNDS, CHECKED, MODES, RANGE, WIDTH, Neighbours, Peer, tag_of
from icestake.stake.radio.outbox import Outbox

FOOTHOLDS = 3  # checked links that it takes to fix a place, and broken ones to show a move
COMPANIONS = 2  # sound links that show a moved stake to be one of a group
RIM_SIGNS, RIM_ROUNDS = 2, 6  # lost links beside a broken one mark a rim, if its peer owns to nothing in this time
SEEKING_ROUNDS = 12  # a peer that owns to a move may be wrong, and has this long to show a new place
WARY_ROUNDS = 60  # after a restart, old readings may come back from the neighbours' disks for this long
SILENT_ROUNDS, OPEN_ROUNDS = 12, 25  # a peer that has missed a heartbeat is silent. A vote lapses after this long
OVERDUE = 0.4  # of the time that makes a peer absent: no heartbeat is this late
FRESH_ROUNDS = 4  # another stake's reading arrives within this time, unless it is an old one coming back
MENDED = 0.25  # of an old range's misfit in the mesh: a new one with less is no sign of a move
TREND_DEVIATIONS = 3  # of a trend that has been carried for days. Results that agree with it do not sharpen it
DEVIATIONS = 4  # of each end's belief, by which a place may be off
SLIGHT = 2.2  # times the change that breaks a link, or about a usual semi-axis: regions hold so much
LEAP_ROUNDS = 60  # a fix that leapt so lately, beside a group that was moved, shows that the stake went with it
STRANGER_MISS = 0.12  # of the radio's range: few NLOS paths put a new peer this far from where it says it is


class Move(NamedTuple):
    t_s: float  # when it first showed
    hops: int  # how far to warn, if several of its links hold: those peers may have been moved too
    alarm: MoveAlarm  # which knows where it had been


class _Meeting(NamedTuple):
    home: complex  # where the mesh had this stake then
    width_m: float
    was_placed: bool = False  # the two had a link, and the peer's former life had a place


class DisplacementMonitor:
    def __init__(
        self,
        neighbours: Neighbours,
        frame: LocalFrame,
        choice: Choice,
        outbox: Outbox,
        model: Model,
        restarted_s: float | None,
        last: Move | None,
        alarm: MoveAlarm,
    ) -> None:
        """`last` is the move that ended an earlier life."""
        self._neighbours, self._frame, self._choice, self._model = neighbours, frame, choice, model
        self._restarted_s = restarted_s  # None while all stored links are trusted
        self._last, self.alarm = last, alarm
        self._news = MoveNotice(outbox, last.hops if last else None)
        frame.doubt_silence(bool(last and last.hops))
        if last:
            frame.note_move()
        self._sound: set[Peer] = set()  # links that results have shown to hold, in the open vote
        self._excused: set[Peer] = set()  # broken links that fit the peer's new place
        self._returned: set[Peer] = set()  # and those that are back where they were before a jump
        self._excess_m = 0.0  # that its patch showed in all ranges, when the first link broke
        self._is_stranded = False  # most of its links have ended, and the rest have yet to show that it stayed
        self.to_range: list[Peer] = []  # silent ones, before all the links are checked for their sake
        self._silent = 0  # peers, as of the last review
        self._unchecked = False  # there are signs of a move that the links have not been checked for
        self._checked: set[Peer] = set()
        self._withheld: list[Peer] = []
        self._broken_m: dict[Peer, tuple[float, float]] = {}  # the open vote: these links' new ranges, and the change
        self._strangers: dict[Peer, _Meeting] = {}  # peers that have yet to say where they are
        self._acquaintances: set[Peer] = set()  # those with a say in it
        self._misplaced: set[Peer] = set()  # new peers whose beliefs are not heard until they begin a new life
        self._met: dict[Peer, bool] = {}  # the open vote's strangers, settled or not, and whether each link is new
        self._group_s = self._warned_s = -math.inf  # when it last heard that a group was moved, and last warned
        self._opened_s, self._opened, self._broke, self._doubted = 0.0, 0, 0, math.inf
        self._former_m: dict[Peer, float] = {}  # these links' ranges before they all jumped alike ...
        self._jumped_s, self._jumped_m = -math.inf, 0.0  # ... at this time, and by so much
        self._unmet_m: dict[int, float] = {}  # an earlier life's former ranges, by address, until their peers are met
        self._seat: complex | None = None  # where the mesh had this stake when the vote opened
        self._home: _Meeting | None = None  # the last place that its links held
        self._refuted_s = math.inf  # since when every live link has contradicted its place
        self._era = choice.era  # of the mesh that the meetings are in
        self._noise_m = WILD_SIGMAS * noise_m(model)

    @property
    def _is_open(self) -> bool:
        return bool(self._broken_m or self._strangers or self._misplaced)

    @property
    def is_in_doubt(self) -> bool:
        neighbours = self._neighbours
        since_s = neighbours.heard_s - OPEN_ROUNDS * self._model.round_s
        if neighbours.severed_s > since_s and any(peer.severed_s > since_s for peer in neighbours.peers.values()):
            return True
        is_unsure = self._is_open or self._is_stranded or self._refuted_s < math.inf
        return is_unsure or bool(self._withheld) or self._frame.is_wary

    @property
    def is_suspect(self) -> bool:
        """Whether a peer says that this stake may have been moved with it, or its own links give a first doubt."""
        return self._news.is_warned or self._is_stranded

    @property
    def stepped(self) -> tuple[float, int]:
        """The largest step of its links, and how many have surely stepped while others hold, as on a gap's bank.

        Steps that the vote has put down to a radio are none, though a link that was first ranged after them holds.
        """
        broken = {} if self._jumped_s == self._opened_s else self._broken_m
        stepped = broken.keys() - self._excused - self._returned - self._strangers.keys()
        count = sum(map(self._has_taken_break, stepped)) if stepped and self._sound - broken.keys() else 0
        return max(abs(change_m) for _, change_m in broken.values()) if count else 0.0, count

    def take(self, now_s: float, results: list[tuple[Peer, float]]) -> None:
        """Call it before the results have changed the links."""
        for peer, range_m in results:
            if link := peer.link:
                self._compare(peer, link, range_m, now_s)
            else:
                self.meet(peer, now_s)

    def meet(self, peer: Peer, now_s: float) -> None:
        """A peer is new, or has begun a new life. Call it before its old belief is forgotten."""
        self._misplaced.discard(peer)
        if not peer.link and peer.met > SILENT_ROUNDS and self._is_deserted():
            self._unchecked = True  # new links' results would put off the watch on the old
        self._note_home()
        if self._home and peer not in self._strangers and (self._choice.held or self._is_deserted()):
            self._open_vote(now_s)
            was_placed = bool(self._neighbours.table[peer.slot, MODES] == 1 and peer.link)
            self._strangers[peer] = self._home._replace(was_placed=was_placed)
            self._met.setdefault(peer, peer.link is None)

    def _note_home(self) -> None:
        if (place := self._mesh_place) is not None:
            self._home = _Meeting(place, self._choice.modes[0].width_m)

    def _is_deserted(self) -> bool:
        """Whether too few of its links are live to hold a place. The last one that they held is then on trial."""
        return sum(peer.link is not None for peer in self._live_peers()) < FOOTHOLDS

    def _live_peers(self) -> Iterator[Peer]:
        since_s = self._neighbours.heard_s - OVERDUE * self._neighbours.absent_s
        return (peer for peer in self._neighbours.peers.values() if peer.heard_s > since_s and not peer.is_severed)

    def hear(self, now_s: float, readings: list[Reading]) -> None:
        """The same for the results that the other ends have just had."""
        peers, since_s = self._neighbours.peers, now_s - FRESH_ROUNDS * self._model.round_s

        def is_news(reading: Reading, link: LinkRange | None) -> bool:
            """A log's newest row may be older than any result, and a sleeper may get a link's first one late."""
            is_newest = self._model.replayed and reading.t_s > link.t_s if link else not self._model.replayed
            return reading.first_s >= (self._restarted_s or 0) and (is_newest or reading.first_s >= since_s)

        fresh = (each for each in readings if each.a in peers and is_news(each, peers[each.a].link))
        self.take(now_s, [(peers[each.a], each.range_m) for each in fresh])

    def hear_warning(self, peer: Peer, body: bytes) -> None:
        """Inside a group that was moved whole, no link breaks. Only its rim can tell the stakes there."""
        self._frame.doubt_silence(of_a_group := hops_in(body, NEWS) > 0)
        if of_a_group:
            self._group_s = self._neighbours.heard_s
        self._frame.note_move()
        known_s = self._neighbours.heard_s - OPEN_ROUNDS * self._model.round_s  # a newcomer speaks of another place
        is_old = peer.link is not None and peer.link.since_s < known_s and self._neighbours.round > OPEN_ROUNDS
        self._unchecked |= self._news.hear(body, is_old and peer not in self._broken_m)

    def note_adrift(self) -> None:
        """Beside a moved group, a stake that has lost the anchors may be deep inside it, where no warning goes."""
        if self._frame.is_wary:
            self._news.close()

    def review(self) -> bool:
        """Call it when the links are up to date, and before anything is derived from them.

        Returns whether they should all be checked. Most links across the rim of a move fall silent, and few break.
        """
        if self._restarted_s is not None:
            self._withhold_links(self._restarted_s)
        for address in self._unmet_m.keys() & self._neighbours.peers.keys():
            if (met := self._neighbours.peers[address]).link:
                self._former_m[met] = self._unmet_m.pop(address)
        if self._is_on_a_rim and self._warned_s < self._opened_s:
            self._warned_s = self._neighbours.heard_s
            self._news.warn()
        self._news.flood.review()
        self._note_home()
        table = self._neighbours.table
        outvoted = len(self._broken_m) < FOOTHOLDS <= len(self._acquaintances) - len(self._broken_m)
        blamed = self._broken_m.keys() - self._strangers.keys() if outvoted else ()  # a new life is heard once
        for peer in self._misplaced.union(blamed):
            table[peer.slot, MODES] = 0.0
        self._frame.shunned = {tag_of(peer.address) for peer in self._misplaced if self._met[peer]}
        neighbours = self._neighbours
        missed = [neighbours.missed_s(peer) / neighbours.absent_s for peer in neighbours.peers.values()]
        silent = sum(OVERDUE < share <= 1.0 for share in missed)
        self._is_stranded = silent >= FOOTHOLDS and self._has_lost_most_links()
        if self._model.sheet.power and self._model.sheet.radio.collisions:
            silent = self._try_the_silent(missed)
        is_due = self._unchecked or self._is_stranded or silent > max(self._silent, RIM_SIGNS - 1)
        self._silent, self._unchecked = silent, False
        return is_due

    def _try_the_silent(self, missed: list[float]) -> int:
        """Where a range takes a wake and frames are often lost. Returns how many have failed an exchange too."""
        neighbours = self._neighbours
        since_s = neighbours.heard_s - OVERDUE * neighbours.absent_s
        silent = [peer for peer, share in zip(neighbours.peers.values(), missed, strict=True) if OVERDUE < share <= 1.0]
        silent = [peer for peer in silent if peer.tries or neighbours.table[peer.slot, CHECKED] < since_s]
        self.to_range = [peer for peer in silent if not peer.tries] if len(silent) >= RIM_SIGNS else []
        return sum(peer.tries > 0 for peer in silent)

    @property
    def _is_on_a_rim(self) -> bool:
        """Whether a group near by was moved, and a link of its own has broken. One is too few for a vote."""
        if self._group_s < self._neighbours.heard_s - OPEN_ROUNDS * self._model.round_s or self._is_slight(0):
            return False
        return any(peer.link and not peer.link.disputed for peer in self._broken_m.keys() - self._excused)

    def _has_lost_most_links(self) -> bool:
        """And has not found all the others whole since. Any of those may be the one link that a move has broken."""
        neighbours = self._neighbours
        linked = [peer for peer in neighbours.present(neighbours.heard_s) if peer.link]
        lost = [peer for peer in linked if peer.tries > 1 and self._is_silent(peer)]
        left = [peer for peer in linked if not self._is_silent(peer)]
        if len(lost) < max(FOOTHOLDS, len(left) + 1):
            return False
        lost_s = median(peer.heard_s for peer in lost)
        return not left or any(neighbours.table[each.slot, CHECKED] < lost_s or each in self._broken_m for each in left)

    def is_refuted(self) -> bool:
        """Whether some live link contradicts the stake's place, and none bears it out. Call it after each step."""
        neighbours = self._neighbours
        places = [(complex(mode.rows[NOW][0]), mode.width_m) for mode in self._choice.modes]
        if not places and self._home and self._is_deserted():  # its roads to the anchors are still from there
            places = [self._home[:2]]
        is_refuted = bool(places) and self._refuted_s < math.inf  # silence clears nothing
        deviations = 0 if is_refuted else DEVIATIONS  # nor does the vagueness that the misfit gives both ends
        for peer in self._live_peers() if places else ():
            row = neighbours.table[peer.slot]
            if row[RANGE] and (row[MODES] or peer in self._misplaced) and (deviations or row[MODES] <= 1):
                misfits = (self._misfits(peer, place, width_m, deviations) for place, width_m in places)
                if not (is_refuted := bool(row[MODES] <= 1) and all(misfits)):
                    break
        self._refuted_s = min(self._refuted_s, neighbours.heard_s) if is_refuted else math.inf
        return is_refuted

    def _misfits(self, peer: Peer, home: complex, width_m: float, deviations: float = DEVIATIONS) -> bool:
        """Whether a link is too long or too short, by far, to join such a place to the peer's."""
        row, place = self._neighbours.table[peer.slot], self._neighbours.clouds[peer.slot, 0, 0]
        allowed_m = STRANGER_MISS * self._model.range_m + deviations * (row[WIDTH] + width_m)
        return bool(abs(row[RANGE] - abs(place - home)) > allowed_m)

    def _is_silent(self, peer: Peer) -> bool:
        """Where the budget pays for few heartbeats, a short silence counts only if rangings fail too.

        A peer that still answers rangings is only short of bytes.
        """
        neighbours = self._neighbours
        round_s = self._model.round_s if peer.tries > 1 else neighbours.absent_s / ABSENT_ROUNDS
        checked_s = neighbours.table.item(peer.slot, CHECKED)
        if checked_s > peer.heard_s and not peer.tries:
            return False
        silent_s = min(neighbours.missed_s(peer), neighbours.heard_s - checked_s)
        return (peer.is_severed and peer.tries > 1) or silent_s > SILENT_ROUNDS * round_s

    def _break(self, peer: Peer, range_m: float, change_m: float) -> None:
        """The first change stands, for a radio's fault may end in a vote."""
        if self._restarted_s is not None:  # it may have been replanted while it was off
            self._frame.note_move()
        if peer not in self._broken_m:
            self._broken_m[peer], self._broke, self._unchecked = (range_m, change_m), self._neighbours.round, True

    def move(self, leapt_s: float) -> Move | None:
        """Whether the stake has been moved. Call it at the start of a wake, with the time at which its fixes leapt."""
        since_s = self._neighbours.heard_s - LEAP_ROUNDS * self._model.round_s
        if min(leapt_s, self._group_s) > since_s:
            self._open_vote(self._neighbours.heard_s)
            self._opened_s = min(self._opened_s, leapt_s + self._model.sheet.gps.interval_s)
            return self._verdict(WARNING_HOPS)
        if self._era != self._choice.era:
            self._era, self._strangers, self._misplaced, self._seat = self._choice.era, {}, set(), None
            self._home = None
        if self._neighbours.heard_s > self._refuted_s + OPEN_ROUNDS * self._model.round_s:  # no vote has settled it
            if self._is_deserted():
                self._open_vote(self._neighbours.heard_s)
                return self._verdict(0)
            self._choice.clear()  # its links hold, so only its place need go
            self._refuted_s = math.inf
        if not self._is_open:
            return None
        self._review_voters()
        self._meet_strangers()
        if self._neighbours.round <= max(self._opened, self._broke) + OPEN_ROUNDS:
            return self._count_votes()
        self._broken_m, self._strangers, self._misplaced = {}, {}, set()
        return None

    @property
    def jumped_s(self) -> float:
        """When its ranges last jumped alike."""
        return self._jumped_s

    def former_ranges_m(self) -> dict[int, float]:
        """What they were before that, by the peer's address."""
        return {peer.address: range_m for peer, range_m in self._former_m.items()}

    def recall_jump(self, jumped_s: float, former_m: dict[int, float]) -> None:
        """Takes both back from an earlier life."""
        self._jumped_s, self._unmet_m = jumped_s, former_m

    def radio_jump_m(self, now_s: float) -> float:
        """How far its ranges still are from where they were before they jumped alike, for a day; else 0.

        At the edge of a mesh such ranges fit a place further in or out, and only their past shows the fault.
        """
        if now_s > self._jumped_s + DAY_S or not self._former_m:
            return 0.0
        jump_m = abs(median(peer.slant_m - range_m for peer, range_m in self._former_m.items()))
        return jump_m if jump_m > self._noise_m else 0.0

    def has_come_right(self, now_s: float) -> bool:
        """Whether every live link is back where it was before that jump."""
        if now_s > self._jumped_s + DAY_S:
            return False
        offs_m = [abs(peer.slant_m - range_m) for peer, range_m in self._former_m.items() if not self._is_silent(peer)]
        return max(offs_m, default=math.inf) < self._noise_m

    def compare_place(self, now_s: float, estimate: Estimate, fix: Gaussian | None) -> None:
        """Call it with each new estimate. While a vote is open, the mesh may be dragging the stake along."""
        choice = self._choice
        if self._frame.is_wary:
            self.alarm.suspect()
        is_held = choice.held and choice.confirmed and not (self._broken_m or self.is_suspect or self._withheld)
        self.alarm.update(now_s, estimate, choice.modes[0].world if is_held else None, fix)

    def _verdict(self, hops: int, is_sure: bool = False, least_m: float = 0.0) -> Move:
        """Unless it is sure, the stake may only be beside others that were moved."""
        self.alarm.take_vote(self._opened_s, is_sure, least_m)
        return Move(self._opened_s, hops, self.alarm)

    def _compare(self, peer: Peer, link: LinkRange, range_m: float, now_s: float) -> None:
        change_m = range_m - link.at(now_s)
        held_s = min(self._neighbours.table[peer.slot, CHECKED], link.at_s if link.disputed else math.inf)
        blur_m = TREND_DEVIATIONS * max(math.sqrt(max(link.variance_m2(now_s), 0.0)) - noise_m(self._model), 0.0)
        slack_m = min(blur_m, self._noise_m) + 2 * self._model.bound_m_per_s * (now_s - held_s)
        if abs(change_m) > self._noise_m + slack_m:
            if not self._is_mended(peer, range_m):
                self._open_vote(now_s)
                if not self._broken_m:
                    self._excess_m = self._frame.excess_m
                if peer not in self._broken_m and self._has_returned(peer, link, range_m, now_s):
                    self._returned.add(peer)
                self._break(peer, range_m, change_m)
        elif abs(change_m) < self._noise_m:
            if peer in self._broken_m and not self._has_taken_break(peer):  # it is back on its old trend
                self._misplaced.discard(peer)
                del self._broken_m[peer]
            if self._is_open and peer not in self._strangers:
                self._sound.add(peer)
            if self._restarted_s is not None:
                self._checked.add(peer)

    def _has_taken_break(self, peer: Peer) -> bool:
        """Whether a broken link's readings agree on a new range. Until its first is answered, it has the old one."""
        range_m, change_m = self._broken_m[peer]
        is_nearer = abs(peer.slant_m - range_m) < abs(peer.slant_m - range_m + change_m)
        return bool(peer.link and not peer.link.disputed and is_nearer)

    def _has_returned(self, peer: Peer, link: LinkRange, range_m: float, now_s: float) -> bool:
        """Whether a new range undoes the link's last jump, as when a radio's fault ends.

        The stored readings show a recent jump that no vote saw whole, and the patch a fault that was always there.
        """
        oldest, formers_m = peer.readings[0], [self._former_m.get(peer, math.inf), link.at(now_s) - self._excess_m]
        if link.since_s > now_s - DAY_S:
            formers_m.append(oldest.range_m + link.rate_m_per_s * (now_s - oldest.t_s))
        if now_s - DAY_S < self._jumped_s <= oldest.t_s:  # it was first ranged during the fault
            formers_m.append(link.at(now_s) - self._jumped_m)
        return min(abs(range_m - former_m) for former_m in formers_m) < 0.5 * abs(range_m - link.at(now_s))

    def _is_mended(self, peer: Peer, range_m: float) -> bool:
        """Whether a new range fits where both ends stood before any vote. Then it is the old one that was wrong."""
        seat, neighbours = self._seat if self._is_open else self._mesh_place, self._neighbours
        if seat is None or neighbours.table[peer.slot, MODES] != 1 or peer in self._broken_m:
            return False
        apart_m = abs(neighbours.clouds[peer.slot, 0, 0] - seat) + peer.slant_m - peer.flat_m
        return bool(abs(range_m - apart_m) < min(MENDED * abs(peer.slant_m - apart_m), 2 * self._noise_m))

    @property
    def _mesh_place(self) -> complex | None:
        return complex(self._choice.modes[0].rows[NOW][0]) if self._choice.held else None

    def _open_vote(self, now_s: float) -> None:
        if not self._is_open:
            self._opened_s, self._opened, self._doubted = now_s, self._neighbours.round, math.inf
            self._seat = self._mesh_place
            self._sound.clear()
            self._excused.clear()
            self._met.clear()
            self._returned.clear()
            self._acquaintances = {peer for peer in self._neighbours.present(now_s) if peer.link}

    def _review_voters(self) -> None:
        """Peers from before a lull join a vote that opened as it ended.

        A crowd swaps its peers. One that has lost its seat is no longer listened to, and its row is another's.
        """
        peers = self._neighbours.peers
        self._acquaintances.update(peer for peer in peers.values() if peer.awaited_s >= self._opened_s)
        voters = *self._acquaintances, *self._strangers, *self._misplaced
        for peer in [each for each in voters if peers.get(each.address) is not each]:
            self._strangers.pop(peer, None)
            self._misplaced.discard(peer)
            if not (peer in self._broken_m or self._is_silent(peer)):
                self._acquaintances.discard(peer)

    def _meet_strangers(self) -> None:
        """A peer whose new place fits the link excuses its breaking. One whose place misfits is not listened to."""
        neighbours, radio_m = self._neighbours, self._model.range_m
        for peer, (home, width_m, was_placed) in list(self._strangers.items()):
            row = neighbours.table[peer.slot]
            if row[MODES] == 1 and row[RANGE] and row[WIDTH] < STRANGER_MISS * radio_m:
                del self._strangers[peer]
                if not self._misfits(peer, home, width_m):
                    self._acquaintances.add(peer)
                    self._excused.add(peer)
                elif not was_placed:
                    self._misplaced.add(peer)
                    self._unchecked |= self._met[peer]

    def _count_votes(self) -> Move | None:
        """Broken links decide, or silence: of most old peers if a link is broken, or else of all of them.

        A new link that misfits counts as broken only in the place of an old one that is lost.
        """
        neighbours, broken = self._neighbours, self._broken_m
        silent = sum(map(self._is_silent, self._acquaintances - broken.keys()))
        holding = len(self._acquaintances) - silent - len(broken)
        changed = len(broken) + min(sum(self._met[peer] for peer in self._misplaced - broken.keys()), silent)
        if changed >= FOOTHOLDS or changed > max(holding, 1):
            if len(broken) == changed and self._blames_radio(holding):
                return None
        else:
            ripe = neighbours.round >= self._opened + FRESH_ROUNDS
            is_confirmed = any(peer.link and not peer.link.disputed for peer in broken)  # one result may be wild
            is_confirmed |= changed > len(broken)
            if not (ripe and silent >= FOOTHOLDS and (silent > 2 * holding if is_confirmed else not holding)):
                return self._at_rim()
        self._doubted = min(self._doubted, neighbours.round)
        if changed + silent > holding:
            old = max(neighbours.round - OPEN_ROUNDS, SILENT_ROUNDS)  # a new life may be of a moved stake
            accusers = [peer for peer in broken if peer.met <= old and peer not in self._met]
            is_sure = len(accusers) >= max(FOOTHOLDS, holding + silent + 1)  # silent ones may hold
            companions = holding if silent > len(broken) else len(self._sound - broken.keys())  # ranged yet or not
            hops = WARNING_HOPS * (companions >= COMPANIONS and not self._is_slight(silent))
            is_shown = len(accusers) > 1 or any(map(self._has_taken_break, accusers))
            least_m = median([abs(broken[peer][1]) for peer in accusers]) if is_shown else 0.0  # one may be wild
            return self._verdict(hops, is_sure, least_m)
        is_due = 3 * changed >= holding and neighbours.round >= self._doubted + FRESH_ROUNDS
        return self._verdict(WARNING_HOPS) if is_due and not self._is_slight(silent) else self._at_rim()

    def _is_slight(self, lost: int) -> bool:
        """Whether the links show no more than a narrow gap. Both its banks keep their ranges, and their places."""
        changes_m = [change_m for _, change_m in self._broken_m.values()]
        is_small = math.hypot(*changes_m) < SLIGHT * self._noise_m * math.sqrt(len(changes_m))
        return is_small and lost <= len(changes_m)

    def _blames_radio(self, holding: int) -> bool:
        """Whether the broken links show a radio's fault or its end. Notes the ranges before a fault."""
        broken, returned = self._broken_m, self._returned & self._broken_m.keys()
        ranges_m, changes_m = zip(*broken.values(), strict=True)
        is_stuck = 2 * max(map(ranges_m.count, ranges_m)) > len(ranges_m)  # two alike may be chance
        ways = {broken[peer][1] > 0 for peer in returned}  # a stake that is put back returns links from both sides
        if is_stuck or (2 * len(returned) > len(broken) and len(ways) == 1):
            return True
        # A fault that ends within the vote breaks its last links the other way.
        onsets_m = [-change_m if peer in returned else change_m for peer, (_, change_m) in broken.items()]
        if all(max(each) - min(each) >= self._noise_m for each in (changes_m, onsets_m)):
            return False
        is_seeking = self._last is not None and self._seat is None  # its ranges since the move have never placed it
        if len(broken) > max(holding, 2 * len(returned)) and not (is_seeking or self.radio_jump_m(self._opened_s)):
            self._former_m = {peer: now_m - by_m * (peer not in returned) for peer, (now_m, by_m) in broken.items()}
            self._jumped_s, self._jumped_m, self._unmet_m = self._opened_s, median(onsets_m), {}
        return True

    def _at_rim(self) -> Move | None:
        """One end of a broken link has moved. If the other end does not own to it, both must begin again."""
        neighbours, broken = self._neighbours, self._broken_m
        sure_m = STRANGER_MISS * self._model.range_m  # a peer that doubts its radio is wider
        lost = sum(self._is_silent(peer) and peer.tries > 1 for peer in self._acquaintances - broken.keys())
        if self._restarted_s is not None and neighbours.round > SILENT_ROUNDS:  # it may have moved while it was off
            lost += neighbours.unheard
        is_overdue = lost > RIM_SIGNS or neighbours.round >= self._broke + SEEKING_ROUNDS  # they may never find a place
        awaited = {} if is_overdue else self._strangers
        changes_m = [
            change_m
            for peer, (range_m, change_m) in broken.items()
            if abs(change_m) > 2 * self._noise_m and peer not in self._excused and peer not in awaited
            if peer.link and peer.link.results > 1 and abs(peer.slant_m - range_m) < self._noise_m
            if neighbours.table[peer.slot, WIDTH] < sure_m
        ]
        if not changes_m or neighbours.round < self._broke + RIM_ROUNDS or self._is_slight(lost):
            return None
        is_rim = lost >= RIM_SIGNS or max(changes_m) - min(changes_m) > 2 * self._noise_m  # radios err alike
        least_m = min(map(abs, changes_m)) * (len(changes_m) > 1)
        return self._verdict(WARNING_HOPS, least_m=least_m) if is_rim else None

    @property
    def _may_be_at_rim(self) -> bool:
        """Whether the links that hold may all be to stakes that were moved along. The vote on that takes a while."""
        return bool(self._broken_m.keys() - self._excused) and self._neighbours.round <= self._broke + RIM_ROUNDS

    def _withhold_links(self, restarted_s: float) -> None:
        """A link without a range in the table passes on no belief, baseline or pose.

        The patch still has it, unless its peer stays silent: either end may have been carried out of earshot.
        """

        def is_stale(peer: Peer, link: LinkRange) -> bool:
            is_read = link.since_s >= restarted_s or (link.t_s >= restarted_s and not link.disputed)
            return not is_read and peer not in self._checked

        neighbours = self._neighbours
        linked = [peer for peer in neighbours.peers.values() if peer.link]
        withheld = [peer for peer in linked if peer.link and is_stale(peer, peer.link)]
        self._frame.doubt_links(withheld)
        fresh = len(linked) - len(withheld)
        footed = fresh >= min(max(FOOTHOLDS, 2 * len(self._broken_m)), len(linked))
        footed &= not self._may_be_at_rim
        if not footed:
            withheld = linked
        elif neighbours.round > WARY_ROUNDS and fresh >= FOOTHOLDS:
            withheld, self._restarted_s = [], None
            self._checked.clear()
        for peer in linked:
            neighbours.table[peer.slot, RANGE] = 0.0 if peer in withheld else peer.flat_m
        if withheld != self._withheld:
            self._withheld = withheld
            self._frame.set_displacement(footed)
