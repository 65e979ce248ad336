"""What `import icestake` gives. Bad input raises `UserError`, with the message that a command would print."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from functools import cached_property, partial
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypeAlias

import numpy as np
import pyarrow as pa
import shapely

from icestake.cores import aside, cores, forked_map
from icestake.engines.machine import free_memory_bytes
from icestake.errors import KilledError, UserError
from icestake.field import export
from icestake.field.briefing import changes, place_of, place_text, visit_stops
from icestake.field.crevasses.inventory import Crevasse
from icestake.field.fitness import refuse_to_run
from icestake.field.gis.avoid import read_avoided, read_way
from icestake.field.gis.enclosure import barred_by, outlines_of
from icestake.field.gis.formats import Layer
from icestake.field.ground import KINDS, Ground, Hazard, Seen
from icestake.field.lasting_route import lasting_ground, lasting_route
from icestake.field.links.acks import acknowledged
from icestake.field.routing.cuts import Cut, cuts_of
from icestake.field.routing.route import MARGIN_M, NoRouteError, beside_stake, ground_reached, route_through
from icestake.field.routing.trip import Stop, Trip, round_trip
from icestake.field.shapes import region_polygons
from icestake.field.survey import STATES, Moment, Survey
from icestake.field.zones import hazard_files
from icestake.field.zones.inspections import check_note, read_inspections, record_inspection
from icestake.record.check import check_run, is_large, open_to_check
from icestake.record.clear_ground import clear_shares
from icestake.record.crevasse_scores import crevasse_scores
from icestake.record.journal import recover_where_possible
from icestake.record.report import Report
from icestake.record.run import Run as Checked
from icestake.stake.ports import DAY_S, RadioSheet
from icestake.times import Span, Time, span_s, survey_s
from icestake.world.run_folder import RUN_FILE, read_run
from icestake.world.scenario import Scenario, load_scenario
from icestake.world.settings import GroundFiles

if TYPE_CHECKING:
    from icestake.field.plan import Plan
    from icestake.field.report.figures import Figures

__all__ = ["NoRouteError", "Run", "Snapshot", "UserError", "check", "load_scenario", "open_run", "plan", "simulate"]
__all__ += ["withdraw_hazard"]

Location = str | PathLike[str]
Point: TypeAlias = tuple[float, float] | shapely.Point | str  # text is a stake's id
Area: TypeAlias = Location | shapely.Geometry | tuple[float, float]
_ON_FOOT = 2.0  # in radio ranges: a trip makes no stop for a place that is further from its way
_WIDEST_M = 1000.0
_CHECKER_BYTES = 1.4e9  # of memory, for each process that reads a long record
_MAPPED_READING_BYTES = 100
_TRIAL_WORKERS = 4
_VELOCITY_DAYS = {"m/yr": 365.25, "m/day": 1.0, None: None}


def _paths(given: Location | Iterable[Location]) -> list[Path]:
    return [Path(given)] if isinstance(given, str | PathLike) else list(map(Path, given))


def _folders(given: Location | Iterable[Location]) -> list[Path]:
    if not (folders := _paths(given)):
        raise UserError("give at least one run folder")
    return folders


def _check_slope(degrees: float) -> None:
    if not 0 < degrees <= 90:
        raise UserError(f"max_slope_deg must be above 0 and up to 90, not {degrees}")


def _checkers(shares: int = 1) -> int:
    """For each of so many jobs that share the memory."""
    return int(max(min(cores(), free_memory_bytes() / shares / _CHECKER_BYTES), 1))


def plan(
    outline: Location,
    *,
    stakes: int,
    gps: int,
    gateways: int = 0,
    elevation: Location | None = None,
    velocity: Location | Sequence[Location] = (),
    velocity_unit: Literal["m/yr", "m/day"] | None = None,
    max_speed_m_per_day: float | None = None,
    range_m: float = RadioSheet.range_m,
    max_slope_deg: float = GroundFiles().max_slope_deg,
    crs: str | None = None,
    ice: str | Sequence[str] = (),
    avoid: Location | Sequence[Location] = (),
    seed: int = 1,
    within: Location | None = None,
    width_m: float | None = None,
    days: float | None = None,
    round_s: float | None = None,
    battery_wh: float | None = None,
) -> "Plan":
    """Lays a survey on a glacier, as `icestake plan` does. The plan's `write(folder)` saves its scenario.

    With `days`, it simulates a sample of the stakes for the plan's `endurance`, which takes about a minute.
    """
    from icestake.field.plan import endurance, plan_survey, read_outline, read_part, season_of  # loads rasterio

    if velocity_unit not in _VELOCITY_DAYS:
        raise UserError(f"velocity_unit must be 'm/yr' or 'm/day', not {velocity_unit!r}")
    _check_slope(max_slope_deg)
    season = season_of(days, round_s, battery_wh)
    if width_m is not None and within is None:
        raise UserError("a width needs the line of its corridor; give that with --within")
    glacier = read_outline(Path(outline), crs, [ice] if isinstance(ice, str) else ice)
    for path in _paths(avoid):
        area = read_avoided(path, glacier.crs.to_string(), glacier.ice.bounds).hazard.area
        glacier = replace(glacier, ice=glacier.ice.difference(area.buffer(MARGIN_M)))
        if glacier.ice.is_empty:
            raise UserError(f"{path} leaves none of the ice to plant")
    heights, unit_days = Path(elevation) if elevation else None, _VELOCITY_DAYS[velocity_unit]
    limits = range_m, max_slope_deg, gateways, max_speed_m_per_day
    part = read_part(Path(within), glacier, width_m) if within else None
    made = plan_survey(
        glacier, stakes, gps, seed, heights, _paths(velocity), unit_days, *limits, part=part, season=season
    )
    files = outline, elevation or (), velocity, avoid, within or ()
    made = replace(made, inputs=[path.absolute() for given in files for path in _paths(given)])
    return replace(made, endurance=endurance(made.survey, _try_out)) if season else made


def _try_out(scenario: Scenario, out: Path) -> None:
    from icestake.engines.sim import run_sim

    run_sim(scenario, out, min(cores(), _TRIAL_WORKERS))


def simulate(scenario: Scenario | Location, out: Location, *, workers: int | None = None, resume: bool = False) -> Path:
    """Runs a scenario, a `.toml` file or a built-in under the virtual clock, on all cores. Returns `out`.

    With `resume`, a run in `out` that was stopped or killed goes on.
    """
    from icestake.engines.sim import run_sim  # loads the stakes' kernels, which nothing else here needs

    if workers is not None and workers < 1:
        raise UserError(f"a sim needs at least one worker, not {workers}")
    if not isinstance(scenario, Scenario):
        scenario = load_scenario(scenario if isinstance(scenario, str) else Path(scenario))
    if not (resume and (Path(out) / RUN_FILE).exists()):
        refuse_to_run(scenario)
    run_sim(scenario, Path(out), workers, resume=resume)
    return Path(out)


def check(folders: Location | Iterable[Location], faults: Location | None = None) -> Report:
    """Judges a run's promises. `faults` is a file that declares faults which really happened."""
    runs = _folders(folders)
    try:
        run = open_to_check(runs, Path(faults) if faults else None)
    finally:
        recover_where_possible(runs)
    # A season's map may take all memory, and each of its moments builds on the searches of the one before.
    is_shared = _checkers() > 1 and run.has_truth and is_large(run) and run.ends_s[-1] <= DAY_S
    workers = _checkers(shares=1 + is_shared)
    with aside(partial(_field_measures, run, runs, workers if is_shared else 1), is_shared) as measures:
        report = check_run(run, progress=True, workers=workers)
        if not run.rounds:
            raise UserError(f"{runs[0]} holds no whole round, so there is nothing to judge")
        return replace(report, **measures()) if run.has_truth else report


