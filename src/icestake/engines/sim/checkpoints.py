"""RUN/checkpoint/: every worker's state as of one step, and a manifest of the record's files as they were then.

The manifest is written last, so a kill at any moment leaves one whole checkpoint. A resumed run takes the record back
to it, and then writes the same rows again.
"""

import hashlib
import hmac
import os
import platform
import re
from collections.abc import Iterator
from contextlib import suppress
from importlib.metadata import version
from pathlib import Path

from pydantic import BaseModel, ValidationError

from icestake.cores import cores
from icestake.errors import UserError
from icestake.files import make_folder, sync_folder, write_whole
from icestake.own_key import key_path, signature
from icestake.record import handhelds, parts
from icestake.record.tables import SCHEMAS
from icestake.storage import collected
from icestake.world.run_folder import CHECKPOINT_FOLDER, CHECKPOINT_MANIFEST

LOG_FOLDER = "logs"
_WRITTEN = (parts.FOLDER, *SCHEMAS, handhelds.TABLE, collected.FOLDER, "disks", "office", LOG_FOLDER)  # by workers
_IN_CHECKPOINT = re.compile(r"\d{9}-\d{3,}\.pickle\.zst|manifest\.json|\.manifest\.json\.[0-9a-f]{12}")
_PART = r"(\d{12}-)?sim-\d{3}(-[0-9a-f]{10}(-\d{6})?|\.\d+)?"
_OF_A_WORKER = re.compile(rf"{_PART}\.parquet|\.{_PART}\.tmp|sim-\d{{3}}(-[0-9a-f]{{10}}\.txt|\.log)")
_LIBRARIES = "numpy", "numba", "scipy", "cloudpickle"  # whose objects or rounding are in a checkpoint


class Checkpoint(BaseModel):
    code: dict[str, str]
    workers: int
    cores: int = 1  # when the run began, which decided how its stakes were shared out
    step: int = 0  # the first that is yet to run
    wall_s: float = 0.0
    states: list[str] = []  # the digest of each worker's file. There are none before the first step
    files: dict[str, int] = {}  # their sizes, by their paths in the run's folder
    signed: str = ""  # by the user's own key, since a state is a pickle

    def signature(self) -> str:
        return signature(self.model_dump_json(exclude={"signed"}).encode()).hex()


def state_path(out: Path, step: int, worker: int) -> Path:
    return out / CHECKPOINT_FOLDER / f"{step:09d}-{worker:03d}.pickle.zst"


def digest_of(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def first_checkpoint(workers: int) -> Checkpoint:
    return Checkpoint(code=_code(), workers=workers, cores=cores())


def has_checkpoint(out: Path) -> bool:
    return (out / CHECKPOINT_FOLDER / CHECKPOINT_MANIFEST).exists()


def has_rows(out: Path) -> bool:
    return any(_written(out))


def commit(out: Path, checkpoint: Checkpoint) -> None:
    """Call it once the workers have saved their states, and before they go on."""
    folder, sizes = out / CHECKPOINT_FOLDER, {name: (out / name).stat().st_size for name in _written(out)}
    make_folder(folder)
    checkpoint = checkpoint.model_copy(update={"files": sizes})
    checkpoint.signed = checkpoint.signature()
    write_whole(folder / CHECKPOINT_MANIFEST, checkpoint.model_dump_json().encode())
    tidy(out)


def tidy(out: Path) -> None:
    """Removes the states that the manifest does not name: older ones, and those of a checkpoint that failed."""
    folder = out / CHECKPOINT_FOLDER
    checkpoint = Checkpoint.model_validate_json((folder / CHECKPOINT_MANIFEST).read_bytes())
    kept = {
        folder / CHECKPOINT_MANIFEST,
        *(state_path(out, checkpoint.step, each) for each in range(checkpoint.workers)),
    }
    for path in _own_files(folder) - kept:
        path.unlink()


def discard(out: Path) -> None:
    with suppress(OSError):  # the folder stays if the user has put files in it
        for path in _own_files(out / CHECKPOINT_FOLDER):
            path.unlink()
        (out / CHECKPOINT_FOLDER).rmdir()


def _own_files(folder: Path) -> set[Path]:
    return {path for path in folder.iterdir() if _IN_CHECKPOINT.fullmatch(path.name)}


def read_checkpoint(out: Path) -> Checkpoint:
    """Refuses one from which this program could not go on to the same rows."""
    path, way_out = out / CHECKPOINT_FOLDER / CHECKPOINT_MANIFEST, "start a new run with another --out"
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
    if not hmac.compare_digest(checkpoint.signed.encode(), checkpoint.signature().encode()):
        raise UserError(
            f"{path} is damaged, or was not written with your key, and loading it could run any code. If you began "
            f"this run on another machine, copy {key_path()} from there; otherwise {way_out}"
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
        for path in sorted((out / folder).rglob("*sim-*")):
            if _OF_A_WORKER.fullmatch(path.name) and path.is_file():
                yield str(path.relative_to(out))


def _code() -> dict[str, str]:
    from icestake.kernel_cache import package_digest  # loads Numba

    own = f"{version('icestake')} ({package_digest('icestake').hex()[:12]})"
    python = ".".join(platform.python_version_tuple()[:2])
    return {"icestake": own, "Python": python} | {name: version(name) for name in _LIBRARIES}
