"""What a stake knows of its nearest GPS stakes: their tracks, how far they are by road, and their place in the mesh.

Each record carries the time at which the GPS stake itself made it, so replaying one makes nothing look fresh. Its
track holds at the time of the newest fix, however much later the record was made.
"""

import math
import struct
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from icestake.stake.core import particles
from icestake.stake.core.arrays import Points
from icestake.stake.core.particles import CLOUD_BYTES, SIGMA_OF_CODE, new_clouds, sigma_code
from icestake.stake.gnss.raim import FEW, SMALL_SURVEY_M, turn_share
from icestake.stake.gnss.receiver import SPEED_PRIOR, Track, coarseness
from icestake.stake.gnss.selection import in_line, least_useful
from icestake.stake.gnss.verdict import SOUND, VERDICT_OF_CODE, Verdict
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox

MAX_BEACONS = 6
STALE_ROUNDS = 50  # from this age on, a GPS stake counts as further away with every round
EXPIRED_ROUNDS = 2**14  # a track is forgotten long before its 16-bit stamp could come round as new
OVERDUE_SPEED = 0.45  # of the speed bound: the doubt about a receiver that has fallen silent while others are heard
RAISED = 1.5  # speed bounds. A track whose speed has a greater deviation on air gives a raised bound in its place
SUSPECTED = 1.25  # speed bounds. This deviation stands for a suspicion of the bound, since no true one is over 1
BREAK = 5.0  # standard deviations, beyond any move of the ice, at which a track does not continue the one before it
EXCLUDED_RADII = 4.0  # of the survey: a wrong fix says nothing, though two that were swapped would vote for a mirror
BARE, UNCHECKED_M = 3, 5.0  # so few fixes place a stake with none to spare: each has this doubt until it is checked
UNCHECKED_RAD = 0.03  # until then a fix that alone sets the turn has this doubt: baselines along a strip bend as far
LOOSEST_M2 = 25.0  # no patch holds a looser stake: it is an outpost, and its baselines carry that doubt
FAULTY_M2 = 4.0  # more than a sound track's noise: a fix that is this much vaguer still allows for a faulty radio
REDRAWN = 0.9  # a fix keeps its errors in the worlds until its variance rises, or falls to this share
SILENT_FIXES, SILENT_ROUNDS = 2, 20  # beside a move, a stamp may lag by so many fixes or rounds: one may have been lost
ENOUGH_COPIES = 3
SHOWN_ROUNDS = 2  # a beacon that is not held is on offer for a sending and its first repeat
SEVENTH_RANK = -8.0  # and goes ahead of range lists and patches, which fill the air after a wipe
PROMPT_ROUNDS = 10  # in a survey's common start, each stake has its first beacon by then
JUMP_M, AHEAD = 0.7, 4.0  # a tie point that has moved this far goes ahead of other records, by this much rank
# After a storm the air is full, and stakes refuse beacons until they have ranged. So for this long a beacon that is
# back goes ahead of all other records, and once more.
BACK_ROUNDS, BACK_RANK = 12, -8.0
BACK_M = 0.8  # unless the fastest ice could move so far in the gap, no link is overdue, and no beacon is refused
STALE_RANK = 6.0  # recalled records go behind all others
PROMPT_BEACONS = 2  # every stamp of this many is passed on. Of the others, only one that is news or ends a long gap:
NEWS_M, GAP_ROUNDS, GAP_M = 0.25, 25, 0.25  # the gap in rounds, or in metres of the fastest ice

# Columns of `Beacons.table`. PATH is infinite in a free row. TIED is how loosely the mesh holds the GPS stake,
# as a variance, or 0 until that is known.
X, Y, VX, VY, TIME, VARIANCE, SPEED_SIGMA, PATH, TIED, TAG = range(10)
# Rows of `Beacons.clouds[slot]`: the error of the fix, the GPS stake's cloud in the mesh, and draws for its baseline.
FIX_ERROR, TIE_POINT, BASELINE_DRAWS = range(3)

TAG_BYTES = 3
# Tag, stamp, age, x, y, vx, vy, whether the track is proven and has jumped, noise, speed sigma and verdict.
_TRACK = wire.Fields(24, 16, 8, 24, 24, 11, 11, 1, 1, 8, 8, 8)
_PROVEN, _JUMPED = 7, 8
_BEACON = struct.Struct(f"<{_TRACK.size}sH")  # and the path
BEACON_BYTES = _BEACON.size
TIE_POINT_BYTES = TAG_BYTES + 3 + CLOUD_BYTES
_REMEMBERED = b"\x0a"  # begins a checkpoint of beacons: the wire format that last changed their layout
_ROW = struct.Struct(f"{TIED}d")  # the columns that a track sets
_SPEED_UNITS, _STILL = 512, 1024 + 1024j  # to the speed bound, and the code of no velocity
_PATH_UNITS = 64  # to the radio's range
_AGE_STEPS = 16  # to a doubling of the rounds from a fix to the end of the stamp's round, plus one


