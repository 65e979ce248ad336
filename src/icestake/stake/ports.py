"""Everything that crosses a stake's boundary. All times here are by the stake's own clock.

At each wake an engine calls `listen`, carries out the ranging that it asks for, and calls `speak`. The exchanges go on
the air at once, and then the frames, back to back. A stake wakes once a round, unless it gives a `Sleep`.
"""

import hashlib
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import repeat
from typing import Literal, NamedTuple, Protocol, Self

DAY_S = 86400.0
ADDRESS_BYTES = 6
LEAST_GROWTH = 0.1  # of the speed bound: a region without evidence grows so fast, whatever its slack
USABLE_REACH_M = 5.0  # for maps and checks. No rule that shapes an estimate may know it
BEACON_FRAME_BYTES = 40  # a round must pay for one (journal/planning/inputs-that-nothing-checked.md)
LONGEST_SLEEP_S = 3600.0  # or a round, if that is longer
NOTICE_ROUNDS = 1 / 8  # what an engine may need to act on a `Sleep`
MOST_WINDOWS, MOST_PATTERNS, PATTERN_BYTES = 8, 8, 16  # what a radio can hold


def address(stake_id: str) -> int:
    """A stake's radio address: a hash of its id."""
    return int.from_bytes(hashlib.blake2b(stake_id.encode(), digest_size=ADDRESS_BYTES).digest(), "little")


def ranging_address(stake_address: int, survey: str) -> int:
    """What a stake's radio answers ranging for. A stake of another survey may have the same id.

    `survey` is as in `StakeConfig`. Without a name, the address is the stake's own.
    """
    return stake_address ^ address(survey) if survey.partition("|")[0] else stake_address


@dataclass(frozen=True)
class RadioSheet:
    range_m: float = 90.0
    bandwidth_bps: float = 2000.0
    max_frame_bytes: int = 255
    frame_overhead_bytes: int = 12
    budget_bytes_per_hour: int = 9000
    loss: float = 0.1
    edge_loss: float = 0.3
    delay_s: float = 0.2
    jitter_s: float = 2.0
    duplicate: float = 0.01
    outage_share: float = 0.03
    outage_mean_s: float = 7200.0
    clock_error_s: float = 2.0
    clock_drift_ppm: float = 0.0
    collisions: bool = False
    one_way_share: float = 0.0  # of links, which carry frames in one direction only and cannot be ranged


@dataclass(frozen=True)
class RangingSheet:
    exchange_bytes: int = 16
    sigma_m: float = 0.2
    link_bias_sigma_m: float = 0.4
    offset_sigma_m: float = 0.05
    scale_sigma: float = 0.0005
    glitch_share: float = 0.001
    nlos_share: float = 0.05
    nlos_mean_m: float = 3.0
    answer_bytes: int = 0  # the part of `exchange_bytes` that the far end sends, and pays for
    range_m: float | None = None  # None: as far as frames carry

    @property
    def question_bytes(self) -> int:
        """What the asker pays for an exchange."""
        return self.exchange_bytes - self.answer_bytes


@dataclass(frozen=True)
class GpsSheet:
    sigma_m: float = 0.5
    bias_sigma_m: float = 0.3
    interval_s: float = 600.0
    wander_sigma_m: float = 0.0  # per axis: each receiver's own slow error ...
    shared_sigma_m: float = 0.0  # ... and one that all receivers share
    correlation_s: float = 10800.0  # both are first-order Gauss-Markov, with this time constant
    mark_sigma_m: float = field(default=0.3, repr=False)  # per axis, of a `Mark`. No checkpoint's seal depends on it


@dataclass(frozen=True)
class TerrainSheet:
    altimeter_sigma_m: float = 1.0
    max_speed_m_per_day: float = 3.0
    map_scale: float = 1.0  # metres of x and y for a metre on the ground, which is what radios measure
    altimeter: Literal["fixed", "live"] = "live"  # whether a stake has its altitude as planted, or at each wake
    max_slope_deg: float = 0.0  # of the ice that stakes may ride onto


