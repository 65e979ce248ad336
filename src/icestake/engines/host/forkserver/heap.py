"""Prepares a heap for thousands of forks. Each child pays for a whole page wherever it writes one byte."""

import ctypes
import gc
import sys
import sysconfig
from collections.abc import Callable
from itertools import compress, filterfalse
from types import CodeType
from typing import Any

import numpy as np

from icestake.engines.host.forkserver.packing import Packer, code_run_by

HAS_IMMORTALS = (
    (3, 12) <= sys.version_info < (3, 14) and sys.maxsize > 2**32 and not sysconfig.get_config_var("Py_GIL_DISABLED")
)
_RUN_BYTES = 8192  # this much in one piece is fresh space, not a hole
_POOL_BYTES, _POOL_HEAD_BYTES = 16384, 48  # Python keeps blocks of one size in a pool, and counts them in its head
_INT_BYTES = 32
_MOST_BLOCKS = 200_000
_CACHED_BYTES, _CACHED_DEPTH = 1024, 7  # NumPy keeps this many freed buffers of each size below this
_kept: list[object] = []
_IMMORTAL = 2**32 - 1  # the reference count that these versions of Python never change (PEP 683)
PINNED = 0x1CE5_7A4E_8000_0000  # a count that never runs out, and that `snapshot` can tell from any other number
_object_malloc, _malloc = ctypes.pythonapi["PyObject_Malloc"], ctypes.CDLL(None)["malloc"]  # a look-up leaves garbage
_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", int)  # only glibc has it


def settle(rehearse: Callable[[], None]) -> None:
    """Keeps children's collections off the objects that they inherit, and their allocations off the same pages.

    `rehearse` does what a child will.
    """
    packer = Packer(code_run_by(rehearse))
    fill_holes()
    packer.pack()
    # A miss in the cache of attributes writes to the name that it adds and the one that it evicts, wherever they lie.
    (getattr(sys, "_clear_internal_caches", None) or sys._clear_type_cache)()
    rehearse()
    gc.collect()
    # Those buffers lie all over the heap, and a child would copy a page for each that it reused.
    _kept.extend(np.empty(size, np.uint8) for size in range(1, _CACHED_BYTES) for _ in range(_CACHED_DEPTH))
    if HAS_IMMORTALS:
        _set_counts(_IMMORTAL)
    elif sys.version_info < (3, 12) and sys.maxsize > 2**32:
        _set_counts(PINNED)
    gc.freeze()
    fill_holes()


def fill_holes() -> None:
    """Makes later allocations start on fresh pages."""
    gc.collect()
    _fill(_object_malloc, range(512, 0, -16), _POOL_BYTES)
    _fill(_malloc, range(1032, 8, -16))


def give_back() -> None:
    """Returns the pages that a patch's matrices, or a burst of frames, have left free."""
    _malloc_trim(0)


def _set_counts(count: int) -> None:
    """Of every object. Counting references is most of what a child writes to the pages that it inherits."""
    found = level = gc.get_objects()
    while level:
        hidden: list[Any] = list(compress(level, map({dict, CodeType}.__contains__, map(type, level))))
        level = list(filterfalse(gc.is_tracked, gc.get_referents(*level)))
        for item in hidden:  # the collector passes over their names and constants
            level += filterfalse(gc.is_tracked, item if type(item) is dict else (item.co_consts, item.co_names))
        found += level
    addresses = np.fromiter(map(id, found), np.int64, len(found))
    first, last = int(addresses.min()), int(addresses.max())
    words = np.frombuffer(memoryview((ctypes.c_char * (last + 8 - first)).from_address(first)), np.int64)
    words[(addresses - first) // 8] = count


def _fill(allocate: Callable[[int], int], sizes: range, pool_bytes: int = 1) -> None:
    """Takes blocks of each size, for good, until they come side by side and the last has begun a pool."""
    allocate.argtypes, allocate.restype = [ctypes.c_size_t], ctypes.c_size_t  # type: ignore[attr-defined]
    for size in sizes:
        first = last = longest = 0
        slack = 8 * size if size == _INT_BYTES else 0  # this loop's own numbers come in between
        for _ in range(_MOST_BLOCKS):
            block = allocate(size)
            if not -slack < block - last <= size + 16 + slack:
                first = block
            last, longest = block, max(longest, block - first)
            if longest >= _RUN_BYTES and block % pool_bytes <= _POOL_HEAD_BYTES + slack:
                break
