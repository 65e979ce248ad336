"""The editions that a stake holds, the hazards that it marks in them, and when it passes their tiles on."""

import math

from icestake.stake.hazard_map import kept_bars, tiles
from icestake.stake.hazard_map.calendar import MENDS, RELEASE, SECOND_RELEASE, Calendar
from icestake.stake.hazard_map.frames import (
    ASK,
    MEND,
    TILES,
)
from icestake.stake.hazard_map.grid import RANGE_CELLS, Grid
from icestake.stake.hazard_map.sender import Sender
from icestake.stake.hazard_map.sheet import BASE_BYTES, Sheet
from icestake.stake.hazard_map.standpoint import Standpoint
from icestake.stake.hazard_map.vicinity import PAD_M, Vicinity
from icestake.stake.integrity.gaps.cracks import CrackWatch
from icestake.stake.integrity.gaps.records import TAG
from icestake.stake.model import Model
from icestake.stake.radio.demands import Priority

HAZARD_CELLS = 0.4 * RANGE_CELLS  # round a lost stake, as on the central map
MARGIN_CELLS = 0.5 * RANGE_CELLS  # round an open link's middle: the next link along the crack may be named hours later
HAZARDS = {"lost": tiles.LOST, "cut": tiles.LOST, "opening": tiles.OPENING}
_NEVER = -math.inf


