"""The real engine: one OS process, socket and SQLite file for each stake, on one machine or on many."""

import hmac
import json
import logging
import math
import select
import sys
import time
from collections.abc import Sequence
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from functools import partial
from ipaddress import ip_address
from pathlib import Path

import numpy as np

from icestake.engines.host import saved_data, system
from icestake.engines.host.addresses import Address
from icestake.engines.host.capacity import check_capacity
from icestake.engines.host.channel import Loop
from icestake.engines.host.console import operator_log, signal_check
from icestake.engines.host.disk_full import with_room
from icestake.engines.host.health import Health
from icestake.engines.host.replication.recollection import collect_lost_parts
from icestake.engines.host.replication.spent import note_upgrade
from icestake.engines.host.share import STAKE_MODULE, Share
from icestake.engines.host.supervisor import Supervisor
from icestake.engines.host.transport import packets
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.platform import THIS_MACHINE, listening_ip, since_boot_s
from icestake.engines.host.transport.roster import Roster
from icestake.engines.host.transport.standby import Standby
from icestake.engines.secret import read_secret
from icestake.errors import UserError
from icestake.files import FINISHED_FILE, listed, write_whole
from icestake.record.journal import recover
from icestake.record.machines import FOLDER as REPORTS
from icestake.record.parts import close_lists
from icestake.record.reader import Record
from icestake.storage.copies import DISKS, LOGS, disk_folder
from icestake.storage.seal import sealed
from icestake.storage.sqlite import disk_path
from icestake.world.run_folder import RUN_FILE, read_run, start_run
from icestake.world.run_lock import is_in_use, sole_use
from icestake.world.scenario import Scenario, load_scenario
from icestake.world.schedule import SLOTS

log = logging.getLogger(__name__)

_BEAT_S = (0.02, 1.0)
_STANDBY_POLL_S, _UNHEARD_S = 0.1, 15.0
# SQLite's write-ahead log needs all its users on one machine: https://sqlite.org/wal.html
_NETWORK_FILE_SYSTEMS = (
    "nfs",
    "nfs4",
    "cifs",
    "smb3",
    "lustre",
    "gpfs",
    "beegfs",
    "ceph",
    "fuse.glusterfs",
    "fuse.sshfs",
)


def run_processes(
    scenario: Scenario,
    out: Path,
    speedup: float | None = None,
    without: frozenset[str] = frozenset(),
    stake_module: str = STAKE_MODULE,
    resume: bool = False,
) -> None:
    """Runs all the stakes on this machine, at `speedup` simulated seconds a second or else as fast as it can.

    With `resume`, the run in `out` goes on where it stopped, at any speed-up. Its stakes restart on their disks.
    """
    is_resumed = resume and (Path(out) / RUN_FILE).exists()
    _run(Share(scenario, Path(out), speedup, without=without, stake_module=stake_module, is_resumed=is_resumed))


def run_host(
    scenario: Scenario,
    out: Path,
    hosts: Sequence[Address],
    index: int,
    start_at: float,
    speedup: float,
    data: Path | None = None,
    launched_at: float | None = None,
    stake_module: str = STAKE_MODULE,
    secret: Path | None = None,
    address: Address | None = None,
    insecure: bool = False,
    spares: Sequence[Address] = (),
    is_planted: bool = False,
) -> None:
    """Runs one machine's share by the wall clock, from the Unix time `start_at`.

    If that time had passed at `launched_at`, which is by default now, it rejoins the run from then.
    A machine with an `address` of its own waits until `icestake replace` has given it this host's place.
    One that other machines can reach needs a `secret`, unless it is `insecure`.
    The indices of the `spares` follow the hosts'. Each waits for the place of a host that has fallen silent.
    """
    if not 0 <= index < (count := len(hosts) + len(spares)):
        raise UserError(f"--index is {index}, but the {count} hosts are numbered from 0 to {count - 1}")
    if is_spare := index >= len(hosts):
        if address:
            raise UserError("a spare needs no --address; change its line in its own hosts file")
        address = spares[index - len(hosts)]
    if len(hosts) > len(scenario.stakes):
        raise UserError(f"there are {len(hosts)} hosts but only {len(scenario.stakes)} stakes; list fewer hosts")
    if not 0 < start_at < time.time() + 7 * 86400:
        raise UserError("--start-at must be a Unix time in seconds, at most a week ahead")
    launched_at = launched_at or time.time()
    share = Share(scenario, Path(out), speedup, start_at, hosts, index, data, frozenset(), stake_module, launched_at)
    if share.weights and (idle := set(range(len(hosts))) - set(share.host_of.tolist())):
        raise UserError(f"the weight of host {min(idle)} ({hosts[min(idle)]}) is too small to give it a stake")
    if address and len(hosts) == 1:
        raise UserError("a run of one host needs no --address; change its line in the hosts file")
    own = address or hosts[index]
    if len(hosts) > 1 and not (secret or insecure or ip_address(listening_ip(own)).is_loopback):
        raise UserError(
            f"other machines can reach {own}, and without a secret any of them could retire hosts or forge readings. "
            "Make one with `(umask 077; openssl rand -hex 32 > secret)`, and give every host --secret and a copy of "
            "that file; or add --insecure, if you trust all that is on this network"
        )
    share = replace(share, secret=read_secret(secret) if secret else b"", address=address, spares=spares)
    if not is_spare:
        _run(replace(share, is_planted=is_planted))
    elif (place := _stand_by(share)) is not None:
        _run(replace(share, index=place))


