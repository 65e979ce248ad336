"""The office's side of a change of settings: checks it, numbers it and signs it."""

import fcntl
import math
import re
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from itertools import permutations
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from icestake.engines.device.clock import Clock
from icestake.engines.device.config import load_config
from icestake.engines.device.notice import MOST_BYTES, NONE, RELEASE, SUFFIX, Changes, Notice, sign, verify
from icestake.engines.device.refill import means_for
from icestake.errors import UserError
from icestake.files import listed, write_whole
from icestake.fleet.office_sheet import tell_office
from icestake.fleet.provision import STAKE_FILE
from icestake.fleet.rounds import obstacle
from icestake.fleet.slips import refuse_slips
from icestake.office.authority import KEY_FILE
from icestake.stake.ports import DataSheet, StakeConfig
from icestake.stake.radio import air
from icestake.stake.radio.budget import POOR_BYTES_PER_ROUND
from icestake.stake.uplink.frames import refuse_small_frames
from icestake.world.document import read_bytes
from icestake.world.scenario import SCENARIO_FILE, load_scenario

_LAST_S = 2**31
_BOUND = "terrain.max_speed_m_per_day"


def issue(fleet: Path, changes: Changes, at: datetime | timedelta, is_collected: bool = False) -> tuple[Path, Notice]:
    """`at` is a date, or a span from now. A notice that is not yet in force is replaced, once the survey has begun."""
    if not (sample := next(fleet.glob(f"*/{STAKE_FILE}"), None)) or not (fleet / KEY_FILE).is_file():
        raise UserError(f"{fleet} is not a folder from `icestake provision`, with its {KEY_FILE}")
    if not (isinstance(release := changes.get(RELEASE, "0"), str) and re.fullmatch(r"\w[\w.+-]*", release)):
        raise UserError(f"{release!r} is not the version of a release, as in --release 0.9.1")
    config = load_config(sample)
    now_s = Clock(config.start, config.devices.speedup).now_s()
    wait = at if isinstance(at, timedelta) else (at - datetime.now(UTC)) * config.devices.speedup
    if not now_s < (at_s := now_s + wait.total_seconds()) < _LAST_S:
        raise UserError("--at must lie ahead, far enough for the notice to reach every stake: a round for each hop")
    with (fleet / KEY_FILE).open("rb") as key_file:
        fcntl.flock(key_file, fcntl.LOCK_EX)
        key, public = _key(key_file.read(), config.office_key, fleet), bytes.fromhex(config.office_key or "")
        last = max(earlier := _notices(fleet, public), key=lambda each: each.rank, default=NONE)
        before = last.changes_at(max(now_s, 0) if changes else now_s)
        after = before | changes
        changed = _told(sample, after)
        if changes:
            _refuse_harm(config.told, changed, fleet)
        if at_s > 0 and not is_collected:
            _refuse_stranding(_told(sample, before), changed)
        notice = sign(last.number + 1, max(round(at_s), 0), before, after, key, last.lineage)
        if len(notice.signed) > MOST_BYTES:
            raise UserError(f"so many changes take {len(notice.signed)} bytes, and a notice holds {MOST_BYTES}")
        told, called_off = (_sheets(sample, fate) for fate in _fates([*earlier, notice]))
        try:
            tell_office(fleet / SCENARIO_FILE, told, [])  # nothing is called off until the notice is there
            write_whole(path := fleet / f"settings-{notice.number:04d}{SUFFIX}", notice.signed)
            tell_office(fleet / SCENARIO_FILE, told, called_off)
        except OSError as error:
            raise UserError(f"cannot write to {fleet}: {error.strerror}") from error
    return path, notice


def _told(sample: Path, changes: Changes) -> StakeConfig:
    return load_config(sample, {name: value for name, value in changes.items() if name != RELEASE}).told


def _sheets(sample: Path, settings: Sequence[Changes]) -> list[DataSheet]:
    """Without those that no stake could take."""
    sheets = []
    for changes in settings:
        with suppress(UserError):
            sheets.append(_told(sample, changes).sheet)
    return sheets


