"""Small hand-made scenarios, and a loop that drives emulators the way an engine does."""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np
import tomli_w

from icestake.stake.ports import Fix, Frame
from icestake.world.emulator import Emulator
from icestake.world.placement import place
from icestake.world.scenario import Scenario, load_scenario
from icestake.world.schedule import SLOTS
from icestake.world.transmissions import Transmissions

PERFECT = {
    "radio": {"loss": 0, "edge_loss": 0, "jitter_s": 0, "duplicate": 0, "outage_share": 0, "clock_error_s": 0},
    "ranging": dict.fromkeys(
        ("sigma_m", "link_bias_sigma_m", "offset_sigma_m", "scale_sigma", "glitch_share", "nlos_share"), 0
    ),
    "gps": {"sigma_m": 0, "bias_sigma_m": 0},
    "terrain": {"altimeter_sigma_m": 0, "max_speed_m_per_day": 1e6},
}
DEFAULTS = {}


def write(folder: Path, stakes: list[dict], base: dict = PERFECT, **keys) -> Path:
    """Stakes are named s0, s1, ... and the hardware is `base` but for the keys given."""
    blank = dict.fromkeys(("x", "y", "z", "gps", "vx_m_per_day", "vy_m_per_day", "planted_s"), 0) | {"group": ""}
    rows = [{"id": f"s{n}"} | blank | stake for n, stake in enumerate(stakes)]
    lines = [",".join(rows[0]), *(",".join(map(str, row.values())) for row in rows)]
    folder.mkdir(exist_ok=True)
    (folder / "stakes.csv").write_text("\n".join(lines))
    tables = {name: table | keys.get(name, {}) for name, table in base.items()}
    (folder / "survey.toml").write_text(tomli_w.dumps({"stakes": "stakes.csv"} | keys | tables))
    return folder / "survey.toml"


def make(folder: Path, stakes: list[dict], base: dict = PERFECT, **keys) -> Scenario:
    return load_scenario(write(folder, stakes, base, **keys))


def pairs(count: int, distance_m: float) -> list[dict]:
    """Isolated pairs: the partner of row r is r ^ 1."""
    return [{"x": n // 2 * 1000.0, "y": n % 2 * distance_m} for n in range(2 * count)]


def field(count: int, seed: int = 0) -> list[dict]:
    """A square of stakes about 45 m apart, on ice that shears fast enough for links to change."""
    xy = np.random.default_rng(seed).uniform(0, 45 * count**0.5, (count, 2)).tolist()
    return [{"x": x, "y": y, "vx_m_per_day": 20 * y, "gps": int(n % 10 == 0)} for n, (x, y) in enumerate(xy)]


def fault(kind: str, start_s: float, duration_s: float, *rows: int, **keys) -> dict:
    select = {"ids": [f"s{row}" for row in rows]} if rows else {"all": True}
    return {"kind": kind, "start_s": start_s, "duration_s": duration_s, "select": select} | keys


def every_fault() -> list[dict]:
    kinds = [("silence", {}), ("partition", {}), ("pause", {}), ("gps_outage", {}), ("loss", {"loss": 0.8})]
    kinds += [("surge", {"factor": 3})] + [("crash", {"disk": disk}) for disk in ("keep", "empty", "old")]
    some = {"select": {"all": True, "share": 0.2}}
    return [fault(kind, 100 + 50 * n, 170, **keys) | some for n, (kind, keys) in enumerate(kinds)]


class Wake(NamedTuple):
    t_s: float
    row: int
    now_s: float
    frames: list[Frame]
    fixes: list[Fix]
    ranges_m: list[float | None]


def stamped(row: int, t_s: float) -> list[bytes]:
    return [f"{row} {t_s!r}".encode().ljust(38)]  # 0.2 s on the air


def origin(frame: Frame) -> tuple[int, float]:
    row, t_s = frame.payload.split()
    return int(row), float(t_s)


def drive(
    scenario: Scenario,
    say: Callable[[int, float], list[bytes]] = stamped,
    ask: Callable[[int], list[int]] = lambda row: [],
    shares: int = 1,
    sprints: bool = False,
) -> list[Wake]:
    """Every wake of the run, in order of time. `ask` gives the rows that a stake ranges."""
    owners, wakes = place(scenario, shares), []
    emulators = [Emulator(scenario, owners, share, sprints) for share in range(shares)]
    for step in range(scenario.rounds * SLOTS):
        mail = [[] for _ in emulators]
        for share, emulator in enumerate(emulators):
            woken = emulator.wake(step)
            rows, times_s = woken.rows.tolist(), woken.t_s.tolist()
            ranges_m = emulator.measure(woken.rows, woken.t_s, [scenario.addresses[ask(row)].tolist() for row in rows])
            _, sent = emulator.send(woken.rows, woken.t_s, list(map(say, rows, times_s)))
            for peer, part in {share: sent, **emulator.route(sent)}.items():
                mail[peer].append(part.to_bytes())
            wakes += map(Wake, times_s, rows, woken.now_s.tolist(), woken.frames, woken.fixes, ranges_m)
        for emulator, blobs in zip(emulators, mail, strict=True):
            emulator.hear(Transmissions.from_bytes(blobs))
    return sorted(wakes)


def partner(row: int) -> list[int]:
    return [row ^ 1]
