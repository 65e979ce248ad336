"""Keeps a stake's local frame current: range lists in, its own list and patch out, and maps from its peers' frames."""

import struct
from collections.abc import Iterable
from functools import partial

import numpy as np

from icestake.stake.bootstrap.outpost import place_outpost
from icestake.stake.bootstrap.patch import (
    LINK_FIELDS,
    NOISE,
    Patch,
    align,
    build_patch,
    flat_band_m,
    is_narrow,
    moved_into,
    pack_patch,
    set_nominal,
    unpack_patch,
)
from icestake.stake.bootstrap.path_lengths import edgeness
from icestake.stake.bootstrap.silences import leaves_pairs_out
from icestake.stake.bootstrap.stretch import Stretch
from icestake.stake.core.gaussian import Gaussian
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import (
    MAX_PEERS,
    MODES,
    MUTUAL,
    NLOS,
    Neighbours,
    Peer,
    tag_of,
)
from icestake.stake.radio.outbox import Outbox
from icestake.stake.radio.range_list import RangeList, join_lists, long_tags, unpack_lists

FRAME_IDS = 64
MAX_LISTS = 40
THIN_LINKS, FULL_LINKS = 7.5, 9.0  # a stake, on average. A sheet between them gets neither slack nor credit
THIN_STRIP = 1.35  # on so few links, a strip this many times as wide as a narrow one bends as easily
SHEET_PEERS = 10
RELIST_M = 0.7  # a range that has moved this much is listed again at once
DOUBTED_M2, FINE_M = 1.0, 0.1  # or this much, beside a GPS stake that the patch places this loosely
SHIFTED_M, GONE_ROUNDS = 4.0, 12  # a peer whose other links jump this far, and that stays silent, was carried away
WARY_ROUNDS = 30  # after news of a moved group
CROWD_SWAPS = 4  # links that a list may gain or lose in a crowd without a new patch
SMALL_SWAPS, SMALL_M = 2, 2.0  # such changes in a peer's list mean little to a stake whose anchors are firm ...
PATIENT_ROUNDS = 120  # ... so they wait until its patch is this old, or up to thrice: a storm puts all patches in step
STEEP = 0.4  # a patch knows no heights, and would blame only those links of such steepness that err on the long side
FRESH_ROUNDS, LINKING_ROUNDS = 3, 8  # a first list waits for a new peer's range; and at most, where frames collide
LULL_WAKES, LINKING_WAKES = 5, 4  # a sprint waits at most so long for one more list or link, and for an answer
EXPIRY_ROUNDS = 40  # how often a stake looks for links that have left its list by age alone


def _blamed_by(peer: Peer) -> tuple[int, ...]:
    """The tags of the stakes whose links to a peer look NLOS in its patch."""
    listed = peer.patch[2 : 2 + 2 * peer.patch[1]] if peer.patch else b""
    return struct.unpack_from(f"<{len(listed) // 2}H", listed)


