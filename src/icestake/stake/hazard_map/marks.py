"""The ground round a stake that it will not have called clear, as discs, and why."""

import math

from icestake.stake.core.alarms import Alarms
from icestake.stake.hazard_map.grid import RANGE_CELLS, Disc, Grid
from icestake.stake.hazard_map.necks import Necks
from icestake.stake.hazard_map.standpoint import Standpoint
from icestake.stake.hazard_map.vicinity import PAD_M, Vicinity, offset
from icestake.stake.hazard_map.witness import Witness
from icestake.stake.hazard_map.word import DOUBT, LOST, MENDED, OPENING, ROUGH, SETS
from icestake.stake.integrity.gaps.amnesia import Amnesia
from icestake.stake.integrity.gaps.cracks import CrackWatch
from icestake.stake.integrity.gaps.records import TAG
from icestake.stake.model import Model

HAZARD_CELLS = 0.4 * RANGE_CELLS  # round a lost stake, as on the central map
MARGIN_CELLS = 0.5 * RANGE_CELLS  # round an open link's middle: the next link along the crack may be named hours later
DOUBT_ROUNDS = 30  # by then a doubt has become an alarm, or was nothing
MENDED_ROUNDS = 240  # longer than any neighbour goes on barring a link that is no longer told of
ROUGH_ROUNDS = 10  # between two looks at the links' histories
TORN_LINKS = 4  # a gap that tears links takes about half of each stake's on its banks
SILENT_ROUNDS = 10
MOST_DOUBTS = 64


class Marks:
    def __init__(
        self,
        own: Standpoint,
        around: Vicinity,
        cracks: CrackWatch,
        amnesia: Amnesia,
        witness: Witness,
        necks: Necks | None,
        alarms: Alarms,
        model: Model,
    ) -> None:
        self._own, self._vicinity, self._cracks, self._amnesia, self._witness = own, around, cracks, amnesia, witness
        self._standing, self._round_s, self._cell_m = alarms.standing, model.round_s, Grid(model).cell_m
        self._necks = necks
        self._doubts: dict[Disc, float] = {}  # until when each stands
        self._open: dict[int, Disc] = {}  # its own links that it has barred as crevasses, by address
        self._mended: dict[int, tuple[Disc, float]] = {}  # those that it no longer does, and until when it says so
        self._rough: list[complex] = []
        self._known = 0, False  # when those were found: how many peers had places, and whether any logs were unread
        self._looked_s = self.forgotten_s = -math.inf  # the second is the amnesia's, as of the last `discs`

    def doubt(self, now_s: float, discs: list[Disc], rounds: float = DOUBT_ROUNDS) -> None:
        for centre, radius in discs:
            disc = complex(round(centre.real, 1), round(centre.imag, 1)), round(radius + 0.1, 1)
            self._doubts[disc] = now_s + rounds * self._round_s
        while len(self._doubts) > MOST_DOUBTS:
            del self._doubts[min(self._doubts, key=self._doubts.__getitem__)]

    def discs(self, now_s: float, here: complex) -> list[list[Disc]]:
        """By set. `here` is the stake's place, or a neighbour's."""
        own, discs = self._own, [list[Disc]() for _ in SETS]
        self._doubts = {disc: until_s for disc, until_s in self._doubts.items() if now_s < until_s}
        discs[DOUBT] += self._doubts
        if (own.is_in_doubt or not own.is_usable) and own.shown_at is not None:
            discs[DOUBT].append((own.shown_at, min(max(own.radius, PAD_M / self._cell_m), RANGE_CELLS / 2)))
        vanished = self._mark_alarms(now_s, here, discs)
        for link in self._witness.told_links(now_s):
            discs[OPENING] += self._overheard(link, here)
        for link in self._cracks.suspicions.mutual(now_s):
            discs[LOST] += self._overheard(link, here)[:1]
        discs[DOUBT] += discs[LOST]
        discs[LOST] += vanished
        self.forgotten_s = self._amnesia.forgotten_s(now_s)
        if self.forgotten_s > -math.inf:
            discs[ROUGH].append((here, RANGE_CELLS))
        offsets = self._vicinity.offsets(own.place)
        for address in self._necks.links(now_s) if self._necks and own.place is not None else ():
            apart = offsets.get(address)
            discs[DOUBT].append((here + apart / 2, MARGIN_CELLS) if apart else (here, RANGE_CELLS))
        known = len(offsets), self._cracks.has_past
        if own.place is not None and (now_s >= self._looked_s + ROUGH_ROUNDS * self._round_s or known != self._known):
            self._looked_s, self._known, self._rough = now_s, known, self._cracks.unexplained(offsets)
        discs[ROUGH] += [(here + apart / 2, MARGIN_CELLS) for apart in self._rough]
        return discs

    def _mark_alarms(self, now_s: float, here: complex, discs: list[list[Disc]]) -> list[Disc]:
        """An open or cut link bars all its length. Where an end has no place, no handheld is to keep the guess.

        A few stakes that are not heard either count as lost, as on the central map where sound links enclose them.
        Clear ground needs such links: it lies among stakes that are heard, and whose own marks count.
        It returns their discs.
        """
        own, near, vanished = self._own, self._own.shown_at, []
        alarms = self._standing | {(each, "opening") for each in self._cracks.slipped}
        is_torn = sum(kind == "cut" for _, kind in alarms) >= TORN_LINKS
        for about, kind in (each for each in alarms if each[1] in ("lost", "cut", "opening")):
            known = self._vicinity.last_known(about & TAG, own.place, own.radius)
            if known is None or known.place is None:
                length = self._cracks.closed_m(about) / self._cell_m if near is not None else 0.0
                discs[LOST].append((here if near is None else near, length or RANGE_CELLS))
                continue
            far = here + offset(known.place, here)
            is_silent = known.heard_s < now_s - SILENT_ROUNDS * self._round_s
            if kind == "lost" or (kind == "cut" and is_silent and not is_torn):
                vanished.append((far, known.radius + HAZARD_CELLS - PAD_M / self._cell_m))
            elif near is None:
                discs[LOST].append((far, RANGE_CELLS))
            elif kind == "cut":
                discs[LOST].append(((near + far) / 2, abs(near - far) / 2))
            else:
                self._open[about] = (near + far) / 2, max(abs(near - far) / 2, MARGIN_CELLS)
                discs[OPENING].append(self._open[about])
        for about in [each for each in self._open if (each, "opening") not in alarms]:
            middle, radius = self._open.pop(about)
            self._mended[about] = (middle, radius + RANGE_CELLS), now_s + MENDED_ROUNDS * self._round_s
        self._mended = {about: each for about, each in self._mended.items() if now_s < each[1]}
        discs[MENDED] += [disc for disc, _ in self._mended.values()]
        return vanished

    def _overheard(self, link: tuple[int, int], here: complex) -> list[Disc]:
        """Round a link between two others, and round the triangle that it makes with a stake that has none open.

        A crack that enters a triangle of links leaves it too, though slip may hide that from both other sides.
        """
        places = (known.place for tag in link if (known := self._vicinity.known.get(tag)))
        if len(ends := [offset(place, here) for place in places if place is not None]) < 2:
            return []
        discs = [(here + sum(ends) / 2, abs(ends[0] - ends[1]) / 2)]
        if self._own.place is not None and not self._cracks.has_open_link and max(map(abs, ends)) <= RANGE_CELLS:
            discs.append((here + sum(ends) / 3, abs(sum(ends)) / 3))
        return discs