def _field_measures(run: Checked, runs: list[Path], workers: int) -> dict[str, Any]:
    """The fields of a report that take the central map. It is drawn at so many times at once."""
    lists = dict[float, list[Crevasse]]()

    def drawn(t_s: float) -> tuple[shapely.Geometry, list[Crevasse]]:
        moment = survey.at(t_s)
        crevasses = moment.crevasses if run.scenario.crevasses else []
        return moment.ground().clear, crevasses

    def clear(times_s: list[float]) -> Iterator[shapely.Geometry]:
        if workers > 1:
            survey.read_ahead()
        maps = forked_map(drawn, times_s, min(workers, len(times_s)), ahead=len(times_s))
        for t_s, (ground, crevasses) in zip(times_s, maps, strict=True):
            lists[t_s] = crevasses
            yield ground

    try:
        if (needed := run.record.count("acks") * _MAPPED_READING_BYTES) > free_memory_bytes():
            raise UserError(f"a map of so many readings takes {needed / 2**30:.1f} GiB, which is more than is free")
        survey = Survey(runs)
        shares = clear_shares(run, clear)
        if not run.scenario.crevasses:
            return {"clear_share": shares}
        end = survey.at(float(run.ends_s[-1]))
        lists[end.t_s] = end.crevasses
    except KilledError:
        raise
    except UserError as error:
        return {"clear_share": {"refused": str(error)}}
    return {"clear_share": shares, "crevasses": crevasse_scores(run.scenario, lists)}


