"""From an outline to a survey that runs."""

import math
import secrets
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import compress, pairwise
from pathlib import Path

import numpy as np
import shapely

from icestake.errors import UserError
from icestake.field.crevasses.detect import MIN_RATE_M_PER_DAY
from icestake.field.plan import advice, forecast, surface
from icestake.field.plan.battery import Endurance
from icestake.field.plan.folder import NO_SPEED, holds_a_plan, refuse_to_replace
from icestake.field.plan.gateways import gateway_warnings, place_gateways
from icestake.field.plan.joints import links_of, refuse_weak_joints, strengthened
from icestake.field.plan.margins import Margins, Outcome, margins
from icestake.field.plan.outline import Outline
from icestake.field.plan.receivers import least_variance
from icestake.field.plan.season import Season
from icestake.field.plan.terrain import Terrain, terrain_of, write_terrain
from icestake.field.shapes import polygons_of
from icestake.record.central import Central, central_bound
from icestake.stake.ports import RadioSheet, RangingSheet, TerrainSheet
from icestake.world.builtin import Survey, sites
from icestake.world.builtin.layout import numbered_ids, with_group
from icestake.world.datum import tied_to_gps
from icestake.world.map_scale import TRUE_TO_SCALE
from icestake.world.scenario import load_scenario
from icestake.world.settings import REALISTIC, GroundFiles
from icestake.world.slips import LONE_GROUP, is_lone
from icestake.world.tables import Stakes

MAX_STAKES = 200_000
MAX_GATEWAYS = 500
MAX_LINKS = 2_000_000
MAX_LATTICE_POINTS = 20_000_000
JITTER = 0.1  # of the spacing: no stake is planted exactly on its mark
AHEAD_M = 20.0  # a stake's slope is the mean over this much of its way: some weeks, and a cell or two of most maps
STEEPEST = 1.0  # a steeper gradient is a cliff or an error of the map, which no stake rides
LEAST_GENTLE_SHARE = 0.1  # of the ice: stakes that were meant for all of it would be a pile on less
LEAST_POCKET_SHARE = 0.02  # of the gentle ice: a smaller piece beyond earshot of the rest is worth no receivers
MENDINGS = 4  # a stake that is moved to a joint gets another altitude, which can part a link again
SPEED_MARGIN = 2.0  # maps give yearly means, and ice is faster in summer


