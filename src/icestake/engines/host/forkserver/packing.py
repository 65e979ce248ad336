"""Moves what a stake uses side by side, away from what it doesn't.

Python 3.11 writes to every object that it uses, if only to count a reference up and down, and a forked process then
owns the whole page. Loading a module leaves its functions and constants strewn among docstrings and annotations.
"""

import gc
import marshal
import struct
import sys
from collections import namedtuple
from collections.abc import Callable, Iterator
from types import CodeType, FunctionType
from typing import Any

_PACKAGE = "icestake."
_FIELD = type(namedtuple("_Row", "field").field)  # type: ignore[attr-defined]
_UNUSED = ("__doc__", "__file__", "__cached__", "__module__", "__package__")
_IS_NESTED = 0x10  # a flag of code that is made into a function at each use, which counts its names
_WITHOUT_INTERNING = 2  # a version of `marshal`
_kept: list[object] = []  # freeing the originals would leave holes


def code_run_by(rehearse: Callable[[], None]) -> set[CodeType]:
    has_run: set[CodeType] = set()
    sys.settrace(lambda frame, _, __: has_run.add(frame.f_code))
    try:
        rehearse()
    finally:
        sys.settrace(None)
    return has_run


class Packer:
    """Finds what to move. It allocates nothing of its own while it moves it, so fill the heap's holes in between."""

    def __init__(self, has_run: set[CodeType]) -> None:
        self._places = [place for place in _places() if place[1] not in _UNUSED and type(place[2]) is not tuple]
        kernels = {getattr(value, "py_func", None) for _, _, value in self._places if callable(value)}
        functions = [item for item in gc.get_objects() if type(item) is FunctionType and item not in kernels]
        self._functions = [each for each in functions if each.__code__ in has_run]
        self._functions += [each for each in functions if each.__code__ not in has_run and _is_the_stakes(each)]
        self._copies: dict[Any, Any] = dict.fromkeys(self._functions)
        self._constants: dict[type, dict[Any, Any]] = {kind: {} for kind in (int, float, str, bytes, _FIELD)}
        self._classes = list({owner: None for owner, _, _ in self._places if type(owner) is type})
        _kept.extend((self, [each.__code__ for each in self._functions], [each.__mro__ for each in self._classes]))

    def pack(self) -> None:
        for function in self._functions:
            function.__code__ = self._copy(function.__code__)
        for owner, name, value in self._places:
            if (copy := self._copy(value)) is not value:
                setattr(owner, name, copy)
        for each in self._classes:
            each.__bases__ = each.__bases__  # which makes its order of look-up anew

    def _copy(self, item: Any) -> Any:
        kind = type(item)
        if kind is CodeType:
            constants = self._copy(item.co_consts)
            if not item.co_flags & _IS_NESTED:
                return item.replace(co_consts=constants)
            name = self._copy(item.co_name)
            return item.replace(co_consts=constants, co_name=name, co_qualname=name)
        if kind is tuple:
            return tuple([*map(self._copy, item)])
        if kind is _FIELD:
            return self._constants[kind].setdefault(place := item.__reduce__()[1][0], _FIELD(place, None))
        if kind in self._constants:
            return self._copy_constant(item)
        if kind is FunctionType and item in self._copies:
            return self._copy_function(item)
        if kind is property:
            return property(self._copy(item.fget), item.fset, item.fdel)
        if kind is classmethod or kind is staticmethod:
            return kind(self._copy(item.__func__))
        if kind is struct.Struct:
            return struct.Struct(item.format)
        return item

    def _copy_constant(self, item: Any) -> Any:
        """Equal ones share a copy. Names are interned, and sentences are docstrings."""
        if type(item) is str and (item.isidentifier() or item.rstrip().endswith(".")):
            return item
        if not item:  # the two zeros are equal
            return marshal.loads(marshal.dumps(item))
        copies = self._constants[type(item)]
        if item not in copies:
            copies[item] = marshal.loads(marshal.dumps(item, _WITHOUT_INTERNING))
        return copies[item]

    def _copy_function(self, function: FunctionType) -> FunctionType:
        if not (copy := self._copies[function]):
            defaults = function.__defaults__
            copy = FunctionType(function.__code__, function.__globals__, None, defaults, function.__closure__)
            copy.__kwdefaults__, self._copies[function] = function.__kwdefaults__, copy
        return copy


def _is_the_stakes(function: FunctionType) -> bool:
    return "/icestake/stake/" in function.__code__.co_filename


def _places() -> Iterator[tuple[Any, str, Any]]:
    """The attributes of the package's modules and plain classes."""
    for name, module in list(sys.modules.items()):
        if name.startswith(_PACKAGE):
            classes = [item for item in vars(module).values() if type(item) is type and item.__module__ == name]
            for owner in (module, *classes):
                yield from ((owner, key, value) for key, value in vars(owner).items())
