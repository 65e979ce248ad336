"""Prepares a heap for thousands of forks. Each child pays for a whole page wherever it writes one byte."""

import ctypes
import gc
import sys
import sysconfig
from collections.abc import Callable
from types import CodeType

HAS_IMMORTALS = (
    (3, 12) <= sys.version_info < (3, 14) and sys.maxsize > 2**32 and not sysconfig.get_config_var("Py_GIL_DISABLED")
)
_RUN_BYTES = 8192  # this much in one piece is fresh space, not a hole
_MOST_BLOCKS = 200_000
_IMMORTAL = 2**32 - 1  # the reference count that these versions of Python never change (PEP 683)


def settle() -> None:
    """Keeps children's collections off the objects that they inherit, and their allocations off the same pages."""
    gc.collect()
    if HAS_IMMORTALS:
        _make_immortal()
    gc.freeze()
    fill_holes()


def fill_holes() -> None:
    """Makes later allocations start on fresh pages."""
    gc.collect()
    _fill(ctypes.pythonapi["PyObject_Malloc"], range(512, 0, -16))
    _fill(ctypes.CDLL(None)["malloc"], range(1032, 8, -16))


def _make_immortal() -> None:
    """Stops the counting of references to every object, which is most of what a child writes to inherited pages."""
    pending, seen = gc.get_objects(), set()
    while pending:
        if id(item := pending.pop()) not in seen:
            seen.add(id(item))
            ctypes.c_int64.from_address(id(item)).value = _IMMORTAL
            pending += gc.get_referents(item)
            if type(item) is dict:
                pending += item
            elif type(item) is CodeType:
                pending += (item.co_consts, item.co_names)


def _fill(allocate: Callable[[int], int], sizes: range) -> None:
    """Takes blocks of each size, for good, until they come side by side."""
    allocate.argtypes, allocate.restype = [ctypes.c_size_t], ctypes.c_size_t  # type: ignore[attr-defined]
    for size in sizes:
        first = last = 0
        for _ in range(_MOST_BLOCKS):
            block = allocate(size)
            if not 0 < block - last <= size + 16:
                first = block
            last = block
            if last - first >= _RUN_BYTES:
                break
