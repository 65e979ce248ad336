"""The words that a handheld has heard, each cell with its date, and the chart that they make at one time and place."""

import math

import numpy as np
from scipy.ndimage import distance_transform_edt, find_objects, label, maximum_filter

from icestake.stake.hazard_map.area import Area
from icestake.stake.hazard_map.booking import MOST_RADIUS_CELLS, sweep_of
from icestake.stake.hazard_map.grid import RANGE_CELLS, Chart, Grid, nearest
from icestake.stake.hazard_map.word import (
    CLEAR,
    DOUBT,
    DUE_PARTS,
    HOLD_SWEEPS,
    LOST,
    LOST_SWEEPS,
    MENDED,
    OPENING,
    ROUGH,
    SETS,
    SLACK_CELLS,
    Word,
    mask_of,
)
from icestake.stake.model import Model

# The contract's deadline for news, and so the life of a word: two rounds, and one for every two hops.
NEWS_ROUNDS, HOPS_A_ROUND, MOST_NEWS_ROUNDS = 2, 2, 15
SPARE_ROUNDS = 1 / 8  # of that, for the differences between stakes' times
KEPT_SWEEPS = 16  # a mark other than a crevasse is forgotten after so many
MOST_AREAS = 16
MOST_DRIFT_CELLS = int(2 * RANGE_CELLS)
BRIDGE_CELLS = 8  # two ranges: over twice the longest hole that was measured in the bar of a slipping crack
EDGE_CELLS = 2  # the outermost link has the fewest others beside it, so it is found last


class Notebook:
    """Times are by the handheld's own clock. A word says how old it is, so that clock need agree with no other."""

    def __init__(self, model: Model) -> None:
        self._model, self._grid, self._sweep = model, Grid(model), sweep_of(model)
        self._pages: dict[int, tuple[Area, np.ndarray]] = {}  # by name, with each cell's date in each set
        self._crevasses: dict[complex, float] = {}  # when each cell was last said to have one
        self._unproven_s = -math.inf
        self._forgotten: dict[float, float] = {}  # when each such time was last heard

    def open(self, area: Area) -> None:
        """From now on it can read that area's words. The area that was opened longest ago may be dropped."""
        dates_s = np.full((len(SETS), len(area.cells)), -math.inf)
        self._pages[area.name] = self._pages.pop(area.name, (area, dates_s))
        if len(self._pages) > MOST_AREAS:
            del self._pages[next(iter(self._pages))]

    @property
    def names(self) -> list[int]:
        return list(self._pages)

    def hear(self, name: int, sent_s: float, heard: Word) -> None:
        (area, dates_s), end_s = self._pages[name], sent_s + heard.due / DUE_PARTS * self._model.round_s
        said_s = np.minimum(end_s - (area.distances + SLACK_CELLS) * self._sweep.step_s, sent_s)
        for kind, bits in enumerate(heard.sets):
            if bits:
                np.maximum(dates_s[kind], said_s, out=dates_s[kind], where=(cells := mask_of(bits, len(said_s))))
                if kind in (OPENING, MENDED):
                    self._note_crevasses(kind, area.cells[cells], dates_s[kind, cells])
        self._unproven_s = sent_s if heard.is_unproven else self._unproven_s
        self._forgotten[heard.forgotten_s] = sent_s

    def _note_crevasses(self, kind: int, cells: np.ndarray, dates_s: np.ndarray) -> None:
        """Its banks may be wiped or die, so only their word that it has closed ends one."""
        for cell, date_s in zip(cells.tolist(), dates_s.tolist(), strict=True):
            if kind == OPENING:
                self._crevasses[cell] = max(self._crevasses.get(cell, date_s), date_s)
            elif date_s > self._crevasses.get(cell, math.inf) + 2 * HOLD_SWEEPS * self._sweep.period_s:
                del self._crevasses[cell]

    def chart(self, now_s: float, place: complex) -> Chart:
        """For a handheld at that place, since a word's life goes by its hops."""
        model, grid, period_s = self._model, self._grid, self._sweep.period_s
        since_s = now_s - max(KEPT_SWEEPS * period_s, MOST_NEWS_ROUNDS * model.round_s)
        self._forgotten = {each: heard_s for each, heard_s in self._forgotten.items() if heard_s > since_s}
        pages = [(area.cells, dates_s, dates_s.max(axis=0) > since_s) for area, dates_s in self._pages.values()]
        kept = {cell: t_s for cell, t_s in self._crevasses.items() if abs(cell - place) < 2 * MOST_RADIUS_CELLS}
        frame = _Frame(np.concatenate([[place, *kept], *(cells[live] for cells, _, live in pages)]), bool(kept))
        said_s = np.full((len(SETS), *frame.shape), -math.inf)
        for cells, dates_s, live in pages:
            rows, columns = frame.indices(cells[live])
            said_s[:, rows, columns] = np.maximum(said_s[:, rows, columns], dates_s[:, live])
        said_s[LOST] += LOST_SWEEPS * period_s
        stands = said_s + HOLD_SWEEPS * period_s >= said_s[CLEAR]
        lost, opening = stands[LOST] & (said_s[LOST] > since_s), self._drifted(now_s, frame, kept)
        opening |= _bridged(opening, said_s[CLEAR] > since_s)
        hops = np.maximum(np.ceil(nearest(frame.middles() - place) / grid.hop_cells), 1)
        rounds = np.minimum(NEWS_ROUNDS + hops // HOPS_A_ROUND, MOST_NEWS_ROUNDS) - SPARE_ROUNDS
        until_s = said_s[CLEAR] + rounds * model.round_s
        is_shown = (until_s > now_s) & ~(stands[DOUBT] | stands[LOST] | opening)
        is_rough = said_s[ROUGH] + KEPT_SWEEPS / 2 * period_s >= said_s[CLEAR]
        plain_s, hedged_s = (np.where(is_shown & each, until_s, 0.0) for each in (~is_rough, is_rough))
        doubts = self._unproven_s > since_s, max(self._forgotten, default=-math.inf)
        return Chart(grid.origin + frame.corner * grid.cell_m, grid.cell_m, plain_s, lost, opening, hedged_s, *doubts)

    def _drifted(self, now_s: float, frame: "_Frame", kept: dict[complex, float]) -> np.ndarray:
        """The cells to which the ice may have carried the crevasses since each was last told of."""
        cells, barred = np.array(list(kept), complex), np.zeros(frame.shape, bool)
        ages_s = now_s - np.array(list(kept.values()))
        drifts = np.clip(np.round(ages_s * self._model.bound_m_per_s / self._grid.cell_m), 0, MOST_DRIFT_CELLS)
        for drift in np.unique(drifts):
            some = np.zeros(frame.shape, bool)
            some[frame.indices(cells[drifts == drift])] = True
            barred |= maximum_filter(some, 1 + 2 * int(drift))
        return barred


class _Frame:
    """The smallest raster that holds some places, with room for a crevasse's drift if it `has_margin`."""

    def __init__(self, places: np.ndarray, has_margin: bool) -> None:
        margin = MOST_DRIFT_CELLS * has_margin
        self.corner = complex(math.floor(places.real.min()) - margin, math.floor(places.imag.min()) - margin)
        rows, columns = self.indices(places)
        self.shape = rows.max() + 1 + margin, columns.max() + 1 + margin

    def indices(self, places: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        return (places - self.corner).imag.astype(int), (places - self.corner).real.astype(int)

    def middles(self) -> np.ndarray:
        return self.corner + (np.arange(self.shape[1]) + 0.5) + 1j * (np.arange(self.shape[0])[:, None] + 0.5)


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
