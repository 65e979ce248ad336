"""RUN/checkpoint/: every worker's state as of one step, and a manifest of the record's files as they were then.

The manifest is written last, so a kill at any moment leaves one whole checkpoint. A resumed run takes the record back
to it, and then writes the same rows again.
"""

import hashlib
import os
import platform
import shutil
from collections.abc import Iterator
from importlib.metadata import version
from pathlib import Path

from pydantic import BaseModel, ValidationError

from icestake.errors import UserError
from icestake.files import make_folder, sync_folder, write_whole
from icestake.record import handhelds, parts
from icestake.record.tables import SCHEMAS
from icestake.storage import collected
from icestake.world.run_folder import CHECKPOINT_FOLDER

LOG_FOLDER = "logs"
_MANIFEST = "manifest.json"
_WRITTEN = (parts.FOLDER, *SCHEMAS, handhelds.TABLE, collected.FOLDER, "disks", "office", LOG_FOLDER)  # by workers
_LIBRARIES = "numpy", "numba", "scipy", "cloudpickle"  # whose objects or rounding are in a checkpoint


class Checkpoint(BaseModel):
    code: dict[str, str]
    workers: int
    step: int = 0  # the first that is yet to run
    wall_s: float = 0.0
    states: list[str] = []  # the digest of each worker's file. There are none before the first step
    files: dict[str, int] = {}  # their sizes, by their paths in the run's folder


def state_path(out: Path, step: int, worker: int) -> Path:
    return out / CHECKPOINT_FOLDER / f"{step:09d}-{worker:03d}.pickle.zst"


def digest_of(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def first_checkpoint(workers: int) -> Checkpoint:
    return Checkpoint(code=_code(), workers=workers)


def has_checkpoint(out: Path) -> bool:
    return (out / CHECKPOINT_FOLDER / _MANIFEST).exists()


def has_rows(out: Path) -> bool:
    return any(_written(out))


def commit(out: Path, checkpoint: Checkpoint) -> None:
    """Call it once the workers have saved their states, and before they go on."""
    folder, sizes = out / CHECKPOINT_FOLDER, {name: (out / name).stat().st_size for name in _written(out)}
    make_folder(folder)
    write_whole(folder / _MANIFEST, checkpoint.model_copy(update={"files": sizes}).model_dump_json().encode())
    tidy(out)


def tidy(out: Path) -> None:
    """Removes the states that the manifest does not name: older ones, and those of a checkpoint that failed."""
    folder = out / CHECKPOINT_FOLDER
    checkpoint = Checkpoint.model_validate_json((folder / _MANIFEST).read_bytes())
    kept = {folder / _MANIFEST, *(state_path(out, checkpoint.step, each) for each in range(checkpoint.workers))}
    for path in set(folder.iterdir()) - kept:
        path.unlink()


def discard(out: Path) -> None:
    shutil.rmtree(out / CHECKPOINT_FOLDER, ignore_errors=True)


def read_checkpoint(out: Path) -> Checkpoint:
    """Refuses one from which this program could not go on to the same rows."""
    path, way_out = out / CHECKPOINT_FOLDER / _MANIFEST, "start a new run with another --out"
    try:
        checkpoint = Checkpoint.model_validate_json(path.read_bytes())
    except ValidationError as error:
        raise UserError(f"{path} is damaged; {way_out}") from error
    for name, now in _code().items():
        if (then := checkpoint.code.get(name)) != now:
            raise UserError(
                f"the run in {out} was begun with other code: {name} {then}, where this is {now}. "
                f"Resume it with that, or {way_out}"
            )
    for worker, digest in enumerate(checkpoint.states):
        if not (path := state_path(out, checkpoint.step, worker)).exists() or digest_of(path) != digest:
            raise UserError(f"{path} is missing or damaged; put it back, or {way_out}")
    for name, size in checkpoint.files.items():  # lists and logs are not synced, so a power cut may shorten them
        if (path := out / name).suffix == ".parquet" and not (path.exists() and path.stat().st_size == size):
            raise UserError(f"{path} is missing or damaged; put it back, or {way_out}")
    return checkpoint


def roll_back(out: Path, checkpoint: Checkpoint) -> None:
    """Removes what was written after the checkpoint. Lists go first, so that they never name a part that is gone."""
    tidy(out)
    names = list(_written(out))
    for name in names:
        if name not in checkpoint.files:
            (out / name).unlink()
        elif (out / name).stat().st_size > checkpoint.files[name]:
            os.truncate(out / name, checkpoint.files[name])
    for folder in {(out / name).parent for name in names}:
        sync_folder(folder)


def _written(out: Path) -> Iterator[str]:
    """Each file of a worker's has that worker's name in its own."""
    for folder in _WRITTEN:
        for path in sorted((out / folder).rglob("*sim-[0-9][0-9][0-9]*")):
            if path.is_file():
                yield str(path.relative_to(out))


def _code() -> dict[str, str]:
    from icestake.kernel_cache import package_digest  # loads Numba

    own = f"{version('icestake')} ({package_digest('icestake').hex()[:12]})"
    python = ".".join(platform.python_version_tuple()[:2])
    return {"icestake": own, "Python": python} | {name: version(name) for name in _LIBRARIES}
