"""A handheld's map as a file: the ground that stakes vouched for, until when, and what to keep away from."""

import time
from datetime import datetime
from pathlib import Path
from typing import Annotated, Any, Literal

import numpy as np
import shapely
from pydantic import (
    AwareDatetime,
    BaseModel,
    BeforeValidator,
    ConfigDict,
    Field,
    PlainSerializer,
    ValidationError,
    model_validator,
)

from icestake.errors import UserError
from icestake.field.gis.formats import replacing
from icestake.field.ground import KINDS, Ground, Hazard
from icestake.field.ruled_out import LASTS_S, is_lately_read, read_stakes
from icestake.field.shapes import polygons_of
from icestake.field.survey import Moment, Survey
from icestake.field.unchecked import planned_links, unchecked_ground
from icestake.field.zones.bars import Lifts
from icestake.field.zones.hazard_files import withdrawn_names
from icestake.office.belonging import gains_a_name
from icestake.record.handhelds import shape_of
from icestake.record.origin import refuse_slow_clock
from icestake.stake.hazard_map.grid import Chart
from icestake.stake.ports import DAY_S, DataSheet
from icestake.times import when_text
from icestake.world.document import read_bytes

CAUTION = "Stakes cannot tell a handheld of a slow crevasse under 0.5 m. It has those only from the office's last file."
UNPROVEN = "These stakes rest on GPS receivers that no mark has proven, so all their places may be off together."
_STEP_S = 15.0  # each cell's word runs out at its own time, which is rounded down to this
_CLOCKS_DIFFER_S = 120.0  # of a handheld and a laptop that are both set by hand


def _parsed(value: object) -> shapely.Geometry:
    shape = shapely.from_wkt(value, on_invalid="ignore") if isinstance(value, str) else value
    if not isinstance(shape, shapely.Geometry) or not shape.is_valid:
        raise ValueError("not a valid shape in WKT")
    return shape


_Shape = Annotated[shapely.Geometry, BeforeValidator(_parsed), PlainSerializer(lambda shape: shape.wkt)]
# Orders an office's files: the time of its newest news, and then the wall clock's when it wrote. Its present would
# not, since that goes on in a copy that gets no news.
Edition = tuple[float, float]


class _Part(BaseModel):
    model_config = ConfigDict(frozen=True, allow_inf_nan=False, arbitrary_types_allowed=True)


class Word(_Part):
    until_s: float
    area: _Shape


class Sighting(_Part):
    t_s: float
    area: _Shape


class Stamp(_Part):
    """Ties a real handheld's map to the wall clock."""

    unix_s: float  # when it was saved
    speedup: float = Field(default=1.0, gt=0)
    every_s: float = Field(default=0.0, ge=0)  # of the wall clock, until the next is due


class Avoided(_Part):
    kind: str = Field(pattern=f"^({'|'.join(KINDS)})$")
    name: str
    area: _Shape
    seen: Sighting | None = None  # as it was last drawn: by the office, or before the handheld started again
    is_loaded: bool = False  # from the office, so that it stands until a newer file
    edition: Edition | None = None  # of its file, which those of 0.11.0 do not state
    lifts: list[Word] = []  # inspections that open some of it, as they lay at the sighting
    recorded: str = ""  # the id of a hazard that a crew saw. It stands until a file says that it was withdrawn

    @model_validator(mode="before")
    @classmethod
    def _name_the_recorded(cls, values: Any) -> Any:
        """See `office_file`. Release 0.11.0 gave the id only in the name."""
        if isinstance(values, dict) and (values.get("recorded") or values.get("kind") == "hazard"):
            return {"recorded": str(values.get("name")).partition(":")[0]} | values | {"kind": "hazard"}
        return values

    def carried(self, t_s: float, m_per_s: float) -> "Avoided":
        """Widened by what the ice may have done. It starts from the sighting, so a wrong clock leaves no trace."""
        if not self.seen:
            return self
        area = self.seen.area.buffer(drift_m := m_per_s * abs(t_s - self.seen.t_s), join_style="mitre")
        if lifted := [each.area for each in self.lifts if t_s < each.until_s]:
            area = area.difference(shapely.union_all(lifted).buffer(-drift_m, join_style="mitre"))
        return self.model_copy(update={"area": area})

    def area_at(self, t_s: float, drawn_s: float) -> shapely.Geometry:
        """With no lift at all, if one has ended since it was drawn."""
        has_ended = any(drawn_s < each.until_s <= t_s for each in self.lifts)
        return self.area.union(self.seen.area) if has_ended and self.seen else self.area


