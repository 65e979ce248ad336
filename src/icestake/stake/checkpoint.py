"""What a stake keeps on its disk so that a restart does not throw away hours of averaging, or an alarm.

A checkpoint is only a starting value. Nothing is published from it until live evidence has placed the stake there too.
"""

import contextlib
import math
import struct
import zlib
from functools import lru_cache
from typing import Final, NamedTuple

import numpy as np

from icestake.stake.bp.meshes import Saved
from icestake.stake.core.gaussian import Gaussian
from icestake.stake.core.particles import PARTICLES
from icestake.stake.gnss.charge import Charge
from icestake.stake.gnss.disputes import Disputes
from icestake.stake.gnss.kriging import BOUND_DEVIATIONS
from icestake.stake.gnss.mark_check import MarkCheck
from icestake.stake.gnss.receiver import Track
from icestake.stake.gnss.station import Station
from icestake.stake.ledger.disk import Changes, Disk, DiskError
from icestake.stake.ledger.slot import Slot, store
from icestake.stake.model import Model

VERSION = 3
SAVE_ROUNDS = 15
DISPUTE_ROUNDS = 1000  # stored claims are renewed this often, long before their stamps expire
TRACK_VALID_M = 30.0  # a track expires when the fastest ice could have moved this far ...
CLOUD_VALID_M = 1.2  # ... and a cloud much sooner, because the ice shears the mesh out of its saved shape
_HEAD = struct.Struct("<BHB11d")  # version, the mesh's era, 1 for a track or 2 for a proven one, time, track and place
_CLOUD_BYTES = 16 * (PARTICLES + 1)
_ALARM_SLOT, _CHARGE_SLOT, _FROZEN_SLOT, _DISPUTE_SLOT = "gps alarm", "gps charge", "gps frozen", "gps dispute"
_PLACE = struct.Struct("<2d")


class Checkpoint(NamedTuple):
    saved: Saved | None = None
    track: Track | None = None
    beacons: bytes = b""  # as `Beacons.remember` gave them, with the cloud
    place: Gaussian | None = None  # in the world; as it is loaded, with what the ice may have done since
    is_proven: bool = False  # the track


_EMPTY = Checkpoint()


@lru_cache(maxsize=4)
def _seed(model: Model) -> int:
    return zlib.crc32(repr(model).encode())


def _seal(body: bytes, model: Model) -> bytes:
    """The records are in units that follow from the box, the round and the data sheet. Under others they fail this."""
    return zlib.crc32(body, _seed(model)).to_bytes(4, "little")


def save_checkpoint(
    disk: Disk, now_s: float, evidence_s: float | None, model: Model, memo: Checkpoint = _EMPTY
) -> None:
    saved, track, beacons, place, is_proven = memo
    t_s, position, velocity, noise_m, speed_sigma = track or Track(0.0, 0.0j, 0.0j, 0.0, 0.0)
    parts = position.real, position.imag, velocity.real, velocity.imag, noise_m, speed_sigma
    at = (place.mean.real, place.mean.imag, place.major_m) if place else (0.0, 0.0, 0.0)
    data = _HEAD.pack(VERSION, saved.era if saved else 0, 1 + is_proven if track else 0, now_s, t_s, *parts, *at)
    if saved:
        data += saved.cloud.astype("<c16").tobytes() + beacons
    with contextlib.suppress(DiskError):  # the ledger reports a failing disk
        disk.commit(Changes(evidence_s=evidence_s, memo=data + _seal(data, model)))


def load_checkpoint(disk: Disk, now_s: float, model: Model) -> Checkpoint:
    """An empty one if there is none, or it is damaged, too old, or from other settings."""
    try:
        data = disk.memo()
    except DiskError:
        data = b""
    body = data[:-4]
    if len(body) < _HEAD.size or _seal(body, model) != data[-4:] or body[0] != VERSION:
        return _EMPTY
    _, era, has_track, saved_s, t_s, x, y, vx, vy, noise_m, speed_sigma, *at, width_m = _HEAD.unpack_from(body)
    moved_m = (now_s - saved_s) * model.bound_m_per_s
    if not 0 <= moved_m <= TRACK_VALID_M:
        return _EMPTY
    saved = None
    if len(body) >= _HEAD.size + _CLOUD_BYTES and moved_m <= CLOUD_VALID_M:
        saved = Saved(np.frombuffer(body, "<c16", PARTICLES + 1, offset=_HEAD.size).astype(np.complex128), era)
    track = Track(t_s, complex(x, y), complex(vx, vy), noise_m, speed_sigma) if has_track else None
    place = Gaussian(complex(*at), (width_m + moved_m / BOUND_DEVIATIONS) ** 2, 0j) if width_m else None
    return Checkpoint(saved, track, body[_HEAD.size + _CLOUD_BYTES :], place, has_track > 1)


