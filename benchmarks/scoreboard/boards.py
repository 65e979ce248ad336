"""What the scoreboard runs: grounds on which open share is won, and hostile ones on which honesty is lost."""

import shutil
import tomllib
from pathlib import Path

import tomli_w

from benchmarks.grounds import GROUNDS

CASES = Path(__file__).resolve().parents[2] / "tests" / "cases"

BOARDS = {
    "open": (
        "frostmark-storm",
        "frostmark-district",
        "frostmark-field-small",
        "large-strain-net",
        "strain-nets",
        "thin-valleys",
        "random-receivers",
        "cross-profiles",
        "colliding-crowd",
        "six-neighbours",
        "one-end",
        "noisy-gps",
        "three-receivers",
        "four-corners",
    ),
    "hostile": (
        "storm-and-surge",
        "heavy-loss",
        "return-after-surge",
        "one-gps-left-fast",
        "stakes-moved",
        "thin-dent",
        "gps-offset-three-gps",
        "one-radio-long",
        "two-long-paths",
        "turning-ice",
        "folded-district",
        "kinked-strip",
        "band-of-long-radios",
        "cliff",
        "fast-shear",
        "strong-surge",
        "weak-joint",
        "unchecked-receiver",
        "narrow-mesh-wrong-side",
    ),
    "quick": ("demo", "three-receivers", "four-corners", "cliff", "kinked-strip", "weak-joint", "strong-surge"),
}


def is_ground(name: str) -> bool:
    return name in GROUNDS or (CASES / name / "scenario.toml").is_file()


def write_ground(name: str, seed: int, stakes: int, data: Path, folder: Path) -> Path:
    """A case of the tests keeps its layout. Seed 1 is the case as it stands, and later seeds redraw its noise."""
    if name in GROUNDS:
        return GROUNDS[name](seed, stakes, data).write(folder)
    path = shutil.copytree(CASES / name, folder) / "scenario.toml"
    document = tomllib.loads(path.read_text())
    path.write_text(tomli_w.dumps(document | {"seed": document.get("seed", 1) + seed - 1}))
    return path
