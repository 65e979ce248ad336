"""Fills a wake's frames from the ledger and the outbox, within the budget."""

import math

from icestake.stake.ledger.capacity import LEAST_ROOM
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ledger.pending import OWN_FRAME
from icestake.stake.ledger.records import tag
from icestake.stake.radio import wire
from icestake.stake.radio.backbone import TURN_ROUNDS
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Action, Demand, Priority
from icestake.stake.radio.outbox import FOR_A_NEWCOMER, Item, Outbox
from icestake.stake.schedule.timetable import Timetable

HELLOS = 3
HEARTBEAT_ROUNDS = 10
UNHEARD_HEARTBEAT_ROUNDS = 60
MISSED_ROUNDS = 2  # between the bare frames of a stake that keeps quiet, while others ask after it
YIELDING_ROUNDS = HEARTBEAT_ROUNDS // 2  # a message that waits for bytes after so long a silence is worth a wake
RESUMING_ROUNDS = 15  # after a boot, what lets the stakes around resume comes first for this long
MAX_MESSAGES = 8  # in one wake, unless the ledger is hurried
LEAST_WHOLE_BYTES = 64  # in smaller frames, whole records would leave too much unused
LINKING_BYTES = 200  # records leave so many for the exchanges, offers and answers of a sprint's next wakes
BEHIND_ROUNDS = 2  # a flood that waits so long at each of ten hops looks like a lost anchor
RESCUE_SHARE, BACKLOG_SHARE, SETTLING_SHARE = 0.1, 0.2, 0.3  # of the bucket, that it demands at those priorities
SHORT_SHARE = 0.45  # of the bucket. With less, where frames collide, every frame carries a step of a busy mesh
LEDGER_SHARE = 0.6  # of a frame that has other things waiting, at most, for new readings and answers