class RuledOut(_Part):
    """The office's clear ground, and its stakes' x and y, with the times of their links' last and first readings."""

    t_s: float
    area: _Shape
    stakes: list[tuple[float, float, float, float]]

    @property
    def until_s(self) -> float:
        return max((read_s for _, _, read_s, _ in self.stakes), default=-LASTS_S) + LASTS_S

    def reopened(self, chart: Chart, t_s: float, m_per_s: float) -> tuple[list[Word], np.ndarray]:
        """The hedged ground on which it still rules a gap out, and the cells that it has recent readings of."""
        drift_m = m_per_s * abs(t_s - self.t_s)
        is_read = is_lately_read(chart, t_s, np.array(self.stakes), drift_m)
        if not (words := _words(chart, chart.hedged_until_s * is_read, t_s)):
            return [], is_read
        near = shapely.box(*shapely.total_bounds([word.area for word in words])).buffer(2 * drift_m + 1)
        sound = self.area.intersection(near).buffer(-drift_m, join_style="mitre")
        parts = ((word.until_s, polygons_of(word.area.intersection(sound)).tolist()) for word in words)
        return [Word(until_s=until_s, area=shapely.MultiPolygon(area)) for until_s, area in parts if area], is_read


class HandheldMap(_Part):
    """Times are since the start of the survey, and shapes are in its x and y."""

    format: Literal["icestake handheld map"]
    version: Literal[1]
    survey: str
    crs: str | None
    box: tuple[float, float, float, float]
    map_scale: float = Field(gt=0)
    t_s: float
    at: tuple[float, float]
    clear: list[Word]
    hazards: list[Avoided]
    outline: _Shape | None
    stamp: Stamp | None = None
    start: AwareDatetime | None = None  # of the survey
    ruled_out: RuledOut | None = None  # only in the office's file
    withheld: _Shape | None = None  # clear but for its history, and that file has no recent readings of it
    is_unproven: bool = False
    outlook: str = ""  # what a real handheld last said of its route
    designation: str | None = None  # of the survey. A blank map has none, nor has a file of 0.11.0
    is_simulated: bool = False
    is_partial: bool = False  # its bars are from only some hosts' folders
    edition: Edition | None = None
    withdrawn: list[str] = []  # the ids of recorded hazards

    @property
    def news_s(self) -> float:
        """The time of the newest news that its loaded bars rest on."""
        return self.edition[0] if self.edition else self.t_s

    @property
    def recorded(self) -> set[str]:
        return {each.recorded for each in self.hazards if each.recorded}

    def is_of(self, designation: str, start: datetime, box: tuple[float, float, float, float]) -> bool:
        """Whether it is of that survey, which may have gained its name or some stakes since either was written.

        A blank map holds for any season on its ground, and so does one of 0.10.0, which has no bars from an office.
        """
        if not shapely.box(*self.box).intersects(shapely.box(*box)):
            return False
        if (own := self.designation) is not None:
            return own == designation or gains_a_name(own, designation) or gains_a_name(designation, own)
        return self.start == start if self.t_s and self.start else self.box == box

    def when(self, t_s: float) -> str:
        return when_text(t_s, self.start)

    @property
    def heard(self) -> list[Avoided]:
        """The hazards that stakes have told of."""
        return [each for each in self.hazards if each.kind in ("crevasse", "vanished") and not each.is_loaded]

    @property
    def present_s(self) -> float:
        """A real handheld's map grows old by the wall clock. That of a simulated run stays at its own time."""
        if not self.stamp:
            return self.t_s
        refuse_slow_clock("the map", self.stamp.unix_s, now_s := time.time(), _CLOCKS_DIFFER_S)
        return self.t_s + max(now_s - self.stamp.unix_s, 0.0) * self.stamp.speedup

    def ground(self, t_s: float | None = None) -> Ground:
        """By default, at the time when it was saved."""
        t_s = self.t_s if t_s is None else t_s
        if t_s < self.t_s:
            raise UserError(f"this map was saved at {self.when(self.t_s)}, and knows nothing of an earlier time")
        vouched = shapely.union_all([word.area for word in self.clear if word.until_s > t_s])
        hazards = [Hazard(each.kind, each.name, area) for each in self.hazards if (area := each.area_at(t_s, self.t_s))]
        return Ground(t_s, self.crs, self.box, vouched, hazards, self.outline, map_scale=self.map_scale)

    def lasts_until_s(self, way: shapely.Geometry, t_s: float) -> float:
        """When the word or the inspection for some part of a way that is clear at `t_s` runs out."""
        crossed = (each for each in self.hazards if each.lifts and each.seen and each.seen.area.intersects(way))
        words = *self.clear, *(lift for each in crossed for lift in each.lifts)
        return min((word.until_s for word in words if word.until_s > t_s and word.area.intersects(way)), default=t_s)

    def summary(self, ground: Ground) -> str:
        if ground.clear.is_empty:
            return "no ground is clear"
        times_s = sorted(word.until_s for word in self.clear if word.until_s > ground.t_s)
        first, last = self.when(times_s[0]), self.when(times_s[-1])
        until = first if first == last else f"{first} and in part until {last}"
        return f"{ground.clear_km2:,.2f} km² of ground clear, until {until}"

    @property
    def remarks(self) -> list[str]:
        """What a team should know beside the ground."""
        hectares = self.withheld.area / self.map_scale**2 / 1e4 if self.withheld else 0.0
        withheld = (
            f"Another {max(hectares, 0.1):,.1f} hectares are clear but for their history. "
            "They are shown only where a recent file from the office rules a gap out."
        )
        return [withheld] * bool(hectares) + [UNPROVEN] * self.is_unproven

    def carried(self, t_s: float, sheet: DataSheet) -> "HandheldMap":
        """This blank map, with its bars wide enough for that time."""
        hazards = [each.carried(t_s, sheet.terrain.max_speed_m_per_day / DAY_S) for each in self.hazards]
        return self.model_copy(update={"hazards": hazards})

    def is_older_than(self, bar: Avoided) -> bool:
        """Than the file that brought that bar."""
        if not (bar.is_loaded and bar.seen):
            return False
        return (self.edition or (self.t_s, 0.0)) < (bar.edition or (bar.seen.t_s, 0.0))

    def after(self, last: "HandheldMap") -> "HandheldMap":
        """This blank map, with the bars that a newer one has brought, and all recorded hazards but the withdrawn.

        An old stick may have been copied over that file, or the office may have been put back from a backup.
        An earlier file's withdrawal does not count against this one, since it may have been made in a mere copy.
        """
        own = self.recorded | {""}
        kept = [each for each in last.hazards if self.is_older_than(each) or each.recorded not in own]
        hazards = [each for each in (*kept, *self.hazards) if each.recorded not in self.withdrawn]
        return self.model_copy(update={"hazards": hazards})

    def with_chart(self, chart: Chart, t_s: float, at: tuple[float, float], sheet: DataSheet) -> "HandheldMap":
        """This blank map, with what a handheld has heard."""
        heard = [
            Avoided(kind="crevasse", name="opening links", area=shape_of(chart, chart.opening)),
            Avoided(kind="vanished", name="reported by its neighbours", area=shape_of(chart, chart.lost)),
        ]
        clear, is_withheld = _words(chart, chart.until_s, t_s), chart.hedged_until_s > t_s
        if self.ruled_out:
            words, is_read = self.ruled_out.reopened(chart, t_s, sheet.terrain.max_speed_m_per_day / DAY_S)
            clear, is_withheld = clear + words, is_withheld & ~is_read
        hazards = [each for each in (*heard, *self.hazards) if each.lifts or not each.area.is_empty]
        doubts = {"withheld": shape_of(chart, is_withheld) or None, "is_unproven": bool(chart.is_unproven)}
        return self.model_copy(update={"t_s": t_s, "at": at, "clear": clear, "hazards": hazards} | doubts).on_its_own()

    def on_its_own(self) -> "HandheldMap":
        """Without the part of the office's file that only a handheld reads."""
        return self.model_copy(update={"ruled_out": None})

    def save(self, path: Path) -> None:
        with replacing(path) as scratch:
            scratch.write_text(self.model_dump_json(indent=1) + "\n", encoding="utf-8")