@dataclass(frozen=True)
class Plan:
    outline: Outline
    survey: Survey  # the stakes at risk are in the groups cut_off, ambiguous and weak
    central: Central
    warnings: list[str]
    terrain: Terrain
    max_slope_deg: float
    margins: Margins
    is_speed_known: bool = True  # or its speed bound holds only for the still ice of a simulation
    inputs: Sequence[Path] = ()  # the files that it was made from
    part: shapely.Geometry | None = None  # of the outline, if only that is planted
    endurance: Endurance | None = None  # if it is for a number of days

    @cached_property
    def steep(self) -> shapely.Geometry:
        return self.terrain.steep(self.max_slope_deg)

    @cached_property
    def planted(self) -> shapely.Geometry:
        return _gentle_ice(self.part or self.outline.ice, self.steep, self.central.network.radio_range_m)

    @property
    def usable_share(self) -> float:
        """After two hours, in the mean over such surveys. A small one can be far from it, so users get a range."""
        return forecast.usable_share(self.central)

    def better_design(self) -> forecast.Design | None:
        """The stakes and receivers that 95% would take, on level ice."""
        settings, rng = self.survey.settings, np.random.default_rng(0)

        def lay(ice: shapely.Geometry, design: forecast.Design) -> Central:
            xy, range_m = sites.fill(ice, design.stakes, rng, JITTER, triangular=True), settings["radio"]["range_m"]
            stakes, _ = _stakes_at(xy, np.zeros(len(xy)), np.zeros(xy.shape), design.gps, range_m, rng)
            return central_of(Survey(with_group(stakes, LONE_GROUP, is_lone(xy, range_m)), settings))

        return forecast.design_for_wanted_share(self.planted, self.central, lay)

    def forecast_text(self) -> str:
        if self.survey.stakes.gps.sum() < forecast.FEWEST_RECEIVERS:
            return f"The usable share cannot be foreseen with fewer than {forecast.FEWEST_RECEIVERS} GPS stakes."
        least, most = forecast.usable_range(self.central)
        text = f"In nine such surveys of ten, {least:.0%} to {most:.0%} of the stakes are usable after two hours."
        if self.usable_share >= forecast.WANTED_SHARE:
            return text
        if design := self.better_design():
            return f"{text} {forecast.WANTED_SHARE:.0%} would take about {design.stakes:,}, {design.gps:,} with GPS."
        return f"{text} This ice is too narrow or broken for {forecast.WANTED_SHARE:.0%} at twice the usual density."

    def crevasse_text(self) -> str:
        if not len(self.central.network.links):
            return "With no links, no crevasse could show."
        slowest = max(forecast.slowest_listed_m_per_day(self.central.network, self.planted.area), MIN_RATE_M_PER_DAY)
        return (
            f"{forecast.CREVASSE_DAYS} days would show a crevasse of {forecast.CREVASSE_M} m that opens by about "
            f"{math.ceil(100 * slowest)} cm a day, or twice that in rough flow."
        )

    def write(self, folder: Path | str, overwrite: bool = False) -> Path:
        """The scenario, with the outline and the elevations that routes will need. Returns its path.

        It replaces an earlier plan, other files only with `overwrite`, and its own inputs never.
        """
        folder = Path(folder)
        refuse_to_replace(folder, self.inputs, overwrite or holds_a_plan(folder))
        folder.mkdir(parents=True, exist_ok=True)
        ground = write_terrain(folder, self.terrain, self.outline.crs) | {"max_slope_deg": self.max_slope_deg}
        path = replace(self.survey, settings=self.survey.settings | {"ground": ground}).write(folder)
        if not self.is_speed_known:
            path.write_bytes(NO_SPEED + b"\n" + path.read_bytes())
        return path

    def summary(self) -> str:
        stakes, area_m2 = self.survey.stakes, self.planted.area
        sound = sum(not names for names in stakes.groups)
        lines = [
            f"{len(stakes):,} stakes, {stakes.gps.sum():,} with GPS, on {area_m2 / 1e6:.3g} km2 "
            f"in {self.outline.crs.name}",
            f"spacing {math.sqrt(area_m2 / len(stakes) / math.sqrt(0.75)):.0f} m, "
            f"{2 * len(self.central.network.links) / len(stakes):.1f} radio neighbours a stake",
            f"at best, {sound:,} stakes ({sound / len(stakes):.1%}) are placed within {advice.WEAK_REACH_M} m",
        ]
        if medians_m := self.central.medians_m():
            lines[-1] += f"; the median 95% reach of the unambiguous ones is {medians_m[1]:.2f} m"
        if fastest := np.hypot(stakes.vx_m_per_day, stakes.vy_m_per_day).max():
            lines.append(f"the fastest stake moves {fastest:.3g} m a day")
        lines.append(
            f"the speed bound is {self.survey.settings['terrain']['max_speed_m_per_day']:g} m a day"
            if self.is_speed_known
            else "the ice is taken to be still; a plan for real stakes needs --velocity or --max-speed"
        )
        if stakes.gateway is not None:
            lines.append(f"gateways: {', '.join(compress(stakes.ids, stakes.gateway))}")
        if self.terrain.elevation:
            ice = self.part or self.outline.ice
            share = (self.terrain.surely_steep(self.max_slope_deg) & ice).area / ice.area
            lines.append(
                f"routes will keep off the {share:.0%} of the ice that is steeper than {self.max_slope_deg:g}°"
            )
        return "\n".join(lines)

    def margins_text(self) -> str:
        now, gains, loss = self.margins
        stakes = self.survey.stakes

        def row(change: str, outcome: Outcome, before: Outcome) -> str:
            placed = f"{outcome.placed:,} ({outcome.placed - before.placed:+,})"
            name = f"{change} {stakes.ids[outcome.stake]}{' (GPS)' * bool(stakes.gps[outcome.stake])}"
            return f"  {name:<38}{placed:>18}{outcome.mean_reach_m:>11.2f} m"

        lines = [f"{'':40}{f'within {advice.WEAK_REACH_M} m':>18}{'mean reach':>13}"]
        lines.append(f"  {'as planned':<38}{now.placed:>18,}{now.mean_reach_m:>11.2f} m")
        lines += [row("one more receiver, on", gain, before) for before, gain in pairwise([now, *gains])]
        return "\n".join([*lines, row("the worst single loss,", loss, now)])


