"""Builds the twin in the current folder, and tries it. It is a program of its own, since mypyc prints and exits."""

import gc
import importlib
import os
import shlex
import shutil
import subprocess
import sys
import sysconfig
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from icestake.cores import cores
from icestake.engines.machine import MIB, free_memory_bytes
from icestake.engines.sim.twin.likeness import likeness
from icestake.engines.sim.twin.names import SOURCE, TWIN
from icestake.engines.sim.twin.rewrite import modules
from icestake.storage.memory import MemoryDisk

LIKENESS_FILE = "likeness.txt"
_FLAGS = "-O1 -w -fPIC -DNDEBUG -fwrapv -fno-strict-aliasing -ffp-contract=off"  # a fused multiply rounds otherwise
_UNITS, _UNIT_BYTES = 32, 600 * MIB  # each reads a header of some megabytes, and takes memory by its own size
_MYPY_INI = f"""
[mypy]
cache_dir = {os.devnull}
mypy_path = build/source
ignore_missing_imports = True
follow_imports = silent
disable_error_code = var-annotated
[mypy-icestake.*]
ignore_errors = True
[mypy-icestake.kernel_cache,numba.*,scipy.*,shapely.*]
follow_imports = skip
"""


def c_compiler() -> list[str]:
    return shlex.split(os.environ.get("CC") or sysconfig.get_config_var("CC") or "cc")


def main() -> None:
    gc.disable()  # mypy makes millions of objects, and keeps them
    for path, text in modules():
        (TWIN / path).parent.mkdir(parents=True, exist_ok=True)
        (TWIN / path).write_text(text, encoding="utf-8")
    _compile(*_translated())
    _try_out()
    Path(LIKENESS_FILE).write_text(likeness())
    shutil.rmtree("build")


def _translated() -> list[Any]:
    """The sources in C of one library, and then those of a shim for each module."""
    from mypyc.build import mypycify

    Path("build/source").mkdir(parents=True)
    Path("build/source/icestake").symlink_to(SOURCE.parent)  # mypy would refuse a path to site-packages
    Path("mypy.ini").write_text(_MYPY_INI)
    paths = [str(each) for each in sorted(Path(TWIN).rglob("*.py")) if each.stem != "__init__"]
    return mypycify(["--config-file=mypy.ini", *paths], multi_file=True, group_name=TWIN)


def _compile(library: Any, *shims: Any) -> None:
    """setuptools would compile a library's sources one after another."""
    includes = [f"-I{each}" for each in (*library.include_dirs, sysconfig.get_path("include"), ".")]
    compiler = [*c_compiler(), *_FLAGS.split(), *includes]

    def compiled(number: int, sources: list[str]) -> str:
        Path(unit := f"build/unit-{number}.c").write_text("".join(f'#include "{each}"\n' for each in sources))
        subprocess.run([*compiler, "-fvisibility=hidden", "-c", unit, "-o", f"{unit}.o"], check=True)
        return f"{unit}.o"

    def link(name: str, parts: list[str]) -> None:
        made = name.replace(".", "/") + sysconfig.get_config_var("EXT_SUFFIX")
        subprocess.run([*compiler, "-shared", "-o", made, *parts, "-lm"], check=True)

    own = sorted((each for each in library.sources if "__native" in each), key=os.path.getsize, reverse=True)
    units = [own[first::_UNITS] for first in range(_UNITS)] + [[each] for each in library.sources if each not in own]
    with ThreadPoolExecutor(max(min(cores(), int(free_memory_bytes() / _UNIT_BYTES)), 1)) as pool:
        objects = pool.map(compiled, range(len(units)), units)
        list(pool.map(lambda each: link(each.name, each.sources), shims))
        link(library.name, list(objects))


def _try_out() -> None:
    """Both stakes live through the wakes of the kernels' rehearsal."""
    from icestake.engines.firmware import Stake, warm_up

    script = warm_up()
    importlib.invalidate_caches()
    makers = Stake, importlib.import_module(f"{TWIN}.stake").Stake
    stakes = [make(script.config, MemoryDisk(script.config.id), 0.0) for make in makers]
    for now_s, frames, ranges_m in script.wakes:
        plain, twin = ((each.listen(now_s, frames, []), each.speak(ranges_m)) for each in stakes)
        if plain != twin:
            sys.exit(f"the twin gave {twin}\nwhere the stake gave {plain}")
