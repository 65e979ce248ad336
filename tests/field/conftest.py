from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest

from benchmarks import staged
from icestake.stake.ports import DAY_S
from icestake.world.builtin import Survey
from icestake.world.tables import Stakes

ROUND_S = 21600.0
ROUNDS = 40
ORIGIN = np.array([425_000.0, 5_150_000.0])  # on the Aletsch Glacier, in UTM zone 32
ODD_IDS = ["=1+1", "</script><img src=x onerror=alert(1)>", "007", 'Pflöckli "7", 氷 & $data']


class Staged(NamedTuple):
    """Ten days on 20 by 14 stakes. One is lost, one has two lobes, and the last column stops publishing on day 5."""

    run: Path
    flow: staged.Flow
    ids: list[str]
    lost: int = 3 * 14 + 4
    mirrored: int = 4 * 14 + 10
    quiet: slice = slice(19 * 14, None)
    end_s: float = ROUNDS * ROUND_S


def stage(folder: Path, **settings: str) -> Staged:
    rng = np.random.default_rng(5)
    xy = ORIGIN + staged.grid(20, 14, rng, jitter=0.2)
    flow = staged.Flow(xy, speed_m_per_day=0.2, opening_m_per_day=0.1, length_m=300)
    count, zeros = len(xy), np.zeros(len(xy))
    ids = [*ODD_IDS, *(f"S{row}" for row in range(len(ODD_IDS), count))]
    about = Staged(folder / "run", flow, ids)
    velocity = flow(DAY_S) - xy
    stakes = Stakes(ids, *xy.T, zeros, np.arange(count) % 60 == 20, *velocity.T, zeros, [()] * count)
    published = []
    for number in range(ROUNDS):
        t_s = (number + 0.5) * ROUND_S
        own = staged.estimates(flow(t_s), rng, t_s, np.where(np.arange(count) == about.lost, 3000, 2))
        own = staged.mirrored(own, np.array([about.mirrored]), flow(t_s)[[about.mirrored]] + (0, 400))
        own = replace(own, epoch=own.epoch + 1000 + number)
        published.append(own.take(np.arange(count if number < ROUNDS / 2 else about.quiet.start)))
    survey = Survey(stakes, {"duration_s": about.end_s, "round_s": ROUND_S, **settings})
    staged.write_run(folder, survey, published, staged.readings(flow, np.arange(ROUNDS) * ROUND_S, rng))
    return about


@pytest.fixture(scope="session")
def glacier(tmp_path_factory: pytest.TempPathFactory) -> Staged:
    return stage(tmp_path_factory.mktemp("glacier"), crs="EPSG:32632")


@pytest.fixture(scope="session")
def without_crs(tmp_path_factory: pytest.TempPathFactory) -> Staged:
    return stage(tmp_path_factory.mktemp("local"))
