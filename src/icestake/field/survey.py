"""A run as the field teams may know it: the stakes' estimates and readings, and the plan. Never the truth."""

import filecmp
import hashlib
import math
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import timedelta
from functools import cached_property, partial, reduce
from itertools import compress
from pathlib import Path

import numpy as np
import shapely

from icestake.errors import UserError
from icestake.field.crevasses.detect import places_of, slowest_shown
from icestake.field.crevasses.inventory import Crevasse, Inventory
from icestake.field.crevasses.searches import SEARCH_EVERY_S, Published, search_times
from icestake.field.ground import Ground, Hazard, Inspection, Seen
from icestake.field.kept import Kept
from icestake.field.links.acks import read_histories
from icestake.field.links.held_back import held_readings
from icestake.field.links.histories import Histories
from icestake.field.links.rates import SUDDEN_DAYS, Ranging, Rates, link_rates
from icestake.field.links.reading_age import readings_age_s
from icestake.field.links.seams import Seams, SeamSearch, still_open
from icestake.field.links.stepped import Suspects, stepped_links
from icestake.field.past import Past
from icestake.field.places import PAD_M, TIGHT_M, longest_axis_m
from icestake.field.plan.terrain import Terrain, read_terrain
from icestake.field.present import behind_s, is_abandoned, present_s, sure_s
from icestake.field.shapes import polygons_of
from icestake.field.speed_bound import with_raised_bound
from icestake.field.unchecked import LIVE_S, live_links, planned_links, unchecked_ground, unproven_text
from icestake.field.zones.bars import Bar, Lifts, are_amid, are_among, bars_over, link_bars, pockets
from icestake.field.zones.broken_links import (
    cut_since_s,
    dated_by_their_ends,
    deserted_links,
    leapt_since_s,
    less_carried_off,
    less_necks,
    parted_links,
    torn_links,
)
from icestake.field.zones.enclosed import enclosed_ground
from icestake.field.zones.forgotten import forgotten_bars
from icestake.field.zones.hazard_files import read_hazards
from icestake.field.zones.inspections import in_force, read_inspections, ridden_on, write_offs
from icestake.field.zones.penned import TOLD_ROUNDS, pens
from icestake.field.zones.returned import Looks, looks_s, returned
from icestake.field.zones.riding import Rides
from icestake.field.zones.silenced import silenced_bars
from icestake.field.zones.stretched import around, still_stretched, stretched_ground, stretched_stakes
from icestake.field.zones.trail import Stops, Trail
from icestake.field.zones.unanswered import LinkAlarms, awaited_bars, opened_links, unread_links
from icestake.field.zones.vanished import (
    GRACE_ROUNDS,
    find_vanished,
    held_places,
    reported_lost,
    vanished_hazards,
    vanished_since_s,
)
from icestake.field.zones.vouched import SILENT_ROUNDS, find_zones, is_silent, is_unlogged
from icestake.field.zones.waypoints import logged_places, unheard_places
from icestake.office.news import News
from icestake.record.alarms import Standing, standing_alarms
from icestake.record.estimates import Estimates
from icestake.record.machines import UNKNOWN
from icestake.record.office_parts import is_office
from icestake.record.origin import Origin
from icestake.record.pulse import Pulse
from icestake.record.run import open_run
from icestake.record.uncollected import LogFills
from icestake.stake.clock.logbook import UNKNOWN_DOWNTIME_S
from icestake.stake.ledger.records import FIRST_NOTICED
from icestake.stake.ports import DAY_S, DataSheet
from icestake.stake.uplink.periods import fresh_s, held_s, lease_s
from icestake.times import time_text, when_text
from icestake.world.run_folder import KEPT_FOLDER, SCENARIO_FOLDER, read_run

STATES = ("usable", "silent", "ambiguous", "wide", "lost", "vanished")
_SAMPLE_LINKS = 1000
_MOST_DAYS_ON = 3650  # regions then grow too large to draw
_FEWEST_KEPT = 20_000  # readings: a smaller record is worked through in a second or two
_SEAM_SHARE = 0.1  # a seam is fitted to the same growth as a crevasse, so a link is left to one that holds its middle
_MOST_LATEST = 3
_STEP_M, _LEAST_TIMES = 500.0, 12