class LocalFrame:
    """The frame survives rebuilds of the patch, so what peers know of it stays true; `id` changes if it cannot."""

    def __init__(self, neighbours: Neighbours, outbox: Outbox, model: Model, first_id: int) -> None:
        self._neighbours, self._outbox, self._model = neighbours, outbox, model
        self._tag = tag_of(neighbours.address)
        self.id = first_id % FRAME_IDS
        self.patch: Patch | None = None
        self.built_s = 0.0
        self.narrow = False  # the patch is much longer than wide: the stakes here are in a strip, however dense
        self.bends = False  # it is narrow, or a thin strip of a row more
        self.band_m = 0.0  # see `flat_band_m`
        self.excess_m, self.nominal = 0.0, np.zeros(0)  # see `Built`
        self.stretch = Stretch(neighbours, outbox, model)
        self.footed = True  # the patch does not rest on stored links that have yet to be checked
        self._refooted = False
        self.gps_tags: set[int] = set()  # of the anchors
        self._between_two = False
        self.edge = 0.0  # see `edgeness`
        self.thin = True  # a sheet of so few links that NLOS paths often go unnoticed. A strip has its own slack
        self.full = False  # a sheet of so many that roads run side by side, and average out each other's errors
        self.links = np.zeros((MAX_PEERS, LINK_FIELDS), np.complex128)
        self.peer_ids = np.full(MAX_PEERS, -1)  # of the frames of the peers' newest patches
        neighbours.relist_m = RELIST_M
        self._listed: dict[int, float] = {}
        self._listed_s = 0.0
        self._own_list = neighbours.pack_list({})
        self._long_tags: set[int] = set()  # in the lists that the patch was built from
        self._relayed: dict[int, RangeList] = {}
        self._lists: dict[int, RangeList] = {}
        self._denied: dict[int, set[int]] = {}  # by a list's owner: the stakes that have since disowned their link
        self._nlos: list[int] = []
        self._complete = True  # a link that the lists lack does not exist
        self._outposts: dict[int, Gaussian | None] = {}
        self._stale = self._worn = self._patient = False  # a worn patch is stale, but can wait if the stake is patient
        self._shifted: dict[Peer, float] = {}  # such peers, and when they had last been heard
        self._gone: set[int] = set()
        self.shunned: set[int] = set()  # the tags of new peers whose links fit no place that the mesh has for both
        self._builds = self._next_build = self._next_relist = self._wary_until = self._mixed_until = 0
        self._unaligned: set[Peer] = set()
        self._most_links = self._link_round = self._list_round = 0  # and when a link last came, and a peer's list

    @property
    def aligned(self) -> int:
        """The peers whose frames map into this one."""
        return int(np.count_nonzero(self.links[:, NOISE]))

    def take_lists(self, peer: Peer, data: bytes) -> None:
        for body in unpack_lists(data):
            if body.owner != self._tag:
                self._take_list(peer, body)

    def _take_list(self, peer: Peer, body: RangeList) -> None:
        owner = body.owner
        if self._lists.get(owner) == body:
            return
        direct, sparse = owner == tag_of(peer.address), self._neighbours.sparse
        if (not direct and (not sparse or self._has_own_word(owner))) or owner in self._neighbours.unranged():
            return
        self._list_round = self._neighbours.round
        old, self._lists[owner] = self._lists.pop(owner, None), body
        if old:
            self._compare(old.ranges(), body.ranges())
        self._stale |= old is None or old.is_short != body.is_short
        self._note_denials(body)
        if len(self._lists) > MAX_LISTS:
            del self._lists[next(iter(self._lists))]
        if direct:
            has_room = len(body.tags) < MAX_PEERS - 2 and not body.is_sample
            self._neighbours.table[peer.slot, MUTUAL] = has_room or self._tag in body.tags

    def _note_denials(self, body: RangeList) -> None:
        """A link needs the word of both ends. One that a newer list disowns may be to where its owner once stood."""
        owner, tags = body.owner, body.tags
        denies = body.is_short and (self._neighbours.round > GONE_ROUNDS or self.is_wary)
        if owner in self._denied:
            self._denied[owner].intersection_update(tags)
        for other in (self._own_list, *self._lists.values()) if denies or self._denied else ():
            if denies and owner in other.tags and other.owner not in tags:
                self._stale |= owner not in self._denied.get(other.owner, ())
                self._denied.setdefault(other.owner, set()).add(owner)
            elif other.owner in self._denied:
                self._denied[other.owner].discard(owner)
        self._denied = {tag: by for tag, by in self._denied.items() if by and (tag in self._lists or tag == self._tag)}

    def _compare(self, before: dict[int, int], after: dict[int, int]) -> None:
        """A mere refresh of a list waits for the stake's own.

        In a crowd some peer is always swapping a link, and a patch has so many that it can wait for those too.
        """
        neighbours, swaps, is_clear = self._neighbours, len(before.keys() ^ after.keys()), all(after.values())
        moves = [abs(units - before[tag]) for tag, units in after.items() if tag in before]
        moved_m = max(moves, default=0) * self._model.range_unit_m
        spare = CROWD_SWAPS if neighbours.crowded and self.patch is not None and is_clear else 0
        if swaps > spare or moved_m > neighbours.relist_m:
            self._worn = True
            self._stale |= not self.gps_tags.isdisjoint(before.keys() - after.keys())  # or it would stay a source
            self._stale |= not (self._patient and is_clear and swaps <= SMALL_SWAPS and moved_m <= SMALL_M)
        if neighbours.round > GONE_ROUNDS:
            self._note_shifts(before, after)

    def _note_shifts(self, before: dict[int, int], after: dict[int, int]) -> None:
        most = SHIFTED_M / self._model.range_unit_m
        if any(abs(units - before[tag]) > most for tag, units in after.items() if units and before.get(tag)):
            self.note_move()
        if tags := {tag for tag, units in after.items() if abs(units - before.get(tag, 0)) > most}:
            self.doubt_links(peer for peer in self._neighbours.peers.values() if tag_of(peer.address) in tags)

    @property
    def is_wary(self) -> bool:
        """Whether a group of stakes near here has lately been moved."""
        return self._neighbours.round < self._wary_until

    @property
    def may_be_mixed(self) -> bool:
        """Whether the lists around here may hold both the old and the new links of a stake that was moved."""
        return self.is_wary or self._neighbours.round < self._mixed_until

    def note_move(self) -> None:
        """This stake or one near it seems to have been moved."""
        self._mixed_until = self._neighbours.round + WARY_ROUNDS

    def doubt_silence(self, of_a_group: bool) -> None:
        """A stake has been moved, so any peer that stays silent may be out of earshot for the same reason."""
        if of_a_group:
            self._wary_until = self._neighbours.round + WARY_ROUNDS
        self.doubt_links(self._neighbours.peers.values())

    def doubt_links(self, peers: Iterable[Peer]) -> None:
        """Any of these peers that stays silent leaves the range list."""
        self._shifted |= {peer: peer.heard_s for peer in peers}

    def _review_shifts(self, now_s: float) -> None:
        """The old range to a peer that was carried out of earshot would fold every patch that has it elsewhere."""
        peers, since_s = self._neighbours.peers, now_s - GONE_ROUNDS * self._model.round_s
        self._shifted = {
            peer: t_s for peer, t_s in self._shifted.items() if peer.heard_s == t_s and peer.address in peers
        }
        gone = {tag_of(peer.address) for peer, t_s in self._shifted.items() if t_s < since_s}
        gone |= self._neighbours.unranged() | self.shunned
        if gone != self._gone:
            self._gone, self._neighbours.links_changed = gone, True
            self._lists = {owner: body for owner, body in self._lists.items() if owner not in gone}
            self._unaligned.update(peer for peer in peers.values() if peer.patch)
            for peer in (peer for peer in peers.values() if tag_of(peer.address) in gone):
                self._neighbours.table[peer.slot, MODES] = 0.0

    def _has_own_word(self, owner: int) -> bool:
        return owner in self._listed and owner in self._lists

    def take_patch(self, peer: Peer, body: bytes) -> None:
        if len(body) > 1 and body != peer.patch:
            peer.patch, self.peer_ids[peer.slot] = body, body[0]
            self._unaligned.add(peer)
            self._mark_nlos(peer)

    def _mark_nlos(self, peer: Peer) -> None:
        """A link counts as NLOS at both ends if either end's patch says so."""
        is_blamed = self._tag in _blamed_by(peer) or tag_of(peer.address) in self._nlos
        self._neighbours.table[peer.slot, NLOS] = is_blamed and peer.steep < STEEP

    def blamed_links(self) -> set[frozenset[int]]:
        """The links that this stake or a peer takes for NLOS, each as the tags of its ends."""
        peers = self._neighbours.peers.values()
        theirs = {frozenset((tag_of(peer.address), tag)) for peer in peers for tag in _blamed_by(peer)}
        return theirs | {frozenset((self._tag, tag)) for tag in self._nlos}

    def patch_of(self, peer: Peer) -> Patch:
        return unpack_patch(peer.patch[2 + 2 * peer.patch[1] :], self._model)

    def forget(self, peer: Peer) -> None:
        self.links[peer.slot, NOISE] = 0.0
        self._unaligned.discard(peer)
        self.stretch.forget(peer)
        peer.patch, self.peer_ids[peer.slot] = b"", -1
        self._stop_relaying(tag_of(peer.address))

    def _stop_relaying(self, tag: int) -> None:
        if self._relayed.pop(tag, None):
            self._outbox.withdraw(wire.RANGES, tag)

    @property
    def allows_kinks(self) -> bool:
        """In a strip with only two anchors the resection does, and the patch must not count them again."""
        return self.narrow and self._between_two

    def set_between_two(self, is_between_two: bool) -> None:
        self._stale |= self.narrow and is_between_two != self._between_two
        self._between_two = is_between_two

    def set_displacement(self, footed: bool) -> None:
        """The links that may carry a position have changed."""
        self.footed, self._refooted = footed, True

    def update(self, now_s: float, refresh_s: float, has_gps: bool = False, is_firm: bool = False) -> bool:
        """`refresh_s` is how long the ice takes to bend a patch. Returns whether the frame or any map changed."""
        neighbours, rebuilt = self._neighbours, False
        overdue = now_s - self._listed_s >= refresh_s
        if self._shifted or self._gone or self.shunned or neighbours.unranged():
            self._review_shifts(now_s)
        self._outbox.is_linking = self._outbox.is_sprinting and any(
            peer.link is None and 0 < peer.asked > neighbours.round - LINKING_WAKES
            for peer in neighbours.peers.values()
        )
        self._outbox.is_linking |= self._outbox.is_welcoming
        neighbours.links_changed |= self._misstates_its_gaps()
        if overdue or neighbours.links_changed or neighbours.round >= self._next_relist:
            self._next_relist = neighbours.round + EXPIRY_ROUNDS
            self._relist(now_s, overdue)
        self._patient = is_firm and neighbours.relist_m == RELIST_M
        is_refresh = self._patient and not self._stale  # nothing but small changes, which have waited long enough
        patience_s = PATIENT_ROUNDS * (1 + (neighbours.address >> 12 & 15) / 8) * self._model.round_s
        if self._worn and (not self._patient or now_s > self.built_s + patience_s):
            self._stale = True
        if self._stale and neighbours.round >= self._next_build and self._ready():
            rebuilt = self._rebuild(now_s, is_refresh)
        if rebuilt:
            neighbours.relist_m = FINE_M if self._doubts_gps(has_gps) else RELIST_M
            self._unaligned.update(peer for peer in neighbours.peers.values() if peer.patch)
        refooted, self._refooted = self._refooted, False
        if not self._unaligned or self.patch is None:
            return rebuilt or refooted
        for peer in self._unaligned:
            if align(*(theirs := self.patch_of(peer)), *self.patch, self.links[peer.slot]):
                set_nominal(theirs.tags, theirs.variances, *self.patch, self.nominal, self.links[peer.slot])
            self.links[peer.slot, NOISE] *= tag_of(peer.address) not in self._gone
        self._unaligned.clear()
        return True

    def is_listed(self, owner: int, other: int) -> bool:
        """Whether the newest range list of one stake has a link to another."""
        return tag_of(owner) in self._lists and tag_of(other) in self._lists[tag_of(owner)].tags

    def tags_beside(self, addresses: Iterable[int]) -> set[int]:
        """The tags of these stakes, and of all in their range lists."""
        tags = set(map(tag_of, addresses))
        return tags.union(*[self._lists[tag].tags for tag in tags if tag in self._lists])

    def links_of(self, peer: Peer) -> int:
        """How many links the peer's list has, or 0 unless that is all its links."""
        listed = self._lists.get(tag_of(peer.address))
        return len(listed.tags) if listed and listed.is_short else 0

    def lists_anchor(self, tag: int) -> bool:
        """Whether the patch's lists have a link to the GPS stake with this tag, and not just to a twin of it."""
        return tag in self._long_tags

    def joined_lists(self) -> bytes:
        """The range lists that a patch would be built from now, this stake's first."""
        lists, denied = (self._own_list, *self._lists_in_use().values()), self._denied
        return join_lists([each.without(denied[each.owner]) if each.owner in denied else each for each in lists])

    def _lists_in_use(self) -> dict[int, RangeList]:
        """One at second hand is never refreshed once no peer has a link to its owner."""
        direct = {tag: self._lists[tag] for tag in self._listed if tag in self._lists}
        if not self._neighbours.sparse:
            return direct
        unranged = {tag_of(peer.address) for peer in self._neighbours.peers.values() if peer.link is None}
        near = (self._listed.keys() | unranged) - self._gone
        near.update(*[self._lists[tag].tags for tag in near if tag in self._lists])
        return {tag: body for tag, body in self._lists.items() if tag in near}

    def outpost(self, tag: int) -> Gaussian | None:
        """Where the range lists put a stake that the patch lacks."""
        if self.patch is None or tag in self.patch.tags:
            return None
        if tag not in self._outposts:
            self._outposts[tag] = place_outpost(tag, self.patch, self.joined_lists(), self._complete, self._model)
        return self._outposts[tag]

    def _relist(self, now_s: float, overdue: bool) -> None:
        neighbours, listed = self._neighbours, self._listed
        ranges = {tag: range_m for tag, range_m in neighbours.range_list(now_s).items() if tag not in self._gone}
        if len(ranges) > self._most_links:
            self._most_links, self._link_round = len(ranges), neighbours.round
        if self._awaits(neighbours.in_reach - len(ranges), self._link_round):
            return
        fewest = 1 if self._mixed_until else 2  # one link places nobody, but its list ends that of a former place
        if len(ranges) < fewest or (not listed and self._awaits_links()):
            return
        neighbours.links_changed = False
        most_m = neighbours.relist_m
        is_other = ranges.keys() != listed.keys() or self._misstates_its_gaps()
        if overdue or is_other or any(abs(ranges[t] - listed[t]) > most_m for t in ranges):
            self._listed, self._listed_s, self._stale = ranges, now_s, True
            self._own_list = neighbours.pack_list(ranges)
            self._note_denials(self._own_list)
            for tag in listed.keys() - ranges.keys():
                self._stop_relaying(tag)
            self._outbox.post(wire.RANGES, None, self._own_list.pack(), eager=2 if self.patch is None else 1)
            for peer in neighbours.peers.values():
                peer.listed_m = ranges.get(tag_of(peer.address), 0.0)

    def _awaits(self, missing: int, last_round: int) -> bool:
        """In a sprint, a list or a patch waits for all its parts, or for a lull, so that it is sent only once."""
        lull = self._neighbours.round - last_round
        return self._outbox.is_sprinting and missing > 0 and lull <= missing and lull < LULL_WAKES

    def _awaits_links(self) -> bool:
        """Each link that comes after the first list costs a new list, and new patches and baselines all around.

        Where frames collide, those would also jam the exchanges and readings that are still missing.
        """
        neighbours, peers = self._neighbours, self._neighbours.peers.values()
        if self._model.sheet.radio.collisions and neighbours.round < LINKING_ROUNDS:
            is_meeting = any(neighbours.round - peer.met < FRESH_ROUNDS - 1 for peer in peers)
            return is_meeting or any(peer.link is None and not peer.is_beyond for peer in peers)
        return 4 * sum(peer.link is None and neighbours.round - peer.met < FRESH_ROUNDS for peer in peers) > len(peers)

    def _misstates_its_gaps(self) -> bool:
        """Whether a link that the stake's list lacks no longer means what the list says."""
        neighbours, own = self._neighbours, self._own_list
        return neighbours.crowded != own.is_sample or (not own.is_sample and neighbours.lacks_links != own.is_partial)

    def _ready(self) -> bool:
        """Waits a little for the peers' lists: a patch built without them would only have to be sent again."""
        missing = sum(tag not in self._lists for tag in self._listed)
        if self._awaits(missing, self._list_round):
            return False
        return bool(self._listed) and 3 * missing <= len(self._listed) * (1 if self._neighbours.round < 8 else 2)

    def _rebuild(self, now_s: float, is_refresh: bool) -> bool:
        neighbours, model = self._neighbours, self._model
        self._stale = self._worn = False
        self._builds = 1 if now_s - self.built_s > 12 * model.round_s else self._builds + 1
        self._next_build = neighbours.round + min(self._builds, 6)
        self.built_s = now_s
        lists = self._lists_in_use()
        if neighbours.sparse:
            self._relay_lists()
        self._complete = not neighbours.misses_some(now_s)
        build = partial(
            build_patch,
            self.joined_lists(),
            neighbours.sparse,
            model=model,
            sigma_m=neighbours.patch_sigma_m(),
            gps_tags=self.gps_tags | {tag_of(each.address) for each in neighbours.peers.values() if each.has_gps},
            allows_kinks=self.allows_kinks,
        )
        built = build(self._complete)
        if self._complete and built and leaves_pairs_out(built.whole, [self._own_list, *lists.values()], model):
            self._complete, built = False, build(False)
        self._outposts.clear()
        self._long_tags = long_tags([self._own_list, *lists.values()])
        self.narrow = is_narrow(built[0].points, model.range_m) and not self._hears_a_sheet() if built else self.narrow
        self.band_m = flat_band_m(built[0].points, model.link_sigma_m) if built else self.band_m
        links = sum(MAX_PEERS if each.is_sample else len(each.tags) for each in lists.values()) / max(len(lists), 1)
        self.thin, self.full = links < THIN_LINKS and not self.narrow, links >= FULL_LINKS and not self.narrow
        if built:
            self.bends = self.narrow or (self.thin and is_narrow(built[0].points, THIN_STRIP * model.range_m))
        if built is None:
            lost, self.patch = self.patch is not None, None
            if lost:
                self.links[:, NOISE] = 0.0
                self._outbox.withdraw(wire.PATCH, None)
            return lost
        nlos, former_id = self._nlos, self.id
        whole, sent, self._nlos, self.excess_m, self.nominal = built
        for peer in neighbours.peers.values() if self._nlos != nlos else ():
            self._mark_nlos(peer)
        link = np.zeros(LINK_FIELDS, np.complex128)
        if self.patch is not None and align(*sent, *self.patch, link):
            whole, sent = moved_into(whole, link), moved_into(sent, link)
        else:
            self.id = (self.id + 1) % FRAME_IDS
        self.patch, self.edge = whole, edgeness(whole.points)
        head = struct.pack(f"<BB{len(self._nlos[:7])}H", self.id, len(self._nlos[:7]), *self._nlos[:7])
        record = head + pack_patch(sent, model)
        is_draft = self._outbox.is_sprinting or (model.sheet.radio.collisions and self._builds > 1)  # one of a series
        if (is_refresh or is_draft) and self.id == former_id and self._nlos == nlos:
            self._outbox.renew(wire.PATCH, None, record)
        else:
            self._outbox.post(wire.PATCH, None, record, eager=2)
        return True

    def _hears_a_sheet(self) -> bool:
        """A crowd's listener has few links, so its patch may be narrow by chance. Its peers' places show the ground."""
        neighbours = self._neighbours
        places = neighbours.clouds[neighbours.table[:, MODES] == 1, 0, 0]
        is_shown = neighbours.backbone.is_listener and len(places) >= SHEET_PEERS
        return is_shown and not is_narrow(places, self._model.range_m)

    def _doubts_gps(self, has_gps: bool) -> bool:
        """Every baseline to a GPS stake inherits such a doubt, and a second reading of its links often clears it."""
        tags = [tag_of(peer.address) for peer in self._neighbours.peers.values() if peer.has_gps]
        patch, tags = self.patch, tags + [self._tag] * has_gps
        return patch is not None and any(patch.variances[patch.tags == tag].sum() > DOUBTED_M2 for tag in tags)

    def _relay_lists(self) -> None:
        """Among few neighbours a patch is rigid only with the links of stakes two hops away."""
        for tag in self._listed:
            if (body := self._lists.get(tag)) and self._relayed.get(tag) != body:
                self._relayed[tag] = body
                self._outbox.post(wire.RANGES, tag, body.pack(), eager=1, rank=1.5)