@dataclass(frozen=True)
class PowerSheet:
    battery_wh: float = 80.0
    awake_mw: float = 400.0  # the computer, for the next three
    wake_s: float = 1.0
    boot_s: float = 30.0
    sync_s: float = 0.05
    suspended_mw: float = 15.0  # the computer otherwise, with a sleeping radio
    listen_mw: float = 16.0
    send_mw: float = 400.0
    answer_mw: float = 210.0  # while the radio is ready to answer ranging
    gps_mw: float = 25.0  # for `fix_s` before each fix
    fix_s: float = 30.0


@dataclass(frozen=True)
class DataSheet:
    """What stakes are told about their hardware and the ice."""

    radio: RadioSheet = field(default_factory=RadioSheet)
    ranging: RangingSheet = field(default_factory=RangingSheet)
    gps: GpsSheet = field(default_factory=GpsSheet)
    terrain: TerrainSheet = field(default_factory=TerrainSheet)
    power: PowerSheet | None = None  # None: it has mains, and its radio is always on

    @property
    def link_range_m(self) -> float:
        """How far stakes can both hear and range each other."""
        return min(self.radio.range_m, self.ranging.range_m or self.radio.range_m)


class Mark(NamedTuple):
    """Where the crew's own receiver found a GPS stake. It checks the stake's receiver, and places nothing."""

    t_s: float  # the survey's time
    x: float
    y: float


class MarkFinding(NamedTuple):
    has_fix: bool
    is_proven: bool  # the receiver's track began on a mark
    miss: complex  # the least error of its fixes, east and north, while the mark refutes them
    is_awaited: bool = False  # its fixes are not used until a mark has proven it
    doubt_m: float = 0.0  # they are used with this doubt, since they missed the mark faintly


@dataclass(frozen=True)
class StakeConfig:
    """All that a stake is told."""

    id: str
    altitude_m: float
    box: tuple[float, float, float, float]  # x0, y0, x1, y1 of the survey, grown and rounded outward
    round_s: float
    sheet: DataSheet
    without: frozenset[str] = frozenset()  # defences that a benchmark has switched off
    replayed: bool = False  # ranging returns field readings from a file, each of which is kept as it is
    survey: str = ""  # its name, start and CRS, which keep it apart from others on the same channel
    is_gateway: bool = False  # it has an uplink to the office
    head_start: bool = True  # its budget may run ahead after its planting, so a later life may have to repay that
    was_silent: bool = False  # told at one boot alone: it has sent nothing for an hour, which earns the head start
    is_new: bool = False  # likewise, the word of planting: no earlier life has ranged from its place
    saw_start: bool = False  # likewise: by its own clock, it was on and waiting when the survey began
    # It believes only receipts that the office has sealed with this. Empty: nobody can forge any, as in a run.
    receipt_key: bytes | None = b""  # None: anybody can, so no receipt makes it let go of a reading
    mark: Mark | None = None
    number: int | None = None  # names it in sets of stakes, and no estimate may use it. None: the office is not told
    needs_mark: bool = False  # its fleet uses no receiver that a mark has never proven


class Fix(NamedTuple):
    t_s: float
    x: float
    y: float
    sky_s: float | None = None  # the survey's time by the receiver itself, if that gives the date


class Gauges(NamedTuple):
    """What a stake reads from its own devices as it wakes."""

    altitude_m: float | None  # None without a live altimeter
    answered: int  # a running count of the exchanges that its radio has answered
    charge: float | None = None  # the share that is left of its battery's, if it has one


class Logged(float):
    """A field log's row: its range, the time that it states, and how long that is before the wake that asked for it."""

    t_s: float
    age_s: float

    def __new__(cls, range_m: float, t_s: float = 0.0, age_s: float = 0.0) -> Self:
        logged = super().__new__(cls, range_m)
        logged.t_s, logged.age_s = float(t_s), float(age_s)
        return logged

    def reading(self, one: int, other: int) -> "Reading":
        """It depends on no clock, nor on which end was handed the row. So a row can only ever be one reading."""
        return Reading(min(one, other), max(one, other), float(round(self.t_s)), float(self))


class Frame(NamedTuple):
    t_s: float  # when it arrived
    payload: bytes  # without the radio's own overhead


def frames_of(arrivals_s: Iterable[float], payloads: Iterable[bytes]) -> list[Frame]:
    """A named tuple's own constructor would cost a Python call each."""
    return list(map(tuple.__new__, repeat(Frame), zip(arrivals_s, payloads, strict=True)))


