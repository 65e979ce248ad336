"""Saves a graph of live objects to a file and loads it again, knowing nothing of what they are."""

import os
import pickle
import pkgutil
import sys
from array import array
from collections.abc import Sequence
from pathlib import Path
from typing import Any, BinaryIO

import cloudpickle
import numpy as np
import pyarrow as pa

from icestake.files import sync_folder


def dump(state: object, path: Path, given: Sequence[object], home: Path) -> None:
    """The objects in `given` are not saved, and nor is `home` in any path. `load` puts its own in their places."""
    with pa.CompressedOutputStream(path.open("wb"), "zstd") as stream:
        _Pickler(stream, given, home).dump(state)
    with path.open("rb") as file:
        os.fsync(file.fileno())
    sync_folder(path.parent)


def load(path: Path, given: Sequence[object], home: Path) -> Any:
    with pa.CompressedInputStream(path.open("rb"), "zstd") as stream:
        return _Unpickler(stream, [*given, home]).load()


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
            return pkgutil.resolve_name, (self._constants[id(value)],)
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
    def __init__(self, file: BinaryIO, given: Sequence[object]) -> None:
        super().__init__(file)
        self._given = given

    def find_class(self, module: str, name: str) -> Any:
        is_given = (module, name) == (__name__, _given.__name__)
        return self._given.__getitem__ if is_given else super().find_class(module, name)


def _constants() -> dict[int, str]:
    """The full names of this package's constants, by their ids."""
    modules = [module for name, module in sys.modules.items() if name.startswith("icestake.")]
    return {
        id(value): f"{module.__name__}:{name}"
        for module in modules
        for name, value in vars(module).items()
        if name.isupper() and not callable(value)
    }


def _given(place: int) -> object:
    """Only its name is saved."""
    raise pickle.UnpicklingError(f"object {place} must be given to `load`")


def _view(shape: Any, dtype: np.dtype, base: np.ndarray, offset: int, strides: Any, is_writeable: bool) -> np.ndarray:
    view: np.ndarray = np.ndarray(shape, dtype, base, offset, strides)
    view.flags.writeable &= is_writeable
    return view
