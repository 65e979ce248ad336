"""Layouts and radios on which ranges fit a wrong map nearly as well as the right one."""

from pathlib import Path

import numpy as np
import pytest

from icestake.world.scenario import load_scenario
from tests.stake.surveys.test_stake_in_the_sim import judged
from tests.world.support import DEFAULTS, fault, make

CASES = Path(__file__).parents[2] / "cases"


def lattice(seed: int, columns: int, rows: int, spacing_m: float) -> tuple[np.ndarray, np.ndarray]:
    """The cells, and the places."""
    cells = (np.arange(columns)[:, None] + 1j * np.arange(rows)).ravel()
    return cells, spacing_m * (cells + np.random.default_rng(seed).uniform(-0.25, 0.25, (len(cells), 2)) @ (1, 1j))


def run(folder, places, gps, rounds, heights_m=0.0, **keys):
    folder.mkdir(exist_ok=True)
    columns = enumerate(zip(places, np.broadcast_to(heights_m, len(places)), strict=True))
    stakes = [{"x": place.real, "y": place.imag, "z": z, "gps": int(row in gps)} for row, (place, z) in columns]
    return judged(make(folder, stakes, DEFAULTS, duration_s=60 * rounds, **keys), folder / "run").scores


def coverage(*survey, **keys) -> np.ndarray:
    """In each round."""
    return run(*survey, **keys).covered.mean(axis=1)


def two_rows(folder, seed: int) -> np.ndarray:
    cells, places = lattice(seed, 6, 2, 7.0)
    return coverage(folder / str(seed), places.real + 4.2j * cells.imag, (0, 1, 10), 25, seed=seed)


@pytest.mark.parametrize("seed", range(80))
def test_two_rows_a_few_metres_apart_do_not_settle_on_their_mirror_image(tmp_path, seed):
    assert two_rows(tmp_path, seed)[10:].mean() >= 0.9


@pytest.mark.parametrize("seed", range(6))
def test_a_corner_that_is_moved_nearly_out_of_earshot_gives_up_its_old_place(tmp_path, seed):
    """Most links across its rim fall silent."""
    cells, places = lattice(seed, 7, 7, 45.0)
    move = fault("move", 1800, 0, *np.flatnonzero(abs(cells - 6 - 6j) < 3.3), by_m=[38, 30])
    assert not run(tmp_path, places, (0, 6, 16, 42), 75, seed=seed, fault=[move]).misleading[60:].any()


@pytest.mark.parametrize(
    "case", ["folded-district", "thin-dent", "cliff", "weak-joint", "beyond-the-anchors", "distant-twins"]
)
def test_a_district_that_hangs_on_little_stays_in_its_regions(tmp_path, case):
    report = judged(load_scenario(CASES / case / "scenario.toml"), tmp_path)
    assert report.to_json()["promises"]["honest"]["holds"], report.text()


@pytest.mark.parametrize("extra_m", [1, 2, -2])
def test_a_district_of_radios_that_read_long_or_short_from_the_start_stays_covered(tmp_path, extra_m):
    cells, places = lattice(1, 10, 7, 45.0)
    batch = fault("range_error", 0, 2400, *np.flatnonzero(cells.real >= 5), extra_m=extra_m)
    assert coverage(tmp_path, places, (0, 6, 31, 63, 69), 40, fault=[batch]).min() >= 0.9
