"""A team's radio. It knows its own place and the time, asks the stakes beside it for the map, and listens on."""

import math
from collections import deque
from collections.abc import Sequence
from itertools import product

import numpy as np
from scipy.ndimage import distance_transform_edt, find_objects, label, maximum_filter

from icestake.stake.hazard_map import frames, lease, tiles, vicinity
from icestake.stake.hazard_map.alert import ONE, SEVERAL, sound_cells
from icestake.stake.hazard_map.calendar import DRAW, MENDS, RELEASE, Calendar
from icestake.stake.hazard_map.frames import ALERT, ASK, PULSE, RECANT, RECRUIT, RUMOUR, TILES, WORD, Editions
from icestake.stake.hazard_map.grid import NAMES, RANGE_CELLS, TILE_CELLS, Chart, Grid, tile_of
from icestake.stake.hazard_map.horizon import Horizon
from icestake.stake.hazard_map.islands import cut_off
from icestake.stake.hazard_map.kept_bars import NEW_DISKS, OPENING, KeptBars
from icestake.stake.hazard_map.sheet import Sheet
from icestake.stake.hazard_map.silence import ALARMING
from icestake.stake.integrity.gaps import records
from icestake.stake.model import model_of
from icestake.stake.ports import Frame, StakeConfig
from icestake.stake.radio import wire
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.duplicates import longest_trip_s

FIRST_ASKS = 4  # in its first wakes
FEW_STAKES = 7  # among so few in range, there may be no relay
SILENT_ROUNDS, HEARTBEATS_ROUNDS = 4, 40  # it hears nothing for the first, or for the second over the stakes in range
LATE_ROUNDS = 3  # an older frame does not show that the news is up to date
QUIET_ROUNDS = 11  # but never for longer than a heartbeat: stakes that give no word are not counted
FAINT_FRAMES, FAINT_TIMES = 4, 1.75  # or fewer frames than this in so many times as long: most are then being lost
RESTARTS, RESTARTS_ROUNDS = 2, 12  # after so many in range, none may be left that can raise an alert or pass one on
MISSED, MISSED_SHARE = 4, 2 / 3  # of its stakes. If more give no word, the rest may be cut off from the alerts
WARY_ROUNDS = {ONE: 3, SEVERAL: 6}  # after news of restarts it shows nothing, since worse may be on its way
BRIDGE_CELLS = 8  # two ranges: over twice the longest hole that was measured in the bar of a slipping crack
BACK_CELLS = 8  # two ranges: a new bar this near may be the first piece of an old one that still stands
EDGE_CELLS = 2  # the outermost link has the fewest others beside it, so it is found last
CARRIED_EDITIONS = 2  # after the one in which a lease begins, relays may carry older tiles into so many
STAYED_CELLS = 1.0  # a handheld that has moved less has the same stakes in range
_PULSE = lease.pulse(lease.HANDHELD_TAG, lease.ASKED_ROUNDS + lease.URGENT)
# How another handheld's frames begin.
_REQUESTS = (*(bytes((kind + odd,)) for kind in (ASK, RECRUIT) for odd in (0, 1)), bytes((PULSE,)) + _PULSE)
_SPACED = np.array([int(f"{n:b}", 4) for n in range(TILE_CELLS)])
_Z_ORDER = _SPACED + 2 * _SPACED[:, None]  # of a tile's cells, by row and column