class Atlas:
    def __init__(
        self,
        own: Standpoint,
        around: Vicinity,
        cracks: CrackWatch,
        sender: Sender,
        stored: kept_bars.StoredBars,
        model: Model,
    ) -> None:
        self._own, self._vicinity, self._sender, self._budget = own, around, sender, sender.budget
        self._grid, self._calendar, self._cracks = Grid(model), Calendar(model), cracks
        self._sheets: dict[int, Sheet] = {}  # by edition
        self._kept: kept_bars.KeptBars | None = None
        self._stored, self._has_new_disk = stored, False
        self._release_s = self._stale_s = _NEVER
        self._mends_s = [math.inf]  # the next is last
        self._least = tiles.FAR  # how near a tile must be to be sent: until its release, it only gathers its pieces
        self._must_relay, self._recruited = False, -9  # for its neighbours; the last edition in which a handheld asked
        self.relays, self.owes = True, False

    @property
    def due_s(self) -> float:
        return min(self._release_s, self._mends_s[-1])

    def begin(self, now_s: float, has_new_disk: bool) -> None:
        """An edition in which the stake rests, unless `prepare` follows."""
        self._has_new_disk = has_new_disk
        if (recalled := self._stored.recall(now_s)) is not None:
            self._kept = kept_bars.KeptBars(recalled)
        self._sheets = {each: sheet for each, sheet in self._sheets.items() if each == self._own.edition - 1}
        self._least, self._mends_s, self._release_s, self._stale_s = tiles.FAR, [math.inf], math.inf, _NEVER

    def prepare(self, stale_s: float, is_in_time: bool) -> None:
        """A stake that is too late to draw cannot learn whether others will relay."""
        calendar, edition = self._calendar, self._own.edition
        self._release_s, self._stale_s = calendar.time_s(edition, RELEASE), stale_s
        self._mends_s = [math.inf, *(calendar.time_s(edition, rounds) for rounds in reversed(MENDS))]
        self._must_relay |= not is_in_time
        self._least, self.relays = tiles.HOME + is_in_time, True

    def gather_again(self, stale_s: float) -> None:
        """For the second call."""
        self._release_s, self._stale_s = self._calendar.time_s(self._own.edition, SECOND_RELEASE), stale_s
        self._least, self.relays = tiles.HOME, True

    def note_drawing(self, must_relay: bool) -> None:
        self._must_relay, self._least = must_relay, min(self._least, tiles.HOME)
        if not must_relay and self._recruited < self._own.edition - 1:
            self.relays = False
            self._sheets[self._own.edition].forgive()

    def release_if_due(self, now_s: float) -> None:
        if now_s >= self._release_s:
            self._release_s, self._least, self.owes = math.inf, tiles.FAR, True
            if self.relays and (sheet := self._sheets.get(self._own.edition)):
                sheet.release()

    def mend_if_due(self, now_s: float) -> None:
        if now_s >= self._mends_s[-1]:
            self._mends_s.pop()
            self._mend()

    def close_last(self, carries: bool, now_s: float) -> Sheet | None:
        """Returns the edition before this one if it ends here, with a crevasse in it or kept from an earlier one."""
        expired, sheet = self._sheets.pop(self._own.edition - 1, None), self._sheets.get(self._own.edition)
        if expired and carries and self.relays:
            if sheet:
                sheet.carry(expired)
            self._sheets[self._own.edition], self._stale_s = sheet or expired, _NEVER
            return None
        if not expired or not (self._kept or expired.tiles[:, kept_bars.OPENING].any()):
            return None
        kept = self._kept or kept_bars.KeptBars()
        kept.turn_page(expired.tiles, now_s, sheet.tiles if sheet else None)
        self._kept = kept if kept.drawn_s < math.inf else None
        self._stored.replace(kept.remembered([each.tiles for each in self._sheets.values()]), expired.centre)
        self._restore_bars()
        return expired

    def hear_tiles(self, edition: int, heard: list[bytes]) -> None:
        if heard and (sheet := self.sheet(edition)):
            sheet.hear(heard)
            self._stored.add(sheet.tiles[:, kept_bars.OPENING], sheet.centre)
            self._restore_bars()

    def hear_complaint(self, edition: int, body: bytes) -> None:
        if sheet := self._sheets.get(edition):
            self.owes |= sheet.mend(body)

    def sheet(self, edition: int) -> Sheet | None:
        """For writing on."""
        self.owes = True
        if edition not in self._sheets and edition >= 0 and (centre := self._own.whereabouts()) is not None:
            self._sheets[edition] = Sheet(centre)
        return self._sheets.get(edition)

    def _restore_bars(self) -> None:
        if self._kept and (sheet := self._sheets.get(self._own.edition)):
            sheet.bar_again(self._kept.to_restore(sheet.tiles))
            self.owes = True

    def answer(self, edition: int, request: bytes, recruits: bool) -> None:
        """A handheld with no relay in range has the stakes beside it ask theirs, and relay for it."""
        is_recruited = recruits and not self._must_relay
        sheet = self.sheet(edition) if is_recruited else self._sheets.get(edition)
        self.owes = True
        if sheet and sheet.answer(request) and is_recruited:
            self._recruited, self.relays = self._own.edition, True
            self._sender.send(ASK, edition, sheet.request())

    def _mend(self) -> None:
        """Where one link joins two groups of relays, a few lost frames stop a tile."""
        sheet, before = self._sheets.get(self._own.edition), self._sheets.get(self._own.edition - 1)
        is_able = self.relays and self._budget.limit(Priority.TILE) > 0
        if sheet and before and is_able and (body := sheet.complaint(before, self._sender.frame_room)):
            self._sender.send(MEND, self._own.edition, body)

    def mark_hazards(self, alarms: set[tuple[int, str]], is_new: bool) -> None:
        """An open or cut link bars all its length. A stake with no known place may be anywhere in range.

        A stake that does not know its own place can only guess where an opening lies. Other radios remember that,
        unless its disk is new: they then hold the better bar of its last life.
        """
        near_end, cell_m = self._own.shown_at, self._grid.cell_m
        for about, kind in alarms:
            if (
                kind not in HAZARDS
                or (own := self._own.whereabouts()) is None
                or not (sheet := self.sheet(self._own.edition))
            ):
                continue
            known, plane = self._vicinity.known.get(about & TAG), HAZARDS[kind]
            vague = tiles.GUESS if kind == "opening" and not self._has_new_disk else (tiles.LOST,)
            if kind != "opening":
                known = self._vicinity.last_known(about & TAG, self._own.place, self._own.radius)
            if known is None or known.place is None:
                if kind == "opening" and near_end is not None:
                    length = self._cracks.closed_m(about) / cell_m or RANGE_CELLS
                    sheet.bar(tiles.LOST, near_end, length, is_new)
                    for each in tiles.GUESS:  # this half is remembered. The far end marks the other
                        sheet.bar(each, near_end, length / 2, is_new)
                else:
                    for each in vague:
                        sheet.bar(each, own, RANGE_CELLS, is_new)
            elif kind == "lost":
                sheet.bar(plane, known.place, known.radius + HAZARD_CELLS - PAD_M / cell_m, is_new)
            elif near_end is None:
                for each in vague:
                    sheet.bar(each, known.place, RANGE_CELLS, is_new)
            else:
                half = Vicinity.offset(known.place, near_end) / 2
                sheet.bar(plane, near_end + half, max(abs(half), MARGIN_CELLS * (kind == "opening")), is_new)

    def guess(self, place: complex, radius: float) -> None:
        """A crack may lie there."""
        if sheet := self.sheet(self._own.edition):
            for plane in tiles.GUESS:
                sheet.bar(plane, place, radius, is_new=True)

    def _tell_cracks(self, edition: int, sheet: Sheet) -> None:
        """Ahead of the pulses, since a gap's banks may restart or be wiped before its tiles can be paid for."""
        sender = self._sender
        if body := sheet.tell_cracks(self._budget.limit(Priority.CRACK), sender.frame_cost, sender.frame_room):
            sender.send(TILES, edition, body, Priority.CRACK)

    def send_tiles(self, now_s: float) -> None:
        self.owes, is_relay, sender, budget, is_untold = False, self.relays, self._sender, self._budget, False
        for edition, sheet in self._sheets.items():
            if sheet.may_owe:
                is_old = edition < self._own.edition  # near a handheld it spreads on, until the new one is released
                least = tiles.FAR if is_old else self._least
                is_over = is_old and not (sender.is_leased and self._least > tiles.FAR)
                if is_over or now_s >= self._stale_s or not (is_relay or least > tiles.FAR):
                    sheet.forgive()
                spare = budget.limit(Priority.WORD), budget.limit(Priority.TILE)
                for body in sheet.compose(least, *spare, sender.frame_cost, sender.frame_room):
                    sender.send(TILES, edition, body)
                if sender.is_leased and sheet.may_owe and sheet.has_untold_cracks:
                    self._tell_cracks(edition, sheet)
                    is_untold |= sheet.has_untold_cracks
                self.owes |= sheet.may_owe
        is_late = any(sheet.owes_hazard for sheet in self._sheets.values())
        tile_bytes = sender.frame_cost + min(BASE_BYTES + tiles.LONGEST_BYTES, sender.frame_room)
        budget.agenda.post_bytes(Priority.WORD, tile_bytes * is_late)
        budget.agenda.post_bytes(Priority.CRACK, tile_bytes * is_untold)
        if not (self.owes or is_relay or sender.is_leased):
            self._sheets.pop(self._own.edition, None)
