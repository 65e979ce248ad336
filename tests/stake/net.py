"""A few real stakes on a bench, where a test can read, change and withhold every frame."""

import math
import random
from collections import defaultdict
from collections.abc import Callable

from icestake.stake.model import model_of
from icestake.stake.ports import (
    DAY_S,
    DataSheet,
    Ellipse,
    Estimate,
    Fix,
    Frame,
    Mark,
    Output,
    Reading,
    StakeConfig,
    address,
)
from icestake.stake.radio import wire
from icestake.stake.stake import Stake
from icestake.storage.memory import MemoryDisk

BOX = (-1000.0, -1000.0, 2000.0, 2000.0)
ROUND_S = 60.0
SHEET = DataSheet()
MODEL = model_of(SHEET, BOX, ROUND_S)
SEED = wire.survey_seed(MODEL)
CORNERS = ("0,0", "0,3", "3,0", "3,3")


def grid(side: int = 4, spacing_m: float = 42.0) -> dict[str, complex]:
    """A rough square of stakes named "column,row"."""
    rng = random.Random(side)
    cells = [(column, row) for column in range(side) for row in range(side)]
    return {f"{c},{r}": spacing_m * complex(c + rng.uniform(-0.2, 0.2), r + rng.uniform(-0.2, 0.2)) for c, r in cells}


class Net:
    """Frames are never lost. Ranges and fixes are as noisy as the data sheet says, and no path is NLOS."""

    def __init__(self, places, gps=CORNERS, sheet=SHEET, without=(), m_per_day=0j, seed=0, replayed=False):
        self.places, self.gps, self.sheet, self.m_per_day = dict(places), set(gps), sheet, m_per_day
        self.without, self.rounds, self._seed, self._replayed = frozenset(without), 0, seed, replayed
        self.silenced: set[str] = set()
        self.only: dict[str, set[str]] = {}  # stakes that share a link with these and nobody else
        self.tamper: Callable[[str, list[Frame]], list[Frame]] = lambda name, frames: frames
        self.disks = {name: MemoryDisk(name) for name in places}
        self.stakes: dict[str, Stake] = {}
        self.outputs: dict[str, list[Output]] = defaultdict(list)
        self._inboxes: dict[str, list[Frame]] = {}
        self._names = {address(name): name for name in places}
        self._rng = random.Random(seed)
        self._offsets_s = {name: ROUND_S * i / len(places) for i, name in enumerate(sorted(places, key=address))}
        self.needs_marks = False
        self.marks = {name: self._mark(name) for name in self.gps & set(places)}
        for name in places:
            self.boot(name)

    def boot(self, name: str, wiped: bool = False) -> None:
        if wiped:
            self.disks[name] = MemoryDisk(name)
        told = name, 0.0, BOX, ROUND_S, self.sheet, self.without, self._replayed
        marking = {"mark": self.marks.get(name), "needs_mark": self.needs_marks}
        is_new = name not in self.stakes
        config = StakeConfig(*told, **marking, is_new=is_new, was_silent=is_new)
        self.stakes[name], self._inboxes[name] = Stake(config, self.disks[name], self.rounds * ROUND_S), []
        if not self.gps:  # nothing else could, and it would take no reading
            self.stakes[name].clock._prove()

    def run(self, rounds: int) -> "Net":
        for _ in range(rounds):
            for name, offset_s in self._offsets_s.items():
                self._wake(name, self.rounds * ROUND_S + offset_s)
            self.rounds += 1
        return self

    def estimate(self, name: str) -> Estimate:
        return self.outputs[name][-1].estimate

    def truth(self, name: str) -> complex:
        """Where the stake was when it last woke."""
        return self._place(name, (self.rounds - 1) * ROUND_S + self._offsets_s[name])

    def covered(self, name: str) -> bool:
        return any(holds(each, self.truth(name)) for each in self.estimate(name).region)

    def is_open(self, name: str) -> bool:
        return self.covered(name) and reach_m(self.estimate(name)) <= 5.0

    def linked(self, a: str, b: str) -> bool:
        allowed = b in self.only.get(a, (b,)) and a in self.only.get(b, (a,)) and not {a, b} & self.silenced
        return allowed and a != b and abs(self.places[a] - self.places[b]) <= self.sheet.radio.range_m

    def _mark(self, name: str) -> Mark:
        place = self.places[name] + _noise(random.Random(f"{self._seed} {name} mark"), self.sheet.gps.mark_sigma_m)
        return Mark(0.0, place.real, place.imag)

    def _place(self, name: str, t_s: float) -> complex:
        return self.places[name] + self.m_per_day * t_s / DAY_S

    def _wake(self, name: str, now_s: float) -> None:
        stake, frames, fixes = self.stakes[name], self.tamper(name, self._inboxes[name]), []
        self._inboxes[name] = []
        if name in self.silenced:
            frames = []
        elif name in self.gps and self.rounds % round(self.sheet.gps.interval_s / ROUND_S) == 0:
            fix = self._place(name, now_s) + _noise(self._rng, self.sheet.gps.sigma_m)
            fix += _noise(random.Random(f"{self._seed} {name}"), self.sheet.gps.bias_sigma_m)
            fixes = [Fix(now_s, fix.real, fix.imag, now_s)]
        output = stake.speak(
            [self._range_m(name, self._names.get(peer)) for peer in stake.listen(now_s, frames, fixes)]
        )
        assert_well_formed(output, self.sheet)
        self.outputs[name].append(output)
        for other, inbox in self._inboxes.items():
            if output.payloads and self.linked(name, other):
                inbox += [Frame(now_s, payload) for payload in output.payloads]

    def _range_m(self, a: str, b: str | None) -> float | None:
        if b is None or not self.linked(a, b):
            return None
        bias_m = random.Random(f"{self._seed} {sorted((a, b))}").gauss(0, self.sheet.ranging.link_bias_sigma_m)
        return abs(self.places[a] - self.places[b]) + bias_m + self._rng.gauss(0, self.sheet.ranging.sigma_m)


