"""Whether this machine may run its host's stakes, grant keys and acknowledge, where spares can take its place.

A host's lease lasts for a fixed span after its newest word of most machines. Word passes only between hosts with the
same roster. So once most machines have taken the change that ousts a machine, its lease ends within that span, whether
or not it hears of this. Its successor waits for word of most machines without counting its own place, and then for the
span (Gray and Cheriton, "Leases", 1989).

Until it has that word, a successor is *unsure*, and its own word counts towards no lease. The same goes for a host that
has lost its disk, since it may have forgotten a change that it took.

So may a host that has rebooted, for a snapshot of a whole disk leaves no trace on it. Only the machine's memory shows
that a roster is not old. But all machines may reboot together, so rebooted hosts vouch for each other: one is sure once
it has word of most machines without counting its own. One of those took any change that most took, and would have had
to forget it too.
"""

import logging
import math
from collections.abc import Callable
from pathlib import Path

import numpy as np

from icestake.engines.host import witness
from icestake.engines.host.addresses import group
from icestake.engines.host.transport.majority import Majority, State, newest_word_of_most, votes_of
from icestake.engines.host.transport.network import Network

log = logging.getLogger(__name__)

LEAST_SPAN_S = 8.0  # a shorter stall of the others stops no stake
_MARGIN_S = 1.0  # for clocks that differ
_JUMP_S = 0.5
_COUNT_EVERY_S = 0.1


class Lease:
    def __init__(
        self,
        network: Network,
        majority: Majority,
        had_own_disk: bool,
        wall_s: Callable[[], float],
        memory: Path,
        is_new: bool,
    ) -> None:
        """`wall_s` gives the Unix time, and `memory` is a witness. It `is_new` if it can have taken no change yet."""
        self._network, self._majority, self._wall_s, self._memory = network, majority, wall_s, memory
        self.span_s, now_s = max(majority.lease_s, LEAST_SPAN_S), network.clock()
        self.is_successor = not network.roster.has_had_tenure
        self._is_whole = (had_own_disk or is_new) and not self.is_successor
        self.is_sure = self._is_whole and (is_new or witness.read(memory) == network.members.digest.to_bytes(8))
        majority.on_new_roster = self._note_in_memory
        self._note_in_memory()
        self.word_s = -math.inf  # of most machines
        self._from_s = -math.inf if self.is_sure else math.inf
        # The word that its last life gave may still be helping a successor to become sure.
        self._counts_from_s = now_s + self.span_s * (not self.is_sure and not self.is_successor)
        self._offset_s, self._due_s = wall_s() - now_s, -math.inf
        self._votes = np.empty(0)
        self._retired: frozenset[int] | None = None  # when those were counted
        self._was_held: bool | None = None

    def is_held(self) -> bool:
        now_s = self._network.clock()
        offset_s, self._offset_s = self._offset_s, self._wall_s() - now_s
        if self._offset_s - offset_s > _JUMP_S:  # a virtual machine's other clocks may stand still while it is paused
            self.word_s, self._counts_from_s = -math.inf, max(self._counts_from_s, now_s)
        return self._from_s <= now_s < self.word_s + self.span_s and not self._network.is_fenced

    def is_in_touch(self, since_s: float) -> bool:
        """As `Majority.is_held`, which by itself takes the word of hosts that may have forgotten a takeover."""
        return self.is_held() and self._majority.is_held(since_s)

    @property
    def state(self) -> int:
        """Its bits of `State`."""
        doubt = State.UNSURE | State.REBOOTED * self._is_whole
        return doubt * (not self.is_sure) | State.STOPPED * (not self.is_held())

    def work(self) -> None:
        if (now_s := self._network.clock()) >= self._due_s:
            self._due_s = now_s + _COUNT_EVERY_S
            self.is_held()
            self._count(now_s)
            if is_held := self.is_held():
                self._network.roster.note_tenure()
            if self._was_held is not None and is_held != self._was_held:
                log.warning("the stakes go on" if is_held else "the stakes stop until this host hears most machines")
            self._was_held = is_held if is_held or self._was_held is not None else None

    def _note_in_memory(self) -> None:
        if self.is_sure:
            witness.write(self._memory, self._network.members.digest.to_bytes(8))
        else:
            witness.remove(self._memory)

    def _count(self, now_s: float) -> None:
        """The votes are those of the hosts file, so that majorities overlap wherever the hosts have moved to."""
        network, (seen_s, kept_s, sure_s) = self._network, self._majority.word_s()
        if self._retired != network.retired:
            self._retired, listed = network.retired, network.members.listed
            self._votes = votes_of(group(listed, network.retired), len(listed))
        if not self.is_sure:
            seen_s[network.index], sure_s[network.index] = now_s, -math.inf
            word_s = max(newest_word_of_most(sure_s, self._votes), seen_s[self._votes > 0].min(initial=now_s))
            if self._is_whole:
                own = [host for hosts in group(network.hosts) if network.index in hosts for host in hosts]
                kept_s[own] = sure_s[own]
                word_s = max(word_s, newest_word_of_most(kept_s, self._votes))
            if word_s <= max(self._counts_from_s, now_s - self.span_s):
                return
            self.is_sure, self._from_s = True, now_s + (self.span_s + _MARGIN_S) * self.is_successor
            self._note_in_memory()
        sure_s[network.index] = now_s
        if (word_s := newest_word_of_most(sure_s, self._votes)) > self._counts_from_s:
            self.word_s = max(self.word_s, word_s)
