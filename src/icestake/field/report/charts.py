"""A report's maps and charts, each as an image that its page can hold."""

import base64
import io
from collections.abc import Sequence
from typing import Any

import numpy as np
import shapely
from matplotlib import dates, patheffects
from matplotlib.axes import Axes
from matplotlib.cm import ScalarMappable
from matplotlib.collections import PolyCollection
from matplotlib.colors import BoundaryNorm
from matplotlib.figure import Figure
from matplotlib.lines import Line2D

from icestake.field.ground import Ground
from icestake.field.map.frames import COLOURS, view_bounds
from icestake.field.map.picture import bar_legend, ground_legend, ground_panel
from icestake.field.report.figures import Figures
from icestake.field.report.growth import Growth
from icestake.field.report.legends import STRAIN_COLOURS, STRAIN_STEPS
from icestake.field.routing.trip import Trip
from icestake.field.survey import Moment
from icestake.stake.ports import DAY_S
from icestake.times import local

_WIDE_IN, _DPI = 7.2, 170
_KEY_IN = 0.75  # under a map
_AROUND_M = 120.0  # of a trip
_MOST_MARKS = 500  # arrows or crosses on a map
_HALO = [patheffects.withStroke(linewidth=2.5, foreground="white")]


def overview(moment: Moment, ground: Ground, trip: Trip | None = None) -> str:
    """It shows only the ground round a trip, if there is one."""
    figure, axes = _map(moment, ground, trip.way.buffer(_AROUND_M).bounds if trip and trip.way else None)
    x, y = moment.places.T
    axes.scatter(x, y, np.clip(1500 / len(x), 0.05, 2), COLOURS["usable"], lw=0)
    marks = [Line2D([], [], ls="", marker=".", c=COLOURS["usable"], label="stake")]
    marks += [Line2D([], [], c=COLOURS["crevasse"], label="crevasse; dashed if suspected")] * bool(moment.crevasses)
    if trip and trip.way:
        marks += axes.plot(*trip.way.xy, c=COLOURS["ink"], lw=1.5, zorder=7, path_effects=_HALO, label="the trip")
        ring = {"boxstyle": "circle,pad=0.15", "fc": "white", "ec": COLOURS["ink"], "lw": 0.8}
        for name, xy in ("B", trip.way.coords[0]), *enumerate((each.at or each.goal for each in trip.stops), 1):
            axes.annotate(str(name), xy, size=7, ha="center", va="center", bbox=ring, zorder=10)
    handles = [*ground_legend(ground), *bar_legend(ground), *marks]
    figure.legend(handles=handles, loc="lower center", ncols=3, frameon=False, fontsize=8)
    return _image(figure, "png")


def strain_map(figures: Figures, ground: Ground) -> str:
    (figure, axes), strain = _map(figures.moment, ground, is_plain=True), figures.strain
    squares = strain.corner[:, None] + strain.side_m * np.array([(0, 0), (1, 0), (1, 1), (0, 1)])
    norm = BoundaryNorm(STRAIN_STEPS, STRAIN_COLOURS.N, extend="both")
    axes.add_collection(
        fills := PolyCollection(list(squares), array=strain.first[:, 0], cmap=STRAIN_COLOURS, norm=norm, lw=0)
    )
    rows = _spread(middles := strain.corner + strain.side_m / 2)
    rows, turn = rows[strain.bearing_error_deg[rows] < 30], np.radians(strain.bearing_deg)
    plain: dict[str, Any] = {
        "headlength": 0,
        "headaxislength": 0,
        "headwidth": 1,
        "pivot": "middle",
        "scale": 55,
        "width": 0.0015,
    }
    axes.quiver(*middles[rows].T, np.sin(turn[rows]), np.cos(turn[rows]), color=COLOURS["ink"], zorder=4, **plain)
    _key(figure, fills, "Greatest rate of stretching, a year. A dash shows its direction, where that is known.")
    return _image(figure, "png")


def flow_map(figures: Figures, ground: Ground) -> str:
    (figure, axes), table = _map(figures.moment, ground, is_plain=True), figures.velocities.table
    x, y, vx, vy, speed = (
        table[name].to_numpy() for name in ("x", "y", "vx_m_per_day", "vy_m_per_day", "speed_m_per_day")
    )
    rows, top = _spread(np.column_stack([x, y])), max(np.quantile(speed, 0.98), 0.01)
    arrows = axes.quiver(
        *(each[rows] for each in (x, y, vx, vy, speed)), clim=(0, top), cmap="winter", scale=32 * top, width=0.003
    )
    _key(figure, arrows, "Speed, metres a day")
    return _image(figure, "png")


