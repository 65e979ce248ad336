"""One moment as a PNG picture: the whole survey, and a close-up in which the regions show."""

from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import numpy as np
import shapely
from matplotlib import patheffects
from matplotlib.axes import Axes
from matplotlib.collections import EllipseCollection
from matplotlib.colors import to_rgba
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.patches import Patch, Rectangle
from matplotlib.ticker import MaxNLocator
from mpl_toolkits.axes_grid1.anchored_artists import AnchoredSizeBar
from scipy.spatial import cKDTree
from shapely.plotting import patch_from_polygon

from icestake.field.crevasses.inventory import Crevasse
from icestake.field.gis.formats import replacing
from icestake.field.ground import KINDS, Ground
from icestake.field.map.frames import COLOURS, LARGEST_DRAWN_M, Frame, ground_bounds, view_bounds
from icestake.field.shapes import polygons_of
from icestake.field.survey import STATES
from icestake.times import time_text, when_text
from icestake.world.compass import bearing_deg

_SIZE_IN, _DPI = (12.0, 7.0), 125
_MAIN, _CLOSE_UP = (0.012, 0.02, 0.70, 0.89), (0.724, 0.02, 0.264, 0.4526)  # shares of the figure
_CLOSE_UP_M = 260.0
_LABELS = {
    "usable": "heard, within 5 m",
    "silent": "silent, carried forward",
    "ambiguous": "ambiguous, every lobe",
    "wide": "wide",
    "lost": "lost, not drawn",
    "vanished": "vanished, a hazard",
}
_HAZARD_FILLS = {"off_ice": COLOURS["off_ice"], "steep": COLOURS["steep"], "vanished": "#f6c6e0", "crevasse": "#f6cdd1"}
_HAZARD_FILLS |= {"hazard": COLOURS["hazard"]}


class _Scene(NamedTuple):
    frame: Frame
    truth: np.ndarray | None
    lobes: np.ndarray  # the ellipses that are drawn
    states: np.ndarray  # of each
    gps: np.ndarray


def write_picture(path: Path, frame: Frame, truth: np.ndarray | None) -> None:
    moment, ground, _ = frame
    stakes, survey = moment.stakes, moment.survey
    drawn = stakes.ellipses[:, 2:4].max(axis=1) <= LARGEST_DRAWN_M
    owner = stakes.owner[drawn]
    gps = np.isin(stakes.stake[owner], np.flatnonzero(survey.gps))
    scene = _Scene(frame, truth, stakes.ellipses[drawn], moment.states[owner], gps)

    figure = Figure(_SIZE_IN, _DPI)
    x0, y0, x1, y1 = view_bounds([moment])
    main = _panel(figure, _MAIN, scene, np.array([x0 + x1, y0 + y1]) / 2, (x1 - x0, y1 - y0))
    if len(scene.lobes):
        centre, side_m = _liveliest(scene), min(_CLOSE_UP_M, max(x1 - x0, y1 - y0) / 2)
        _panel(figure, _CLOSE_UP, scene, centre, (side_m, side_m))
        main.add_patch(Rectangle(tuple(centre - side_m / 2), side_m, side_m, fill=False, ec=COLOURS["ink"], zorder=9))
    summary = f"{moment.usable.sum():,} of {moment.planted:,} stakes usable, {ground.clear_km2:,.2f} km² clear"
    _finish(path, figure, f"{survey.name} at {survey.when(moment.t_s)}", summary, _legend(scene))


def write_ground_picture(
    path: Path, ground: Ground, name: str, summary: str, at: tuple[float, float], start: datetime | None = None
) -> None:
    """A handheld's map, which has zones and hazards but no stakes."""
    figure, (x0, y0, x1, y1) = Figure(_SIZE_IN, _DPI), ground_bounds(ground, at)
    axes, _ = ground_panel(figure, _MAIN, ground, np.array([x0 + x1, y0 + y1]) / 2, (x1 - x0, y1 - y0))
    here = axes.plot(*at, "o", ms=8, c=COLOURS["ink"], mec="white", label="the handheld")
    barred = bar_legend(ground)
    _finish(
        path, figure, f"{name} at {when_text(ground.t_s, start)}", summary, [*ground_legend(ground), *barred, *here]
    )