def beacon_tag(address: int) -> bytes:
    return (address & 0xFFFFFF).to_bytes(TAG_BYTES, "little")


def _most(votes: list[bool]) -> bool:
    return 2 * sum(votes) > len(votes)


class Beacon:
    __slots__ = (
        "back_tick",
        "copies",
        "doubted_stamp",
        "fixed_s",
        "has_restarted",
        "last",
        "overdue",
        "passed",
        "passed_stamp",
        "path",
        "road_stamp",
        "slot",
        "stamp",
        "tag",
        "tie_point",
        "tie_point_copies",
        "tie_point_stamp",
        "told",
        "track",
        "variance",
        "verdict",
    )

    def __init__(self, tag: bytes, slot: int) -> None:
        self.tag, self.slot = tag, slot
        self.track = self.tie_point = b""
        self.stamp = self.tie_point_stamp = self.passed_stamp = -(2**40)
        self.doubted_stamp: int | None = None  # see `Beacons.doubt_silent`
        self.back_tick = -(2**40)  # when news of it last ended a long gap
        self.path = self.told = 0xFFFF
        self.road_stamp = -(2**40)  # the roads of earlier stamps may be from before a move
        self.has_restarted = False  # since its last tie point, which may then be of no use
        self.copies = self.tie_point_copies = 0
        self.variance = 0.0  # that its error in each world was drawn for
        self.fixed_s = -math.inf  # when its newest fix came, as `Beacons.fixed_s`
        self.last: Track | None = None  # `track`, unpacked
        self.passed: Track | None = None  # the last track that was passed on
        self.verdict, self.overdue = Verdict(checked=False), False

    @property
    def is_doubted(self) -> bool:
        return self.doubted_stamp == self.stamp

    @property
    def is_proven(self) -> bool:
        """See `mark_check`."""
        return bool(_TRACK.unpack(self.track)[_PROVEN])

    @property
    def has_jumped(self) -> bool:
        """And no witness has shown that the stake went with it."""
        return bool(_TRACK.unpack(self.track)[_JUMPED])

    def record(self) -> bytes:
        """The beacon as this stake sends it."""
        return _BEACON.pack(self.track, self.path)