def plan_survey(
    outline: Outline,
    count: int,
    gps: int,
    seed: int = 1,
    elevation: Path | None = None,
    velocity: Sequence[Path] = (),
    velocity_days: float | None = None,
    range_m: float = RadioSheet.range_m,
    max_slope_deg: float = GroundFiles().max_slope_deg,
    gateways: int = 0,
    max_speed_m_per_day: float | None = None,
    part: shapely.Geometry | None = None,
    season: Season | None = None,
) -> Plan:
    """Lay `count` stakes on a triangular grid, on the whole outline or a `part`, off ice that is steep or unmeasured.

    Velocities with no stated unit are in metres per `velocity_days`.
    """
    whole, outline = outline, replace(outline, ice=part or outline.ice)
    _check_size(outline, count, gps, range_m)
    tied_to_gps(outline.crs, outline.crs, outline.ice.bounds, "the outline")
    if not 0 <= gateways <= min(count, MAX_GATEWAYS):
        raise UserError(f"a plan of {count:,} stakes can have 0 to {min(count, MAX_GATEWAYS):,} gateways")
    if max_speed_m_per_day is not None and not 0 <= max_speed_m_per_day <= surface.MAX_SPEED_M_PER_DAY:
        raise UserError(f"--max-speed is in metres a day, from 0 to {surface.MAX_SPEED_M_PER_DAY:g}")
    rng, gentle = np.random.default_rng(seed % 2**64), outline.ice
    xy = sites.fill(outline.ice, count, rng, JITTER, triangular=True).round(3)
    z, flow, warnings = _ground(outline, xy, elevation, velocity, velocity_days)
    terrain = terrain_of(whole, elevation, xy.copy)
    if shapely.intersects_xy(steep := terrain.steep(max_slope_deg), *xy.T).any():
        _check_size(replace(outline, ice=(gentle := _gentle_ice(outline.ice, steep, range_m))), count, gps, range_m)
        xy = sites.fill(gentle, count, rng, JITTER, triangular=True).round(3)
        z, flow, warnings = _ground(outline, xy, elevation, velocity, velocity_days)
        terrain = terrain_of(whole, elevation, xy.copy)
    sure_m = range_m * (1 - 2 * TRUE_TO_SCALE)  # at any scale of the map
    stakes, links = _stakes_at(xy, z, flow, gps, sure_m, rng)
    for _ in range(MENDINGS):
        places = strengthened(np.column_stack([xy, z]), stakes.gps, sure_m, gentle, rng)
        if (places[:, :2] == xy).all():
            break
        xy = places[:, :2]
        z, flow, warnings = _ground(outline, xy, elevation, velocity, velocity_days)
        stakes = replace(stakes, x=xy[:, 0], y=xy[:, 1], z=z, vx_m_per_day=flow[:, 0], vy_m_per_day=flow[:, 1])
        links = links_of(np.column_stack([xy, z]), sure_m)
    if gateways:
        chosen = place_gateways(xy, links, gateways)
        stakes = replace(stakes, gateway=np.isin(np.arange(count), chosen))
        warnings += gateway_warnings(count, links, chosen)
    if elevation and flow.any():
        stakes = replace(stakes, vz_m_per_day=_climbs_m_per_day(elevation, outline, xy, flow))
    bound = _speed_bound(float(np.hypot(*flow.T).max()), max_speed_m_per_day)
    settings = {
        "seed": seed,
        "duration_s": 7200,
        "survey": f"survey-{secrets.token_hex(6)}",  # not from the seed: last season's plan may have had the same
        "crs": outline.crs.to_string(),
        "radio": {"range_m": range_m} | REALISTIC["radio"],
        "ranging": {"answer_bytes": RangingSheet.exchange_bytes // 2},
        "gps": REALISTIC["gps"],
        "terrain": {"max_speed_m_per_day": float(bound), "altimeter": "live"} | REALISTIC["terrain"],
    }
    if season:
        settings |= season.settings
        warnings += season.warnings(stakes, whole.ice.difference(terrain.steep(max_slope_deg)))
    stakes = with_group(stakes, LONE_GROUP, is_lone(xy, range_m))
    central = central_of(Survey(stakes, settings))
    risks = advice.risks(central)
    for name, members in risks.items():
        stakes = with_group(stakes, name, members)
    try:
        refuse_weak_joints(stakes, range_m, "the plan")
    except UserError as error:
        raise UserError(next(iter(advice.spacing(stakes, central)), str(error))) from error
    warnings += advice.warnings(stakes, central, risks)
    warnings += terrain._replace(ice=outline.ice).warnings()
    made = whole, Survey(stakes, settings), central, warnings, terrain, max_slope_deg, margins(central, rng)
    return Plan(*made, is_speed_known=bool(velocity) or max_speed_m_per_day is not None, part=part)


def _speed_bound(fastest_m_per_day: float, stated_m_per_day: float | None) -> float:
    if stated_m_per_day is None:
        return max(TerrainSheet.max_speed_m_per_day, math.ceil(SPEED_MARGIN * fastest_m_per_day))
    if stated_m_per_day < fastest_m_per_day:
        raise UserError(f"--max-speed is {stated_m_per_day:g} m a day, but a stake moves at {fastest_m_per_day:.3g}")
    return stated_m_per_day


def _stakes_at(
    xy: np.ndarray, z: np.ndarray, flow: np.ndarray, gps: int, range_m: float, rng: np.random.Generator
) -> tuple[Stakes, np.ndarray]:
    """With their receivers chosen; and their links."""
    count, links = len(xy), links_of(np.column_stack([xy, z]), range_m)
    has_gps = np.isin(np.arange(count), least_variance(xy, links, gps, rng))
    (x, y), (vx, vy) = xy.T, flow.T
    return Stakes(numbered_ids(count), x, y, z, has_gps, vx, vy, np.zeros(count), [()] * count), links


def central_of(survey: Survey) -> Central:
    """The central bound of the survey as `icestake run` will read it."""
    with tempfile.TemporaryDirectory(prefix="icestake-") as folder:
        return central_bound(load_scenario(survey.write(folder)))


def _check_size(outline: Outline, count: int, gps: int, range_m: float) -> None:
    if not 1 <= gps <= count <= MAX_STAKES:
        raise UserError(f"a plan needs 1 to {MAX_STAKES:,} stakes, and GPS on at least one and at most all of them")
    if not 0 < range_m < math.inf:
        raise UserError(f"the radio's range must be a positive number of metres, not {range_m}")
    area_m2 = outline.ice.area
    neighbours = (count - 1) * min(1.0, math.pi * range_m * range_m / area_m2)
    if area_m2 < count or count * neighbours / 2 > MAX_LINKS:
        raise UserError(
            f"{count:,} stakes on {area_m2:,.0f} m2 would have about {neighbours:,.0f} radio neighbours each; "
            f"a plan takes at most one stake a square metre and {MAX_LINKS:,} links. "
            "Use fewer stakes, or check the outline's CRS"
        )
    if count * outline.ice.envelope.area / area_m2 > MAX_LATTICE_POINTS:
        raise UserError("the outline's pieces lie too far apart to be one survey; plan each glacier by itself")


def _gentle_ice(ice: shapely.Geometry, steep: shapely.Geometry, range_m: float) -> shapely.Geometry:
    """Without the small pockets that steep ice cuts off."""
    if steep.is_empty:
        return ice
    gentle = ice.difference(steep)
    in_earshot = polygons_of(gentle.buffer(range_m / 4))
    kept = in_earshot[shapely.area(in_earshot) >= LEAST_POCKET_SHARE * gentle.area]
    gentle &= shapely.union_all(kept)
    if gentle.area < LEAST_GENTLE_SHARE * ice.area:
        raise UserError(
            f"{(steep & ice).area / ice.area:.0%} of the ice is over the slope limit or has no elevations, and no "
            "stake is put there; check the elevations' unit and extent, or raise --max-slope"
        )
    return gentle


def _climbs_m_per_day(elevation: Path, outline: Outline, xy: np.ndarray, flow: np.ndarray) -> np.ndarray:
    """Of stakes that stay on the surface. It is 0 where the elevations have a gap."""
    speed = np.hypot(*flow.T)
    ahead = xy + AHEAD_M * flow / np.maximum(speed, 1e-9)[:, None]
    z, in_gap = (each.reshape(2, -1) for each in surface.elevation_m(elevation, outline, np.vstack([xy, ahead])))
    gradient = np.clip((z[1] - z[0]) / AHEAD_M, -STEEPEST, STEEPEST)
    return np.where(in_gap.any(axis=0), 0.0, gradient * speed).round(6)


def _ground(
    outline: Outline, xy: np.ndarray, elevation: Path | None, velocity: Sequence[Path], velocity_days: float | None
) -> tuple[np.ndarray, np.ndarray, list[str]]:
    """Altitudes, velocities in metres a day, and warnings of gaps in their sources."""
    z, flow, gaps = np.zeros(len(xy)), np.zeros(xy.shape), {}
    if elevation:
        z, gaps["elevation"] = surface.elevation_m(elevation, outline, xy)
    if velocity:
        flow, gaps["velocity"] = surface.velocity(velocity, outline, xy, velocity_days)
        if (fastest := np.hypot(*flow.T).max()) > surface.MAX_SPEED_M_PER_DAY:
            raise UserError(
                f"{velocity[0]}: the ice would move {fastest:,.0f} m a day; check --velocity-unit, "
                "and mark missing cells as empty or as the raster's no-data value"
            )
    warnings = [
        f"{in_gap.sum():,} stakes lie in gaps of the {name} data and take their values from the nearest data."
        for name, in_gap in gaps.items()
        if in_gap.any()
    ]
    return z.round(2), flow.round(6), warnings