def _finish(path: Path, figure: Figure, title: str, summary: str, legend: list[Patch | Line2D]) -> None:
    figure.text(0.012, 0.945, title, size=15, weight="bold", color=COLOURS["ink"], parse_math=False)
    figure.text(0.988, 0.945, summary, size=11, ha="right", color=COLOURS["ink"])
    figure.legend(
        handles=legend,
        loc="upper left",
        bbox_to_anchor=(0.72, 0.92),
        frameon=False,
        fontsize=9,
        labelspacing=0.35,
    )
    with replacing(path) as scratch:
        figure.savefig(scratch)


def ground_panel(
    figure: Figure,
    place: tuple[float, float, float, float],
    ground: Ground,
    centre: np.ndarray,
    size_m: Sequence[float],
    is_plain: bool = False,
) -> tuple[Axes, float]:
    """Also gives its points to the metre. A plain one has no zones, but only the outline."""
    axes = figure.add_axes(place)
    size_pt = 72 * np.multiply(place[2:], figure.get_size_inches())
    pt_per_m = (size_pt / size_m).min()
    low, high = centre - size_pt / pt_per_m / 2, centre + size_pt / pt_per_m / 2
    if is_plain:
        ground = Ground(ground.t_s, ground.crs, ground.box, shapely.Polygon(), outline=ground.outline)
    else:
        hatched = {"fc": COLOURS["uncertain"], "ec": COLOURS["hatch"], "hatch": "//", "lw": 0}
        axes.add_patch(Rectangle(tuple(low), *(high - low), **hatched))  # type: ignore[arg-type]
    _draw_ground(axes, ground)
    axes.set(xlim=(low[0], high[0]), ylim=(low[1], high[1]))
    axes.spines[:].set_color(COLOURS["lost"])
    _scale_bar(axes, high[0] - low[0], pt_per_m)
    _grid_marks(axes, ground.crs)
    return axes, pt_per_m


def _grid_marks(axes: Axes, crs: str | None) -> None:
    """The survey's x along the top and its y down the right, inside the frame; and the way to true north."""
    halo = [patheffects.withStroke(linewidth=2, foreground="white")]
    style = {"size": 7, "color": COLOURS["ink"], "path_effects": halo, "zorder": 11, "textcoords": "offset points"}
    axes.set(xticks=[], yticks=[])
    for axis, (low, high) in enumerate((axes.get_xlim(), axes.get_ylim())):
        for at_m in MaxNLocator(4, steps=[1, 2, 5, 10]).tick_values(low, high):
            if 0.1 < (share := (at_m - low) / (high - low)) < 0.9:
                at, shift = ((1, share), (-6, 0)) if axis else ((share, 1), (0, -6))
                place = {"ha": "right", "va": "center"} if axis else {"ha": "center", "va": "top"}
                tick = {
                    "arrowstyle": "-",
                    "lw": 0.6,
                    "shrinkA": 0,
                    "shrinkB": 0,
                    "relpos": (1, 0.5) if axis else (0.5, 1),
                }
                axes.annotate(f"{at_m:.0f}", at, shift, "axes fraction", arrowprops=tick, **(style | place))  # type: ignore[arg-type]
    middle = complex(np.mean(axes.get_xlim()), np.mean(axes.get_ylim()))
    upright = {"ha": "center", "va": "center", "rotation": bearing_deg(crs, middle, 1j), "size": 11}
    axes.annotate("↑\nN", (0, 1), (16, -18), "axes fraction", **(style | upright))  # type: ignore[arg-type]


