"""A picture of a plan: the outline, the GPS stakes, the gateways and the stakes at risk."""

import math
from pathlib import Path

import numpy as np
import shapely
from matplotlib.collections import PathCollection
from matplotlib.figure import Figure
from shapely.plotting import patch_from_polygon

from icestake.field.plan.planner import Plan
from icestake.field.shapes import polygons_of

_AROUND = 0.3  # of a part's size: how much of the glacier round it is shown
_RISKS = {
    "weak": ("weakly tied", "#e69f00"),
    "ambiguous": ("mirror-ambiguous", "#cc3399"),
    "cut_off": ("cut off from GPS", "#d52b00"),
}


def draw(plan: Plan, path: Path) -> None:
    stakes = plan.survey.stakes
    figure = Figure(figsize=(10, 10), layout="constrained")
    axes = figure.subplots()
    for ring in shapely.get_rings(shapely.get_parts(plan.outline.ice)):
        axes.plot(*ring.xy, color="0.3", linewidth=0.6)
    if not plan.steep.is_empty:
        steep = shapely.orient_polygons(shapely.multipolygons(polygons_of(plan.steep)))
        label = f"over {plan.max_slope_deg:g}°, or of unknown slope"
        axes.add_patch(patch_from_polygon(steep, fc="0.85", lw=0, zorder=0, label=label))
    size = float(np.clip(20_000 / len(stakes), 0.2, 25))
    sound = np.array([not names for names in stakes.groups])
    axes.scatter(
        stakes.x[sound], stakes.y[sound], s=size, color="#56a0d3", linewidths=0, label=f"well tied ({sound.sum():,})"
    )
    for group, (label, colour) in _RISKS.items():
        if (members := stakes.in_group(group)).any():
            axes.scatter(
                stakes.x[members],
                stakes.y[members],
                s=4 * size,
                c=colour,
                linewidths=0,
                label=f"{label} ({members.sum():,})",
            )
    axes.scatter(
        stakes.x[stakes.gps], stakes.y[stakes.gps], s=40, color="black", marker="^", label=f"GPS ({stakes.gps.sum():,})"
    )
    if stakes.gateway is not None:
        (x, y), label = stakes.xy[stakes.gateway].T, f"gateways ({stakes.gateway.sum():,})"
        axes.scatter(x, y, s=110, fc="none", ec="#007a3d", lw=2, marker="s", label=label)
    if plan.part:
        west, south, east, north = plan.part.buffer(_AROUND * math.sqrt(plan.part.envelope.area)).bounds
        axes.set(xlim=(west, east), ylim=(south, north))
    axes.set(aspect="equal", xlabel="x (m)", ylabel="y (m)")
    axes.set_title(plan.outline.crs.name, parse_math=False)
    axes.ticklabel_format(style="plain", useOffset=False)
    for handle in figure.legend(loc="outside lower center", ncols=3).legend_handles:
        if isinstance(handle, PathCollection):
            handle.set_sizes([30])
    figure.savefig(path, dpi=150)