def open_run(folders: Location | Iterable[Location], *, max_slope_deg: float | None = None) -> "Run":
    """The folders of one run, as they are now. Nothing that comes of it uses the truth."""
    survey = Survey(_folders(folders), max_slope_deg)
    if max_slope_deg is not None:
        _check_slope(max_slope_deg)
        if survey.terrain.elevation is None:
            raise UserError(
                "a slope limit (--max-slope, max_slope_deg) needs elevations, and the scenario has no ground.elevation"
            )
    return Run(survey)


def withdraw_hazard(folders: Location | Iterable[Location], name: str) -> None:
    """Takes back a recorded hazard, for good. A run that is open already keeps it."""
    for run in (runs := _folders(folders)):
        read_run(run)  # refuses any other folder
    hazard_files.withdraw_hazard(runs, name)


class Run:
    def __init__(self, survey: Survey) -> None:
        self.survey = survey
        self.crs, self.start, self.end_s = survey.crs, survey.start, survey.latest_s

    def at(self, time: Time | None = None) -> "Snapshot":
        """At a time since the start, in seconds if it is a number, or at a date. By default, at the present."""
        return Snapshot(self.survey.at(self.seconds(time)))

    def seconds(self, time: Time | None = None) -> float:
        """Since the start. Text is read as `--at` reads it."""
        return survey_s(time, self.start, self.survey.present_s)

    def figures(self, start: Time = 0, end: Time | None = None) -> "Figures":
        """What a report says of that span, which by default is the whole record. Its `tables` are in Arrow."""
        from icestake.field.report.figures import Figures

        from_s, t_s = self.seconds(start), self.end_s if end is None else min(self.seconds(end), self.end_s)
        if from_s >= t_s:
            raise UserError(f"a report's span must begin before its end, which is at {self.survey.when(t_s)}")
        return Figures(self.survey.at(t_s), from_s)

    def report(self, out: Location, start: Time = 0, end: Time | None = None, *, title: str | None = None) -> Path:
        """Writes `report.html` and `survey.gpkg` in that folder, as `icestake report` does. Returns the page's path."""
        from icestake.field.report.folder import PAGE, write_report  # loads matplotlib

        write_report(Path(out), self.figures(start, end), title, lambda _: None)
        return Path(out) / PAGE

    def write_off(self, stakes: str | Iterable[str], note: str, at: Time) -> str:
        """Saves a crew's word that these dead stakes stood on sound ice `at` that time, and returns its id."""
        survey, names = self.survey, {stakes} if isinstance(stakes, str) else set(stakes)
        check_note(note)
        if not names:
            raise UserError("give at least one stake to write off")
        if (t_s := survey_s(at, self.start, survey.sure_s)) > survey.sure_s:
            raise UserError(f"that time is in the future: the run has reached {survey.when(survey.sure_s)}")
        for name in sorted(names - survey.at(t_s).dead):
            why = f"had not vanished by {survey.when(t_s)}; a stake that was pulled vanishes within a few hours"
            raise UserError(f"{name!r} {why if name in survey.record.names else 'is not a stake of this survey'}")
        name = record_inspection(survey.runs, t_s, t_s, note, shapely.Polygon(), sorted(names))
        survey.inspections = read_inspections(survey.runs)
        return name

    def record_hazard(self, area: Area, note: str, at: Time, *, width_m: float = 0.0) -> str:
        """Saves a hazard that a crew marked `at` that time, and returns its id. Later snapshots have it.

        `area` is a GIS file, or any shape or point in the survey's x and y.
        """
        survey = self.survey
        check_note(note)
        if not 0 <= width_m <= _WIDEST_M:
            raise UserError(f"a hazard's width must be from 0 to {_WIDEST_M:,.0f} metres, not {width_m:g}")
        if (t_s := survey_s(at, self.start, survey.sure_s)) > survey.present_s + DAY_S:
            raise UserError(f"that time is in the future: the run has reached {survey.when(survey.present_s)}")
        if isinstance(area, str | PathLike):
            area = read_avoided(Path(area), survey.crs, survey.box).hazard.area
        shape = area if isinstance(area, shapely.Geometry) else shapely.Point(_xy(area))
        is_sound = np.isfinite(shapely.get_coordinates(shape)).all()
        if not (is_sound and shape.intersects(shapely.box(*survey.box))):
            raise UserError("the hazard lies outside the survey; give it in the survey's x and y")
        marked = barred_by(outlines_of(shape)).buffer(width_m / 2 * survey.map_scale, quad_segs=4)
        name = hazard_files.record_hazard(survey.runs, t_s, note, marked & shapely.box(*survey.box))
        survey.recorded = hazard_files.read_hazards(survey.runs)
        return name


