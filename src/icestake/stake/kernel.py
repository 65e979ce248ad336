"""Numba settings for the stake's numerical code. Division by zero gives a NaN, which callers check for."""

from collections.abc import Callable
from typing import TypeVar, cast

from numba import njit

_F = TypeVar("_F", bound=Callable[..., object])
_REORDER = {"reassoc", "contract", "nsz", "arcp"}  # lets loops vectorise, but keeps NaN and infinity meaningful


def kernel(function: _F) -> _F:
    """Compiled, cached on disk, and callable from Python."""
    return cast(_F, njit(function, cache=True, error_model="numpy", fastmath=_REORDER, no_cfunc_wrapper=True))


def inner(function: _F) -> _F:
    """Compiled for other kernels only, which is quicker. Python must never call it."""
    options = {"no_cfunc_wrapper": True, "no_cpython_wrapper": True}
    return cast(_F, njit(function, error_model="numpy", fastmath=_REORDER, **options))