def _refuse_stranding(now: StakeConfig, changed: StakeConfig) -> None:
    """Any stake may have filled its log to the present limit, whether it has few neighbours or many."""
    for neighbours in 0, air.BACKBONE:
        old, new = (means_for(each).limit_bytes(0, range(1, neighbours + 1), each.round_s) for each in (now, changed))
        if new < old:
            raise UserError(
                f"after that, a stake could refill a lost disk with only {math.floor(100 * new / old)}% of the "
                "readings that it may hold now. Have them collected until `icestake status` shows no log fuller "
                "than that, and then add --collected"
            )


def _refuse_harm(first: StakeConfig, changed: StakeConfig, fleet: Path) -> None:
    """What one stake's file allows, but this survey cannot live with."""
    stakes = load_scenario(fleet / SCENARIO_FILE, as_run=True).stakes
    if stakes.gateway is not None:
        refuse_small_frames(changed.sheet.radio, fleet)
    fastest = np.hypot(stakes.vx_m_per_day, stakes.vy_m_per_day).max()
    if changed.sheet.terrain.max_speed_m_per_day < min(fastest, first.sheet.terrain.max_speed_m_per_day):
        raise UserError(f"{_BOUND} must cover the fastest stake in {fleet / SCENARIO_FILE}, at {fastest:.3g} m/day")
    if (left := _round_bytes(changed)) < min(POOR_BYTES_PER_ROUND, _round_bytes(first)):
        raise UserError(
            f"that leaves a stake {left:.0f} bytes a round, which is too few to pass on a notice that takes it back. "
            "Check radio.budget_bytes_per_hour and radio.bandwidth_bps"
        )
    refuse_slips(first.sheet, changed.sheet, stakes.xy)
    if (why := obstacle(changed, stakes.xy)) and not obstacle(first, stakes.xy):
        raise UserError(f"after that, {why}")


def _round_bytes(told: StakeConfig) -> float:
    """That a stake may send. Where frames collide, it shares the channel with a whole backbone."""
    radio = told.sheet.radio
    share_bytes_per_s = air.LOAD * radio.bandwidth_bps / 8 / air.BACKBONE if radio.collisions else math.inf
    return min(means_for(told).round_bytes, share_bytes_per_s * told.round_s)


def _key(digits: bytes, public: str | None, fleet: Path) -> Ed25519PrivateKey:
    try:
        key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(digits.decode("utf-8-sig")))
    except ValueError:
        key = None
    if key is None or key.public_key().public_bytes_raw().hex() != public:
        raise UserError(f"{fleet / KEY_FILE} is damaged, or is not the key of these stakes")
    return key


def newest_notice(fleet: Path, office_key: str) -> Notice:
    return max(_notices(fleet, bytes.fromhex(office_key)), key=lambda each: each.rank, default=NONE)


def _notices(fleet: Path, public: bytes) -> list[Notice]:
    notices = {path: _read(path, public) for path in listed(fleet, f"*{SUFFIX}")}
    for (path, notice), (other_path, other) in permutations(notices.items(), 2):
        if notice != other and notice.forks_from(other):
            raise UserError(
                f"{path} and {other_path.name} were signed in different copies of this folder. "
                "Keep only the notice that the stakes hold, which is in each one's data folder"
            )
    return list(notices.values())


def _read(path: Path, public: bytes) -> Notice:
    try:
        return verify(read_bytes(path), public)
    except ValueError as error:
        raise UserError(f"{path}: {error}; put back a copy, such as any stake's") from error


def _fates(notices: Sequence[Notice]) -> tuple[list[Changes], list[Changes]]:
    """The settings that came or will come into force, and the others. The newest notice is last."""
    told = [{}, *(each.before for each in notices if each.at_s > 0), notices[-1].after]
    numbers = {each.number for each in notices}
    told += [each.after for each in notices if each.number + 1 not in numbers]  # only its successor could say
    return told, [each.after for each in notices if each.after not in told]