class Snapshot:
    """The survey at one time. Shapes are in its x and y. Each part is worked out when it is first asked for."""

    def __init__(self, moment: Moment) -> None:
        self.moment, self.t_s = moment, moment.t_s
        self._changes: dict[float, dict[str, Any]] = {}

    @cached_property
    def stakes(self) -> pa.Table:
        return export.stake_layer(self.moment).table

    @cached_property
    def regions(self) -> dict[str, shapely.Geometry]:
        """Each stake's 95% region, by its id."""
        return dict(zip(self.moment.stakes.ids, region_polygons(self.moment.stakes), strict=True))

    @cached_property
    def alarms(self) -> pa.Table:
        """Those that stand, with the time at which each was raised."""
        return export.alarm_table(self.moment)

    @cached_property
    def readings(self) -> pa.Table:
        """Each one that was acknowledged by then, once, by link and time."""
        return acknowledged(self.moment.survey.record, self.t_s)

    @property
    def crevasses(self) -> list[Crevasse]:
        """Closed ones too. Each has an `id`, a `state`, a `line`, and the ground that it bars as its `hazard`."""
        return self.moment.crevasses

    @property
    def hazards(self) -> list[Seen]:
        """Those that crews have recorded. Each has a `name`, `t_s`, a `note`, and the `area` that it closes now."""
        return self.moment.seen

    @cached_property
    def ground(self) -> Ground:
        return self.moment.ground()

    @cached_property
    def zones(self) -> dict[str, shapely.Geometry]:
        """The `clear` and the `uncertain` ground, and that of each kind of hazard."""
        ground = self.ground
        barred = {kind: shapely.union_all([each.area for each in ground.of_kind(kind)]) for kind in KINDS}
        return {"clear": ground.clear, "uncertain": shapely.MultiPolygon(ground.uncertain.tolist()), **barred}

    def changes(self, since: Span) -> dict[str, Any]:
        """What has changed in the span before this time, and the stakes to visit."""
        if (from_s := max(self.t_s - span_s(since), 0.0)) not in self._changes:
            _ = self.crevasses  # with their histories first, or the ground would have them measured without
            self._changes[from_s] = changes(self.moment.survey.at(from_s), self.moment, self.ground)
        return self._changes[from_s]

    def place(self, point: Point) -> tuple[float, float]:
        """Raises `NoRouteError` for a stake that is not usable, since its point may be far from it."""
        if not isinstance(point, str):
            return _xy(point)
        moment, stakes = self.moment, self.moment.stakes
        if point not in stakes.names:
            raise UserError(f"{point!r} is neither a stake's id, nor X,Y in metres, nor LAT,LON such as 46.51N,8.03E")
        if point not in stakes.ids:
            raise NoRouteError(f"stake {point!r} has no estimate at this time")
        if not moment.usable[row := stakes.ids.index(point)]:
            hint = "`icestake briefing --visit` goes as near to it as clear ground allows"
            raise NoRouteError(f"stake {point!r} is not usable, but {STATES[moment.states[row]]}; {hint}")
        return float(stakes.x[row]), float(stakes.y[row])

    def route(
        self,
        start: Point,
        end: Point,
        *,
        via: Iterable[Point] = (),
        lasting: Span = 0,
        margin_m: float = MARGIN_M,
        avoid: Iterable[shapely.Geometry | Hazard] = (),
    ) -> shapely.LineString:
        """The shortest way over ground that is clear now, and for as long as `lasting` says.

        Raises `NoRouteError`, which says why, if there is none.
        """
        hazards, until_s = _hazards(avoid, self.ground), self.t_s + span_s(lasting)
        given = [start, *([via] if isinstance(via, str | shapely.Point) else via), end]
        places = [(self.place(each), isinstance(each, str)) for each in given]

        def router(ground: Ground) -> shapely.LineString:
            ground = ground.avoiding(hazards)
            stops = [beside_stake(ground, xy, margin_m) if is_stake else xy for xy, is_stake in places]
            return route_through(ground, stops, margin_m)

        return lasting_route(self.moment, self.ground, until_s, router) if until_s > self.t_s else router(self.ground)

    def round_trip(
        self,
        base: Point,
        visits: Iterable[Point] | None = None,
        *,
        most: int = 10,
        lasting: Span = 0,
        margin_m: float = MARGIN_M,
    ) -> Trip:
        """As near to each place as clear ground allows, in a short order. A stake need not be usable.

        By default it makes the `most` urgent visits. If no way leaves the base, it raises `NoRouteError`.
        """
        survey, until_s, place = self.moment.survey, self.t_s + span_s(lasting), self.place(base)
        if visits is None:
            wanted = visit_stops([*self._changes.values()][-1] if self._changes else self.changes(0), self.moment)
        else:
            wanted = [self._stop(each) for each in ([visits] if isinstance(visits, str) else visits)]
        most = most if visits is None else len(wanted)

        def start(ground: Ground) -> tuple[float, float]:
            return beside_stake(ground, place, margin_m) if isinstance(base, str) else place

        ground_reached(self.ground, start(self.ground), margin_m)  # if there is none even now, that is the reason
        ground = lasting_ground(self.moment, self.ground, until_s)
        try:
            return round_trip(ground, start(ground), wanted, margin_m, _ON_FOOT * survey.range_m, most)
        except NoRouteError as reason:
            raise NoRouteError(f"none stays clear until {survey.when(until_s)}: {reason}") from None

    def _stop(self, point: Point) -> Stop:
        if not isinstance(point, str):
            return Stop(place_text(place_of(shapely.Point(xy := _xy(point)), self.moment.survey)), "", xy)
        if point not in (names := self.moment.stakes.names):
            raise UserError(f"{point!r} is no stake's id")
        if np.isnan(xy := self.moment.last_places[names.index(point)]).any():
            raise NoRouteError(f"stake {point!r} has never had a place")
        return Stop(point, "", _xy(xy))

    def sites(self, stakes: int = 10, receivers: int = 2, gateways: int = 1) -> pa.Table:
        """Up to so many of each that would win back clear ground, the most rewarding first, as in `sites.csv`."""
        return self.site_layer(stakes, receivers, gateways).table

    def site_layer(self, stakes: int, receivers: int, gateways: int) -> Layer:
        from icestake.field.upkeep import losses, rows, sites  # loads the planner

        counts = {"stake": stakes, "receiver": receivers, "gateway": gateways}
        found = sites.best_sites(losses.Losses(self.moment, self.ground), counts)
        is_clear = np.array([self.ground.clear.intersects(shapely.Point(each.xy)) for each in found], bool)
        return rows.site_layer(found, self.moment.survey, is_clear)

    def cuts(self, way: shapely.Geometry | Location, *, lasting: Span = 0) -> list[Cut]:
        """Where a line, or a saved route, is not clear now or at any time in the span `lasting`."""
        survey = self.moment.survey
        way = read_way(Path(way), survey.crs, survey.box) if isinstance(way, str | PathLike) else way
        if not (isinstance(way, shapely.LineString | shapely.MultiLineString) and way.length > 0):
            raise UserError("a way to check must be a line, in the survey's x and y")
        return cuts_of(way, lasting_ground(self.moment, self.ground, self.t_s + span_s(lasting)))


def _xy(point: object) -> tuple[float, float]:
    try:
        x, y = shapely.Point(point).coords[0][:2]
    except (TypeError, ValueError, IndexError):
        raise UserError(f"{point!r} is no place; give (x, y) or a stake's id, and `via` as a list") from None
    return x, y


def _hazards(avoid: Iterable[shapely.Geometry | Hazard], ground: Ground) -> list[Hazard]:
    hazards = []
    for number, area in enumerate([avoid] if isinstance(avoid, shapely.Geometry) else avoid, 1):
        if not isinstance(area, Hazard):
            if not (isinstance(area, shapely.Polygon | shapely.MultiPolygon) and area.is_valid):
                raise UserError(f"area {number} to avoid is not a valid polygon; buffer a point or a line")
            if not area.intersects(shapely.box(*ground.box)):
                raise UserError(f"area {number} to avoid lies outside the survey; give it in the survey's x and y")
            area = Hazard("avoid", f"area {number}", area)
        hazards.append(area)
    return hazards
