"""Compiled loops that try hundreds of lines through a window of links at once."""

import math

import numpy as np

from icestake.kernel_cache import cached_kernel

_compiled = cached_kernel(nogil=True, fastmath=True, error_model="numpy")


@_compiled
def add_crossings(
    a: np.ndarray,
    b: np.ndarray,
    weight: np.ndarray,
    series: np.ndarray,
    normals: np.ndarray,
    offsets: np.ndarray,
    sums: np.ndarray,
) -> None:
    """A link crosses a run of the evenly spaced offsets, so it is added at the run's start and taken off at its end.

    `sums` is by angle, offset, opening or sliding, and then that motion's products with each series and with itself.
    """
    width, count, step = series.shape[1], len(offsets), offsets[1] - offsets[0]
    for i in range(len(weight)):
        dx, dy = b[i, 0] - a[i, 0], b[i, 1] - a[i, 1]
        scale = weight[i] / math.sqrt(dx * dx + dy * dy)
        for angle in range(len(normals) if scale else 0):
            nx, ny = normals[angle, 0], normals[angle, 1]
            start, across = a[i, 0] * nx + a[i, 1] * ny - offsets[0], dx * nx + dy * ny
            along = dy * nx - dx * ny
            if across < 0:
                start, across, along = start + across, -across, -along
            low, high = max(0, math.ceil(start / step)), min(count, math.ceil((start + across) / step))
            for kind in range(2 if low < high else 0):
                effect = scale * (along if kind else across)
                for j in range(width):
                    sums[angle, low, kind, j] += effect * series[i, j]
                for j in range(width):
                    sums[angle, high, kind, j] -= effect * series[i, j]
                sums[angle, low, kind, width] += effect * effect
                sums[angle, high, kind, width] -= effect * effect


@_compiled
def add_gains(sums: np.ndarray, parts: np.ndarray, sizes: np.ndarray, gains: np.ndarray) -> None:
    """Adds what each line explains beyond each size of basis. The series are the basis and then the rates."""
    width = sums.shape[3] - 1
    for angle in range(gains.shape[0]):
        for at in range(gains.shape[1]):
            for kind in range(2):
                for j in range(width + 1):
                    sums[angle, at + 1, kind, j] += sums[angle, at, kind, j]
                product, own = sums[angle, at, kind, width - 1], sums[angle, at, kind, width]
                floor = 1e-3 * (abs(own) + 1)
                for size in range(len(sizes)):
                    for j in range(sizes[size - 1] if size else 0, sizes[size]):
                        held = sums[angle, at, kind, j]
                        product, own = product - held * parts[j], own - held * held
                    gains[angle, at, size] += product * product / (abs(own) + floor)