def _words(chart: Chart, until_s: np.ndarray, t_s: float) -> list[Word]:
    """For the cells whose times are still to come, in steps from the first of those."""
    if not (is_live := until_s > t_s).any():
        return []
    first_s = until_s[is_live].min()
    steps = np.where(is_live, (until_s - first_s) // _STEP_S, -1)
    return [
        Word(until_s=first_s + step * _STEP_S, area=shape_of(chart, steps == step))
        for step in np.unique(steps[is_live]).tolist()
    ]


def vouched_xy(chart: Chart) -> np.ndarray:
    """The middles of the cells that stakes vouch for. They may be other hosts' stakes."""
    row, column = np.nonzero(chart.until_s + chart.hedged_until_s)
    return (np.column_stack([column, row]) + 0.5) * chart.cell_m + (chart.corner.real, chart.corner.imag)


def blank_map(name: str, ground: Ground) -> HandheldMap:
    """What a team carries with it. Rock and steep ice are no news, so they come from the survey's own files."""
    return HandheldMap(
        format="icestake handheld map",
        version=1,
        survey=name,
        crs=ground.crs,
        box=ground.box,
        map_scale=ground.map_scale,
        t_s=0.0,
        at=ground.box[:2],
        clear=[],
        hazards=[Avoided(kind=kind, name=about, area=area) for kind, about, area in ground.hazards],
        outline=ground.outline,
    )


def planned_bars(xy: np.ndarray, has_gps: np.ndarray, sheet: DataSheet) -> list[Avoided]:
    """The ground that the planting waypoints leave on too few links. No stake can see that, and tell a handheld."""
    range_m = sheet.radio.range_m * sheet.terrain.map_scale
    area = unchecked_ground(planned_links(xy, sheet), xy, has_gps, range_m, bool(sheet.power))
    seen = Sighting(t_s=0.0, area=area)
    return [Avoided(kind="crevasse", name="too few links", area=area, seen=seen, is_loaded=True)] * (not area.is_empty)


def with_bars(survey: Survey, known: tuple[Moment, Ground] | None = None) -> HandheldMap:
    """The blank map, the recorded hazards, every bar with the inspections that lift it, and where a gap is ruled out.

    It shows slow gaps days before any one stake can. `known` ground is used if it is that of the present.
    """
    moment, ground = known if known and known[0].t_s == survey.present_s else (now := survey.at(), now.ground())
    nothing = shapely.Polygon()
    fixed = Ground(0.0, survey.crs, survey.box, nothing, survey.fixed_hazards, ground.outline, 0, survey.map_scale)
    blank, edition = blank_map(survey.name, fixed), (survey.latest_s, time.time())
    lifts, areas = Lifts(ground.inspected, survey.ranging, ground.t_s), dict[tuple, list[shapely.Geometry]]()
    for kind, name, area in ground.of_kind("hazard"):
        areas[kind, name, ()] = [area]
    for kind, name, bar in moment.lasting_bars(ground):
        areas.setdefault((kind, name, tuple(lifts.of(bar))), []).append(bar.area)
    bars = [
        Avoided(
            kind=kind,
            name=name,
            area=area,
            seen=Sighting(t_s=ground.t_s, area=area),
            is_loaded=True,
            edition=edition,
            lifts=[Word(until_s=each.until_s, area=each.area) for each in inspections],
        )
        for (kind, name, inspections), parts in areas.items()
        if (area := shapely.union_all(parts))
    ]
    is_partial = bool(len(survey.foreign))
    bars += planned_bars(survey.waypoints, survey.gps, survey.stated) if is_partial else []
    ruled_out = RuledOut(t_s=ground.t_s, area=ground.clear, stakes=read_stakes(moment, ground))
    news = {"t_s": ground.t_s, "start": survey.start, "hazards": [*bars, *blank.hazards], "ruled_out": ruled_out}
    origin = {"designation": survey.designation, "is_simulated": survey.origin.is_simulated, "is_partial": is_partial}
    withdrawn = sorted(withdrawn_names(survey.runs))
    return blank.model_copy(update={**news, **origin, "edition": edition, "withdrawn": withdrawn})


def office_file(survey: Survey, known: tuple[Moment, Ground] | None = None) -> HandheldMap:
    """The ground.json of real handhelds. One that was upgraded by a notice reads it with its first release first.

    Those of 0.10.0 and 0.11.0 refuse any box but their own, and 0.10.0 any hazard of the kind "hazard".
    """
    ground = with_bars(survey, known)
    hazards = [each.model_copy(update={"kind": "avoid"}) if each.recorded else each for each in ground.hazards]
    return ground.model_copy(update={"box": survey.origin.box or survey.first_box, "hazards": hazards})


def from_chart(chart: Chart, t_s: float, at: tuple[float, float], survey: Survey) -> HandheldMap:
    return with_bars(survey).carried(t_s, survey.sheet).with_chart(chart, t_s, at, survey.sheet)


def read_handheld_map(path: Path) -> HandheldMap:
    try:
        return HandheldMap.model_validate_json(read_bytes(path).removeprefix(b"\xef\xbb\xbf"))
    except ValidationError as error:
        problem = error.errors()[0]
        cause = ": ".join([*map(str, problem["loc"][:1]), problem["msg"]])
        raise UserError(f"{path} is neither a run folder nor a map from `icestake handheld` ({cause})") from error