class Reading(NamedTuple):
    """A range that `a` measured to `b`, or was handed. Both are radio addresses. For a field log's, see `Logged`."""

    a: int
    b: int
    t_s: float
    range_m: float
    key: str = ""  # set if it was submitted from outside
    count: int = 1  # type: ignore[assignment]  # of the ranging results whose mean it is; above 1, a normal point
    lead_s: float = 0.0  # from the first of them to `t_s`
    lag_s: float = 0.0  # from `t_s` to the last

    @property
    def first_s(self) -> float:
        return self.t_s - self.lead_s

    @property
    def last_s(self) -> float:
        return self.t_s + self.lag_s


class Ellipse(NamedTuple):
    x: float
    y: float
    a: float
    b: float
    theta: float


class Estimate(NamedTuple):
    epoch: int
    age_s: float
    x: float
    y: float
    vx: float
    vy: float
    growth_m_per_s: float
    region: tuple[Ellipse, ...]
    slack_m: float = 0.0  # growth that the region holds already
    cause: str = ""  # what does most to size the region. Reports to the office do not say

    def grown_m(self, dt_s: float, bound_m_per_s: float) -> float:
        """What each semi-axis gains in `dt_s`."""
        least_m_per_s = min(self.growth_m_per_s, LEAST_GROWTH * bound_m_per_s)
        return max(self.growth_m_per_s * dt_s - self.slack_m, least_m_per_s * dt_s)

    def carried(self, dt_s: float, bound_m_per_s: float, more_m: float = 0.0) -> "Estimate":
        """As it stands `dt_s` later. `more_m` is added to each semi-axis, and taken from the slack as well."""
        epoch, age_s, x, y, vx, vy, growth, lobes, slack_m, cause = self
        dx, dy, grown_m = vx * dt_s, vy * dt_s, self.grown_m(dt_s, bound_m_per_s)
        slack_m, grown_m = max(slack_m - (growth * dt_s - grown_m) - more_m, 0.0), grown_m + more_m
        region = tuple([Ellipse(u + dx, v + dy, a + grown_m, b + grown_m, theta) for u, v, a, b, theta in lobes])
        return Estimate(epoch, age_s + dt_s, x + dx, y + dy, vx, vy, growth, region, slack_m, cause)

    def as_row(self) -> dict[str, object]:
        """The columns of estimates/, as plain values."""
        numbers = {name: float(value) for name, value in self._asdict().items() if name not in ("region", "cause")}
        region = [dict(zip(Ellipse._fields, map(float, lobe), strict=True)) for lobe in self.region]
        return {**numbers, "epoch": int(self.epoch), "region": region, "cause": self.cause}


def reach_m(estimate: Estimate) -> float:
    return max(math.hypot(lobe.x - estimate.x, lobe.y - estimate.y) + max(lobe.a, lobe.b) for lobe in estimate.region)


class Explanation(NamedTuple):
    """Why a region has its size. docs/algorithm.md says how the terms combine."""

    basis: str  # "mesh", "own fix", "rough place", "several places" or "no place"
    error_budget_m: dict[str, float]


class Alarm(NamedTuple):
    about: int  # a radio address, which may be the stake's own
    kind: str  # gps, ranging, moved, clock, lost, cut, opening, speed, spares, unproven or disk
    raised: bool  # or cleared


class Window(NamedTuple):
    """A time in which a part of the radio is on, by the timer. Windows may overlap."""

    start_s: float
    length_s: float
    period_s: float = math.inf  # it opens again so much after each start


class Pattern(NamedTuple):
    """Fits a frame whose bytes from `offset` on, under `mask`, are `value`. It ends within `PATTERN_BYTES`."""

    offset: int
    mask: bytes
    value: bytes

    def fits(self, payload: bytes) -> bool:
        """A short frame counts as filled up with zeros."""
        there = int.from_bytes(payload[self.offset : self.offset + len(self.mask)], "little")
        return there & int.from_bytes(self.mask, "little") == int.from_bytes(self.value, "little")


