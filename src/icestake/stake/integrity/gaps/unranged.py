"""Raises `cut` about a neighbour that is still heard, but can no longer be ranged.

Frames may carry further than ranging, so a gap can end every exchange across it and no heartbeat. An exchange that
fails is therefore repeated. If it keeps failing the stake checks its other links, and if several do, so do its
neighbours. A ranging outage at the far end looks the same, and closes that ground until it is over. So does a link
that has grown while a full log can take no reading of it. Where loss or a wider outage could explain the failures, the
alarm waits, but only until a deadline: a gap would be unseen meanwhile.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from icestake.stake.core.alarms import Alarms
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import THIN_LULL_SHARE, Neighbours, Peer

# journal/crevasses/frames-beyond-ranging.md has the sums behind these.
SUSPECT_TRIES, COMPANY_TRIES, MOST_TRIES = 3, 6, 32  # of any link; of one among others that fail; of one that is heard
BURST_TRIES = 4  # whenever a cut link is tried again, so that one lost exchange does not keep it cut
USUAL_TRIES = 2  # at an appointment: a second try takes a fifteenth of the energy of a second wake
BURST_ROUNDS = 7  # each of those may wait so long for bytes
PROBING_ROUNDS = 30  # from a link's first failure
DEADLINE_ROUNDS = 20  # a link that is heard, and has failed for so long, is cut after MOST_TRIES at any loss
STARVED_ROUNDS = 4  # ... or after SUSPECT_TRIES, if it has then waited so long for the bytes of another
CHANCE = 1e-6  # the most that lost exchanges may explain of an alarm
JAM_CHANCE = 2e-3  # ... and of a check of other links, in a crowd whose frames collide
SHARED_LOSS = 0.05  # the chance that one collision, or a missed appointment, takes all the tries of a wake
MOST_OUTAGES = 2  # of one stake's links, so many may begin or end together
FEWEST_SOUND, SOUND_SHARE = 2, 0.6  # links that must have answered meanwhile, and for each that fails
CONTROL_SHARE = 0.5  # answers that are wanted for each failure that has no verdict
CHECKS, CHECK_ROUNDS = 3, 3.5  # it asks its neighbours for a check so often and so far apart, until it has a verdict
LOSS_EXCHANGES = 16  # the loss is learnt over about so many
LOSS_SIGMAS = 2.0  # loss may have just set in, so that of the sound links is taken so far above its mean
IN_RANGE = 0.95  # of the ranging's reach: the ice may have carried a longer link beyond it


@dataclass(slots=True)
class _Failure:
    peer: Peer
    first_s: float
    handover_s: float  # a frame that arrives so shortly before a wake is read at the next
    wakes: int = 0
    tries: int = 0
    tries_since_heard: int = 0
    excused: int = 0  # tries that were made while this stake heard nobody, or could range nobody
    noted_s: float = math.inf  # when the peer had last been heard, as of the last review
    ripe_s: float = math.inf  # when it had failed often enough to be judged
    is_raised: bool = False
    has_stirred: bool = False
    is_ousted: bool = False  # another stake took its place as a peer while it was heard, which says nothing of the link
    is_singled_out: bool = False  # another link has answered since this one became suspect

    @property
    def heard_s(self) -> float:
        return max(min(self.peer.heard_s, self.peer.arrived_s + self.handover_s), self.peer.pulsed_s)

    @property
    def evidence(self) -> int:
        return self.tries - self.excused

    @property
    def is_heard(self) -> bool:
        return self.heard_s > self.first_s


class _Answer(NamedTuple):
    address: int
    t_s: float
    lost: int  # exchanges before it


class UnrangedLinks:
    """Call `review` after each wake's exchanges, and then act on the three public fields."""

    def __init__(self, neighbours: Neighbours, alarms: Alarms, model: Model, sought: Callable[[], set[int]]) -> None:
        """`sought` gives the stakes that nobody is known to hear."""
        self._sought = sought
        self._neighbours, self._alarms, self._model = neighbours, alarms, model
        self._failures: dict[int, _Failure] = {}  # by address
        self._answers: list[_Answer] = []  # the latest, while any link fails
        self._loss = self._least_loss = max(model.sheet.radio.loss, model.sheet.radio.edge_loss, 0.1)
        self._warned_s, self._checks = -1.0, 0
        self._has_appointments = False  # tries are then rounds apart, so no step waits for another
        self.to_probe: list[Peer] = []  # in the next wake
        self.doubts_own_links = self.doubts_neighbours_links = False

    def review(self, now_s: float, asked: Sequence[Peer], answered: Sequence[Peer]) -> None:
        self.to_probe, self.doubts_own_links, self.doubts_neighbours_links = [], False, False
        for each in self._failures.values():
            if each.peer.awaited_s > each.noted_s + THIN_LULL_SHARE * self._neighbours.absent_s:
                each.excused = each.tries
            each.noted_s = each.peer.heard_s
        raised = [each.peer for each in self._failures.values() if each.is_raised]
        if any(peer in answered for peer in raised):  # whatever stopped them all may be over
            self.to_probe += [peer for peer in raised if peer not in asked]
        for place, peer in enumerate(asked):
            if peer in answered:
                if peer not in asked[:place]:
                    self._take_answer(peer.address, now_s, asked.count(peer) - 1)
            elif peer.link and peer.link.at(now_s) < IN_RANGE * self._model.sheet.link_range_m:
                failure = self._failures.setdefault(peer.address, _Failure(peer, now_s, self._model.round_s / 4))
                failure.peer, failure.tries = peer, failure.tries + 1
                failure.tries_since_heard += failure.is_heard
                failure.wakes += peer not in asked[:place]
                if failure.tries >= self._stirring_tries and not failure.has_stirred:
                    self.doubts_own_links = failure.has_stirred = True
                if failure.tries == COMPANY_TRIES:
                    failure.ripe_s = now_s
        if not self._failures:
            self._answers.clear()
            return
        self._forget(now_s)
        since_s = now_s - PROBING_ROUNDS * self._model.round_s
        fresh = [each for each in self._failures.values() if each.first_s > since_s]
        suspects = [each for each in fresh if each.tries >= SUSPECT_TRIES]
        self._answers = [each for each in self._answers if each.t_s > since_s]
        answers = self._answers_meanwhile(suspects)
        sound = {each.address for each in answers} - {each.peer.address for each in suspects}
        is_local = len(sound) >= max(FEWEST_SOUND, SOUND_SHARE * len(suspects))
        has_company = is_local and len(suspects) > 1
        telling = max(self._stirring_tries, COMPANY_TRIES)
        undecided = (each for each in suspects if each.tries >= telling and not each.is_raised)
        is_telling = any(each.tries_since_heard for each in undecided)  # or an outage may just have ended
        is_calling = has_company and sum(each.tries >= self._stirring_tries for each in suspects) > 1
        if (is_calling or is_telling) and self._warned_s < min(each.first_s for each in suspects):
            self._warned_s, self._checks, self.doubts_neighbours_links = now_s, 1, True
        elif is_telling and self._checks < CHECKS and now_s > self._warned_s + CHECK_ROUNDS * self._model.round_s:
            self._warned_s, self._checks, self.doubts_neighbours_links = now_s, self._checks + 1, True
        if is_local:
            if any(each.is_singled_out for each in suspects):
                self._judge([each for each in suspects if each.is_heard], [each.lost for each in answers])
            open_tries = sum(each.tries for each in suspects if each.is_heard and not each.is_raised)
            if len(answers) < CONTROL_SHARE * open_tries or not all(each.is_singled_out for each in suspects):
                self.to_probe += self._control(suspects)
        for each in fresh:
            is_due = now_s >= each.first_s + DEADLINE_ROUNDS * self._model.round_s
            if is_due and (self._has_failed_enough(each) or self._is_starved(each, now_s)):
                self._raise(each)
            most = MOST_TRIES if each.is_heard else COMPANY_TRIES if has_company else SUSPECT_TRIES
            is_untried = each.is_heard and each.tries_since_heard < SUSPECT_TRIES
            if (each.tries < most or is_untried) and not each.is_raised:
                self.to_probe.append(each.peer)
        if self._has_appointments:
            return
        lately_s = now_s - BURST_ROUNDS * self._model.round_s
        retried = (each for each in self._failures.values() if each.is_raised and each.peer.asked_s > lately_s)
        self.to_probe += [each.peer for each in retried if each.tries % BURST_TRIES]

    @property
    def _is_jammed(self) -> bool:
        return self._model.sheet.radio.collisions and self._neighbours.crowded

    @property
    def _stirring_tries(self) -> int:
        """After so many failures, other links are checked.

        In a jammed crowd each check makes others fail, so it takes as many as are rare at the measured loss.
        """
        if not self._is_jammed:
            return SUSPECT_TRIES
        return min(max(math.ceil(math.log(JAM_CHANCE, self._loss)), COMPANY_TRIES), MOST_TRIES)

    def failing(self) -> list[Peer]:
        """Links that are heard, fail more often than the data sheet explains, and have no alarm yet."""
        ripe = (each for each in self._failures.values() if each.heard_s > each.ripe_s)
        heard = [each for each in ripe if each.tries_since_heard >= SUSPECT_TRIES]  # a storm may explain the earlier
        is_sure = len(heard) > 1 and self._least_loss ** sum(each.tries for each in heard) <= CHANCE
        return [each.peer for each in heard if is_sure and not each.is_raised]

    def tries_wanted(self, address: int, is_silent: bool) -> int:
        """At an appointment. Single tries, rounds apart, would prove nothing in time.

        In a jammed crowd they double from one, since there each further try makes another's fail.
        """
        failure, self._has_appointments = self._failures.get(address), True
        if self._is_jammed:
            return min(1 + (failure.tries if failure else 0), BURST_TRIES)
        if is_silent or (failure and (failure.is_raised or failure.peer in self.to_probe)):
            return BURST_TRIES
        return USUAL_TRIES if (peer := self._neighbours.peers.get(address)) and peer.link else 1

    def _take_answer(self, address: int, now_s: float, lost: int) -> None:
        """So many tries were `lost` before it in this wake."""
        kept = 1 - 1 / LOSS_EXCHANGES
        if failure := self._failures.get(address):
            lost += failure.tries * (not failure.is_raised)
            self._end(address)
        for each in self._failures.values():
            is_first = not self._answers or self._answers[-1].t_s < each.first_s
            if is_first and (lost >= SUSPECT_TRIES or now_s > each.first_s + BURST_ROUNDS * self._model.round_s):
                each.excused = each.tries  # all ranging may have been out until now
            each.is_singled_out |= each.tries >= SUSPECT_TRIES
        self._answers.append(_Answer(address, now_s, lost))
        self._loss = kept * (1 - (1 - self._loss) * kept**lost)

    def _forget(self, now_s: float) -> None:
        """An alarm stands until its link is ranged, or is only a dead link to a stake that others hear."""
        neighbours, since_s = self._neighbours, now_s - PROBING_ROUNDS * self._model.round_s
        hearing_s = max((peer.heard_s for peer in neighbours.peers.values()), default=now_s)
        for address, each in list(self._failures.items()):
            each.peer = neighbours.peers.get(address, each.peer)
            is_heard = hearing_s - max(each.peer.heard_s, each.peer.awaited_s) <= neighbours.absent_s
            is_gone = not is_heard and address not in self._sought()
            each.is_ousted = address not in neighbours.peers and (each.is_ousted or is_heard)
            is_gone &= not each.is_ousted if each.is_raised else address not in neighbours.peers
            is_undecided = not each.is_raised and each.first_s <= since_s < each.peer.heard_s  # it begins again
            if is_gone or is_undecided or (each.peer.link and each.peer.link.t_s > each.first_s):
                self._end(address)

    def _end(self, address: int) -> None:
        if self._failures.pop(address).is_raised:
            self._alarms.set(address, "cut", False)

    def _answers_meanwhile(self, suspects: list[_Failure]) -> list[_Answer]:
        """A straight gap leaves about half the links, and a storm none."""
        since_s = min((each.first_s for each in suspects), default=0.0)
        return [each for each in self._answers if each.t_s >= since_s]

    def _control(self, suspects: list[_Failure]) -> list[Peer]:
        """Sound links take turns beside the suspects. They show that ranging still works, and with what loss."""
        peers, answered_s = self._neighbours.peers, {each.address: each.t_s for each in self._answers}
        sound = [address for address in answered_s if address in peers and address not in self._failures]
        if not sound or min(each.tries for each in suspects) >= MOST_TRIES:
            return []
        return [peers[min(sound, key=answered_s.__getitem__)]]

    def _judge(self, heard: list[_Failure], sound: list[int]) -> None:
        """The chance is loss ** tries, times the ways to pick each link after the first."""
        if self._model.sheet.ranging.answer_bytes and self._neighbours.crowded:
            return  # hubs that have run out of bytes answer nobody for some rounds, so only the deadline tells
        if len(heard) <= MOST_OUTAGES and all(
            each.heard_s <= each.ripe_s or not each.tries_since_heard for each in heard
        ):
            return  # each may have lost a few exchanges by chance, and the rest in an outage beside its last frame
        ways = max(len(self._neighbours.peers), 1) ** max(len(heard) - 1, 0)
        share = sum(sound) / (count := sum(sound) + len(sound))
        present = share + LOSS_SIGMAS * math.sqrt(share * (1 - share) / count)
        lost = max(self._loss, self._least_loss, present) ** sum(each.evidence for each in heard)
        if ways * max(lost, SHARED_LOSS ** sum(each.wakes for each in heard)) <= CHANCE:
            for each in heard:
                if each.evidence >= COMPANY_TRIES and each.wakes >= SUSPECT_TRIES:
                    self._raise(each)

    def _has_failed_enough(self, failure: _Failure) -> bool:
        """With no other link to judge by."""
        is_unlikely = max(self._loss, self._least_loss) ** failure.tries_since_heard <= CHANCE
        is_spent = failure.tries >= MOST_TRIES and failure.tries_since_heard >= SUSPECT_TRIES
        return failure.heard_s > failure.ripe_s and (is_unlikely or is_spent)

    def _is_starved(self, failure: _Failure, now_s: float) -> bool:
        """Whether a link that keeps failing is heard, and cannot be tried. No verdict would ever come."""
        asked_s = failure.peer.asked_s
        is_heard = failure.tries_since_heard > 0 and failure.heard_s > asked_s
        return is_heard and failure.tries >= SUSPECT_TRIES and now_s >= asked_s + STARVED_ROUNDS * self._model.round_s

    def _raise(self, failure: _Failure) -> None:
        failure.is_raised = True
        self._alarms.set(failure.peer.address, "cut", True)