class Beacons:
    def __init__(self, address: int, outbox: Outbox, model: Model) -> None:
        self.own_tag, self._outbox, self._model = beacon_tag(address), outbox, model
        self.held: dict[bytes, Beacon] = {}
        self.table = np.zeros((MAX_BEACONS, 10))
        self.table[:, PATH] = math.inf
        self.plain_m2 = np.zeros(MAX_BEACONS)  # the table's VARIANCE without the verdict's doubt
        self.track_m2 = math.inf  # the median variance of the tracks, without their receivers' bias
        self._common_m2 = 0.0  # see `_common_fault_m2`
        self.clouds = new_clouds(MAX_BEACONS, 3)
        self.news_s = -math.inf  # when a stamp last advanced ...
        self.fixed_s = -math.inf  # ... and when one last brought a new fix
        self.changed = self._is_adrift = False
        self.replaced: list[int] = []  # slots that now hold another GPS stake
        self._lined: tuple[bytes, bool] | None = None  # the furthest beacon, and whether the others are in a line
        self.remembered = b""  # from before a restart
        self.own_echo: Track | None = None  # this stake's newest track of an earlier life
        self.is_echo_proven = self.has_restarted = False
        self._first_own_stamp = math.inf  # of this life
        self.thorough = False  # few neighbours: nobody else can be counted on to pass things along
        self.speed_m_per_s = 0.0  # of the fastest GPS stake; noise overrates it, which is the safe side for a region
        self.sure_m_per_s = 0.0  # the same, less a standard deviation: noise should cost no traffic
        self.bound_m_per_s = model.bound_m_per_s  # or more, while the fixes of a GPS stake disprove that
        self._speeds, self._sure_speeds = [0.0] * MAX_BEACONS, [0.0] * MAX_BEACONS
        self._is_small = model.box_radius_m < SMALL_SURVEY_M
        self._bare = (BARE, FEW) if self._is_small else (BARE,)
        self._knows_of_more = False  # in a small survey, of more GPS stakes than it can hold
        self.first_s = self.grown_s = math.inf  # when it first heard of a GPS stake, and last of a new one
        self._shown_tick = math.inf  # when it passed on one of those
        self._path_unit_m = model.range_m / _PATH_UNITS
        self._now_s = 0.0
        self._tick = 0
        self._newest_fix_s = -math.inf
        self._newest_stamp = self._deaf_tick = self._swept_tick = -(2**40)
        self.hop_s = max(model.round_s, 3600.0 * 150 / max(model.sheet.radio.budget_bytes_per_hour, 1))
        self._ahead_rounds = 2 + math.ceil(2 * model.sheet.radio.clock_error_s / model.round_s)
        self.latest_round = self._ahead_rounds  # that a stamp can name
        self._news_m = NEWS_M * coarseness(model)
        self._gap_s = min(GAP_ROUNDS * model.round_s, GAP_M / model.bound_m_per_s)
        self._flood_rounds = (self._gap_s + 2 * model.sheet.gps.interval_s + 10 * self.hop_s) / model.round_s

    @property
    def nearest_m(self) -> float:
        """The road to the nearest GPS stake; infinite if none is known."""
        return float(self.table[:, PATH].min())

    @property
    def furthest_m(self) -> float:
        """The road to the furthest of the GPS stakes held; 0 if there is none."""
        return max((each.path for each in self.held.values()), default=0) * self._path_unit_m

    @property
    def span_m(self) -> float:
        """The road to the middle one of the GPS stakes held; infinite if there is none."""
        paths = sorted([each.path for each in self.held.values()])
        return paths[len(paths) // 2] * self._path_unit_m if paths else math.inf

    @property
    def tied(self) -> bool:
        """Whether this stake has a tie point out that goes with its track."""
        own = self.held.get(self.own_tag)
        return bool(own and own.tie_point)

    @property
    def disputed_m(self) -> float:
        """How far any place may be off, while live receivers say that they form two groups that disagree."""
        return max((each.verdict.doubt_m for each in self.live() if each.verdict.disputed), default=0.0)

    @property
    def is_late(self) -> bool:
        """Whether this life has missed the survey's common start."""
        return self.first_s > PROMPT_ROUNDS * self._model.round_s

    @property
    def may_be_more(self) -> bool:
        """Whether the survey may have GPS stakes besides these. In a large one, word of them may be far off yet.

        After a late start, beacons queue behind other records. The list must then rest for as long as it grew.
        """
        is_growing = self.is_late and self._now_s - self.grown_s < self.grown_s - self.first_s
        return not self._is_small or self._knows_of_more or is_growing

    @property
    def are_most_checked(self) -> bool:
        return _most([each.verdict.checked for each in self.live() if not each.verdict.excluded])

    @property
    def are_witnesses_proven(self) -> bool:
        return _most([each.is_proven for each in self.trusted()])

    @property
    def is_down_to_two(self) -> bool:
        """Whether one of three has left itself out, and none has restarted. Two could not find the hand again."""
        told = [VERDICT_OF_CODE[each.track[-1]] for each in self.held.values()]
        return len(told) == BARE and all(each.checked for each in told) and sum(each.excluded for each in told) == 1

    def nearest_news(self) -> tuple[int, float] | None:
        """The stamp of the nearest GPS stake that gives news, and the road to it in radio ranges."""
        since = self._newest_stamp - GAP_ROUNDS
        roads = [
            (each.path, each.stamp) for each in self.held.values() if each.stamp > since and not each.verdict.excluded
        ]
        return (min(roads)[1], min(roads)[0] / _PATH_UNITS) if roads else None

    def doubted_m2(self, weights: Points) -> float:
        """The variance that the verdicts' doubts give a place which has the fixes with these weights, by slot."""
        return sum(abs(weights.item(each.slot) * each.verdict.doubt_m) ** 2 for each in self.held.values())

    def raised_by(self, track: Track) -> float:
        """See `Speedometer.raised_m_per_s`."""
        return track.speed_sigma if track.speed_sigma > RAISED * self._model.bound_m_per_s else 0.0

    def _suspects_bound(self, track: Track) -> bool:
        return track.speed_sigma > 0.5 * (1.0 + SUSPECTED) * self._model.bound_m_per_s

    @property
    def is_bound_suspected(self) -> bool:
        """By most of the receivers that are believed, and three at least. See `Speedometer.second`."""
        votes = [self._suspects_bound(each.last) for each in self.live() if each.last and not each.verdict.excluded]
        return sum(votes) >= max(BARE, len(votes) // 2 + 1)

    def _review_bound(self) -> None:
        """A fix that drifts looks fast too. So one that is left out raises nothing, nor does a silent one alone."""
        believed = {each: each.last for each in self.held.values() if each.last and not each.verdict.excluded}
        raised = {each: bound for each, track in believed.items() if (bound := self.raised_by(track))}
        is_borne_out = len(raised) > 1 or not all(each.overdue for each in raised)
        self.bound_m_per_s = max(raised.values()) if is_borne_out else self._model.bound_m_per_s

    def live(self) -> list[Beacon]:
        """The GPS stakes that have not fallen silent while others are heard."""
        return [each for each in self.held.values() if not each.overdue]

    def witnesses(self) -> list[Beacon]:
        """The other GPS stakes, which a receiver can be checked against."""
        return [each for each in self.held.values() if each.tag != self.own_tag]

    def trusted(self) -> list[Beacon]:
        """Those of them that can convict it."""
        return [each for each in self.witnesses() if not each.verdict.excluded]

    def unproven(self) -> int:
        """How many of the anchors that are believed no mark has proven."""
        return sum(not (each.is_proven or each.verdict.excluded) for each in self.held.values())

    def has_unproven(self) -> bool:
        return self.unproven() > 0

    def steady(self) -> list[Beacon]:
        """Those of them that can acquit it of a jump."""
        return [each for each in self.trusted() if not each.has_jumped]

    def begin_round(self, now_s: float) -> None:
        self._now_s, self._tick = now_s, math.floor(now_s / self._model.round_s)
        self.latest_round = self._tick + self._ahead_rounds
        if self._tick > self._newest_stamp + GAP_ROUNDS:  # when no GPS stake is heard, the fault lies with none of them
            self._deaf_tick = self._tick - GAP_ROUNDS
        if self._tick > self._shown_tick + SHOWN_ROUNDS:
            self._shown_tick = math.inf
            self._outbox.withdraw(wire.BEACONS, None)
        if self._tick > self._swept_tick + EXPIRED_ROUNDS // 16:
            self._swept_tick = self._tick
            for beacon in [each for each in self.held.values() if each.stamp < self._tick - EXPIRED_ROUNDS]:
                self._drop(beacon)

    def _drop(self, beacon: Beacon) -> None:
        del self.held[beacon.tag]
        self.table[beacon.slot, PATH], self.changed = math.inf, True
        self._speeds[beacon.slot] = self._sure_speeds[beacon.slot] = 0.0
        self.replaced.append(beacon.slot)
        for kind in (wire.BEACONS, wire.BASELINES, wire.TIE_POINT):
            self._outbox.withdraw(kind, beacon.tag)

    def unwrap(self, stamp: int) -> int:
        """The round that a wrapped stamp names: at most a little in the future."""
        return self.latest_round - ((self.latest_round - stamp) & 0xFFFF)

    def hear(self, data: bytes, range_m: float) -> None:
        """Takes a section of beacons from a peer this far away."""
        hop, held = math.ceil(range_m / self._path_unit_m), self.held
        for track, path in _BEACON.iter_unpack(data[: len(data) - len(data) % BEACON_BYTES]):
            beacon, path = held.get(track[:TAG_BYTES]), path + hop
            if beacon is None or beacon.track != track:
                self._take(beacon, track, path)
                continue
            beacon.copies += 1
            if path < beacon.path:
                self._shorten(beacon, path)
            elif beacon.copies == ENOUGH_COPIES and not self._hush(wire.BEACONS, beacon, beacon.record()):
                beacon.copies -= 1

    def _hush(self, kind: int, beacon: Beacon, record: bytes) -> bool:
        """Leaves a record to the others who have sent it. A thorough stake refuses until it has sent it once itself."""
        if self.thorough:
            if not self._outbox.was_sent(kind, beacon.tag):
                return False
            self._outbox.post(kind, beacon.tag, record, 0, self.rank(beacon))  # no longer worth a frame
        self._outbox.suppress(kind, beacon.tag)
        return True

    def _take(self, beacon: Beacon | None, track: bytes, path: int) -> None:
        stamp, tag = self.unwrap(track[3] | track[4] << 8), track[:TAG_BYTES]
        if stamp < self._tick - EXPIRED_ROUNDS:
            return
        if tag == self.own_tag:
            echo = self._unpack(track, stamp)
            if stamp < self._first_own_stamp and (self.own_echo is None or self.own_echo.t_s < echo.t_s):
                self.own_echo, self.is_echo_proven = echo, bool(_TRACK.unpack(track)[_PROVEN])
        elif beacon is not None and stamp <= beacon.stamp:
            if path < beacon.path and stamp >= beacon.road_stamp:
                self._shorten(beacon, path)
        elif path < 0xFFFF and (beacon := beacon or self._make_room(tag, track, path, stamp)):
            self._store(beacon, track, stamp, path)

    def _distance(self, path: int, stamp: int) -> float:
        return path + max(self._tick - max(stamp, self._deaf_tick) - STALE_ROUNDS, 0) * _PATH_UNITS / 4

    def _to_give_up(self, track: bytes, path: int, stamp: int) -> Beacon | None:
        """The beacon that a new one should replace, if any. See `selection`."""
        distances = {each: self._distance(each.path, each.stamp) for each in self.held.values()}
        distance = self._distance(path, stamp) + _PATH_UNITS / 4
        held = sorted(distances, key=distances.__getitem__)
        if self._lined is None or self._lined[0] != held[-1].tag:
            self._lined = held[-1].tag, in_line([self._place(each) for each in held[:-1]])
        if not self._lined[1]:
            return held[-1] if distance < distances[held[-1]] else None
        at = sum(each <= distance for each in distances.values())
        places = [self._place(each) for each in held]
        victim = least_useful([*places[:at], self._unpack(track, stamp).position, *places[at:]])
        return None if victim == at else held[victim - (victim > at)]

    def _place(self, beacon: Beacon) -> complex:
        return complex(*self.table[beacon.slot, :VX])

    def _show_seventh(self, record: bytes) -> None:
        """Passes on one beacon that it has no room for, from which its neighbours too learn that there are more."""
        if self._is_small and not self._knows_of_more:
            self._knows_of_more, self._shown_tick = True, float(self._tick)
            self._outbox.post(wire.BEACONS, None, record, eager=1, rank=SEVENTH_RANK)

    def _make_room(self, tag: bytes, track: bytes, path: int, stamp: int) -> Beacon | None:
        if len(self.held) == MAX_BEACONS:
            victim = self._to_give_up(track, path, stamp)
            self._show_seventh(victim.record() if victim else _BEACON.pack(track, path))
            if victim is None:
                return None
            self._drop(victim)
        self._lined, self.first_s, self.grown_s = None, min(self.first_s, self._now_s), self._now_s
        slot = min(set(range(MAX_BEACONS)).difference(each.slot for each in self.held.values()))
        beacon = self.held[tag] = Beacon(tag, slot)
        number = int.from_bytes(tag, "little")
        self.table[slot, TIED], self.table[slot, TAG] = 0.0, number
        self.clouds[slot, BASELINE_DRAWS] = particles.draws(particles.BASELINE, number)
        self.replaced.append(slot)
        return beacon

    def _store(self, beacon: Beacon, data: bytes, stamp: int, path: int) -> None:
        model, slot, last, told = self._model, beacon.slot, beacon.last, beacon.verdict
        t_s, position, velocity, noise_m, speed_sigma = track = self._unpack(data, stamp)
        verdict, is_own = VERDICT_OF_CODE[data[-1]], not path
        if last and beacon.stamp >= beacon.road_stamp:
            stretched_m = 2 * model.bound_m_per_s * (stamp - beacon.stamp) * model.round_s
            path = min(path, beacon.path + round(stretched_m / self._path_unit_m))
        beacon.track, beacon.stamp, beacon.path, beacon.copies = data, stamp, path, 1
        if last:
            jump_m = abs(position - last.position) - self.bound_m_per_s * abs(t_s - last.t_s)
            if jump_m > 0 or verdict != SOUND:
                verdict = self._sequel(beacon, verdict, jump_m, noise_m)
        beacon.last, beacon.verdict, beacon.overdue, self.changed = track, verdict, False, True
        if self._suspects_bound(track) and not self.raised_by(track):
            speed_sigma = self.table.item(slot, SPEED_SIGMA) if last else SPEED_PRIOR * model.bound_m_per_s
        if self.raised_by(track) or self.bound_m_per_s > model.bound_m_per_s:
            self._review_bound()
            speed_sigma = min(speed_sigma, SPEED_PRIOR * model.bound_m_per_s)
        self.plain_m2[slot] = noise_m**2 + model.sheet.gps.bias_sigma_m**2
        noises_m = sorted([each.last.noise_m for each in self.held.values() if each.last])
        self.track_m2 = noises_m[len(noises_m) // 2] ** 2
        motion = position.real, position.imag, velocity.real, velocity.imag, t_s
        _ROW.pack_into(
            self.table.data,
            slot * self.table.strides[0],
            *motion,
            beacon.variance,
            speed_sigma,
            path * self._path_unit_m,
        )
        common_m2, self._common_m2 = self._common_m2, self._common_fault_m2(noises_m)
        for each in (beacon,) if last and common_m2 == self._common_m2 else self.held.values():
            self._add_doubt(each)
        speed_m_per_s = 0.0 if verdict.excluded else abs(velocity)
        self._speeds[slot], self._sure_speeds[slot] = speed_m_per_s, max(speed_m_per_s - speed_sigma, 0.0)
        self.speed_m_per_s, self.sure_m_per_s = max(self._speeds), max(self._sure_speeds)
        if not last or t_s > last.t_s:
            beacon.fixed_s = self._arrival_s(t_s, path)
        if not verdict.excluded:
            self._note_news(stamp, t_s, path)
        beacon.has_restarted |= not VERDICT_OF_CODE[data[-1]].checked
        revised = verdict is not told and self.revises(verdict, told)
        if revised or self._worth_passing(beacon, track):
            long_rounds = max(STALE_ROUNDS, BACK_M / (model.bound_m_per_s * model.round_s))
            if last and stamp > beacon.passed_stamp + long_rounds:
                beacon.back_tick = self._tick
            beacon.passed, beacon.passed_stamp = track, stamp
            self._post(beacon, eager=2 if not last or revised or self.thorough or is_own else 1)
            if revised:
                self._outbox.hurry(wire.BEACONS, beacon.tag)
        else:
            self._reword(beacon)

    def _arrival_s(self, made_s: float, path: int) -> float:
        """News dates from its arrival, but is no fresher than its hops allow."""
        return min(self._now_s, made_s + (4 + path / _PATH_UNITS) * self.hop_s)

    def _note_news(self, stamp: int, fixed_s: float, path: int) -> None:
        if fixed_s > self._newest_fix_s:
            self._newest_fix_s = fixed_s
            self.fixed_s = max(self.fixed_s, self._arrival_s(fixed_s, path))
        if stamp > self._newest_stamp:
            self._newest_stamp = stamp
            self.news_s = max(self.news_s, self._arrival_s(stamp * self._model.round_s, path))
            self._mark_overdue()

    @staticmethod
    def _common_fault_m2(noises_m: list[float]) -> float:
        """Where two GPS stakes allow for a fault in their radios, the rest may have it too, and not know."""
        second_m2 = noises_m[-2] ** 2 if len(noises_m) >= BARE else 0.0
        return second_m2 if second_m2 > LOOSEST_M2 + FAULTY_M2 else 0.0

    def _add_doubt(self, beacon: Beacon) -> None:
        """Gives a fix its variance and its error in each world."""
        checked, excluded, doubt_m, _ = beacon.verdict
        if excluded or beacon.is_doubted:
            doubt_m = EXCLUDED_RADII * self._model.box_radius_m
        if not checked and len(self.held) in self._bare:
            doubt_m = max(doubt_m, UNCHECKED_M)
        if not checked and len(self.held) >= BARE:
            place, others = (
                self._place(beacon),
                np.array([self._place(b) for b in self.held.values() if b is not beacon]),
            )
            doubt_m = max(doubt_m, UNCHECKED_RAD * turn_share(place, others) * abs(place - others.mean()))
        variance = self.table[beacon.slot, VARIANCE] = (
            max(self.plain_m2.item(beacon.slot), self._common_m2) + doubt_m**2
        )
        if not REDRAWN * beacon.variance < variance <= beacon.variance:
            beacon.variance = variance
            bias_m, number = self._model.sheet.gps.bias_sigma_m, int.from_bytes(beacon.tag, "little")
            noise_m = math.sqrt(max(variance - bias_m**2, 0.0))
            particles.fix_error(number, bias_m, noise_m, self.clouds[beacon.slot, FIX_ERROR])

    def revises(self, verdict: Verdict, told: Verdict) -> bool:
        """Whether a verdict is news that should not wait."""
        return verdict.checked > told.checked or verdict.worse_than(told) or told.worse_than(verdict)

    def _sequel(self, beacon: Beacon, verdict: Verdict, jump_m: float, noise_m: float) -> Verdict:
        """The verdict on a track that is about to replace the table's, whose tie point may no longer go with it.

        `jump_m` is how much further it lies than the ice can move. A restart makes a stake forget its verdict. Until
        it has a new one, the old one stands.
        """
        broken = jump_m > BREAK * math.sqrt(self.plain_m2[beacon.slot] + noise_m**2)
        if (broken or verdict.excluded) and beacon.tie_point_stamp < beacon.stamp:
            self.table[beacon.slot, TIED], beacon.tie_point = 0.0, b""
            self._outbox.withdraw(wire.TIE_POINT, beacon.tag)
            if verdict.excluded:  # nor any that is still on its way
                beacon.tie_point_stamp = beacon.stamp - 1
        if verdict.checked:
            return verdict
        doubt_m = max(verdict.doubt_m, beacon.verdict.doubt_m, broken * jump_m)
        return beacon.verdict._replace(doubt_m=doubt_m)

    def _is_overdue(self, stamp: int, path: int) -> bool:
        """Whether a receiver has been silent for longer than the flood can explain."""
        road_rounds = 2 * path / _PATH_UNITS * self.hop_s / self._model.round_s
        return stamp < self._newest_stamp - self._flood_rounds - road_rounds

    def _mark_overdue(self) -> None:
        """The ice may have done anything under such a receiver."""
        for beacon in self.held.values():
            if self._is_overdue(beacon.stamp, beacon.path):
                beacon.overdue, self.table[beacon.slot, SPEED_SIGMA] = True, OVERDUE_SPEED * self._model.bound_m_per_s

    def doubt_silent(self) -> None:
        """A group near by has been moved. A receiver without fixes may have gone with it, and so anchors nothing.

        That cannot wait until it is overdue. It is enough that a further one has a much newer stamp.
        The doubt is in no record, so that track is neither passed on nor stored: a new life would trust it.
        Any road may be from before the move, so the next stamp measures it anew.
        """
        model, newest = self._model, -math.inf
        silent_rounds = max(SILENT_FIXES * model.sheet.gps.interval_s / model.round_s, SILENT_ROUNDS)
        for beacon in sorted(self.held.values(), key=lambda each: -each.path):
            if (beacon.overdue or beacon.stamp < newest - silent_rounds) and not beacon.is_doubted:
                beacon.doubted_stamp, self.changed = beacon.stamp, True
                self._add_doubt(beacon)
                self._outbox.withdraw(wire.BEACONS, beacon.tag)
            newest, beacon.road_stamp = max(newest, beacon.stamp), beacon.stamp + 1

    def _worth_passing(self, beacon: Beacon, track: Track) -> bool:
        passed = beacon.passed
        if (beacon.stamp - beacon.passed_stamp) * self._model.round_s >= self._gap_s:
            return True
        if passed is None or (gap_s := track.t_s - passed.t_s) >= self._gap_s or track.noise_m > 1.5 * passed.noise_m:
            return True
        live, nearer = self._tick - GAP_ROUNDS, 0
        for each in self.held.values():
            nearer += each.path < beacon.path and each.stamp > live
        return nearer < PROMPT_BEACONS or abs(track.position - passed.position - passed.velocity * gap_s) > self._news_m

    def _shorten(self, beacon: Beacon, path: int) -> None:
        beacon.path = path
        self.table[beacon.slot, PATH] = path * self._path_unit_m
        if path < 0.9 * beacon.told:
            self._post(beacon, eager=1)
        else:
            self._reword(beacon)

    def _reword(self, beacon: Beacon) -> None:
        if not (self._is_adrift and beacon.tag == self.own_tag):
            self._outbox.reword(wire.BEACONS, beacon.tag, beacon.record())

    def _post(self, beacon: Beacon, eager: int) -> None:
        if not (beacon.is_doubted or (self._is_adrift and beacon.tag == self.own_tag)):
            beacon.told, rank = beacon.path, self.rank(beacon)
            if self._tick < beacon.back_tick + BACK_ROUNDS:
                eager, rank = eager + 1, rank + BACK_RANK
            self._outbox.post(wire.BEACONS, beacon.tag, beacon.record(), eager, rank)
            is_short = self.is_late or self.has_restarted  # of bytes, and its first may go out before it has a link
            if is_short and beacon.tag == self.own_tag:
                self._outbox.owe(wire.BEACONS, beacon.tag)

    def repeat_newest(self) -> None:
        """In the next frame, ahead of the rest."""
        newest = max(self.held.values(), key=lambda each: each.stamp, default=None)
        if newest and not (newest.is_doubted or (self._is_adrift and newest.tag == self.own_tag)):
            self._outbox.post(wire.BEACONS, newest.tag, newest.record(), 1, BACK_RANK)

    def set_adrift(self, is_adrift: bool) -> None:
        """A fix says nothing of the other stakes while no range ties it to them, so it is kept from them meanwhile."""
        is_back, self._is_adrift = self._is_adrift and not is_adrift, is_adrift
        if is_back and (own := self.held.get(self.own_tag)):
            self._post(own, eager=2)

    def rank(self, beacon: Beacon) -> float:
        """Nearer GPS stakes go first."""
        return beacon.path / (beacon.path + 10 * _PATH_UNITS)

    def _unpack(self, data: bytes, stamp: int) -> Track:
        model = self._model
        _, _, age, x, y, vx, vy, _, _, noise, speed_sigma, _ = _TRACK.unpack(data)
        return Track(
            self._dated_s(stamp, age),
            model.origin + model.position_unit_m * complex(x, y),
            (complex(vx, vy) - _STILL) * (model.bound_m_per_s / _SPEED_UNITS),
            SIGMA_OF_CODE[noise],
            SIGMA_OF_CODE[speed_sigma] * model.bound_m_per_s / 10,
        )

    def _dated_s(self, stamp: int, age: int) -> float:
        return (stamp + 2 - 2.0 ** (age / _AGE_STEPS)) * self._model.round_s

    def announce(
        self, track: Track, verdict: Verdict = SOUND, is_proven: bool = False, has_jumped: bool = False
    ) -> None:
        """Takes this stake's own track, as of its newest fix. On air that time is rounded to an earlier one."""
        model, stamp = self._model, self._tick
        self._first_own_stamp = min(self._first_own_stamp, stamp)
        age = min(math.ceil(_AGE_STEPS * math.log2(max(stamp + 2 - track.t_s / model.round_s, 1.0))), 255)
        position = track.position + track.velocity * (self._dated_s(stamp, age) - track.t_s)
        place = (position - model.origin) / model.position_unit_m
        speed = track.velocity * _SPEED_UNITS / model.bound_m_per_s + _STILL
        data = _TRACK.pack(
            *(int.from_bytes(self.own_tag, "little"), stamp & 0xFFFF, age, place.real, place.imag),
            *(speed.real, speed.imag, is_proven, has_jumped),
            *(sigma_code(track.noise_m), sigma_code(10 * track.speed_sigma / model.bound_m_per_s), verdict.code),
        )
        beacon = self.held.get(self.own_tag) or self._make_room(self.own_tag, data, -_PATH_UNITS, stamp)
        if beacon and stamp > beacon.stamp:
            self._store(beacon, data, stamp, 0)

    def hear_tie_points(self, data: bytes) -> None:
        for at in range(0, len(data) - TIE_POINT_BYTES + 1, TIE_POINT_BYTES):
            record = data[at : at + TIE_POINT_BYTES]
            beacon = self.held.get(record[:TAG_BYTES])
            if beacon is None or beacon.tag == self.own_tag:
                continue
            if record == beacon.tie_point:
                beacon.tie_point_copies += 1
                if beacon.tie_point_copies == ENOUGH_COPIES and not self._hush(wire.TIE_POINT, beacon, record):
                    beacon.tie_point_copies -= 1
            elif (stamp := self.unwrap(record[3] | record[4] << 8)) > beacon.tie_point_stamp:
                self._store_tie_point(beacon, record, stamp)

    def remember(self) -> bytes:
        """The tied beacons, for a checkpoint."""
        return _REMEMBERED + b"".join(
            each.record() + each.tie_point for each in self.held.values() if each.tie_point and not each.is_doubted
        )

    def recall(self) -> None:
        """Takes them back, once the stake is known to stand where it did. They are no news to others."""
        size = BEACON_BYTES + TIE_POINT_BYTES
        data = self.remembered[1:] if self.remembered[:1] == _REMEMBERED else b""
        for at in range(0, len(data) - size + 1, size):
            tag, known = data[at : at + TAG_BYTES], self.held.get(data[at : at + TAG_BYTES])
            if known is None:
                self.hear(data[at : at + BEACON_BYTES], 0.0)
            if (beacon := self.held.get(tag)) and not beacon.tie_point:
                self.hear_tie_points(data[at + BEACON_BYTES : at + size])
                if beacon.tie_point:
                    self._outbox.post(wire.TIE_POINT, tag, beacon.tie_point, 0, STALE_RANK)
                if known is None:
                    self._outbox.post(wire.BEACONS, tag, beacon.record(), 0, STALE_RANK)

    def announce_tie_point(self, cloud: bytes) -> None:
        """Takes how loosely the mesh holds this stake, and its cloud there."""
        beacon = self.held.get(self.own_tag)
        if beacon and self._tick > beacon.tie_point_stamp:
            self._store_tie_point(
                beacon, self.own_tag + (self._tick & 0xFFFF).to_bytes(2, "little") + cloud, self._tick
            )

    @contextmanager
    def without_own_tie_point(self) -> Iterator[None]:
        """Meanwhile the table shows a GPS stake only what the others say."""
        tied = self.table[:, TIED].copy()
        if own := self.held.get(self.own_tag):
            self.table[own.slot, TIED] = 0.0
        try:
            yield
        finally:
            self.table[:, TIED] = tied

    def _store_tie_point(self, beacon: Beacon, record: bytes, stamp: int) -> None:
        model = self._model
        beacon.tie_point, beacon.tie_point_stamp, beacon.tie_point_copies = record, stamp, 1
        cloud, before = self.clouds[beacon.slot, TIE_POINT], self.clouds.item(beacon.slot, TIE_POINT, 0)
        particles.unpack_cloud(
            np.frombuffer(bytearray(record[-CLOUD_BYTES:]), np.uint8), model.origin, model.position_unit_m, cloud
        )
        jumped = self.table.item(beacon.slot, TIED) > 0 and abs(cloud.item(0) - before) > JUMP_M
        self.table[beacon.slot, TIED] = SIGMA_OF_CODE[record[TAG_BYTES + 2]] ** 2
        is_ahead = jumped or (beacon.has_restarted and not beacon.path and self.is_late)  # or it waits behind refills
        rank = self.rank(beacon) - AHEAD * is_ahead
        self._outbox.post(wire.TIE_POINT, beacon.tag, record, 1 if beacon.path else 2, rank)
        if jumped or beacon.has_restarted:
            self._outbox.hurry(wire.TIE_POINT, beacon.tag)
        beacon.has_restarted = False

    def disc(self, now_s: float) -> tuple[complex, float] | None:
        """A disc that holds the stake, around the nearest GPS stake whose receiver has been checked."""
        vouched = [each for each in self.held.values() if each.verdict.checked and not each.verdict.excluded]
        return self.disc_around(min(vouched, key=lambda each: each.path), now_s) if vouched else None

    def disc_around(self, beacon: Beacon, now_s: float) -> tuple[complex, float]:
        """No road is shorter than the straight line, but for a wild reading on it."""
        row = self.table[beacon.slot].tolist()
        moved_m = 2 * self.bound_m_per_s * abs(now_s - row[TIME])
        road_m = 1.02 * row[PATH] + (self._model.range_m if row[PATH] else 0.0)
        return complex(row[X], row[Y]), road_m + 5 * math.sqrt(row[VARIANCE]) + moved_m + 3.0
