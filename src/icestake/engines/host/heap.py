"""Prepares a heap for thousands of forks. Each child pays for a whole page wherever it writes one byte."""

import ctypes
import gc
import sys
import sysconfig
from collections.abc import Callable
from types import CodeType, FunctionType

import numpy as np

HAS_IMMORTALS = (
    (3, 12) <= sys.version_info < (3, 14) and sys.maxsize > 2**32 and not sysconfig.get_config_var("Py_GIL_DISABLED")
)
_RUN_BYTES = 8192  # this much in one piece is fresh space, not a hole
_POOL_BYTES, _POOL_HEAD_BYTES = 16384, 48  # Python keeps blocks of one size in a pool, and counts them in its head
_MOST_BLOCKS = 200_000
_CACHED_BYTES, _CACHED_DEPTH = 1024, 7  # NumPy keeps this many freed buffers of each size below this
_kept: list[object] = []
_IMMORTAL = 2**32 - 1  # the reference count that these versions of Python never change (PEP 683)
_object_malloc, _malloc = ctypes.pythonapi["PyObject_Malloc"], ctypes.CDLL(None)["malloc"]  # a look-up leaves garbage
_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", int)  # only glibc has it


def settle(rehearse: Callable[[], None]) -> None:
    """Keeps children's collections off the objects that they inherit, and their allocations off the same pages.

    `rehearse` does what a child will.
    """
    _gather_code(rehearse)
    # A miss in the cache of attributes writes to the name that it adds and the one that it evicts, wherever they lie.
    (getattr(sys, "_clear_internal_caches", None) or sys._clear_type_cache)()
    rehearse()
    gc.collect()
    # Those buffers lie all over the heap, and a child would copy a page for each that it reused.
    _kept.extend(np.empty(size, np.uint8) for size in range(1, _CACHED_BYTES) for _ in range(_CACHED_DEPTH))
    if HAS_IMMORTALS:
        _make_immortal()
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


def _gather_code(rehearse: Callable[[], None]) -> None:
    """Moves the code that runs, which Python writes to as it does, side by side and away from the code that doesn't."""
    has_run: set[CodeType] = set()
    sys.setprofile(lambda frame, *_: has_run.add(frame.f_code))
    try:
        rehearse()
    finally:
        sys.setprofile(None)
    functions = [item for item in gc.get_objects() if type(item) is FunctionType and item.__code__ in has_run]
    fill_holes()
    copies = [_copy(function.__code__) for function in functions]
    for function, copy in zip(functions, copies, strict=True):
        function.__code__ = copy


def _copy(code: CodeType) -> CodeType:
    return code.replace(co_consts=tuple(_copy(item) if type(item) is CodeType else item for item in code.co_consts))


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


def _fill(allocate: Callable[[int], int], sizes: range, pool_bytes: int = 1) -> None:
    """Takes blocks of each size, for good, until they come side by side and the last has begun a pool."""
    allocate.argtypes, allocate.restype = [ctypes.c_size_t], ctypes.c_size_t  # type: ignore[attr-defined]
    for size in sizes:
        first = last = longest = 0
        for _ in range(_MOST_BLOCKS):
            block = allocate(size)
            if not 0 < block - last <= size + 16:
                first = block
            last, longest = block, max(longest, block - first)
            if longest >= _RUN_BYTES and block % pool_bytes <= _POOL_HEAD_BYTES:
                break
