"""Keeps compiled kernels on disk under a digest of all that each is made from.

Numba's own cache looks only at the file that defines a kernel, though the kernel holds copies of the constants and
functions that it takes from other files. The cache only saves time: if it is damaged or cannot be written, kernels
are compiled afresh.
"""

import hashlib
import os
import pickle
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import cache, cached_property, partial
from importlib.resources import files
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
from llvmlite import binding as llvm
from numba.core import serialize, types
from numba.core.caching import CompileResultCacheImpl, NullCache
from numba.core.compiler import CompileResult
from numba.core.registry import CPUDispatcher
from numba.core.runtime import rtsys

from icestake.kernel_stamp import stamp

_F = TypeVar("_F", bound=Callable[..., object])
_DIGEST_BYTES = 32

spare_folders: list[Path] = []  # for what a kernel's own folder cannot take


@cache
def package_digest(package: str) -> bytes:
    digest = hashlib.blake2b()
    for path in sorted(Path(str(files(package))).rglob("*.py")):
        digest.update(path.name.encode() + path.read_bytes())
    return digest.digest()


def _naming(symbol: str, machine_code: bytes) -> bytes:
    """Bitcode that holds nothing but this name, if the machine code has it."""
    return llvm.parse_assembly(f'@"{symbol}" = global i8 0' * (symbol.encode() in machine_code)).as_bitcode()


class _Files(NullCache):
    """One file for each signature, so that processes can write side by side.

    Machine code with a flipped bit may still load, so a file starts with a digest of itself and of its source.
    """

    def __init__(self, kernel: Any) -> None:
        self._kernel, self._function, self._codegen = kernel, kernel.py_func, kernel.targetctx.codegen()

    def name(self, signature: Any) -> str:
        target = signature, self._codegen.magic_tuple(), numba.__version__, sys.implementation.cache_tag
        digest = hashlib.blake2b(repr(target).encode(), digest_size=8).hexdigest()
        return f"{self._function.__module__}.{self._function.__name__}.{digest}.nbc"

    def read(self, signature: Any) -> bytes | None:
        for folder in self._own_folder + spare_folders:
            with suppress(OSError):
                data = (folder / self.name(signature)).read_bytes()
                if data[:_DIGEST_BYTES] == self._digest(signature, entry := data[_DIGEST_BYTES:]):
                    return entry
        return None

    def load_overload(self, signature: Any, context: Any) -> Any:
        """Unlike Numba's, this does not import the rest of the compiler, which takes longer than all the loading.

        Nor does it read a kernel's bitcode until another is compiled that calls it. Loading needs only its name there.
        """
        if not (entry := self.read(signature)):
            return None
        rtsys.initialize(context)
        (name, kind, (machine_code, bitcode)), about, *rest = pickle.loads(entry)
        stored = name, kind, (machine_code, _naming(about.llvm_cpython_wrapper_name, machine_code))
        result = CompileResult._rebuild(context, stored, about, *rest)
        result.library._get_module_for_linking = cache(partial(llvm.parse_bitcode, bitcode))
        return result

    def save_overload(self, signature: Any, result: Any) -> None:
        if result.library.has_dynamic_globals:  # addresses in this process
            return
        entry = serialize.dumps(result._replace(type_annotation="")._reduce())
        for folder in self._own_folder + spare_folders:
            unfinished = folder / f".{os.urandom(6).hex()}"
            with suppress(OSError):
                try:
                    unfinished.write_bytes(self._digest(signature, entry) + entry)
                    unfinished.replace(folder / self.name(signature))
                    return
                finally:
                    unfinished.unlink(missing_ok=True)

    def _digest(self, signature: Any, entry: bytes) -> bytes:
        return hashlib.sha256(stamp(self._kernel, signature) + entry).digest()

    @cached_property
    def _own_folder(self) -> list[Path]:
        with suppress(RuntimeError):  # Numba found no folder that it may write to
            return [Path(CompileResultCacheImpl(self._function).locator.get_cache_path())]
        return []


class Kernel(CPUDispatcher):
    def __init__(self, function: Callable[..., object], **options: Any) -> None:
        super().__init__(function, targetoptions={"nopython": True, **options})
        self.files = self._cache = _Files(self)

    def get_call_template(self, args: Any, kws: Any) -> Any:
        """Numba would compile a copy for each constant that another kernel passes."""
        return super().get_call_template(tuple(map(types.unliteral, args)), kws)


def cached_kernel(**options: Any) -> Callable[[_F], _F]:
    """`numba.njit` with these options, and this cache."""

    def decorate(function: _F) -> _F:
        return function if cast(Any, numba.config).DISABLE_JIT else cast(_F, Kernel(function, **options))

    return decorate
