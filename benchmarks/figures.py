"""Draws the figures of docs/localization.md: `python -m benchmarks.figures`."""

from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from matplotlib.patches import Ellipse
from scipy.spatial import KDTree

DOCS = Path(__file__).resolve().parents[1] / "docs"
PARTICLES, ROUNDS, START_M, LINK_M, FIX_M = 16, 600, 10.0, 0.45, 0.6


def scattered(columns: int, rows: int) -> np.ndarray:
    cells = np.stack(np.meshgrid(range(columns), range(rows)), axis=-1).reshape(-1, 2)
    return cells + np.random.default_rng(1).uniform(-0.25, 0.25, cells.shape)


def first_place() -> Figure:
    figure = Figure(figsize=(9, 3.3), layout="constrained")
    spread, line = figure.subplots(1, 2)
    xy = scattered(11, 7)
    for axes, anchors in ((spread, [0, 21, 69]), (line, [33, 37, 43])):
        own = xy[59 if axes is line else 38]
        axes.plot(*xy.T, ".", color="0.6")
        axes.plot(*xy[anchors].T, "k^", markersize=9)
        for anchor in xy[anchors]:
            axes.annotate("", anchor, own, arrowprops={"arrowstyle": "->", "color": "tab:blue", "shrinkB": 6})
        axes.add_patch(Ellipse(own, 0.7, 0.6, color="tab:blue", alpha=0.5))
        axes.set(aspect="equal", xticks=[], yticks=[])
    line.add_patch(Ellipse((own[0], 6 - own[1]), 0.7, 0.6, color="tab:orange", alpha=0.6))
    line.axhline(3, color="k", linestyle=":", linewidth=0.8)
    spread.set_title("Baselines to three anchors give one place", fontsize=10)
    line.set_title("Anchors in a line also allow its mirror image", fontsize=10)
    return figure


def loops() -> Figure:
    """Gaussian belief propagation of one coordinate. Each world is a column of `mean_m`, and the first is real."""
    xy, rng = scattered(15, 15), np.random.default_rng(1)
    pairs = KDTree(xy).query_pairs(2.0, output_type="ndarray")
    source, target = np.vstack([pairs, pairs[:, ::-1]]).T
    back = np.roll(np.arange(len(source)), len(pairs))
    bias_m = rng.normal(0, LINK_M, (len(pairs), 1 + PARTICLES))
    bias_m = np.vstack([bias_m, -bias_m])
    own_precision = np.where(np.isin(range(len(xy)), [0, 14, 217]), FIX_M**-2, 1e-9)
    own_m = rng.normal(0, FIX_M, (len(xy), 1 + PARTICLES))
    precision = np.full(len(source), START_M**-2)
    mean_m = np.tile([START_M, *rng.normal(0, START_M, PARTICLES)], (len(source), 1))
    curves = []
    for _ in range(ROUNDS):
        total, weighted = own_precision + np.bincount(target, precision), own_precision[:, None] * own_m
        np.add.at(weighted, target, precision[:, None] * mean_m)
        error_m = weighted / total[:, None]
        curves.append(np.median([abs(error_m[:, 0]), total**-0.5, np.sqrt((error_m[:, 1:] ** 2).mean(axis=1))], axis=1))
        rest = total[source] - precision[back]
        mean_m = (weighted[source] - (precision[:, None] * mean_m)[back]) / rest[:, None] + bias_m
        precision = 1 / (1 / rest + LINK_M**2)
    figure = Figure(figsize=(7, 3.3), layout="constrained")
    axes, labels = (
        figure.subplots(),
        ("the true error", "what plain belief propagation claims", "the particles' spread"),
    )
    for curve, label, style in zip(np.transpose(curves), labels, ("k-", "r--", "b-."), strict=True):
        axes.loglog(range(1, ROUNDS + 1), curve, style, label=label)
    axes.set(xlabel="round", ylabel="metres, median over the stakes")
    axes.set_title("A model: 225 stakes and three anchors, started 10 m off", fontsize=10)
    axes.legend(frameon=False)
    return figure


if __name__ == "__main__":
    first_place().savefig(DOCS / "first-place.png", dpi=100)
    loops().savefig(DOCS / "loops.png", dpi=100)