def _panel(
    figure: Figure, place: tuple[float, float, float, float], scene: _Scene, centre: np.ndarray, size_m: Sequence[float]
) -> Axes:
    axes, pt_per_m = ground_panel(figure, place, scene.frame.ground, centre, size_m)
    colours = np.array([to_rgba(COLOURS[name]) for name in STATES])[scene.states]
    x, y, a, b, theta = scene.lobes.T
    shown = np.maximum(a, b) * pt_per_m > 1
    small = (np.maximum(a, b) <= 15)[shown, None]
    shapes = 2 * a[shown], 2 * b[shown], np.degrees(theta[shown])
    regions = EllipseCollection(*shapes, units="xy", offsets=scene.lobes[shown, :2], offset_transform=axes.transData)
    fill, edge = (np.hstack([colours[shown, :3], np.where(small, *alpha)]) for alpha in ((0.15, 0), (0.8, 0.2)))
    regions.set(facecolor=fill, edgecolor=edge, linewidth=0.6)
    axes.add_collection(regions)
    axes.scatter(x, y, np.clip(16 * pt_per_m, 0.7, 2.0) ** 2, colours, linewidths=0, zorder=2)
    axes.scatter(x[scene.gps], y[scene.gps], 26, COLOURS["ink"], marker="^", ec="white", linewidths=0.5, zorder=3)
    if scene.truth is not None:
        arm_pt = np.clip(8 * pt_per_m, 1, 4)
        axes.scatter(
            scene.truth[:, 0], scene.truth[:, 1], s=arm_pt**2, c=COLOURS["truth"], marker="+", linewidths=0.5, zorder=4
        )
    for crevasse in _open(scene):
        _draw_crevasse(axes, crevasse)
    return axes


def _draw_ground(axes: Axes, ground: Ground) -> None:
    def fill(area: shapely.Geometry, **style: object) -> None:
        if len(polygons := polygons_of(area)):
            axes.add_patch(patch_from_polygon(shapely.orient_polygons(shapely.multipolygons(polygons)), **style))

    fill(ground.clear, fc=COLOURS["clear"], ec=COLOURS["border"], lw=0.5)
    for kind, colour in _HAZARD_FILLS.items():
        fill(shapely.union_all([hazard.area for hazard in ground.of_kind(kind)]), fc=colour, lw=0)
    for hazard in ground.of_kind("hazard"):  # it may be smaller than a dot
        axes.plot(*hazard.area.representative_point().coords[0], "X", ms=7, c=COLOURS["hazard"], mec="white", zorder=8)
    if ground.outline is not None:
        fill(ground.outline, fc="none", ec=COLOURS["outline"], lw=1.3)
    for inspection in ground.found_sound:
        fill(inspection.area, fc="none", ec=COLOURS["inspected"], lw=1.5, ls="--", zorder=6)


def _draw_crevasse(axes: Axes, crevasse: Crevasse) -> None:
    colour, corners = COLOURS["crevasse"], shapely.get_coordinates(crevasse.line)
    is_suspected = crevasse.state == "suspected"
    axes.plot(*corners.T, color=colour, lw=2, ls="--" if is_suspected else "-", solid_capstyle="round", zorder=5)
    facts = f"{crevasse.opening_m.value:.1f} m" + " or more" * bool(crevasse.unmeasured_s)
    facts += f", {100 * crevasse.m_per_day.value:+.1f} cm/day" * crevasse.has_rate
    label = axes.annotate(
        crevasse.state if is_suspected else facts,
        corners[corners[:, 1].argmax()],
        (0, 5),
        textcoords="offset points",
    )
    halo = patheffects.withStroke(linewidth=3, foreground="white")
    label.set(color=colour, size=9, weight="bold", ha="center", path_effects=[halo], zorder=10, clip_on=True)