def refuse_other_scale(name: str, seed: int | None, begun: Scenario) -> None:
    """A host with an empty folder takes the map's scale from the scenario, so a run of several must have that one."""
    given = begun
    if begun.crs and begun.map_scale == 1:
        with suppress(UserError):  # then no host with an empty folder can start on it at all
            given = load_scenario(name, seed)
    if given.map_scale != begun.map_scale and given.essence == begun.essence:
        raise UserError(
            f"this run began with a map scale of 1, as under release 0.6.0, but {name} gives {given.map_scale:.4f}. "
            "To go on with it, write `map_scale = 1.0` under [terrain] in every host's scenario"
        )


def _stand_by(share: Share) -> int | None:
    """The host whose place this spare has taken, now or earlier. None if the run has ended without that."""
    assert share.address
    out, details = share.out, {name: value for name, value in _details(share).items() if name != "host"}
    if (out / RUN_FILE).exists() and (place := read_run(out).get("host")) is not None:
        return int(place)
    _check(replace(share, index=int(np.argmax(np.bincount(share.host_of)))))
    try:
        scenario = start_run(share.scenario, out, details | {"spare": True}, rejoin=True)
        with sole_use(out), operator_log(out), signal_check() as check_signals:
            key, began_s = _key(share, scenario.key), since_boot_s()
            with closing(
                Standby(share.hosts, share.address, key, Roster([out], packets.STANDBY), spares=share.spares)
            ) as standby:
                log.warning("this spare waits for the place of a host that falls silent")
                was_heard = True
                while (place := standby.place) is None and share.age_s(scenario.duration_s) < 0:
                    check_signals()
                    standby.work()
                    is_heard = since_boot_s() - max(standby.heard_s, began_s) < _UNHEARD_S or not share.has_opened()
                    if was_heard and not is_heard:
                        log.warning("no host answers: they are down, or their scenario, file, times or secret differ")
                    was_heard = is_heard
                    select.select([standby.socket], [], [], _STANDBY_POLL_S)
            if place is None:
                write_whole(out / FINISHED_FILE, b"")
                if not was_heard and standby.heard_s < began_s:
                    raise UserError(
                        "the run is over, and no host ever answered this spare. They were down, or their scenario, "
                        "times or secret differ, or all have moved to spares that its hosts file does not list"
                    )
                return None
            log.warning("this spare takes over as host %d", place)
            about = {name: value for name, value in read_run(out).items() if name != "spare"} | {"host": place}
            write_whole(out / RUN_FILE, json.dumps(about, indent=2).encode() + b"\n")
            return place
    except OSError as error:
        raise UserError(f"the spare cannot go on: {error}") from error


def _check(share: Share) -> None:
    if sys.platform != "linux":
        raise UserError("real processes need Linux; use --engine sim here")
    if share.speedup is not None and not 0 < share.speedup < math.inf:
        raise UserError("--speedup must be a positive number")
    check_capacity(share)


