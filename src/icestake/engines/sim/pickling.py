"""Saves a graph of live objects to a file and loads it again, knowing nothing of what they are.

The stakes in it may be saved from the plain package and loaded into its compiled twin, or the other way round.
"""

import os
import pickle
import sys
from array import array
from collections.abc import Sequence
from enum import Enum
from functools import cache, cached_property
from pathlib import Path
from types import MethodType
from typing import Any, BinaryIO, cast

import cloudpickle
import numpy as np
import pyarrow as pa

from icestake.engines.sim.twin.names import PLAIN, TWIN, has_twin, within
from icestake.files import sync_folder


def dump(state: object, path: Path, given: Sequence[object], home: Path, stakes: Sequence[object] = ()) -> None:
    """The objects in `given` are not saved, and nor is `home` in any path. `load` puts its own in their places."""
    with pa.CompressedOutputStream(path.open("wb"), "zstd") as stream:
        pickler = _Pickler(stream, given, home)
        pickler.dump(stakes)  # by themselves, since an engine has objects of the plain package too
        pickler.dump(state)
    with path.open("rb") as file:
        os.fsync(file.fileno())
    sync_folder(path.parent)


def load(path: Path, given: Sequence[object], home: Path, package: str = PLAIN) -> Any:
    """The stakes are made of the classes of that package."""
    with pa.CompressedInputStream(path.open("rb"), "zstd") as stream:
        unpickler = _Unpickler(stream, [*given, home], package)
        unpickler.load()
        unpickler.package = PLAIN
        return unpickler.load()


class _Pickler(cloudpickle.Pickler):
    """Keeps what a plain copy would lose: a view changes with its array, and a module's constant `is` itself."""

    def __init__(self, file: BinaryIO, given: Sequence[object], home: Path) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self._given, self._home = {id(each): place for place, each in enumerate([*given, home])}, home
        self._constants = _constants()

    def reducer_override(self, value: Any) -> Any:
        if id(value) in self._given:
            return _given, (self._given[id(value)],)
        if id(value) in self._constants:
            return _constant, self._constants[id(value)]
        if _is_part(value.__class__):
            return _blank, (type(value),), _attributes(value), None, None, _fill
        if isinstance(value, MethodType) and _is_part(cast(Any, value.__self__).__class__):
            return getattr, (value.__self__, value.__name__)
        if isinstance(value, Path) and value.is_relative_to(self._home):
            return Path, (self._home, *value.relative_to(self._home).parts)
        if type(value) is np.ndarray and value.size and not value.dtype.hasobject:
            base: object = value.base
            base = base.obj if isinstance(base, memoryview) else base
            if isinstance(base, np.ndarray | bytearray | array) and (whole := np.asarray(base)).flags.forc:
                offset = value.ctypes.data - whole.ctypes.data
                return _view, (value.shape, value.dtype, base, offset, value.strides, value.flags.writeable)
        return super().reducer_override(value)


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: BinaryIO, given: Sequence[object], package: str) -> None:
        super().__init__(file)
        self._given, self.package = given, package

    def find_class(self, module: str, name: str) -> Any:
        if module == __name__ and name in (_given.__name__, _constant.__name__):
            return self._given.__getitem__ if name == _given.__name__ else self.find_class
        return super().find_class(within(self.package, module), name)


def _constants() -> dict[int, tuple[str, str]]:
    """The modules and names of this package's constants, by their ids."""
    modules = [module for name, module in sys.modules.items() if name.startswith(("icestake.", f"{TWIN}."))]
    return {
        id(value): (module.__name__, name)
        for module in modules
        for name, value in vars(module).items()
        if name.isupper() and not callable(value)
    }


def _given(place: int) -> object:
    """Only its name is saved."""
    raise pickle.UnpicklingError(f"object {place} must be given to `load`")


def _constant(module: str, name: str) -> object:
    """Only its name is saved."""
    raise pickle.UnpicklingError(f"{module}.{name} must be found by `load`")


@cache
def _is_part(kind: type) -> bool:
    """Of a stake, and made of attributes, which the two packages keep in different ways."""
    return has_twin(kind.__module__) and not issubclass(kind, tuple | list | Enum | Exception)


def _attributes(part: Any) -> dict[str, object]:
    if hasattr(part, "__mypyc_attrs__"):
        (attributes := part.__getstate__()).pop("__dict__", None)  # a generic class has one, which is empty
        return attributes
    state: Any = object.__getstate__(part)
    attributes = (state[0] or {}) | state[1] if isinstance(state, tuple) else state or {}
    cached = _cached(part.__class__)
    return {name: value for name, value in attributes.items() if name not in cached} if cached else attributes


@cache
def _cached(kind: type) -> set[str]:
    """The twin works these out each time, and has no room for them."""
    return {name for name, value in vars(kind).items() if isinstance(value, cached_property)}


def _blank(kind: Any) -> object:
    return kind.__new__(kind)


def _fill(part: object, attributes: dict[str, object]) -> None:
    for name, value in attributes.items():
        object.__setattr__(part, name, value)


def _view(shape: Any, dtype: np.dtype, base: np.ndarray, offset: int, strides: Any, is_writeable: bool) -> np.ndarray:
    view: np.ndarray = np.ndarray(shape, dtype, base, offset, strides)
    view.flags.writeable &= is_writeable
    return view