def growth_chart(figures: Figures, growth: Growth) -> str:
    figure, start = Figure((_WIDE_IN, 1.9), layout="constrained"), figures.survey.start
    times_s = [day.t_s for day in growth.days]
    at = dates.date2num([local(t_s, start) for t_s in times_s]) if start else np.divide(times_s, DAY_S)
    rates = 100 * np.array([day.m_per_day or (np.nan,) * 3 for day in growth.days])
    charts = {"Opening, m": np.array([day.opening_m for day in growth.days]), "Rate, cm a day": rates}
    for axes, (title, (value, low, high)) in zip(
        figure.subplots(1, 2, sharex=True), ((k, v.T) for k, v in charts.items()), strict=True
    ):
        axes.fill_between(at, low, high, color=COLOURS["crevasse"], alpha=0.15, lw=0)
        axes.plot(at, value, ".-", color=COLOURS["crevasse"], lw=1.2, ms=2.5)
        axes.vlines(at[-1], low[-1], high[-1], color=COLOURS["crevasse"], lw=0.8)
        axes.axhline(0, color=COLOURS["lost"], lw=0.6)
        axes.set_title(title if start else f"{title}, by day of the survey", size=9, loc="left")
        axes.tick_params(labelsize=8)
        axes.spines[["top", "right"]].set_visible(False)
        axes.set_xlim(at[-1] - max(np.ptp(at), 3) - 0.2, at[-1] + 0.2)
        if start:
            zone = local(times_s[-1], start).tzinfo
            axes.xaxis.set_major_locator(dates.AutoDateLocator(zone, 2, 6))
            axes.xaxis.set_major_formatter(dates.DateFormatter("%d %b", zone))
    return _image(figure, "svg")


def _map(
    moment: Moment, ground: Ground, bounds: Sequence[float] | None = None, is_plain: bool = False
) -> tuple[Figure, Axes]:
    """As high as the survey's shape asks, with every crevasse named. A plain one has no zones."""
    corners = np.reshape(bounds or view_bounds([moment]), (2, 2))
    size_m = np.ptp(corners, axis=0) * 1.1
    high_in = float(np.clip(_WIDE_IN * size_m[1] / size_m[0], 3, 5 if is_plain else 6))
    figure, key = Figure((_WIDE_IN, high_in + _KEY_IN), _DPI), _KEY_IN / (high_in + _KEY_IN)
    axes, _ = ground_panel(figure, (0.002, key, 0.996, 0.998 - key), ground, corners.mean(axis=0), size_m, is_plain)
    for crevasse in (each for each in moment.crevasses if each.state != "closed"):
        xy, colour = shapely.get_coordinates(crevasse.line), COLOURS["crevasse"]
        axes.plot(
            *xy.T, c=colour, lw=1.5, ls="--" if crevasse.state == "suspected" else "-", zorder=5, path_effects=_HALO
        )
        label = axes.annotate(crevasse.id.split()[-1], xy[xy[:, 1].argmax()], (0, 3), textcoords="offset points")
        label.set(color=colour, size=8, weight="bold", ha="center", path_effects=_HALO, zorder=10, clip_on=True)
    return figure, axes


def _spread(xy: np.ndarray) -> np.ndarray:
    """The rows of few enough of these points to be told apart."""
    side_m = 1.0
    while len(rows := np.unique(xy // side_m, axis=0, return_index=True)[1]) > _MOST_MARKS:
        side_m *= 1.25
    return rows


def _key(figure: Figure, colours: ScalarMappable, label: str) -> None:
    high = 1 / figure.get_figheight()
    bar = figure.colorbar(colours, figure.add_axes((0.15, 0.5 * high, 0.7, 0.12 * high)), orientation="horizontal")
    bar.ax.tick_params(labelsize=8)
    bar.set_label(label, size=8)


def _image(figure: Figure, kind: str) -> str:
    figure.savefig(content := io.BytesIO(), format=kind)
    return f"data:image/{'svg+xml' if kind == 'svg' else kind};base64,{base64.b64encode(content.getvalue()).decode()}"