class Handheld:
    """Its `config` is what every radio of the survey is told. Call `wake` once in a round."""

    def __init__(self, config: StakeConfig, x: float, y: float, now_s: float) -> None:
        model, radio = model_of(config.sheet, config.box, config.round_s), config.sheet.radio
        self._grid, self._calendar, self._round_s = Grid(model), Calendar(model), config.round_s
        self._place, self._survey = self._grid.place(x, y), wire.survey_seed(model, config.survey)
        self._budget = Budget(radio, config.round_s, now_s - config.round_s)  # its radio has been off
        self._overhead_bytes = radio.frame_overhead_bytes
        self._sheets: dict[int, Sheet] = {}  # by edition
        self._stakes: dict[int, int] = {}  # by tag: the edition in which each was last heard
        self._placed: set[int] = set()  # the tags of those that have given a place
        self._unit_cells = model.range_unit_m / self._grid.cell_m
        self._restarted: dict[int, float] = {}  # by tag: when each first said that it has no place
        self._sound_cells: dict[int, float] = {}  # by edition: how far its words and all earlier ones stand, if alerted
        self._wakes = self._joined = 0  # so far, and before it last came within earshot
        self._now_s = self._asked_s = now_s
        self._heard_s = deque([now_s] * FAINT_FRAMES, FAINT_FRAMES)  # its newest frames
        self._wary_s = -math.inf  # until then
        self._listener, self._deframer = lease.Listener(model), wire.Deframer(0, self._survey, longest_trip_s(radio))
        self._moved_s = -math.inf  # its last wake at its last place
        self._moved_in, self._joined_s = -1, now_s  # the edition in which it last moved; when it last asked anew
        self._old_faults: dict[int, np.ndarray] = {}  # by edition that was drawn anew: the tiles when it began
        self._kept, self._horizon = KeptBars(), Horizon(model)
        self._quad_s = 2 * self._grid.cell_m / model.bound_m_per_s  # for the fastest ice to cross a quad

    def wake(self, now_s: float, heard: Sequence[Frame]) -> list[bytes]:
        """Returns the frames to send."""
        newest, awake_s = self._calendar.edition(now_s), now_s - SILENT_ROUNDS * self._round_s
        if self._moved_s == self._now_s:
            self._moved_in = newest
        heard = [frame for frame in heard if frame.t_s >= now_s - LATE_ROUNDS * self._round_s]
        if self._now_s < awake_s:  # it was paused
            self.join_again()
            self._joined_s = now_s
        was_cut_off = self._is_cut_off
        self._heard_s.extend(now_s for _, frame in heard if not frame.startswith(_REQUESTS))
        self._now_s = now_s
        if was_cut_off and self._heard_s[-1] == now_s:
            self.join_again()
        self._wakes += 1
        editions = Editions(self._survey, newest, 2 * self._wakes)
        self._turn_pages(newest)
        for arrived_s, frame in heard:
            if frame >= frames.FIRST and editions.is_sound(frame):
                self._take(*frames.kind_and_edition(frame, newest), frame, arrived_s)
        if self._wakes == 1 or (self._heard_s[-1] == now_s and self._listener.is_answered(now_s)):
            self._horizon.advance(now_s)
        elif self._heard_s[-1] == now_s:
            self._horizon.fade(now_s)
        self._watch(newest, heard)
        missed = sum(edition < newest for edition in self._stakes.values())
        if missed >= max(MISSED, MISSED_SHARE * len(self._stakes)) and now_s >= self._calendar.time_s(newest, DRAW + 1):
            self._sound_cells[newest] = 0.0
        self._budget.refill(now_s)
        sent = []
        for kind, edition in self._asks(newest):
            sheet, before = self._sheets[edition], self._sheets.get(edition - 1)
            frame = editions.seal(kind, edition, sheet.request(sheet.shrunk(before) if before else False))
            if self._pay(frame):
                sent.append(frame)
                self._asked_s = now_s
        if (self._wakes % lease.ASKING_ROUNDS == 1 or self._wakes <= self._joined + 2) and self._pay(
            frame := editions.seal(PULSE, newest, _PULSE)
        ):
            sent.append(frame)
        return sent

    def _watch(self, newest: int, heard: Sequence[Frame]) -> None:
        """If its stakes fall silent, none may be left to raise the alert. Those left behind do not count."""
        listener = self._listener
        listener.hear_messages(self._now_s, self._deframer.messages(heard))
        if listener.heard_s == self._now_s:
            listener.silence.keep(lambda _, heard_s: heard_s > self._moved_s)
        listener.silence.review(self._now_s)
        if listener.silence.lapsed()[1]:
            self._lapse(newest)

    def _lapse(self, newest: int) -> None:
        """Stakes that it still hears would give it the same tiles again. If it hears none, it has only to ask anew."""
        if self._listener.heard_s == self._now_s:
            self._sound_cells[newest] = 0.0
        else:
            self.join_again()

    def _pay(self, frame: bytes) -> bool:
        if is_affordable := (cost := len(frame) + self._overhead_bytes) <= self._budget.available:
            self._budget.spend(cost)
        return is_affordable

    def move_to(self, x: float, y: float) -> None:
        """Call it before a wake. Ground beyond the map's new edge is dropped, since no news of it would come."""
        place = self._grid.place(x, y)
        if (moved := abs(place - self._place)) < STAYED_CELLS:
            return
        renamed = _renamed(tile_of(self._place), tile_of(place))
        self._place, self._stakes, self._joined, self._moved_s = place, {}, self._wakes, self._now_s
        self._sound_cells = {edition: cells - moved for edition, cells in self._sound_cells.items()}
        self._kept.forget(renamed)
        self._horizon.move(moved)
        for sheet in self._sheets.values():
            sheet.move_to(self._place, renamed)
            sheet.marks[tiles.NEARNESS] = tiles.NEAR

    def _turn_pages(self, newest: int) -> None:
        calendar, now_s = self._calendar, self._now_s
        live = [each for each in (newest - 1, newest) if each >= 0 and now_s < calendar.expiry_s(each)]
        for edition in sorted(self._sheets.keys() - live):
            after = sheet.tiles if (sheet := self._sheets.get(edition + 1)) else None
            is_whole = not (edition + 1 in self._sound_cells or self._is_cut_off)
            self._kept.turn_page(self._sheets[edition].tiles, calendar.time_s(edition), after, is_whole)
        settled = max(calendar.edition(self._joined_s), self._moved_in) + CARRIED_EDITIONS
        if newest > settled and newest not in self._sheets and (last := self._sheets.get(newest - 1)):
            self._old_faults[newest] = last.tiles.copy()
        self._old_faults = {each: held for each, held in self._old_faults.items() if each in live}
        self._sheets = {each: self._sheets.get(each) or self._new_sheet() for each in live}
        self._stakes = {tag: edition for tag, edition in self._stakes.items() if edition >= newest - 1}
        self._restarted = {tag: t_s for tag, t_s in self._restarted.items() if t_s >= calendar.time_s(newest - 1)}
        self._sound_cells = {each: cells for each, cells in self._sound_cells.items() if each in live}

    def _take(self, kind: int, edition: int, frame: bytes, arrived_s: float) -> None:
        body = frame[frames.BODY]
        if kind == TILES and edition in self._sheets:
            self._sheets[edition].hear([frame])
        elif kind == PULSE:
            for doubt in self._listener.hear(self._now_s, arrived_s, body):
                for sheet in self._sheets.values():
                    sheet.take_doubt(doubt)
        elif kind == ALERT and edition in self._sheets and len(body) == vicinity.PLACE.size:
            cells = sound_cells(vicinity.unpack_place(body), self._place)
            if edition not in self._sound_cells and self._wakes > self._joined + FIRST_ASKS:
                self._beware(ONE)
            self._sound_cells[edition] = min(self._sound_cells.get(edition, cells), cells)
        elif kind == RUMOUR:
            self._doubt(SEVERAL if body[-1:] == bytes((SEVERAL,)) else ONE)
        elif kind in (WORD, RECANT) and len(body) >= records.WORD.size:
            tag, doubt = divmod(records.WORD.unpack_from(body)[0], 256)
            self._stakes[tag] = edition
            self._listener.hear_word(self._now_s, arrived_s, body)
            if doubt == vicinity.NO_PLACE and tag not in self._placed and len(body) % records.WORD.size == 0:
                self._guess_crack(max(map(abs, records.gaps_in(body).values()), default=0))
            elif doubt != vicinity.NO_PLACE:
                self._placed.add(tag)
            if kind == RECANT and doubt == vicinity.NO_PLACE and tag not in self._restarted:
                self._note_restart(tag, edition)
            elif doubt == vicinity.VOUCHES:
                self._restarted.pop(tag, None)

    def _guess_crack(self, link_units: int) -> None:
        """A stake in earshot has such an open link, and no place to bar it by."""
        if link_units and not self._knows_crack_within(cells := RANGE_CELLS + link_units * self._unit_cells / 2):
            for sheet, plane in product(self._sheets.values(), tiles.GUESS):
                sheet.bar(plane, self._place, cells, is_new=False)

    def _knows_crack_within(self, cells: float) -> bool:
        near = Sheet(self._place)
        near.bar(tiles.OPENING, self._place, cells, is_new=False)
        return bool(
            (near.tiles[:, OPENING] & self._kept.remembered([each.tiles for each in self._sheets.values()])).any()
        )

    def _note_restart(self, tag: int, newest: int) -> None:
        now_s = self._restarted[tag] = self._now_s
        self._doubt(ONE)
        if sum(t_s > now_s - RESTARTS_ROUNDS * self._round_s for t_s in self._restarted.values()) >= RESTARTS:
            self._sound_cells[newest] = 0.0

    def _doubt(self, count: int) -> None:
        """That no more is heard of the restarts does not show that they were few. Only the stakes' answers do."""
        if self._now_s >= self._wary_s:
            self.join_again()
        self._beware(count)

    def _beware(self, count: int) -> None:
        self._wary_s = max(self._wary_s, self._now_s + (WARY_ROUNDS[count] - 0.5) * self._round_s)

    def join_again(self) -> None:
        """It may have missed an alert, which comes with the answers."""
        self._joined, self._joined_s = self._wakes, self._now_s
        for sheet in self._sheets.values():
            sheet.forget_clear()

    @property
    def _is_cut_off(self) -> bool:
        """Then no hazard could reach it, or none in time."""
        rounds = max(SILENT_ROUNDS, HEARTBEATS_ROUNDS / (len(self._stakes) or FEW_STAKES))
        silent_s = max(self._now_s - self._heard_s[-1], (self._now_s - self._heard_s[0]) / FAINT_TIMES)
        return silent_s > rounds * self._round_s

    @property
    def is_unheard(self) -> bool:
        """Whether it hears stakes, and they have long given no sign of hearing it."""
        has_waited = self._wakes > self._joined + lease.UNANSWERED_ROUNDS and not self._is_cut_off
        return has_waited and not self._listener.is_answered(self._now_s)

    @property
    def _shows_nothing(self) -> bool:
        is_quiet = self._now_s - self._heard_s[-1] > QUIET_ROUNDS * self._round_s
        has_lapsed = self._listener.heard_s < self._now_s and self._listener.silence.surprise >= ALARMING
        return is_quiet or has_lapsed or self._is_cut_off or self._now_s < self._wary_s

    def _new_sheet(self) -> Sheet:
        """It keeps whatever it hears, as finely as it hears it."""
        sheet = Sheet(self._place)
        sheet.marks[tiles.NEARNESS] = tiles.NEAR
        return sheet

    def _asks(self, newest: int) -> list[tuple[int, int]]:
        is_blank = not any(sheet.tiles.any() for sheet in self._sheets.values())
        kind = RECRUIT if (is_blank and self._wakes > self._joined + 1) or 0 < len(self._stakes) < FEW_STAKES else ASK
        if self._wakes <= self._joined + FIRST_ASKS or (
            is_blank and self._now_s >= self._asked_s + 2.5 * self._round_s
        ):
            return [(kind, each) for each in reversed(self._sheets)]
        is_due = any(self._asked_s < self._calendar.time_s(newest, rounds) <= self._now_s for rounds in MENDS)
        return [(kind, newest)] if is_due and newest in self._sheets else []

    def state(self) -> object:
        """Equal for as long as the chart is."""
        held = {edition: sheet.tiles.tobytes() for edition, sheet in self._sheets.items()}
        sound = dict(self._sound_cells), self._horizon.cells, self._moved_in
        return self._shows_nothing, held, sound, self._drifted_quads, self._is_gathered

    @property
    def _is_gathered(self) -> bool:
        """Whether the pieces of each tile of the newest edition have had time to meet."""
        return self._now_s >= self._calendar.time_s(self._calendar.edition(self._now_s), RELEASE)

    @property
    def _drifted_quads(self) -> int:
        """How far the ice may have carried the bars that are kept, to the nearest quad."""
        return round(max(self._now_s - self._kept.drawn_s, 0.0) / self._quad_s)

    def chart(self) -> Chart:
        """What a newer edition bars is barred in the older too. A crevasse stands for as long as either has it.

        Lost stakes and cut links are back once the newer has drawn their ground, with no such bar anywhere near.
        """
        until_s, hazards = np.zeros((NAMES * TILE_CELLS,) * 2), np.zeros((2, *(NAMES * TILE_CELLS,) * 2), bool)
        column, row = (part - NAMES // 2 for part in tile_of(self._place))
        here = self._place - complex(column, row) * TILE_CELLS
        drawn = np.zeros(until_s.shape, bool)
        middles = np.arange(NAMES * TILE_CELLS) + 0.5
        apart = np.hypot(middles - here.real, middles[:, None] - here.imag)
        heard = drawn.copy()
        for edition, sheet in sorted(self._sheets.items()):
            clear, doubt, *barred = _rasters(sheet.tiles, column, row)
            until_s[clear & ~self._unanswered(edition, column, row)] = (
                0.0 if self._shows_nothing else self._calendar.expiry_s(edition)
            )
            until_s[doubt] = 0.0
            until_s[apart >= min(self._sound_cells.get(edition, math.inf), self._horizon.cells)] = 0.0
            if self._is_gathered and hazards[0].any():
                hazards[0] &= ~clear | maximum_filter(barred[0] | barred[1], 1 + 2 * BACK_CELLS)
            hazards |= barred
            drawn |= clear
            faults = np.array([doubt, barred[0]])
            heard = (heard | clear) & ~faults.any(axis=0)
            if edition in self._old_faults:  # its tiles have found a way past those
                faults &= ~np.array(_rasters(self._old_faults[edition], column, row)[1:3])
            until_s[cut_off(heard, apart, faults[0] | faults[1] | (edition <= self._moved_in))] = 0.0
        hazards[1] |= _bridged(hazards[1] & ~hazards[0], drawn)  # guesses and kept bars are wide already
        live = [sheet.tiles for sheet in self._sheets.values()]
        hazards[1] |= self._drifted(self._kept.quads(live), column, row)
        if (unheard := self._drifted(self._kept.unheard(live), column, row)).any():
            hazards[1] |= maximum_filter(_bridged(unheard, drawn), 1 + 2 * EDGE_CELLS) & ~drawn
        corner = self._grid.origin + complex(column, row) * TILE_CELLS * self._grid.cell_m
        return Chart(corner, self._grid.cell_m, until_s, hazards[0], hazards[1])

    def _drifted(self, kept: np.ndarray, column: int, row: int) -> np.ndarray:
        """The cells to which the ice may have carried a plane of old bars."""
        held = tiles.blank()[0]
        held[:, OPENING] = kept
        cells = _rasters(held, column, row)[-1]
        return maximum_filter(cells, 1 + 4 * self._drifted_quads) if kept.any() else cells

    def _unanswered(self, edition: int, column: int, row: int) -> np.ndarray:
        """Ground that is newly marked for its new disks. Stakes further off have yet to give back its bars."""
        held = tiles.blank()[0]
        if before := self._sheets.get(edition - 1):
            held[:, OPENING] = self._sheets[edition].tiles[:, NEW_DISKS] & ~before.tiles[:, NEW_DISKS]
        return _rasters(held, column, row)[-1]


def _bridged(opening: np.ndarray, drawn: np.ndarray) -> np.ndarray:
    """With the ground between a bar and another, or the edge of the `drawn` cells, where slip may hide its crack."""
    bars, bridged = label(opening)[0], opening.copy()
    for number, box in enumerate(find_objects(bars), 1):
        window = tuple(slice(max(side.start - BRIDGE_CELLS, 0), side.stop + BRIDGE_CELLS) for side in box)
        from_bar = distance_transform_edt(bars[window] != number)
        for other, most in ((bars[window] > number, BRIDGE_CELLS), (~(drawn[window] | opening[window]), EDGE_CELLS)):
            if other.any():
                bridged[window] |= ~other & (from_bar + distance_transform_edt(~other) <= most + 1)
    return bridged


def _renamed(before: tuple[int, int], now: tuple[int, int]) -> np.ndarray:
    """By name: whether it stands for another tile in a chart round the second tile than round the first."""
    firsts = np.array([before, now])[..., None] - NAMES // 2
    old, new = firsts + (np.arange(NAMES) - firsts) % NAMES
    columns, rows = old != new
    return np.ravel(columns[:, None] | rows)


def _rasters(held: np.ndarray, column: int, row: int) -> list[np.ndarray]:
    """The clear cells and the three planes that bar, each over all the tiles from this one up."""
    bits = np.unpackbits(held.astype("<u2").view(np.uint8), axis=1, bitorder="little").view(bool)
    bits = np.roll(bits.reshape(NAMES, NAMES, -1), (-column, -row), axis=(0, 1))
    places = [_Z_ORDER, *(16 * plane + _Z_ORDER // 4 for plane in (tiles.DOUBT, tiles.LOST, tiles.OPENING))]
    return [bits[:, :, each].transpose(1, 2, 0, 3).reshape(NAMES * TILE_CELLS, -1) for each in places]
