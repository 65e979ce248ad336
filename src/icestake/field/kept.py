"""RUN/kept/: work that a later command can start from. It only saves time.

Each file starts with a digest of all that its value was made from, this program included, and is signed with the user's
own key. One that is missing, damaged, out of date or someone else's is made again, and one that cannot be written is
done without.
"""

import hashlib
import hmac
import io
import os
import pickle
import shutil
import struct
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import scipy
import shapely

from icestake.kernel_cache import package_digest
from icestake.own_key import signature
from icestake.record.estimates import Estimates

_Value = TypeVar("_Value")

_HEAD = struct.Struct("<32s32sI")  # the digest, the signature, and the number of pieces
_ALIGN_BYTES = 8
_SPARE_BYTES = 2 << 30  # of the disk are left for the record
MOST_FILES = 400  # of one kind; those that were used longest ago go first
_BUILDERS = {
    *(("numpy", name) for name in ("dtype", "ndarray")),
    *(("numpy._core.multiarray", name) for name in ("_reconstruct", "scalar")),
    ("numpy._core.numeric", "_frombuffer"),
    ("builtins", "complex"),
    ("shapely.io", "from_wkb"),
}


class Kept:
    """`setting` is what every value depends on. Nothing is read or written unless it `applies`."""

    def __init__(self, folder: Path, setting: object, applies: Callable[[], bool]) -> None:
        self._folder, self._setting, self.applies = folder, setting, applies

    def value(
        self, kind: str, name: object, sources: object, make: Callable[[], _Value], most: int = MOST_FILES
    ) -> _Value:
        """`sources` are plain values that change whenever the result of `make` could."""
        if (value := self.get(kind, name, sources)) is None:
            self.put(kind, name, sources, value := make(), most)
        return value

    def get(self, kind: str, name: object, sources: object) -> Any:
        if not self.applies():
            return None
        path = self._folder / kind / str(name)
        try:
            with path.open("rb") as file:
                digest, signed, count = _HEAD.unpack(file.read(_HEAD.size))
                if digest != self._digest(sources):
                    return None
                body = np.fromfile(file, np.uint8)
            if not hmac.compare_digest(signed, signature(digest, count.to_bytes(4), body.data)):
                return None
            sizes = body[: 8 * count].view("<i8")
            starts = 8 * count + np.cumsum([0, *(sizes + -sizes % _ALIGN_BYTES)])
            text, *arrays = (body[start : start + size].data for start, size in zip(starts, sizes, strict=False))
            with suppress(OSError):
                os.utime(path)
            return _DataOnly(io.BytesIO(text), buffers=arrays).load()
        except (OSError, struct.error, pickle.UnpicklingError):
            return None

    def put(self, kind: str, name: object, sources: object, value: object, most: int = MOST_FILES) -> None:
        if not self.applies():
            return
        arrays: list[pickle.PickleBuffer] = []
        pieces = [memoryview(pickle.dumps(value, 5, buffer_callback=arrays.append)), *(each.raw() for each in arrays)]
        body = [np.array([len(piece) for piece in pieces], "<i8").data]
        body += [part for piece in pieces for part in (piece, memoryview(bytes(-len(piece) % _ALIGN_BYTES)))]
        digest, folder = self._digest(sources), self._folder / kind
        if folder.is_symlink() or self._folder.is_symlink():  # which may lead to anything of the user's
            return
        head = _HEAD.pack(digest, signature(digest, len(pieces).to_bytes(4), *body), len(pieces))
        unfinished = folder / f".{os.urandom(6).hex()}"
        with suppress(OSError):
            self._folder.mkdir(exist_ok=True)
            folder.mkdir(exist_ok=True)
            for path in sorted(folder.iterdir(), key=os.path.getmtime, reverse=True)[most:]:
                path.unlink(missing_ok=True)
        with suppress(OSError):
            if shutil.disk_usage(folder).free < _SPARE_BYTES:
                return
            try:
                with unfinished.open("xb") as file:
                    file.writelines([head, *body])
                unfinished.replace(folder / str(name))
            finally:
                unfinished.unlink(missing_ok=True)

    def _digest(self, sources: object) -> bytes:
        program = package_digest("icestake"), *(library.__version__ for library in (np, scipy, shapely))
        return hashlib.sha256(repr((program, self._setting, sources)).encode()).digest()


NOTHING_KEPT = Kept(Path(), None, lambda: False)


class _DataOnly(pickle.Unpickler):
    """Even a signed file may build arrays, shapes and our own tuples, and call no more."""

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) in _BUILDERS:
            return super().find_class(module, name)
        if module.startswith(("icestake.field.", "icestake.record.")) and name.isidentifier():
            found = super().find_class(module, name)
            if found is Estimates or (isinstance(found, type) and issubclass(found, tuple)):
                return found
        raise pickle.UnpicklingError(f"{module}.{name} is not data")