def _run(share: Share) -> None:
    _check(share)
    out, with_room.is_limited = share.out, False
    try:
        share = replace(
            share,
            scenario=start_run(share.scenario, out, _details(share), rejoin=bool(share.hosts) or share.is_resumed),
        )
        with sole_use(out), operator_log(out), signal_check() as check_signals, ExitStack() as locks:
            if (out / FINISHED_FILE).exists():
                log.warning("this host has already finished the run in %s", out)
                return
            with_room.from_files(partial(recover, out))
            close_lists(out)
            data = share.data and _data_folder(share, share.data)
            disks = with_room.from_files(partial(disk_folder, out, f"host{share.index}", data))
            if share.hosts and (kind := system.file_system(disks)) in _NETWORK_FILE_SYSTEMS:
                raise UserError(
                    f"{disks} is on a network file system ({kind}), where a reader on another machine can damage the "
                    "stakes' SQLite files. Give --data a folder on a local disk; if those files exist, move them to one"
                )
            if disks != out / DISKS:
                advice = f"to try a copy of its run on disks of its own, remove {out / DISKS}/host{share.index}.folder"
                with_room(lambda: locks.enter_context(sole_use(disks, advice)))
            if disks.absolute().parent != (share.data or out).absolute():
                log.warning("the stakes' disks are in %s, and stay there", disks)
            roster = Roster((out, disks), share.index)
            saved_data.take_back(out, disks)
            note_upgrade(
                out, (out / DISKS, disks), (Record(out).last_t_s or 0.0) if share.is_resumed else share.launch_s
            )
            collect_lost_parts(share, disks)
            seals = (out / REPORTS, disks / LOGS) if share.host_count > 1 else ()
            locks.enter_context(sealed(seals))
            log.warning("starting %s stake processes; the first run also compiles their code", f"{len(share.rows):,}")
            is_dumped = False
            try:
                Supervisor(share, disks, check_signals).run(
                    partial(_connect, share, _key(share, share.scenario.key), roster)
                )
                is_dumped = True
            finally:
                with_room.from_files(partial(recover, out))
                saved_data.save(out, disks, is_dumped)
            with_room.from_memory(partial(write_whole, out / FINISHED_FILE, b""))
    except OSError as error:
        raise UserError(f"the run cannot go on: {error}") from error


def _details(share: Share) -> dict[str, object]:
    details: dict[str, object] = {"engine": "processes", "speedup": share.speedup}
    if share.is_resumed:
        details |= {"speedup": read_run(share.out).get("speedup"), "hosts": None}
    if share.without:
        details["without"] = sorted(share.without)
    if share.hosts:
        details |= {"start_at": share.start_at, "hosts": len(share.hosts), "host": share.index}
        details["weights"] = share.weights  # other weights would part stakes from their disks
    return details


def _data_folder(share: Share, data: Path) -> Path:
    """Its name has only what cannot change during a run, so that it is found though the run's folder is lost.

    Releases up to 0.9.0 named it by the hosts' addresses and the scenario's bytes too.
    """
    facts = share.scenario.essence, float(share.start_at or 0), float(share.speedup or 0), len(share.hosts)
    keys = packets.run_key(*facts), _run_key(share, share.scenario.digest)
    folder, earlier = (data / f"icestake-{key.hex()[:12]}-host{share.index}" for key in keys)
    if folder.exists():
        return folder
    if earlier.exists():
        with suppress(OSError):
            folder.symlink_to(earlier.name)
        return earlier
    if share.is_rejoining and not (share.out / DISKS).exists():
        others = listed(data, f"icestake-*-host{share.index}")
        of_other_runs = {other.resolve() for other in others if other.is_symlink() or is_in_use(other)}
        for other in (other for other in others if other.resolve() not in of_other_runs):
            if _may_hold_disks(share, other):
                raise UserError(
                    f"{other} has disks of this host's stakes from after --start-at, and may be this run's under an "
                    f"earlier hosts file. If it is, run `ln -s {other.name} {folder}`; if not, move it out of {data}"
                )
    return folder


def _may_hold_disks(share: Share, folder: Path) -> bool:
    """Whether any of this host's stakes has written there since the run began."""
    names = {disk_path(folder, share.scenario.stakes.ids[row]).name for row in share.rows}
    parts = (path for path in listed(folder, "*") if path.name.removesuffix("-wal") in names)
    return any(path.stat().st_mtime >= (share.start_at or 0.0) for path in parts)


def _run_key(share: Share, scenario: object) -> bytes:
    times = [float(number or 0) for number in (share.start_at, share.speedup)]
    return packets.run_key(scenario, times, list(map(str, share.hosts)))


def _key(share: Share, scenario: object) -> bytes:
    """Of the packets."""
    key, racks = _run_key(share, scenario), [host.rack for host in share.hosts]
    if any(racks) or share.weights:
        key = packets.run_key(key, racks, share.weights)
    if share.spares:  # all must keep to leases, but need not know each spare
        key = packets.run_key(key, "spares")
    return hmac.digest(share.secret, key, "sha256") if share.secret else key


def _connect(share: Share, key: bytes, roster: Roster, loop: Loop, health: Health) -> Network | None:
    if share.host_count == 1:
        return None
    beat_s = min(max(share.round_wall_s / SLOTS, _BEAT_S[0]), _BEAT_S[1])
    platform = THIS_MACHINE
    if share.is_first_launch:  # its life's name is all that shows readers a launch in time, however slow its loading
        platform = platform._replace(time_ns=lambda: round(share.launched_at * 1e9))
    return Network(loop, share.hosts, share.index, key, beat_s, health.counts, roster, platform, share.address)
