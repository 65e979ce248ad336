"""A crew's visit to one emulator's stakes: take their readings, sync them in RUN/collected/, and only then say so.

A kill at any point leaves a stake that has not been told, and hands the same readings to the next crew.
"""

import math
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from icestake.engines.host import system
from icestake.engines.host.emulation.stake_handle import Row, StakeHandle
from icestake.engines.host.replication.recollection import note_part
from icestake.engines.host.share import Share
from icestake.storage.collected import PART_ROWS, save_collected
from icestake.storage.holdings import held_table
from icestake.storage.reading_ids import bare_before

_AT_ONCE = 32  # stakes that read their disks at the same time
_GLANCE_S = 0.05
_PATIENCE_S = 10.0


@dataclass
class _Visit:
    t_s: float
    ahead: deque[StakeHandle]
    report: Callable[[dict[str, int]], None]
    behind: list[StakeHandle] = field(default_factory=list)  # that are still getting readings back from the mirror
    waited_s: float = 0.0  # since when none of those has caught up
    counts: Counter[str] = field(default_factory=Counter)  # readings; stakes that were told, absent, or failed


class Crew:
    def __init__(self, share: Share, name: str, warn: Callable[[str], None]) -> None:
        self.upgraded_s = -math.inf  # as `Spent` has it
        self._share, self._name, self._warn = share, name, warn
        self._visits: deque[_Visit] = deque()
        self._number = 0  # of the visit in progress
        self._awaited: dict[StakeHandle, int] = {}  # with the process that was asked
        self._taken: list[tuple[StakeHandle, int, list[Row], bytes]] = []
        self._heard_s = 0.0

    @property
    def is_busy(self) -> bool:
        return bool(self._visits)

    def visit(self, t_s: float, members: Iterable[StakeHandle], report: Callable[[dict[str, int]], None]) -> None:
        self._visits.append(_Visit(t_s, deque(members), report))

    def take(self, member: StakeHandle, visit: int, readings: list[Row], mark: bytes) -> None:
        if self._was_awaited(member, visit):
            self._taken.append((member, member.pid, readings, mark))

    def leave(self, member: StakeHandle, visit: int, is_done: bool) -> None:
        if self._was_awaited(member, visit):
            self._visits[0].counts["stakes" if is_done else "failed"] += 1

    def work(self) -> None:
        while self._visits:
            visit = self._visits[0]
            self._give_up(visit)
            self._wait_for_mirror(visit)
            while visit.ahead and len(self._awaited) < _AT_ONCE:
                member = visit.ahead.popleft()
                if not _is_running(member):
                    visit.counts["absent"] += 1
                elif member.catch_up():
                    self._ask(member, "hand_over")
                else:
                    visit.behind.append(member)
                    visit.waited_s = time.monotonic()
            is_all_in = not (visit.ahead or self._awaited)
            if self._taken and (is_all_in or sum(len(readings) for _, _, readings, _ in self._taken) >= PART_ROWS):
                self._save(visit)
            if visit.ahead or visit.behind or self._awaited:
                return
            self._number += 1
            self._visits.popleft().report(dict(visit.counts))

    def _wait_for_mirror(self, visit: _Visit) -> None:
        if ready := [member for member in visit.behind if not _is_running(member) or member.catch_up()]:
            visit.ahead += ready
            visit.behind, visit.waited_s = [each for each in visit.behind if each not in ready], time.monotonic()
        elif visit.behind and time.monotonic() - visit.waited_s > _PATIENCE_S:
            visit.counts["failed"] += len(visit.behind)
            visit.behind = []

    def _save(self, visit: _Visit) -> None:
        taken, self._taken = self._taken, []
        held = held_table([(member.id, readings) for member, _, readings, _ in taken], self._share.ids)
        try:
            part = save_collected(self._share.out, self._name, visit.t_s, bare_before(held, self.upgraded_s))
        except OSError as error:
            self._warn(f"cannot save collected readings ({error}); {len(taken)} stakes keep them as uncollected")
            visit.counts["failed"] += len(taken)
            return
        if part:
            note_part(self._share.out, taken[0][0].path.parent, part)
        visit.counts["readings"] += len(held)
        for member, pid, _, mark in taken:
            if member.pid == pid:  # a later life may be on another disk
                self._ask(member, "collected", mark)
            else:
                visit.counts["failed"] += 1

    def _ask(self, member: StakeHandle, verb: str, *details: object) -> None:
        member.send(verb, self._number, *details)
        self._awaited[member], self._heard_s = member.pid, time.monotonic()

    def _was_awaited(self, member: StakeHandle, visit: int) -> bool:
        if visit != self._number or self._awaited.get(member) != member.pid:
            return False
        del self._awaited[member]
        self._heard_s = time.monotonic()
        return True

    def _give_up(self, visit: _Visit) -> None:
        """On stakes that have died, frozen or hung since they were asked."""
        if (silent_s := time.monotonic() - self._heard_s) >= _GLANCE_S:
            for member, pid in list(self._awaited.items()):
                if silent_s > _PATIENCE_S or member.pid != pid or not _is_running(member):
                    del self._awaited[member]
                    visit.counts["failed"] += 1


def _is_running(member: StakeHandle) -> bool:
    return bool(member.pid) and not member.is_paused and not system.is_stopped(member.pid)
