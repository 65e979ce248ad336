"""Records, withdraws and reads the hazards that crews saw. `record/hazards.py` has their files."""

import json
import logging
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import shapely

from icestake.errors import UserError
from icestake.field.ground import Seen
from icestake.office.authority import store_of
from icestake.office.folder import count_hazards
from icestake.record.hazards import (
    copies_in,
    damage_text,
    keep,
    name_of,
    paths_of,
    sound_copy,
    withdraw,
    withdrawn_in,
)

log = logging.getLogger(__name__)


class Recorded(NamedTuple):
    standing: list[Seen]  # oldest first
    withdrawn: list[Seen]
    damaged: dict[str, Path]  # by name: those that stand, and of which no copy is sound

    def all_standing(self) -> list[Seen]:
        """Nobody can say where a damaged one lies, so no ground can be called clear."""
        for name, path in self.damaged.items():
            raise UserError(damage_text(name, path))
        return self.standing


def record_hazard(runs: Sequence[Path], t_s: float, note: str, area: shapely.Geometry) -> str:
    """Syncs it into every folder, and returns its name. The same again is the same file, unless that was withdrawn."""
    facts = {"t_s": t_s, "note": note, "area": shapely.to_wkt(area, rounding_precision=-1)}
    folders, withdrawn = _with_stores(runs), withdrawn_names(runs)
    while (name := name_of(content := json.dumps(facts, indent=2).encode() + b"\n")) in withdrawn:
        facts["replaces"] = name
    failures = {}
    for folder in folders:
        try:
            keep(folder, name, content)
        except OSError as error:
            failures[folder] = error.strerror
    for run in (each for each in runs if each not in failures):
        count_hazards(run)
    for folder, why in failures.items():
        others = ", ".join(str(each) for each in folders if each not in failures)
        raise UserError(f"cannot record the hazard in {folder}: {why}" + f"; it is recorded in {others}" * bool(others))
    return name


def withdraw_hazard(runs: Sequence[Path], name: str) -> None:
    """Its files stay, as a record of what the crew saw."""
    if name not in copies_in(folders := _with_stores(runs)):
        raise UserError(f"these folders have no hazard {name!r}; `icestake hazard` with no option lists them")
    for folder in folders:
        try:
            withdraw(folder, name)
        except OSError as error:
            raise UserError(f"cannot record the withdrawal in {folder}: {error.strerror}") from error


def withdrawn_names(runs: Sequence[Path]) -> set[str]:
    return withdrawn_in(_with_stores(runs))


def read_hazards(runs: Sequence[Path]) -> Recorded:
    """Those of any of the folders. A copy that one of them lacks, or has damaged, is written again if it can be."""
    found, withdrawn = Recorded([], [], {}), withdrawn_in(folders := _with_stores(runs))
    for name, paths in copies_in(folders).items():
        if (content := sound_copy(name, paths)) is None:
            found.damaged.update({} if name in withdrawn else {name: paths[0]})
            continue
        facts = json.loads(content)
        seen = Seen(name, facts["t_s"], facts["note"], shapely.from_wkt(facts["area"]))
        (found.withdrawn if name in withdrawn else found.standing).append(seen)
        for folder in (each for each in folders if name not in withdrawn):
            own = paths_of(folder, name)[0]
            if any(path.is_relative_to(folder) for path in paths) and not sound_copy(name, [own]):
                log.warning("%s was removed or damaged, but that hazard stands until withdrawn", own)
            with suppress(OSError):
                keep(folder, name, content)
    for hazards in found[:2]:
        hazards.sort(key=lambda each: (each.t_s, each.name))
    return found


def _with_stores(runs: Sequence[Path]) -> list[Path]:
    """A fleet's own office keeps its hazards in the fleet's folder too."""
    return [*runs, *filter(None, map(store_of, runs))]
