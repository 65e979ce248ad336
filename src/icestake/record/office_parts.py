"""What marks an office's folder, and its list of parts, by which a lost one is noticed."""

from collections.abc import Sequence
from pathlib import Path

from icestake.errors import UserError
from icestake.files import write_whole
from icestake.world.run_folder import read_run

ENGINE = "office"
LIST_FILE = "parts.txt"


def is_office(run: Path) -> bool:
    return read_run(run).get("engine") == ENGINE


def list_parts(office: Path, parts: Sequence[Path]) -> None:
    known, names = _listed(office), {each.relative_to(office).as_posix() for each in parts}
    if not names <= known:
        write_whole(office / LIST_FILE, "".join(f"{name}\n" for name in sorted(known | names)).encode())


def refuse_lost_parts(office: Path) -> None:
    for name in sorted(_listed(office)):
        if not (office / name).exists():
            raise UserError(f"{office / name} is missing; put it back, or import every source into a new folder")


def _listed(office: Path) -> set[str]:
    path = office / LIST_FILE
    return set(path.read_text("utf-8", "replace").split()) if path.exists() else set()