def _scale_bar(axes: Axes, width_m: float, pt_per_m: float) -> None:
    decade_m = 10 ** np.floor(np.log10(width_m / 4))
    length_m = decade_m * max(step for step in (1, 2, 5) if step * decade_m <= width_m / 4)
    text = f"{length_m / 1000:g} km" if length_m >= 1000 else f"{length_m:g} m"
    bar = AnchoredSizeBar(
        axes.transData, length_m, text, "lower left", 0.4, 0.6, 3, size_vertical=2.5 / pt_per_m, color=COLOURS["ink"]
    )
    bar.patch.set(linewidth=0, alpha=0.85)
    axes.add_artist(bar).set_zorder(11)


def _open(scene: _Scene) -> list[Crevasse]:
    return [crevasse for crevasse in scene.frame.crevasses if crevasse.state != "closed"]


def _liveliest(scene: _Scene) -> np.ndarray:
    """The widest crevasse, or else where usable stakes and others mix most evenly."""
    if widest := max(_open(scene), key=lambda crevasse: crevasse.opening_m.value, default=None):
        return shapely.get_coordinates(widest.line.interpolate(0.5, normalized=True))[0]
    xy, usable = scene.lobes[:, :2], scene.states == STATES.index("usable")
    counts = [cKDTree(xy[own]).query_ball_point(xy, _CLOSE_UP_M / 2, return_length=True) for own in (usable, ~usable)]
    return xy[(np.minimum(np.minimum(*counts), 12) - np.hypot(*(xy - xy.mean(axis=0)).T) * 1e-6).argmax()]


def ground_legend(ground: Ground) -> list[Patch | Line2D]:
    handles: list[Patch | Line2D] = [
        Patch(fc=COLOURS["clear"], ec=COLOURS["border"], label="clear ground"),
        Patch(fc=COLOURS["uncertain"], ec=COLOURS["hatch"], hatch="///", label="uncertain zone"),
    ]
    for kind, edge in (("off_ice", COLOURS["outline"]), ("steep", "none")):
        handles += [Patch(fc=COLOURS[kind], ec=edge, label=each.name) for each in ground.of_kind(kind)]
    if seen := ground.of_kind("hazard"):
        handles.append(Patch(fc=COLOURS["hazard"], label=f"hazards that crews saw: {len(seen):,}"))
    if ground.inspected:
        left = time_text(3600 * ((min(each.until_s for each in ground.inspected) - ground.t_s) // 3600))
        handles.append(Patch(fc="none", ec=COLOURS["inspected"], ls="--", label=f"found sound, for {left} more"))
    return handles


def bar_legend(ground: Ground) -> list[Patch]:
    kinds = [kind for kind in ("crevasse", "vanished") if ground.of_kind(kind)]
    return [Patch(fc=_HAZARD_FILLS[kind], label=f"kept from {KINDS[kind]}") for kind in kinds]


def _legend(scene: _Scene) -> list[Patch | Line2D]:
    moment = scene.frame.moment
    counts = np.bincount(moment.states, minlength=len(STATES))
    counts[STATES.index("lost")] += len(moment.unpublished)
    handles = ground_legend(scene.frame.ground)
    for name, count in zip(STATES, counts, strict=True):
        handles.append(Line2D([], [], ls="", marker="o", ms=5, c=COLOURS[name], label=f"{_LABELS[name]}: {count:,}"))
    handles += [
        Line2D([], [], ls="", marker="^", c=COLOURS["ink"], label=f"has GPS: {moment.survey.gps.sum():,}"),
        Line2D([], [], ls="", marker="o", ms=10, mec=COLOURS["usable"], mfc=COLOURS["clear"], label="95% region"),
        Line2D(
            [], [], lw=2, c=COLOURS["crevasse"], label=f"open crevasses: {moment.crevasse_count(scene.frame.crevasses)}"
        ),
    ]
    if scene.truth is not None:
        handles.append(Line2D([], [], ls="", marker="+", c=COLOURS["truth"], label="simulated truth"))
    return handles
