"""Describes the plain stake as it is in this process, to tell whether a test or a benchmark has patched it."""

import importlib
from collections.abc import Iterator

from icestake.engines.sim.twin.names import PLAIN, SOURCE


def likeness() -> str:
    lines: list[str] = []
    for path in sorted(SOURCE.rglob("[!_]*.py")):
        name = ".".join([PLAIN, *path.relative_to(SOURCE).with_suffix("").parts])
        lines += _lines(name, vars(importlib.import_module(name)).copy())
    return "\n".join(sorted(lines))


def _lines(owner: str, members: dict[str, object]) -> Iterator[str]:
    for name, value in members.items():
        if isinstance(value, type) and f"{value.__module__}.{value.__name__}" == f"{owner}.{name}":
            yield from _lines(f"{owner}.{name}", dict(vars(value)))
        elif not name.startswith(("__", "@")) or name == "__init__":
            yield f"{owner}.{name} {_described(value)}"


def _described(value: object) -> str:
    if isinstance(value, int | float | complex | str | bytes):
        return repr(value)
    if isinstance(value, tuple):
        return str([_described(each) for each in value])
    value = getattr(value, "fget", value)
    if code := getattr(value, "__code__", None):
        return f"{code.co_qualname}:{code.co_firstlineno}"
    return str(getattr(value, "__qualname__", type(value).__name__))
