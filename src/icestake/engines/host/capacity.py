"""Refuses a share that this machine cannot hold, before anything starts."""

import math
import os
import resource
import shutil
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from icestake.engines.host.forkserver.heap import HAS_IMMORTALS
from icestake.engines.host.share import MOST_STAKES_PER_EMULATOR, Share
from icestake.engines.machine import MIB, free_memory_bytes, free_processes, raise_limit
from icestake.errors import UserError

STAKE_BYTES = (4.0 if HAS_IMMORTALS else 7.0) * MIB  # at the peak, in the cold start
TWIN_MEMORY_BYTES = 0.35 * MIB  # more, for a stake whose readings no other machine copies
_EMULATOR_BYTES = 40 * MIB
_ZYGOTE_BYTES = 300 * MIB
_DISK_BYTES = 128 << 10  # a SQLite file with its logs
_TWIN_BYTES = 400 << 10  # the second file of a stake whose readings no other machine copies
_DISK_BYTES_PER_ROUND = 100
_RECORD_BYTES_PER_ROUND = 150
_FILES_PER_STAKE = 5  # both ends of its socket, and SQLite's three
_SPARE = 100  # processes or files


class Need(NamedTuple):
    what: str
    needed: float
    free: float
    unit: str = ""
    remedy: str = ""


def check_capacity(share: Share) -> None:
    raise_limit(resource.RLIMIT_NOFILE)
    raise_limit(resource.RLIMIT_NPROC)
    short = [need for need in _needs(share) if need.needed > need.free]
    if not short:
        return
    worst = max(short, key=lambda need: need.needed / max(need.free, 1))
    machines = share.host_count * math.ceil(1.1 * worst.needed / max(worst.free, 1))
    lines = [f"this machine is too small for {len(share.rows):,} stake processes. It needs:"]
    for what, needed, free, unit, remedy in short:
        lines.append(f"  {what}: {needed:,.0f}{unit}, and has {max(free, 0):,.0f}{unit}{remedy and f' ({remedy})'}")
    how_many = f"about {machines}" if machines <= len(share.scenario.stakes) else "larger"
    lines.append(
        f"Use `icestake run --engine sim`, or spread the stakes over {how_many} machines with `icestake host`."
    )
    raise UserError("\n".join(lines))


def _needs(share: Share) -> Iterator[Need]:
    stakes, emulators = len(share.rows), share.emulators
    stake_bytes = STAKE_BYTES + TWIN_MEMORY_BYTES * (share.host_count == 1)
    memory_bytes = stakes * stake_bytes + emulators * _EMULATOR_BYTES + _ZYGOTE_BYTES
    remedy = "" if HAS_IMMORTALS else "two fifths less under Python 3.12 or 3.13"
    yield Need("memory", memory_bytes / MIB, free_memory_bytes() / MIB, " MiB", remedy)
    yield Need("processes", stakes + 2 * emulators + _SPARE, free_processes(), "", "see pid_max, pids.max, ulimit -u")
    files = max(min(stakes, MOST_STAKES_PER_EMULATOR), 3 * emulators) + _SPARE
    yield Need("open files a process", files, resource.getrlimit(resource.RLIMIT_NOFILE)[0], "", "see ulimit -n")
    with suppress(OSError):
        used, _, most = map(int, Path("/proc/sys/fs/file-nr").read_text().split())
        yield Need("open files", stakes * _FILES_PER_STAKE, most - used, "", "see fs.file-max")
    if not ((share.start_at or share.is_resumed) and (share.out / "estimates").exists()):  # else part is written
        yield from _disk_needs(share)


def _disk_needs(share: Share) -> Iterator[Need]:
    rounds = share.scenario.rounds
    has_disks = share.data and any(share.data.glob(f"icestake-*-host{share.index}"))
    rounds_held = min(max(share.now_s() // share.scenario.round_s, 0), rounds) if has_disks else 0
    disk_bytes = _DISK_BYTES + int(rounds - rounds_held) * _DISK_BYTES_PER_ROUND
    wanted = (
        (share.out, rounds * _RECORD_BYTES_PER_ROUND),
        (share.data or share.out, disk_bytes + _TWIN_BYTES * (share.host_count == 1)),
    )
    by_device: dict[int, tuple[Path, int]] = {}
    for folder, bytes_per_stake in wanted:
        existing = next(path for path in (folder.absolute(), *folder.absolute().parents) if os.path.exists(path))
        device = existing.stat().st_dev
        by_device[device] = existing, by_device.get(device, (existing, 0))[1] + bytes_per_stake * len(share.rows)
    for existing, needed in by_device.values():
        yield Need(f"disk in {existing}", needed / MIB, shutil.disk_usage(existing).free / MIB, " MiB")