class Sleep(NamedTuple):
    """What a stake asks of its hardware until its next wake. Times are by the timer that `listen` is given.

    The radio holds frames, and the receiver fixes, until then. Nothing is sent but at a wake.
    A frame that fits `wake_on`, a submission, a collection or a receipt brings the wake forward, to the first of
    `rouse_s`, `rouse_s + round_s` and so on that is `NOTICE_ROUNDS` later. A wake may come late, as after a pause.
    A frame that fits `tick_on` brings it forward likewise, to the first of `tick_s`, `tick_s + period_s` and so on.
    Windows count only if the data sheet has `power`. From a boot to the first wake the radio is on.
    """

    wake_s: float  # kept exactly, if it is from `NOTICE_ROUNDS` to `LONGEST_SLEEP_S` away
    listen: tuple[Window, ...] | None = None  # must cover a frame's air time. None: always. They hold from this wake on
    answer: tuple[Window, ...] | None = None  # likewise for an exchange, from `NOTICE_ROUNDS` after this wake
    wake_on: tuple[Pattern, ...] = ()
    rouse_s: float | None = None  # None: as soon as the notice allows
    tick_on: tuple[Pattern, ...] = ()
    tick_s: float | None = None  # likewise
    period_s: float = 1.0


class Output(NamedTuple):
    payloads: list[bytes]  # frames to broadcast, in order
    estimate: Estimate
    acks: list[Reading]  # now synced at both ends
    notes: list[str]  # lines for the operator's log
    alarms: Sequence[Alarm] = ()  # raised or cleared in this wake
    used: Sequence[Reading] = ()  # own readings that the estimate began to use in this wake, ahead of their answer
    fill: float | None = None  # uncollected history as a share of its limit, if that has changed; inf if no room
    lone: Sequence[Reading] = ()  # acknowledged readings whose other end has just been found out of reach
    answers: int = 0  # how many exchanges the radio may answer until the next wake, where answers have a cost
    parcels: Sequence[bytes] = ()  # that have reached this gateway, for the office
    sleep: Sleep | None = None  # None: the engine picks an instant in the next round, and the radio is always on
    relay_on: tuple[Pattern, ...] = ()  # until the next wake, frames that fit one of these go to `relay` as well


class StakeLike(Protocol):
    """A stake as an engine sees it. A restart is a new object on whatever disk is left."""

    @property
    def now_s(self) -> float:
        """The survey's time at the last wake, which may not be that of the stake's clock."""

    @property
    def wipes_s(self) -> tuple[float, ...]:
        """When it booted with a disk that was empty, or may have been old, while its links may lack their past."""

    def read_gauges(self, gauges: Gauges) -> None:
        """Comes just before `listen`, if the altimeter is live, answers to ranging have a cost, or it has a battery."""

    def listen(self, now_s: float, frames: Sequence[Frame], fixes: Sequence[Fix], timer_s: float) -> list[int]:
        """Takes what arrived since the last wake, oldest first. Returns the addresses to range now.

        `timer_s` is the time since the boot, by a timer that never steps.
        """

    def speak(self, ranges_m: Sequence[float | None]) -> Output:
        """Takes one result for each address asked for, None where the exchange failed, and ends the wake."""

    def submit(self, now_s: float, key: str, peer: int, range_m: float) -> bool:
        """Takes a reading from outside, between wakes. True once it is acknowledged; safe to repeat.

        Raises `UserError` if the reading cannot be taken, such as a known key with another value. That is a
        `LaterError` or a `CollectFirstError` if it is only for now.
        """

    def explain(self) -> Explanation:
        """Of the newest estimate."""

    def uncollected(self) -> tuple[list[Reading], bytes]:
        """The readings that a crew has yet to take, and a mark that stands for them. May raise `DiskError`."""

    def take_receipts(self, codes: Sequence[bytes]) -> None:
        """Takes the office's receipts for parcels that it has synced, at a gateway, between wakes."""

    def collected(self, mark: bytes) -> bool:
        """Takes word that the readings of this life's `mark` are safe elsewhere. True once that is synced."""


class Relaying(Protocol):
    """A stake that gives `relay_on`."""

    def relay(self, now_s: float, frames: Sequence[Frame], timer_s: float) -> list[bytes]:
        """Takes the frames that fit `relay_on`, between wakes, `NOTICE_ROUNDS` after the first. Returns frames to send.

        It draws on the battery as a wake does. It is left out if a wake comes about as soon.
        """
