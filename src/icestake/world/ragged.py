"""Groups of unequal size, held end to end in flat arrays."""

from typing import TypeVar

import numpy as np

T = TypeVar("T")


def spread(counts: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For each member of groups of these sizes: its group, and its place in that group."""
    group = np.repeat(np.arange(len(counts)), counts)
    return group, np.arange(len(group)) - (np.cumsum(counts) - counts)[group]


def split(members: list[T], counts: np.ndarray) -> list[list[T]]:
    ends = np.cumsum(counts).tolist()
    return [members[start:end] for start, end in zip([0, *ends], ends, strict=False)]


def find(ascending: np.ndarray, wanted: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Where each wanted value stands, and whether it is there at all."""
    if not len(ascending):
        return np.zeros(len(wanted), np.int64), np.zeros(len(wanted), bool)
    place = np.minimum(np.searchsorted(ascending, wanted), len(ascending) - 1)
    return place, ascending[place] == wanted