class Speaker:
    def __init__(
        self, framer: wire.Framer, budget: Budget, outbox: Outbox, ledger: Ledger, timetable: Timetable | None = None
    ) -> None:
        self._framer, self._budget, self._outbox, self._ledger = framer, budget, outbox, ledger
        self._timetable = timetable
        self.sent_bytes = 0  # on the air in this wake, exchanges included
        self._spoke = self._messages = 0
        self._most_room = max(framer.room(int(budget.depth)), 0)
        means = ledger.means
        self._collides = means.shared_bps > 0
        self._hurried_messages = max(int(means.round_bytes / (means.batch_room + means.frame_bytes)), MAX_MESSAGES)

    def heartbeat_round(self, unheard: bool) -> int:
        return self._spoke + (UNHEARD_HEARTBEAT_ROUNDS if unheard else HEARTBEAT_ROUNDS)

    def kept_bytes(self, now_s: float) -> int:
        """What ranging must leave, or a stake that has just booted could stay unknown to its neighbours for rounds."""
        if self._messages and not self._ledger.announcing:
            return self._framer.cost(self._outbox.size(item)) if (item := self._outbox.starved_beacon()) else 0
        return self._framer.cost(max(self._ledger.least_room(now_s), LEAST_ROOM) + wire.SECTION_BYTES)

    def demand(self, is_settled: bool) -> None:
        """After the survey has spoken, it holds bytes back for its next wakes."""
        is_at_risk = self._ledger.load.needs_air
        self._demand(Priority.RESCUE, RESCUE_SHARE * is_at_risk)
        self._demand(Priority.SETTLING, SETTLING_SHARE * (is_at_risk or not is_settled))

    def _demand(self, priority: Priority, share: float) -> None:
        self._budget.agenda.post_bytes(priority, math.ceil(share * self._budget.depth))

    def aside(self, kind: int, body: bytes) -> list[bytes]:
        """The frames of one section that goes now, ahead of all else, or not at all."""
        section = wire.section(kind, body)
        if not body or self._framer.cost(len(section)) > self._budget.available:
            return []
        return self._send(section)

    def _send(self, body: bytes) -> list[bytes]:
        self._budget.spend(cost := self._framer.cost(len(body)))
        self.sent_bytes += cost
        return self._framer.frames(body)

    def _rider(self, items: list[Item]) -> int:
        """Just after a boot, the bytes of a belief that rides with the ledger's handshakes. It goes first."""
        if self._outbox.round < RESUMING_ROUNDS and any(item.kind == wire.BELIEF for item in items):
            items.sort(key=lambda item: item.kind != wire.BELIEF)
            return self._outbox.size(items[0])
        return 0

    def _call(self, section: bytes, items: list[Item]) -> bytes:
        """For a calm frame with that section of the ledger's, and those records."""
        calls = {item.call for item in items} | {
            wire.call(each) for each in self._ledger.awaited if tag(each) in section
        }
        if len(calls) > 1 or self._ledger.announcing or (self._timetable and self._timetable.must_speak):
            return wire.call(None)
        return calls.pop() if calls else b""

    def speak(self, now_s: float, unheard: bool) -> list[bytes]:
        """An `unheard` stake sends nothing but its readings and a rare heartbeat. Nor does one that is refilling."""
        framer, outbox, ledger, timetable = self._framer, self._outbox, self._ledger, self._timetable
        outbox.is_shared = self._budget.is_demanded(Priority.WORD)
        items, pressing = ([], False) if unheard or ledger.load.saving or ledger.load.keeps_quiet else outbox.waiting()
        if is_sparing := self._collides and outbox.is_welcoming:  # a score of stakes would all say the same
            if outbox.is_bystander and not ledger.urgency(now_s):
                return []
            items = [item for item in items if item.kind in FOR_A_NEWCOMER]
        if outbox.is_linking:
            items = outbox.within(items, self._budget.available - LINKING_BYTES // (1 + is_sparing))
        is_short = (
            self._collides and not outbox.is_sprinting and self._budget.available < SHORT_SHARE * self._budget.depth
        )
        items = (step := outbox.around_step(items) if is_short else []) or items
        news = (item for item in items if not item.sends and item.eager)
        is_behind = self._collides and any(outbox.round - item.due >= BEHIND_ROUNDS for item in news)
        self._demand(Priority.BACKLOG, BACKLOG_SHARE * is_behind)
        is_listener = unheard and self._collides
        pressing |= self._messages < (1 if is_listener else HELLOS) or outbox.round >= self.heartbeat_round(unheard)
        pressing |= outbox.is_missed and outbox.round >= self._spoke + MISSED_ROUNDS
        pressing |= timetable is not None and timetable.must_speak
        pressing |= outbox.is_linking
        payloads: list[bytes] = []
        self._budget.agenda.post("message", None)
        awaits_turn = is_listener and outbox.round < self._spoke + TURN_ROUNDS and ledger.only_offers
        if not pressing and (now_s < ledger.idle_until_s or awaits_turn):
            return payloads
        if (item := outbox.starved_beacon()) in items and (room := framer.room(self._budget.available)) >= outbox.size(
            item
        ):
            items.remove(item)  # a hub's readings and answers can take all its bytes, for an hour
            payloads += self._send(outbox.take([item], room)[0])
        if framer.calm and any(item.kind == wire.BASELINES and item.eager > item.sends + 1 for item in items):
            framer.calm = False  # a baseline that is new or has lost its source must not wait a beat at every hop
        if framer.calm and any(item.is_urgent and not item.sends for item in items):
            framer.calm = False
        for sent in range(self._hurried_messages):
            urgency = ledger.urgency(now_s)
            if not pressing and urgency < OWN_FRAME:
                break
            room = framer.room(self._budget.available)
            for_ledger = ledger.least_room(now_s) + wire.SECTION_BYTES if urgency else 0
            hurried = urgency == OWN_FRAME and ledger.hurried(now_s)
            if sent >= (1 if step or is_sparing else MAX_MESSAGES) and not hurried:
                break
            rider = self._rider(items) if hurried else 0
            first = outbox.size(items[0]) if items and not hurried else rider
            told = timetable.size if timetable else 0
            if step and not hurried:
                first = max(first, min(sum(map(outbox.size, items)), framer.whole_body - for_ledger - told))
            if room < (wanted := min(for_ledger + first + told, self._most_room)):
                due_s = now_s if outbox.round >= self._spoke + YIELDING_ROUNDS else math.inf
                waiting = Demand(Action.SEND, Priority.SURVEY, due_s, due_s, size_bytes=framer.cost(wanted))
                self._budget.agenda.post("message", waiting)
                break  # save up, so that small records cannot starve a large one
            if max(for_ledger, first) <= framer.whole_body >= LEAST_WHOLE_BYTES:
                room = min(room, framer.whole_body)  # a message in fragments is lost with any of them
            if sent and timetable:
                room = min(room, framer.room(int(min(timetable.air_bytes() - self.sent_bytes, self._budget.depth))))
                if room < max(for_ledger, first, 1):
                    break
            told *= room - told >= max(for_ledger, first)
            room, whole = room - told, room
            if hurried:
                room = min(room, max(ledger.means.batch_room + wire.SECTION_BYTES, for_ledger) + rider)
                share = max(room - rider, for_ledger)
            else:
                share = max(room - sum(len(item.body) + wire.SECTION_BYTES for item in items), for_ledger)
                share = max(share, min(int(LEDGER_SHARE * room), ledger.prompt_bytes))
            share = min(share, room) - wire.SECTION_BYTES
            section = ledger.compose(now_s, share, self._budget.agenda.is_hauling) if urgency else b""
            body = wire.section(wire.LEDGER, section) if section else b""
            calling = [item for item in items if item.call and not item.sends]
            call = self._call(section, calling) if framer.calm else b""
            spare = room - len(body) - len(call) * (room - len(body) - len(call) >= first)
            sections, items = outbox.take(items, spare)
            body += sections
            if len(call) + told + len(body) > whole:
                call, framer.calm = b"", False
            cost = framer.cost(len(call) + told + len(body))
            head = timetable.section(self.sent_bytes + cost) if timetable and told else b""
            payloads += self._send(call + head + body)
            self._spoke, self._messages = outbox.round, self._messages + 1
            pressing = any(item.sends < item.eager for item in items)
            if len(body) < (room if hurried else framer.max_body) // 2 and not pressing:
                break
        return payloads