def shared(disk, peer: int) -> set[Reading]:
    """The readings in a disk's log for one peer."""
    return {entry.reading for entry in disk.log(peer)}


def _noise(rng: random.Random, sigma_m: float) -> complex:
    return complex(rng.gauss(0, sigma_m), rng.gauss(0, sigma_m))


def assert_well_formed(output: Output, sheet: DataSheet) -> None:
    estimate, radio = output.estimate, sheet.radio
    assert 1 <= len(estimate.region) <= 8, estimate
    assert all(
        map(math.isfinite, (*estimate[:7], estimate.slack_m, *(value for each in estimate.region for value in each)))
    ), estimate
    assert all(each.a > 0 and each.b > 0 for each in estimate.region) and estimate.age_s >= 0, estimate
    assert all(len(payload) + radio.frame_overhead_bytes <= radio.max_frame_bytes for payload in output.payloads)


def holds(ellipse: Ellipse, point: complex) -> bool:
    local = (point - complex(ellipse.x, ellipse.y)) * complex(math.cos(ellipse.theta), -math.sin(ellipse.theta))
    return math.hypot(local.real / ellipse.a, local.imag / ellipse.b) <= 1.0


def reach_m(estimate: Estimate) -> float:
    return max(math.hypot(each.x - estimate.x, each.y - estimate.y) + max(each.a, each.b) for each in estimate.region)


def opened(frames: list[Frame]) -> list[wire.Message]:
    return wire.Deframer(0, SEED, ROUND_S).messages(frames)


def sealed(message: wire.Message, body: bytes) -> Frame:
    """A frame with a valid checksum. Its serial follows the time, so that no receiver takes it for a duplicate."""
    framer = wire.Framer(message.sender, message.boot, message.altitude, SEED, 4096, 0)
    framer.has_gps, framer.tick = message.has_gps, message.tick
    for _ in range(int(message.t_s / ROUND_S) % 8):
        framer.frames(b"")
    return Frame(message.t_s, framer.frames(body)[0])


def rewritten(frames: list[Frame], change: Callable[[int, bytes], bytes | None]) -> list[Frame]:
    """The frames with each section's body put through `change(kind, body)`. None leaves a section out."""
    out = []
    for message in opened(frames):
        changed = [(kind, change(kind, body)) for kind, body in wire.sections(message.body)]
        out.append(sealed(message, b"".join(wire.section(kind, body) for kind, body in changed if body is not None)))
    return out