class KeptDispute:
    """Word of a dispute outlives a restart, since it may take many rounds to come again."""

    def __init__(self, disputes: Disputes, disk: Disk, model: Model) -> None:
        self._disputes, self._disk, self._period_s = disputes, disk, DISPUTE_ROUNDS * model.round_s
        self._stored: tuple[float, float] | None = None  # the offset, and the period in which it was stored

    def update(self, now_s: float) -> None:
        with contextlib.suppress(DiskError):  # the ledger reports a failing disk
            if self._stored is None:
                self._stored = 0.0, 0.0
                if claims := self._disk.slot(_DISPUTE_SLOT):
                    self._disputes.hear(claims)
                    self._stored = math.inf, 0.0
            offset_m = self._disputes.flooded_m
            if (state := (offset_m, now_s // self._period_s if offset_m else 0.0)) != self._stored:
                self._disk.commit(Changes(slots=[(_DISPUTE_SLOT, self._disputes.remember() if offset_m else b"")]))
                self._stored = state


class KeptMark:
    """What a receiver's mark has shown, or has yet to. The ice may have outrun the mark by the next life."""

    SLOT: Final = Slot("mark check", "<??")

    def __init__(self, check: MarkCheck, disk: Disk) -> None:
        self._check, self._disk, self._stored = check, disk, (False, False)
        if (rows := self.SLOT.read(disk)) is None:
            check.inherit(True, False)  # any proof is lost with it, unless a later life can read it
            self._stored = check.standing
        for is_awaited, is_faint in rows or []:
            check.inherit(is_awaited, is_faint)
            self._stored = is_awaited, is_faint
        if check.has_mark:
            self.update()

    def update(self) -> None:
        if (standing := self._check.standing) != self._stored and self.SLOT.store(self._disk, [standing]):
            self._stored = standing


class ReceiverAlarm:
    """The `gps` alarm, and the charge behind it. A restart does not mend a receiver."""

    def __init__(self, station: Station, disk: Disk, now_s: float, has_moved: bool) -> None:
        self._station, self._disk, self.raised = station, disk, False
        self._stored: Charge | None = None
        self._frozen_at: complex | None = None
        with contextlib.suppress(DiskError):
            self.raised, self._stored = bool(disk.slot(_ALARM_SLOT)), Charge.unpack(disk.slot(_CHARGE_SLOT))
            if len(place := disk.slot(_FROZEN_SLOT)) == _PLACE.size:
                self._frozen_at = complex(*_PLACE.unpack(place))
        self._inherited, self._is_stored = self.raised, True
        charge = None if has_moved and not self.raised else self._stored  # a move looks like a jump of the receiver
        if charge and charge.former and (has_moved or charge.former.t_s >= now_s):
            charge = charge._replace(former=None)
        if charge and has_moved:
            charge = charge._replace(jump=0j)
        station.inherit(charge, self._frozen_at)
        self._kept_mark = KeptMark(station.mark, disk)

    def update(self) -> bool:
        """Returns whether it is raised. One from an earlier life stands until this life has cleared the receiver."""
        self._kept_mark.update()
        self._inherited &= not self._station.cleared
        raised, charge, stored = self._inherited or self._station.alarm, self._station.charge, self._stored
        is_like = charge.is_like(stored) if charge and stored else charge is stored
        frozen_at = self._station.frozen_at
        if (raised, frozen_at) != (self.raised, self._frozen_at) or not is_like or not self._is_stored:
            self.raised, self._stored, self._frozen_at = raised, charge, frozen_at
            slots = [(_ALARM_SLOT, b"\x01" * raised), (_CHARGE_SLOT, charge.pack() if charge else b"")]
            slots.append((_FROZEN_SLOT, b"" if frozen_at is None else _PLACE.pack(frozen_at.real, frozen_at.imag)))
            self._is_stored = store(self._disk, *slots)
        return raised
