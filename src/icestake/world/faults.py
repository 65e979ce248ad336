"""`[[fault]]` tables, and the stakes that each one selects."""

import hashlib
import math
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Literal, NamedTuple, Self

import numpy as np
from pydantic import BeforeValidator, Field, model_validator

from icestake.errors import UserError
from icestake.world.document import Table, read_document
from icestake.world.tables import Stakes

Kind = Literal[
    "silence", "partition", "crash", "pause", "loss", "gps_outage", "surge",
    "gps_error", "ranging_outage", "range_error", "move", "clock", "deaf",
]  # fmt: skip
Name = Annotated[str, BeforeValidator(lambda value: str(value) if type(value) is int else value)]
Offset = Annotated[list[Annotated[float, Field(ge=-1e8, le=1e8)]], Field(min_length=2, max_length=2)]

_LONGEST_STEP_S = 1e10  # three centuries
_NEEDS_ONE_OF = {
    "loss": ("loss",),
    "surge": ("factor",),
    "gps_error": ("offset_m", "frozen", "time_error_s"),
    "range_error": ("extra_m",),
    "move": ("by_m",),
    "clock": ("step_s", "reset"),
}
_KIND_OF_KEY = {key: kind for kind, keys in _NEEDS_ONE_OF.items() for key in keys}
_KIND_OF_KEY |= {"disk": "crash", "share_of_fixes": "gps_error"}


class Select(Table):
    group: Name | None = None
    ids: list[Name] | None = None
    circle: list[float] | None = Field(None, min_length=3, max_length=3)
    box: list[float] | None = Field(None, min_length=4, max_length=4)
    all: Literal[True] | None = None
    share: float = Field(1.0, ge=0, le=1)

    @model_validator(mode="after")
    def _check(self) -> Self:
        if len(self.model_fields_set - {"share"}) != 1:
            raise ValueError("takes exactly one of group, ids, circle, box and all")
        if self.circle and self.circle[2] < 0:
            raise ValueError("circle is [x, y, r], and r cannot be negative")
        if self.box and (self.box[0] > self.box[2] or self.box[1] > self.box[3]):
            raise ValueError("box is [x0, y0, x1, y1], with x0 <= x1 and y0 <= y1")
        return self


class Fault(Table):
    """In force from `start_s` up to, but not including, `end_s`."""

    kind: Kind
    start_s: float = Field(ge=0)
    duration_s: float | None = Field(None, ge=0)  # None: to the end of the run
    select: Select
    disk: Literal["keep", "empty", "old"] = "keep"
    loss: float = Field(0.0, ge=0, le=1)
    factor: float = Field(1.0, ge=0)
    offset_m: Offset = Field(default_factory=lambda: [0.0, 0.0])
    frozen: bool = False
    time_error_s: float = Field(0.0, ge=-_LONGEST_STEP_S, le=_LONGEST_STEP_S)
    share_of_fixes: float = Field(1.0, ge=0, le=1)
    extra_m: float = Field(0.0, ge=-1e8, le=1e8)
    by_m: Offset = Field(default_factory=lambda: [0.0, 0.0])
    step_s: float = Field(0.0, ge=-_LONGEST_STEP_S, le=_LONGEST_STEP_S)
    reset: bool = False

    @model_validator(mode="after")
    def _check(self) -> Self:
        for key, kind in _KIND_OF_KEY.items():
            if key in self.model_fields_set and self.kind != kind:
                raise ValueError(f"the key {key!r} belongs to a {kind} fault, not to {self.kind}")
        if (keys := _NEEDS_ONE_OF.get(self.kind)) and self.model_fields_set.isdisjoint(keys):
            raise ValueError(f"a {self.kind} fault needs the key {' or '.join(map(repr, keys))}")
        return self

    @property
    def end_s(self) -> float:
        return math.inf if self.duration_s is None else self.start_s + self.duration_s

    @property
    def acts_as(self) -> Kind:
        """The kind, except that a move which takes time switches its stakes off as a crash does."""
        return "crash" if self.kind == "move" and self.duration_s != 0 else self.kind


class Selected(NamedTuple):
    """A fault, with the rows of the stakes that it selects, ascending."""

    fault: Fault
    stakes: np.ndarray


class _FaultFile(Table):
    fault: list[Fault] = Field(default_factory=list)


def load_faults(path: Path, stakes: Stakes, seed: int) -> list[Selected]:
    """Reads a file of nothing but `[[fault]]` tables."""
    return select_all(read_document(path, _FaultFile).fault, stakes, seed, path)


def select_all(faults: Sequence[Fault], stakes: Stakes, seed: int, source: Path) -> list[Selected]:
    return [
        Selected(fault, selected_rows(fault.select, stakes, f"{seed}/{number}", f"{source}: fault[{number}].select"))
        for number, fault in enumerate(faults)
    ]


def selected_rows(select: Select, stakes: Stakes, lot: str, where: str) -> np.ndarray:
    """Ascending. `lot` seeds the draw of a share, and `where` starts a refusal."""
    rows = _matching(select, stakes, where)
    if select.share < 1:
        lots = [hashlib.blake2b(f"{lot}/{stakes.ids[row]}".encode()).digest() for row in rows]
        drawn = sorted(range(len(rows)), key=lots.__getitem__)[: round(select.share * len(rows))]
        rows = rows[sorted(drawn)]
    return rows


def _matching(select: Select, stakes: Stakes, where: str) -> np.ndarray:
    x, y = stakes.x, stakes.y
    if select.group is not None:
        if select.group not in stakes.group_names:
            raise UserError(f"{where}.group: no stake is in the group {select.group!r}")
        return np.flatnonzero(stakes.in_group(select.group))
    if select.ids is not None:
        if unknown := [stake_id for stake_id in select.ids if stake_id not in stakes.index]:
            raise UserError(f"{where}.ids: no stake has the id {unknown[0]!r}")
        return np.unique(np.array([stakes.index[stake_id] for stake_id in select.ids], np.int64))
    if select.circle is not None:
        return np.flatnonzero(np.hypot(x - select.circle[0], y - select.circle[1]) <= select.circle[2])
    if select.box is not None:
        x0, y0, x1, y1 = select.box
        return np.flatnonzero((x0 <= x) & (x <= x1) & (y0 <= y) & (y <= y1))
    return np.arange(len(stakes.ids))
