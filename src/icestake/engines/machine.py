"""What this machine has free, within the limits of its control groups."""

import math
import os
import resource
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from icestake.engines.host.system import kib_field

MIB = 1 << 20
_CGROUPS = Path("/sys/fs/cgroup")


def free_memory_bytes() -> float:
    free = [math.inf]
    with suppress(OSError):
        free.append(kib_field("/proc/meminfo", "MemAvailable"))
    for limit, used, cache in (
        ("memory.max", "memory.current", "file"),
        ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_cache"),
    ):
        for group in _control_groups("memory"):
            with suppress(OSError, ValueError, KeyError):  # "max" is no limit
                stat = dict(line.split() for line in (group / "memory.stat").read_text().splitlines())
                free.append(_number(group / limit) - _number(group / used) + int(stat[cache]))
    return min(free)


def free_processes() -> float:
    free = [math.inf]
    with suppress(OSError):
        running = int(Path("/proc/loadavg").read_text().split()[3].partition("/")[2])
        free += [_number(Path("/proc/sys/kernel") / name) - running for name in ("pid_max", "threads-max")]
    if os.getuid() and (most := resource.getrlimit(resource.RLIMIT_NPROC)[0]) != resource.RLIM_INFINITY:
        free.append(most)
    for group in _control_groups("pids"):
        with suppress(OSError, ValueError):
            free.append(_number(group / "pids.max") - _number(group / "pids.current"))
    return min(free)


def _control_groups(controller: str) -> Iterator[Path]:
    """The folders of this process's control group and its ancestors, in either version of the interface."""
    with suppress(OSError):
        for line in Path("/proc/self/cgroup").read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if not controllers or controller in controllers.split(","):
                own = Path(path.lstrip("/"))
                yield from (_CGROUPS / controllers / group for group in (own, *own.parents))


def _number(path: Path) -> int:
    return int(path.read_text())


def raise_limit(which: int) -> None:
    with suppress(ValueError, OSError):
        resource.setrlimit(which, (resource.getrlimit(which)[1],) * 2)
