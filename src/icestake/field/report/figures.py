"""What a report says of a span of time, as layers of features. Each is worked out when it is first asked for."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
import pyarrow as pa
import shapely

from icestake.field import export
from icestake.field.gis.formats import Layer
from icestake.field.places import fill_places
from icestake.field.report.growth import Growth, growth_of
from icestake.field.report.strain import Strain, strain_rates
from icestake.field.survey import Moment, Survey
from icestake.field.tracks import read_tracks
from icestake.stake.ports import DAY_S
from icestake.times import midnights_s

_DATE = pa.timestamp("ms", "UTC")
_OPENING, _RATE = (
    ("opening_m", "opening_low_m", "opening_high_m"),
    ("rate_m_per_day", "low_m_per_day", "high_m_per_day"),
)
_LATELY = "ten_day_m_per_day", "ten_day_low_m_per_day", "ten_day_high_m_per_day"
_LENGTH = "whole_length_m", "whole_length_low_m", "whole_length_high_m"


@dataclass(frozen=True, eq=False)
class Figures:
    moment: Moment
    from_s: float

    @property
    def survey(self) -> Survey:
        return self.moment.survey

    @cached_property
    def days_s(self) -> np.ndarray:
        """Each local midnight of the span, or each whole day of an undated survey, and then its end."""
        start, t_s = self.survey.start, self.moment.t_s
        days_s = np.array(midnights_s(t_s, start)) if start else np.arange(DAY_S, t_s, DAY_S)
        return np.append(days_s[days_s >= self.from_s], t_s)

    @cached_property
    def growth(self) -> list[Growth]:
        return growth_of(self.moment, self.days_s)

    @cached_property
    def strain(self) -> Strain:
        survey, t_s = self.survey, self.moment.t_s
        xy = survey.places_at(round((self.from_s + t_s) / 2)).copy()
        fill_places(xy, self.moment.places)
        return strain_rates(survey.ranging, self.from_s, t_s, xy, survey.range_m, survey.map_scale)

    @cached_property
    def crevasses(self) -> Layer:
        """As in an export, and how long each is from tip to tip, and its rate over ten days."""
        layer = export.crevasse_layer(self.moment.crevasses, self.survey)
        more = _intervals(_LENGTH, [each.length_m for each in self.growth], 0)
        more |= _intervals(_LATELY, [each.lately_m_per_day for each in self.growth], 4)
        return layer._replace(table=pa.table({**dict(zip(layer.table.column_names, layer.table, strict=True)), **more}))

    @cached_property
    def crevasse_history(self) -> Layer:
        days = [day for each in self.growth for day in each.days]
        ids = pa.array([each.crevasse.id for each in self.growth for _ in each.days], pa.string())
        columns = {"id": ids, **self._times([day.t_s for day in days])}
        columns |= _intervals(_OPENING, [day.opening_m for day in days], 3)
        columns |= _intervals(_RATE, [day.m_per_day for day in days], 4)
        return Layer("crevasse_history", "LineString", np.array([day.line for day in days], object), pa.table(columns))

    @cached_property
    def strain_layer(self) -> Layer:
        strain, count = self.strain, len(self.strain.corner)
        columns = {"id": np.arange(1, count + 1), **self._times([self.from_s] * count, "from_s", "from_date")}
        columns |= self._times([self.moment.t_s] * count)
        for name, rates in ("e1", strain.first), ("e2", strain.second):
            columns |= _intervals([f"{name}_{end}per_year" for end in ("", "low_", "high_")], rates.tolist(), 4)
        crossed = np.full(count, "", object)
        for crevasse in reversed(self.moment.crevasses):
            crossed[strain.square[np.isin(strain.links, crevasse.links)]] = crevasse.id
        columns |= {
            "e1_bearing_deg": strain.bearing_deg.round(1),
            "bearing_error_deg": strain.bearing_error_deg.round(1),
        }
        columns |= {"links": np.bincount(strain.square, minlength=count), "crevasse": pa.array(crossed, pa.string())}
        squares = shapely.box(*strain.corner.T, *(strain.corner + strain.side_m).T)
        return Layer("strain", "Polygon", squares, pa.table(columns))

    @cached_property
    def velocities(self) -> Layer:
        """Each stake at its last place, with its mean velocity up to there."""
        positions = export.track_layers(read_tracks(self.survey, self.moment.t_s, self.from_s), self.survey)[0]
        rows = np.flatnonzero(positions.table["from_s"].is_valid())
        ids = positions.table["id"].take(rows).to_numpy()
        table = positions.table.take(rows := rows[np.append(ids[1:] != ids[:-1], True)[: len(rows)]])
        for seconds, date in ("from_s", "from_date"), ("t_s", "date"):
            table = table.append_column(date, self._times(table[seconds].to_pylist())["date"])
        return Layer("velocities", "Point", positions.geometry[rows], table)

    @property
    def tables(self) -> dict[str, pa.Table]:
        """By their layers' names, each with its shapes as WKB in the column `geometry`."""
        return {
            each.name: each.table.append_column("geometry", pa.array(shapely.to_wkb(each.geometry), pa.binary()))
            for each in (self.crevasses, self.crevasse_history, self.strain_layer, self.velocities)
        }

    def _times(self, times_s: list[float], seconds: str = "t_s", date: str = "date") -> dict[str, pa.Array]:
        start = self.survey.start
        dates = [round(1000 * (start.timestamp() + t_s)) if start else None for t_s in times_s]
        return {seconds: pa.array(times_s, pa.float64()), date: pa.array(dates, _DATE)}


def _intervals(names: Sequence[str], intervals: Sequence[Sequence[float] | None], digits: int) -> dict[str, pa.Array]:
    """Rounded outwards. What is unknown or without a limit is null."""
    value, low, high = np.array([each or (math.nan,) * 3 for each in intervals]).reshape(-1, 3).T * 10**digits
    columns = np.array([value.round(), np.floor(low), np.ceil(high)]) / 10**digits
    return {name: pa.array(each, mask=~np.isfinite(each)) for name, each in zip(names, columns, strict=True)}