class Survey:
    """The folders of one run. Of its scenario, only what a team would know is kept."""

    def __init__(
        self, runs: Sequence[Path], max_slope_deg: float | None = None, also_xy: np.ndarray | None = None
    ) -> None:
        """The ground is known near the folders' own stakes, and near `also_xy`."""
        self._also_xy = np.empty((0, 2)) if also_xy is None else also_xy
        is_idle = all(map(is_abandoned, runs))
        now_s, run = time.time(), open_run(runs, tables=("estimates", "acks", "alarms"), current=("acks", "alarms"))
        run.record.add_inherited()
        scenario = run.scenario
        self.runs = list(runs)
        source = Path(read_run(runs[0]).get("scenario", "scenario"))
        self.name = source.stem if source.stem != "scenario" else source.parent.name or runs[0].resolve().name
        self.crs, self.first_box, self.stated = scenario.crs, scenario.box, scenario.sheet
        self.designation, self.origin = scenario.designation, Origin.of(runs[0])
        self.foreign = np.flatnonzero(run.machines.of_stake == UNKNOWN)  # stakes of hosts whose folders are not here
        self.round_s, self.map_scale = scenario.round_s, scenario.map_scale
        self.range_m, self.start = scenario.map_range_m, scenario.start
        self.gps, self.planted_s = scenario.stakes.gps, scenario.stakes.planted_s
        self.gateways = np.array([row for row in range(len(self.gps)) if scenario.stakes.is_gateway(row)], int)
        self.waypoints = scenario.stakes.xy  # where each was to be planted, or NaN
        self.inspections, self.recorded = read_inspections(runs), read_hazards(runs)
        self._ground = scenario.ground
        self.max_slope_deg = scenario.ground.max_slope_deg if max_slope_deg is None else max_slope_deg
        self.record, self.log, self.drawn = run.record, scenario.readings, run.drawn
        hosts = run.machines.of_stake.tolist()
        self.due_s = np.array([run.machines.first_s.get(host, np.inf) for host in hosts]) + GRACE_ROUNDS * self.round_s
        self._held_readings = partial(held_readings, run, self.runs)
        self._published: dict[float, Published] = {}
        self._gone: dict[float, dict[str, bool]] = {}
        self._stretched: dict[float, np.ndarray] = {}
        self._seams: dict[float, Seams] = {}
        setting = hashlib.sha256(repr(run.ids).encode()).digest(), self.stated, self.round_s, self.range_m
        is_large, names = self.record.count("acks") >= _FEWEST_KEPT, self.record.names
        # Stakes that the scenario does not name are numbered as they are met, so no number of theirs can be kept.
        self.kept = Kept(runs[0] / KEPT_FOLDER, setting, lambda: is_large and len(names) == len(run.ids))
        self.past = Past(self.record, Pulse(self.round_s, scenario.rounds * self.round_s), self.kept)
        if self.record.last_t_s is None:
            raise UserError(f"{runs[0]} holds no estimates yet; try again after its first round")
        # A sim's workers write at different times. One that stopped before it wrote has no stakes that could vanish.
        written_s = math.inf if is_idle and not run.written_s else run.written_s
        self.has_stopped = is_idle and not run.complete
        self.latest_s = max(math.ceil(min(self.record.last_t_s, written_s) / self.round_s), 1) * self.round_s
        self.news = News(run) if is_office(runs[0]) else None
        swept_s = sum(each(self.round_s) for each in (fresh_s, held_s, lease_s))  # the age of a fresh bit's estimate
        self.beat_s = swept_s / SILENT_ROUNDS if self.news else self.round_s  # silence counts in these
        self.behind_s = behind_s(run, runs[0], now_s)
        self.present_s = present_s(run, runs[0], now_s, self.latest_s)
        self.sure_s = sure_s(run, runs[0], now_s, self.present_s)

    @cached_property
    def sheet(self) -> DataSheet:
        """Steps are still sought by the `stated` one, under which fewer pass for flow."""
        return with_raised_bound(self.stated, self.past, self.latest_s, self.range_m)

    @cached_property
    def box(self) -> tuple[float, float, float, float]:
        """The scenario's, grown to hold all the ground that stakes have vouched for."""
        if self._travel_m < _STEP_M and self.log is None:
            return self.first_box
        xy = np.vstack([np.reshape(self.first_box, (2, 2)), self._trodden - _STEP_M, self._trodden + _STEP_M])
        x0, y0, x1, y1 = np.append(np.floor(xy.min(axis=0) / 1000), np.ceil(xy.max(axis=0) / 1000)) * 1000
        return float(x0), float(y0), float(x1), float(y1)

    @property
    def _travel_m(self) -> float:
        return self.sheet.terrain.max_speed_m_per_day * self.latest_s / DAY_S

    @cached_property
    def _trodden(self) -> np.ndarray:
        """The places of placed stakes, at times so close that the ice has moved little between them."""
        times_s = np.linspace(0.0, self.latest_s, max(math.ceil(2 * self._travel_m / _STEP_M), _LEAST_TIMES) + 1)[1:]
        xy = np.vstack([places_of(stakes, self.range_m) for stakes in map(self.past.snapshot, times_s)])
        return xy[np.isfinite(xy[:, 0])]

    @cached_property
    def links(self) -> Histories:
        return read_histories(self.record, self._held_readings(), self.kept)

    @property
    def ranging(self) -> Ranging:
        return self.inventory.ranging

    @cached_property
    def sample(self) -> Ranging:
        """Enough of the links to say what the readings can show."""
        links = self.ranging.links
        return self.ranging._replace(links=links.take(np.arange(0, len(links), len(links) // _SAMPLE_LINKS + 1)))

    @cached_property
    def inventory(self) -> Inventory:
        m_per_day = self.sheet.terrain.max_speed_m_per_day
        return Inventory(self.links, self.stated, self.range_m, self.published, self.past, m_per_day)

    @cached_property
    def stops(self) -> Stops:
        m_per_day, silent_s = self.sheet.terrain.max_speed_m_per_day, SILENT_ROUNDS * self.beat_s
        return Stops(self.published, self.round_s, self.range_m, m_per_day, silent_s, self.waypoints)

    @cached_property
    def rides(self) -> Rides:
        return Rides(self.past)

    @cached_property
    def link_alarms(self) -> LinkAlarms:
        return LinkAlarms(self.past, self.round_s, self.range_m, self.gps)

    @cached_property
    def terrain(self) -> Terrain:
        """Each host has its own copy of the files. They may have been saved again, but must show the same ground."""
        first, *others = (run / SCENARIO_FOLDER for run in self.runs)
        terrain = self._terrain_in(first)
        names = [each.name for each in first.iterdir() if each.is_file()]
        for other in others:
            if any(filecmp.cmpfiles(first, other, names, shallow=False)[1:]) and not terrain.matches(
                self._terrain_in(other)
            ):
                raise UserError(f"{first} and {other} show different ground; copy the right files over the others")
        return terrain

    def _terrain_in(self, folder: Path) -> Terrain:
        outline, elevation = (
            folder / name if name else None for name in (self._ground.outline, self._ground.elevation)
        )
        return read_terrain(outline, elevation, self.crs, lambda: np.vstack([self._trodden, self._also_xy]))

    @cached_property
    def fixed_hazards(self) -> list[Hazard]:
        return self.terrain.hazards(self.box, self.max_slope_deg)

    def read_ahead(self) -> None:
        """What every moment needs, for processes that are then forked to share."""
        for name in ("ranging", "link_alarms", "log_fills", "fixed_hazards"):
            getattr(self, name)

    def places_at(self, t_s: float) -> np.ndarray:
        return self.published(t_s).xy

    def published(self, t_s: float) -> Published:
        if (t_s := float(t_s)) not in self._published:
            self._published[t_s] = self.kept.value("places", t_s, self.past.mark(t_s), partial(self._places, t_s))
        return self._published[t_s]

    def _places(self, t_s: float) -> Published:
        stakes = self.past.snapshot(t_s)
        ages_s = np.zeros(len(stakes.names))
        ages_s[stakes.stake] = stakes.age_s * (stakes.age_s < UNKNOWN_DOWNTIME_S)  # a restart is no silence
        return Published(places_of(stakes, self.range_m), places_of(stakes, self.range_m, SEARCH_EVERY_S), ages_s)

    def gone_at(self, t_s: float) -> dict[str, bool]:
        if t_s not in self._gone:
            self._gone[t_s] = self.at(t_s).gone
        return self._gone[t_s]

    def stretched_at(self, t_s: float) -> np.ndarray:
        """A mask of the stakes on ice that was spreading."""

        def find() -> np.ndarray:
            return stretched_stakes((then := self.at(t_s)).rates, then.places, then.m_per_day)

        if t_s not in self._stretched:
            self._stretched[t_s] = self.kept.value("stretched", t_s, self.sources(t_s), find)
        return self._stretched[t_s]

    def seams_at(self, t_s: float) -> Seams:
        """At a fixed search."""
        if t_s not in self._seams:
            self._seams[t_s] = self.kept.value("seams", t_s, self.sources(t_s), lambda: self.at(t_s).seams.ever())
        return self._seams[t_s]

    def seams_of(self, moment: "Moment") -> Seams:
        """At any other time in the record. Those of its end are kept, for later commands and tomorrow's briefing."""
        t_s, sources = moment.t_s, (self.sources(moment.t_s), self.links.digest(moment.t_s))
        if (seams := self._seams.get(t_s) or self.kept.get("latest-seams", t_s, sources)) is None:
            seams = moment.seams.ever()
            if t_s == self.latest_s:
                self._seams[t_s] = seams
                self.kept.put("latest-seams", t_s, sources, seams, _MOST_LATEST)
        return seams

    def sources(self, t_s: float) -> object:
        """Of whatever is made from the estimates and the sound readings up to then."""
        return self.past.mark(t_s), self.ranging.links.digest(t_s), self.ranging.sigma_m, self.sheet

    def date(self, t_s: float) -> str | None:
        """In ISO 8601, if the scenario has a `start`."""
        return (self.start + timedelta(seconds=round(t_s))).isoformat() if self.start else None

    def when(self, t_s: float) -> str:
        return when_text(t_s, self.start)

    @cached_property
    def log_fills(self) -> LogFills:
        return LogFills(self.record)

    def at(self, t_s: float | None = None) -> "Moment":
        """By default the present: the end of the newest round on record, unless the clock has left that behind."""
        return next(self.moments([self.present_s if t_s is None else t_s]))

    def moments(self, times_s: Sequence[float]) -> Iterator["Moment"]:
        """At each of these rising times, in one pass over the record."""
        if times_s[-1] > self.latest_s + _MOST_DAYS_ON * DAY_S:
            raise UserError(
                f"a time may be at most {_MOST_DAYS_ON:,} days past the record's end, at {self.when(self.latest_s)}"
            )
        for t_s in times_s:
            looked_s = [] if self.news or self.log is not None else looks_s(min(t_s, self.latest_s), self.round_s)
            before_s = t_s - GRACE_ROUNDS * self.round_s
            then = {each_s: self.past.snapshot(each_s) for each_s in sorted({*looked_s, before_s})}
            looks = [(each_s, then[each_s]) for each_s in looked_s]
            yield Moment(self, t_s, self._with_the_unheard(self.past.snapshot(t_s), t_s), then[before_s], looks)

    def _with_the_unheard(self, stakes: Estimates, t_s: float) -> Estimates:
        """A stake with readings and no estimate had stopped before its machine was replaced. It may be anywhere."""
        rows = np.setdiff1d(np.flatnonzero(np.maximum(self.due_s, self.planted_s) < t_s), stakes.stake)
        if len(rows):
            known = self.links.counts_until(t_s) > 0
            rows = np.intersect1d(rows, np.append(self.links.a[known], self.links.b[known]))
        if not len(rows):
            return stakes
        x0, y0, x1, y1 = self.box
        x, y, radius_m = (x0 + x1) / 2, (y0 + y1) / 2, math.hypot(x1 - x0, y1 - y0) / 2
        numbers = {"t_s": 0.0, "epoch": 0, "age_s": t_s, "x": x, "y": y, "lobes": 1}
        numbers |= dict.fromkeys(("vx", "vy", "growth_m_per_s", "slack_m"), 0.0)
        columns = {name: np.full(len(rows), number) for name, number in numbers.items()}
        circles = np.tile([x, y, radius_m, radius_m, 0.0], (len(rows), 1))
        boxes = Estimates(stakes.names, rows, ellipses=circles, bound_m_per_s=np.inf, **columns)
        return Estimates.concatenate([stakes, boxes]).newest()


@dataclass(frozen=True, eq=False)
class Moment:
    """The survey at one time, with every estimate carried forward to then."""

    survey: Survey
    t_s: float
    stakes: Estimates
    before: Estimates  # `GRACE_ROUNDS` earlier
    looks: Looks  # see `returned`. An office's bits and a field log have their own rules

    @cached_property
    def _alarms(self) -> list[Standing]:
        return standing_alarms(self.survey.record, self.t_s)

    @cached_property
    def _reported(self) -> np.ndarray:
        return reported_lost(self.stakes, self._alarms, self.survey.round_s, self.survey.range_m)

    @cached_property
    def gone(self) -> dict[str, bool]:
        """The ids of the stakes that have vanished, and whether each is more than overdue at an office."""
        is_missed = self._reported | (self.survey.news is None)
        return dict(zip(self.stakes.take(self.vanished).ids, is_missed[self.vanished].tolist(), strict=True))

    def _was_gone(self, name: str, t_s: float) -> bool:
        """As surely as it is now."""
        return name in (then := self.survey.gone_at(t_s)) and then[name] >= self.gone[name]

    @cached_property
    def vanished(self) -> np.ndarray:
        survey, reported = self.survey, self._reported
        if survey.news:
            then_s = min(self.t_s, survey.present_s)
            return reported | survey.news.overdue(then_s)[self.stakes.stake]
        links, is_full = survey.links, survey.log_fills.at(self.t_s) >= FIRST_NOTICED
        known = survey.round_s, survey.log, is_full, survey.past.longest_sleep_s
        return reported | find_vanished(self.stakes, self.before, links, self.t_s, *known)

    @cached_property
    def overdue(self) -> np.ndarray:
        """Those that have `vanished` only from an office's news. No neighbour has missed them."""
        return self.vanished & ~self._reported & (self.survey.news is not None)

    @property
    def usable(self) -> np.ndarray:
        return self.stakes.usable & ~self.vanished

    @cached_property
    def states(self) -> np.ndarray:
        """Each stake's place in `STATES`."""
        stakes = self.stakes
        longest_m = longest_axis_m(stakes)
        silent = is_silent(stakes, self.survey.beat_s)
        lost = ~(stakes.reach_m < math.inf) | (longest_m >= 1000)
        ambiguous = stakes.reach_m > 4 * longest_m
        cases = {"vanished": self.vanished, "usable": stakes.usable & ~silent}
        cases |= {"lost": lost, "silent": silent, "ambiguous": ambiguous}
        return np.select(list(cases.values()), [STATES.index(name) for name in cases], STATES.index("wide"))

    @property
    def unpublished(self) -> np.ndarray:
        """Stakes that are planted and have no estimate in these folders."""
        return np.setdiff1d(np.flatnonzero(self.survey.planted_s < self.t_s), self.stakes.stake)

    @property
    def planted(self) -> int:
        return len(self.stakes) + len(self.unpublished)

    def silent_near(self, shape: shapely.Geometry) -> Estimates:
        """The silent stakes within half the radio's range."""
        silent = self.stakes.take(self.states == STATES.index("silent"))
        return silent.take(shapely.dwithin(shape, shapely.points(silent.x, silent.y), self.survey.range_m / 2))

    @cached_property
    def places(self) -> np.ndarray:
        return places_of(self.stakes, self.survey.range_m)

    @cached_property
    def last_places(self) -> np.ndarray:
        """Where each stake is, or last had a place, or else was to be planted. NaN if none of those is known."""
        xy, planned = self.places.copy(), self.survey.waypoints
        for known in (self._trail.last_places(), planned):
            rows = np.flatnonzero(np.isnan(xy[: len(known), 0]))
            xy[rows] = known[rows]
        return xy

    @cached_property
    def rates(self) -> Rates:
        return link_rates(self.survey.ranging, self.t_s, self.stakes)

    @property
    def m_per_day(self) -> np.ndarray:
        """The speed of each stake, up to the usual one. The ice of a slow margin is no rougher for a fast stream."""
        usable = self.stakes.take(self.stakes.usable)
        own = DAY_S * np.hypot(usable.vx, usable.vy)
        speeds = np.full(len(usable.names), np.median(own) if len(own) else math.inf)
        np.minimum.at(speeds, usable.stake, own)
        return speeds

    @property
    def _stretched(self) -> shapely.Geometry:
        """Ice that spreads, or did so at a fixed search and has not shrunk back."""
        survey = self.survey
        if self.t_s < SUDDEN_DAYS * DAY_S or not self.stakes.usable.any():
            return shapely.Polygon()
        areas = [stretched_ground(self.rates, self.places, self.m_per_day, survey.range_m)]
        is_open = still_stretched(survey.ranging.links, self.t_s, len(self.places))
        for then_s in search_times(min(self.t_s, survey.latest_s)) if is_open.any() else ():
            if len(rows := np.flatnonzero(survey.stretched_at(then_s))) and len(rows := rows[is_open[rows]]):
                trail = self._trail_from(then_s)
                areas += trail.carried(around(survey.places_at(then_s)[rows], survey.range_m), 0 * rows)
        return shapely.union_all(areas)

    @cached_property
    def slowest_shown(self) -> float | None:
        return slowest_shown(link_rates(self.survey.sample, self.t_s), self.places, self.t_s)

    @cached_property
    def crevasses(self) -> list[Crevasse]:
        """Closed ones too."""
        return self.survey.inventory.at(*self.search)

    @cached_property
    def listed(self) -> list[Crevasse]:
        """The same without their histories, which take longest."""
        return self.survey.inventory.at(*self.search, with_history=False)

    @cached_property
    def search(self) -> tuple[float, np.ndarray | None]:
        """The time to search. Past the record's end there is nothing new, but the stakes have been carried on."""
        if self.t_s <= (latest_s := self.survey.latest_s):
            return self.t_s, None
        xy = self.survey.published(latest_s).searched_xy
        carried = np.full(xy.shape, np.nan)
        carried[self.stakes.stake] = np.column_stack([self.stakes.x, self.stakes.y])
        return latest_s, carried + 0 * xy

    def ground(self, crevasses: Sequence[Crevasse] | None = None) -> Ground:
        """`crevasses` saves the search, if they are known already."""
        survey, t_s, stakes = self.survey, self.t_s, self.stakes
        crevasses = [each for each in (self.listed if crevasses is None else crevasses) if each.state != "closed"]
        inspected = list(map(self._carried, in_force(survey.inspections, t_s)))
        lifts = Lifts(inspected, survey.ranging, t_s)
        named = self._named_bars(crevasses)
        hazards = [Hazard(kind, name, area) for kind, name, bar in named if not (area := lifts.left_of(bar)).is_empty]

        visited = {name for name, bar in self._vanished_bars.items() if lifts.of(bar)} | self._written_off
        barred = np.isin(stakes.stake, self._unheard) | np.array([name in visited for name in stakes.ids], bool)
        barred[[*self._held]] = True
        unpublished = len(np.setdiff1d(self.unpublished, self._unheard))
        mute = self.vanished | (survey.log is not None and is_unlogged(stakes, survey.links, t_s, survey.round_s))
        mute |= returned(stakes, t_s, self.looks, survey.links, survey.round_s, survey.sheet)
        zones = find_zones(stakes, survey.links, t_s, survey.beat_s, survey.sheet, unpublished, mute, barred)
        listed = shapely.union_all([each.hazard for each in crevasses])
        bars = [bar._replace(area=lifts.left_of(bar)) for bar in (*self._torn, *self._doubts(listed, inspected))]
        tears = bars[: len(self._torn)]
        torn, to_vanished = _united(tears), [bar for bar in tears if not bar.shows_a_gap]
        forsaken = torn if len(to_vanished) == len(tears) else _united(to_vanished)
        gaping = _united([bar for bar in bars if bar.shows_a_gap])
        broken = shapely.union_all([gaping, *(bar.area for bar in bars if not bar.shows_a_gap)])
        doubted = shapely.union_all([broken, *map(lifts.left_of, self._unheard_bars)])
        vouched = zones.clear if doubted.is_empty else zones.clear.difference(doubted)
        if not torn.is_empty:
            vouched = less_carried_off(vouched, torn, *self._receivers, survey.range_m)
            vouched = less_necks(vouched, torn, survey.range_m)
        hazards = [*(each.hazard for each in self.seen), *hazards, *survey.fixed_hazards]
        more = survey.terrain.ice, zones.unplaced, survey.map_scale, inspected, broken, gaping, forsaken
        return Ground(t_s, survey.crs, survey.box, vouched, hazards, *more)

    @cached_property
    def seen(self) -> list[Seen]:
        """The hazards that crews had recorded, each with the ground that it closes. The newest news has all."""
        survey, newest_s = self.survey, min(self.survey.sure_s, self.survey.latest_s)
        known = [each for each in survey.recorded.all_standing() if min(each.t_s, newest_s) <= self.t_s]
        trails = [self._trail_from(min(each.t_s, self.t_s)) for each in known]
        return [
            each._replace(area=survey.rides.closed_by(each, trail, self.stakes))
            for each, trail in zip(known, trails, strict=True)
        ]

    def _named_bars(self, crevasses: Sequence[Crevasse]) -> list[tuple[str, str, Bar]]:
        named = [("crevasse", each.id, Bar(each.hazard, each.first_seen_s, each.links)) for each in crevasses]
        return named + [
            ("vanished", name, bar) for name, bar in self._vanished_bars.items() if name not in self._written_off
        ]

    def lasting_bars(self, ground: Ground) -> list[tuple[str, str, Bar]]:
        """The kind and name of every bar of its `ground` that a team must take along, as it is without inspections.

        That leaves out only what says that news has not come here, since a handheld hears those stakes itself: at an
        office, stakes that are overdue or lie beyond its news; in some hosts' folders, the others' stakes and links.
        """
        survey, links = self.survey, self.survey.ranging.links
        crevasses = [each for each in self.listed if each.state != "closed"]
        named = [each for each in self._named_bars(crevasses) if each[0] != "vanished" or self.gone[each[1]]]
        listed = shapely.union_all([each.hazard for each in crevasses])
        torn, doubts = self._torn, self._doubts(listed, ground.inspected)
        if len(survey.foreign):  # links to those seem torn, and the stakes beside them seem to have too few
            is_foreign = np.isin(links.a, survey.foreign) | np.isin(links.b, survey.foreign)
            torn = [bar for bar in torn if not is_foreign[bar.links].any()]
            doubts = [bar for bar in doubts if not any(bar is each for each in self._unchecked_bars)]
        stakes = np.setdiff1d(np.array([*self._never_heard], int), survey.foreign)
        unheard = [self._never_heard[stake] for stake in stakes]
        if survey.news and unheard:
            newest = ground if self.t_s <= survey.latest_s else survey.at(survey.latest_s).ground()
            is_heard = np.isfinite(self.last_places[: len(survey.waypoints), 0])
            is_missed = are_amid(unheard, newest.vouched) | are_among(
                stakes, survey.waypoints, is_heard, survey.range_m
            )
            unheard = list(compress(unheard, is_missed))
        named += [("crevasse", "possible gaps", bar) for bar in (*torn, *doubts)]
        return named + [("vanished", "never heard", bar) for bar in unheard]

    def lifted_by(self, inspection: Inspection) -> list[tuple[str, str, Bar]]:
        """The kind, name and bar of each hazard that it lifts some of. Give it as it is in the ground's `inspected`."""
        crevasses = [each for each in self.listed if each.state != "closed"]
        others = [*self._torn, *self._doubts(shapely.union_all([each.hazard for each in crevasses]), [inspection])]
        named = self._named_bars(crevasses) + [("uncertain", "", bar) for bar in others + self._unheard_bars]
        lifts = Lifts([inspection], self.survey.ranging, self.t_s)
        return [(kind, name, bar) for kind, name, bar in named if lifts.of(bar)]

    @cached_property
    def _written_off(self) -> set[str]:
        """The ids of the stakes that had vanished when a crew wrote them off, or were never heard at all."""
        if not (seen_s := write_offs(self.survey.inspections, self.t_s)):
            return set()
        since_s = {self.stakes.names[stake]: -math.inf for stake in self._unheard}
        heard_s = zip(self.stakes.ids, self.stakes.t_s.tolist(), strict=True)
        speaking = {name for name, t_s in heard_s if name in since_s and t_s > seen_s.get(name, math.inf)}
        for t_s in {seen_s[name] for name in speaking}:
            then = self.survey.at(t_s)
            for name in speaking - {*then.stakes.take(~then.vanished).ids}:
                if seen_s[name] == t_s:  # it has been heard since
                    del since_s[name]
        since_s |= {name: bar.since_s for name, bar in self._vanished_bars.items()}
        return {name for name, t_s in seen_s.items() if since_s.get(name, math.inf) <= t_s}

    @cached_property
    def written_off(self) -> np.ndarray:
        """Their rows."""
        return np.flatnonzero([name in self._written_off for name in self.stakes.names])

    @property
    def dead(self) -> set[str]:
        """The ids of the stakes that could be written off."""
        return {*self.gone, *(self.stakes.names[stake] for stake in self._unheard)}

    @property
    def sound_receivers(self) -> list[int]:
        """The rows of the GPS stakes that have no `gps` alarm."""
        alarmed = {alarm.about for alarm in self._alarms if alarm.kind == "gps"}
        return [row for row in np.flatnonzero(self.survey.gps).tolist() if self.stakes.names[row] not in alarmed]

    @cached_property
    def _trail(self) -> Trail:
        return self.survey.stops.until(self.t_s, self.stakes)

    def _carried(self, inspection: Inspection) -> Inspection:
        return ridden_on(inspection, self._trail_from(inspection.t_s))

    def _trail_from(self, t_s: float) -> Trail:
        return self._trail.starting(t_s, *self.survey.stops.at([t_s]))

    @cached_property
    def _held(self) -> dict[int, shapely.Geometry]:
        return held_places(self.stakes, self.vanished, self._trail)

    @cached_property
    def _gone_s(self) -> dict[str, float]:
        survey, t_s = self.survey, self.t_s
        visits_s = {
            *(each.t_s for each in in_force(survey.inspections, t_s)),
            *write_offs(survey.inspections, t_s).values(),
        }
        visits = sorted(visits_s), self._was_gone
        return vanished_since_s(self.stakes, self.vanished, survey.links, self._alarms, t_s, survey.round_s, *visits)

    @cached_property
    def _enclosed(self) -> dict[int, shapely.Geometry]:
        gone, xy = self.stakes.take(self.vanished), np.full(self.places.shape, np.nan)
        xy[self.stakes.stake[self.usable]] = self.places[self.stakes.stake[self.usable]]
        xy[self.stakes.stake[[*self._held]]] = shapely.get_coordinates(shapely.centroid([*self._held.values()]))
        return enclosed_ground(gone, np.array([*self._gone_s.values()]), self.survey.ranging, self._trail, xy)

    @cached_property
    def _vanished_bars(self) -> dict[str, Bar]:
        survey, t_s = self.survey, self.t_s
        past = {then_s: survey.places_at(then_s) for then_s in search_times(min(t_s, survey.latest_s))}
        known = survey.sheet, past | {t_s: self.places}, self._held, self._enclosed
        hazards = vanished_hazards(self.stakes, self.vanished, survey.links, t_s, *known)
        return {each.name: Bar(each.area, self._gone_s[each.name]) for each in hazards}

    @property
    def _ringed(self) -> list[int]:
        """The vanished stakes that are enclosed on every side, so that no gap has torn their links."""
        bars, names = self._vanished_bars, self.stakes.names
        return [at for at, ring in self._enclosed.items() if names[at] in bars and ring.covers(bars[names[at]].area)]

    @cached_property
    def _unheard(self) -> np.ndarray:
        """The stakes of which the record does not say where they are."""
        links, wide = self.survey.links, self.stakes.stake[longest_axis_m(self.stakes) > TIGHT_M]
        known = links.counts_until(self.t_s) > 0
        unheard = np.union1d(self.unpublished, np.setdiff1d(wide, np.append(links.a[known], links.b[known])))
        return unheard[unheard < len(self.survey.waypoints)]

    @cached_property
    def _unplanned(self) -> dict[int, shapely.Geometry | None]:
        """Where each of those that has no waypoint may be."""
        survey, stakes = self.survey, self._unheard[np.isnan(self.survey.waypoints[self._unheard, 0])]
        return logged_places(stakes, survey.log, self.last_places, survey.map_scale) if len(stakes) else {}

    @property
    def anywhere(self) -> list[str]:
        """The ids of the stakes that may stand on any ground, so that none is clear."""
        return [
            self.stakes.names[stake]
            for stake, area in self._unplanned.items()
            if area is None and stake not in self.written_off
        ]

    @cached_property
    def _unanswered(self) -> list[Standing]:
        return self.survey.link_alarms.unanswered(self.t_s)

    @property
    def _receivers(self) -> tuple[np.ndarray, np.ndarray]:
        """The places of the GPS stakes, and whether each has a `gps` alarm."""
        alarmed = {alarm.about for alarm in self._alarms if alarm.kind == "gps"}
        rows = np.flatnonzero(self.survey.gps)
        xy = self._trail.last_places()[rows]
        is_placed = np.isfinite(xy[:, 0])
        return xy[is_placed], np.array([self.stakes.names[row] in alarmed for row in rows[is_placed]], bool)

    @cached_property
    def _missed_s(self) -> np.ndarray:
        """For each link, since when an end of it has vanished, and is more than overdue. Infinity if none has."""
        links, since_s = self.survey.ranging.links, np.full(len(self.stakes.names), np.inf)
        gone = self.stakes.take(self.vanished)
        for stake, name in zip(gone.stake, gone.ids, strict=True):
            if self.gone[name] and name in self._vanished_bars:
                since_s[stake] = self._vanished_bars[name].since_s
        return np.minimum(since_s[links.a], since_s[links.b])

    @cached_property
    def _torn(self) -> list[Bar]:
        survey, links = self.survey, self.survey.ranging.links
        cut_s = cut_since_s(links, self._unanswered, self.stakes.names)
        torn = torn_links(survey.ranging, self.t_s, self._places_of_banks(cut_s), survey.range_m, cut_s)
        is_forsaken = (self._missed_s <= cut_s) & np.isfinite(cut_s)  # cut only when an end died
        is_explained = is_forsaken & np.isin([links.a, links.b], [*self.written_off, *self._ringed]).any(axis=0)
        torn = torn.take(~is_explained[torn.link])
        torn = torn._replace(since_s=np.minimum(torn.since_s, self._missed_s[torn.link]))  # a later `cut` is no news
        once_cut_s = cut_since_s(links, survey.link_alarms.raised(self.t_s), self.stakes.names)
        parted = parted_links(links, self.t_s, self._trail, once_cut_s, survey.map_scale)
        is_adrift = np.isnan(self.places[:, 0])
        is_adrift[self.stakes.stake[self.vanished]] = False
        found = [torn, parted.take(~np.isin(parted.link, torn.link)), deserted_links(links, self.t_s, is_adrift)]
        visits = [self._trail_from(each.t_s) for each in in_force(survey.inspections, self.t_s)]
        found = [dated_by_their_ends(each, links, self.t_s) for each in found] if visits else found
        leapt_s = leapt_since_s(links, self.t_s, visits, once_cut_s, survey.map_scale)
        dated = [each._replace(since_s=np.maximum(each.since_s, leapt_s[each.link])) for each in found]
        bars = [
            bar for each in dated if len(each.link) for bar in link_bars(each, links, self._trail, shapely.Polygon())
        ]
        bars = [bar._replace(shows_a_gap=bool(np.isinf(self._missed_s[bar.links]).all())) for bar in bars]
        doubted = np.concatenate([np.flatnonzero(np.isfinite(cut_s)), *(each.link for each in found)])
        penned = self._pens(np.union1d(links.a[is_forsaken], links.b[is_forsaken]), doubted)
        bars = [self._confined(bar, penned) if is_forsaken[bar.links].all() else bar for bar in bars]
        return [bar for bar in bars if not bar.area.is_empty] + self._silenced(cut_s) + self._awaited()

    def _awaited(self) -> list[Bar]:
        """What news that is on its way to an office may tear: alarms come before readings, and bits before both."""
        if not (survey := self.survey).news:
            return []
        unread = unread_links(self._unanswered, survey.ranging.links, self.stakes.names, self.t_s)
        bars, untold_s = awaited_bars(*unread, self._trail, True), survey.news.untold_s(min(self.t_s, survey.present_s))
        untold_s[self.written_off] = -np.inf
        return bars + awaited_bars(self._planned_links, untold_s[self._planned_links].max(axis=1), self._trail, False)

    def _pens(self, among: np.ndarray, doubted: np.ndarray) -> dict[int, shapely.Geometry]:
        """Of those `among` these stakes that have vanished. The `doubted` links confine nothing."""
        survey, stakes, links, xy = self.survey, self.stakes, self.survey.ranging.links, self.places
        if not len(rows := np.flatnonzero(self.vanished & np.isin(stakes.stake, among))):
            return {}
        places, since_s = dict[int, shapely.Geometry](), np.full(len(xy), np.inf)
        for row, stake in zip(rows.tolist(), stakes.stake[rows].tolist(), strict=True):
            since_s[stake] = self._gone_s[stakes.names[stake]]
            if row in self._held or np.isfinite(xy[stake, 0]):
                places[stake] = self._held.get(row) or shapely.Point(xy[stake]).buffer(PAD_M, quad_segs=2)
        heard_s = np.full(len(xy), -np.inf)
        heard_s[stakes.stake[self.usable]] = self.t_s - stakes.age_s[self.usable]
        watched_s = np.minimum(heard_s[links.a], heard_s[links.b]) - TOLD_ROUNDS * survey.round_s
        watched_s[doubted] = -np.inf
        ends = np.stack([xy[links.a], xy[links.b]], axis=1)
        own = np.flatnonzero(np.isfinite(watched_s) & (np.hypot(*(ends[:, 0] - ends[:, 1]).T) <= survey.range_m))
        return pens(places, since_s, ends[own], links.t_s[links.offsets[own]], watched_s[own], survey.range_m)

    def _confined(self, bar: Bar, penned: dict[int, shapely.Geometry]) -> Bar:
        """The bar of a link that was cut only when an end of it vanished."""
        links = self.survey.ranging.links
        ends = *links.a[bar.links], *links.b[bar.links]
        area = reduce(shapely.intersection, filter(None, map(penned.get, ends)), bar.area)
        return bar._replace(area=reduce(shapely.difference, filter(None, map(self._enclosed.get, ends)), area))

    def _silenced(self, cut_s: np.ndarray) -> list[Bar]:
        """Past the record's end every stake is unheard, which says nothing of it."""
        survey, stakes = self.survey, self.stakes
        if not np.isfinite(cut_s).any():
            return []
        known = stakes if self.t_s <= survey.latest_s else survey.past.snapshot(survey.latest_s)
        silent = stakes.take(self.usable & np.isin(stakes.stake, known.stake[is_silent(known, survey.beat_s)]))
        heard_s = np.full(len(stakes.names), np.nan)
        heard_s[silent.stake] = self.t_s - silent.age_s
        return silenced_bars(heard_s, survey.ranging.links, cut_s, self.places, survey.range_m)

    @cached_property
    def _stepped(self) -> Suspects:
        survey, sigma_m = self.survey, self.survey.ranging.sigma_m
        return stepped_links(survey.links, self.t_s, sigma_m, survey.stated, self._outran, self.places)

    def _outran(self, stakes: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        return self._trail.outran(stakes, t_s)

    @cached_property
    def seams(self) -> SeamSearch:
        xy = places_of(self.stakes, self.survey.range_m, SEARCH_EVERY_S)
        return SeamSearch(self.survey.ranging, self.t_s, xy, self._stepped)

    @cached_property
    def _widened(self) -> tuple[Suspects, Suspects]:
        """The links across seams that show now, or did at a fixed search and have not shut; and those on rough ice."""
        survey, links = self.survey, self.survey.ranging.links
        last = self if self.t_s <= survey.latest_s else survey.at(survey.latest_s)
        found = {then_s: survey.seams_at(then_s) for then_s in search_times(last.t_s)}
        if last.t_s not in found:
            found[last.t_s] = survey.seams_of(last)
        found = {
            then_s: still_open(each, links, self.t_s, self._outran) for then_s, each in found.items() if len(each.pair)
        }
        suspects = last.seams.suspects(found, [each.t_s for each in in_force(survey.inspections, self.t_s)])
        seams = Seams.joined([*found.values()])
        is_shown = np.isin(links.pairs[suspects.link], seams.pair[seams.is_shown])
        return suspects.take(is_shown), suspects.take(~is_shown)

    @cached_property
    def _doubted(self) -> dict[object, list[Bar]]:
        return {}

    def _doubts(self, listed: shapely.Geometry, inspected: Sequence[Inspection]) -> list[Bar]:
        if (key := (listed.wkb, *(each.name for each in inspected))) not in self._doubted:
            self._doubted[key] = self._find_doubts(listed, inspected)
        return self._doubted[key]

    def _find_doubts(self, listed: shapely.Geometry, inspected: Sequence[Inspection]) -> list[Bar]:
        """The bars of links that have grown. `listed` is the ground of the crevasses.

        An inspection may have lifted that, so evidence from after one is not left to a crevasse within its area.
        """
        survey, t_s, links = self.survey, self.t_s, self.survey.ranging.links
        opened = opened_links(self._unanswered, self._alarms, links, self.stakes.names, t_s)
        bars = bars_over(self._stretched, links, self.places)
        shown, rough = self._widened
        for suspects, share in ((self._stepped, 1.0), (opened, 1.0), (shown, _SEAM_SHARE), (rough, _SEAM_SHARE)):
            earlier = np.searchsorted([each.t_s for each in inspected], suspects.since_s)
            for count in np.unique(earlier):
                held = reduce(shapely.difference, (each.area for each in inspected[:count]), listed)
                own = link_bars(suspects.take(earlier == count), links, self._trail, held, share)
                bars += [bar._replace(shows_a_gap=suspects is not rough) for bar in own]
        if len(seamed := np.append(shown.link, rough.link)):
            xy = self.places[np.union1d(links.a[seamed], links.b[seamed])]
            lanes = pockets(shapely.union_all([listed, _united(bars)]), xy, survey.range_m)
            bars += [bar._replace(shows_a_gap=False) for bar in bars_over(lanes, links, self.places)]
        if survey.news:
            then_s, pairs = min(t_s, survey.present_s), self._planned_links
            bars += awaited_bars(*survey.news.stepped(then_s), self._trail, False)
            both_s = survey.news.outdated_s(then_s)[pairs].min(axis=1)  # a step in one link is news to its two ends
            bars += awaited_bars(pairs, both_s, self._trail, False)
        return bars + self.forgotten + self._unchecked_bars

    @cached_property
    def forgotten(self) -> list[Bar]:
        """A full record has the readings that wiped stakes have lost. An office may never have had them."""
        survey = self.survey
        if not survey.news or len((wipes := survey.news.wipes(self.t_s))[0]) < 2:
            return []
        visits = [each for each in survey.inspections if wipes[1].min() <= each.t_s <= self.t_s and not each.stakes]
        known = survey.planted_s, survey.ranging.links, self._trail, self.t_s, list(map(self._carried, visits))
        return forgotten_bars(wipes, *known)

    @cached_property
    def _unchecked_bars(self) -> list[Bar]:
        """An office may lack young links' readings. It judges with all those that may be, and with the likely ones."""
        survey, t_s = self.survey, min(self.t_s, self.survey.latest_s)
        graphs, xy = [live := live_links(survey.links, self.places, t_s, survey.range_m)], self.places
        if survey.news and (is_young := (t_s - LIVE_S < survey.planted_s) & (survey.planted_s <= t_s)).any():
            is_gone, pairs, xy = np.zeros(len(xy), bool), self._planned_links, self.last_places
            is_gone[self.stakes.stake[self._reported]] = True
            pairs = pairs[np.isin(pairs, np.flatnonzero(is_young)).any(axis=1) & ~is_gone[pairs].any(axis=1)]
            unread = pairs[~np.isin(pairs, live).all(axis=1)]
            graphs = [np.unique(np.vstack([live, each]), axis=0) for each in (pairs, unread)]
        known = xy, survey.gps, survey.range_m, bool(survey.sheet.power)
        area = shapely.union_all([unchecked_ground(each, *known) for each in graphs])
        return [Bar(each, -math.inf, shows_a_gap=False) for each in polygons_of(area)]

    @cached_property
    def _planned_links(self) -> np.ndarray:
        """Between planted stakes, by the best that is known of their places."""
        pairs = planned_links(self.last_places, self.survey.sheet)
        return pairs[~np.isin(pairs, np.flatnonzero(self.survey.planted_s > self.t_s)).any(axis=1)]

    @property
    def _unheard_bars(self) -> list[Bar]:
        return [*self._never_heard.values()]

    @cached_property
    def _never_heard(self) -> dict[int, Bar]:
        if not len(self._unheard):
            return {}
        survey, planned = self.survey, np.setdiff1d(self._unheard, [*self._unplanned])
        places = unheard_places(planned, survey.waypoints, survey.planted_s, self._trail)
        places |= {stake: area or shapely.box(*survey.box) for stake, area in self._unplanned.items()}
        return {at: Bar(area, survey.planted_s[at]) for at, area in places.items() if at not in self.written_off}

    def _places_of_banks(self, cut_s: np.ndarray) -> np.ndarray:
        """The end of a cut link may have given up its place since. It is then put where it last stood."""
        links, xy = self.survey.ranging.links, self.places.copy()
        ends = np.union1d(links.a[np.isfinite(cut_s)], links.b[np.isfinite(cut_s)])
        if len(ends := ends[np.isnan(xy[ends, 0])]):
            xy[ends] = self._trail.last_places()[ends]
        return xy

    def readings_age_s(self, way: shapely.LineString) -> float:
        return readings_age_s(way, self.survey.links, self.places, self.t_s, self.survey.range_m)

    def caution(self, crevasses: Sequence[Crevasse]) -> str:
        """What goes with every route."""
        text = f"Open crevasses: {self.crevasse_count(crevasses)}. {sensitivity_text(self.slowest_shown)}"
        if self.survey.news and self.usable.any():
            age = time_text(60 * math.ceil((self.t_s - self.stakes.t_s[self.usable].min()) / 60))
            text += f" Usable stakes' reports are up to {age} old. An alarm raised since may not have arrived."
        if unproven := {alarm.about for alarm in self._alarms if alarm.kind == "unproven"}:
            text += f" {unproven_text(len(unproven))}"
        return text

    def crevasse_count(self, crevasses: Sequence[Crevasse]) -> str:
        """Of those that are open. Finding none counts only if the readings could have shown one."""
        count = sum(crevasse.state != "closed" for crevasse in crevasses)
        return f"{count:,}" if count or self.slowest_shown else "too few readings to tell"


def _united(bars: Sequence[Bar]) -> shapely.Geometry:
    return shapely.union_all([bar.area for bar in bars])


def sensitivity_text(slowest_m_per_day: float | None) -> str:
    """So that finding no crevasse is not taken for more than it is."""
    if slowest_m_per_day is None:
        return "Only a sudden, wide opening could show: most links lack two days of readings, or recent ones."
    cm_per_day = float(f"{100 * slowest_m_per_day:.1g}")
    return f"Any crevasse of 300 m would be found from about {cm_per_day:,.0f} cm/day of opening."
