"""A digest of everything that a kernel's machine code is made from, so that an edit recompiles only what it touches.

Numba copies into a kernel the constants that it names, the kernels that it calls, and the order of the fields of
each named tuple that it is given. Where in its file the kernel stands, and what stands beside it, make no difference.
"""

import hashlib
from collections.abc import Iterator
from enum import Enum, EnumMeta
from functools import cache
from types import CodeType, FunctionType, ModuleType
from typing import Any

import numpy as np
from numba.core import types
from numba.core.dispatcher import Dispatcher

_SHOWN_WHOLE = (bool, int, float, complex, str, bytes, range, slice, Enum, np.generic, np.dtype, types.Type)


def stamp(kernel: Dispatcher, signature: Any) -> bytes:
    digest, kernels = hashlib.blake2b(repr(list(_fields(signature))).encode()), [kernel]
    for each in kernels:
        own, called = _parts(each)
        digest.update(own)
        kernels += [other for other in called if other not in kernels]
    return digest.digest()


@cache
def _parts(kernel: Dispatcher) -> tuple[bytes, list[Dispatcher]]:
    """A digest of this kernel alone, and the kernels that it may call."""
    function = kernel.py_func
    used = list(_reached(function.__globals__, sorted(_names(function.__code__)), function.__module__.split(".")[0]))
    used += zip(function.__code__.co_freevars, (cell.cell_contents for cell in function.__closure__ or ()), strict=True)
    parts = function.__code__, function.__defaults__, tuple(used), tuple(sorted(kernel.targetoptions.items()))
    called = [value for _, value in used if isinstance(value, Dispatcher)]
    return hashlib.blake2b(repr(_described(parts)).encode()).digest(), called


def _names(code: CodeType) -> set[str]:
    """Of globals and attributes alike."""
    return set(code.co_names).union(*(_names(each) for each in code.co_consts if isinstance(each, CodeType)))


def _reached(space: dict[str, Any], names: list[str], package: str) -> Iterator[tuple[str, Any]]:
    """What those names may stand for, here and in the package's modules that they lead to."""
    spaces = [space]
    for each in spaces:
        for name in filter(each.__contains__, names):
            yield name, (value := each[name])
            is_own = isinstance(value, ModuleType) and value.__name__.partition(".")[0] == package
            if is_own and not any(vars(value) is known for known in spaces):
                spaces.append(vars(value))


def _described(value: Any) -> Any:
    """Something whose `repr` is the same in every process."""
    if isinstance(value, CodeType):
        layout = value.co_argcount, value.co_varnames, value.co_freevars, value.co_names
        return value.co_code, value.co_exceptiontable, layout, _described(value.co_consts)
    if isinstance(value, np.ndarray):
        return value.dtype, value.shape, value.strides, value.tobytes()
    if isinstance(value, tuple):
        return _described(type(value)), [_described(each) for each in value]
    if isinstance(value, set | frozenset):
        return sorted(repr(_described(each)) for each in value)
    if isinstance(value, EnumMeta):
        return list(value)
    if isinstance(value, type):
        defaults = tuple(getattr(value, "_field_defaults", {}).values())
        return value.__module__, value.__qualname__, getattr(value, "_fields", ()), [*map(_described, defaults)]
    if isinstance(value, Dispatcher):
        return _described(value.py_func)
    if isinstance(value, FunctionType):
        return value.__module__, value.__qualname__
    return value if value is None or isinstance(value, _SHOWN_WHOLE) else getattr(value, "__name__", type(value))


def _fields(kinds: Any) -> Iterator[Any]:
    """A named tuple's type shows the types of its fields, but not their names."""
    for kind in kinds:
        yield _described(kind.instance_class) if hasattr(kind, "instance_class") else None
        yield from _fields(getattr(kind, "types", ()))
