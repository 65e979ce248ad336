"""The field tools close ground that no stake can check."""

import numpy as np
import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.field.plan.joints import behind_weak_joints, in_necks
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def routed(run, end):
    return CliRunner().invoke(main, ["route", str(run), "--from", "s1", "--to", end]).exit_code == 0


@pytest.mark.parametrize("apart_m", [0, 36])
def test_no_route_enters_a_district_that_hangs_on_few_links(tmp_path, apart_m):
    """The last three columns stand apart, and have no receiver."""
    plot = Plot(7, 4, lambda z: 0 * z, among=lambda z: z.real < 20)
    plot.places += apart_m * (is_beyond := plot.places.real > 20)
    is_usable = judged(plot.scenario(tmp_path, 40), run := tmp_path / "run").scores.usable[-1]
    assert routed(run, "s6") and routed(run, plot.ids[is_beyond & is_usable][0]) == (not apart_m)


@pytest.mark.parametrize("power", [{}, {"power": {}}], ids=["mains", "batteries"])
def test_on_batteries_no_route_crosses_a_neck_of_three_links(tmp_path, power):
    """Each half has its own receivers."""
    plot = Plot(8, 3, lambda z: 0 * z, receivers=8)
    plot.places[12:] += 36
    plot.places[9:15] = [complex(x, y) for x in (-22.5, 58.5) for y in (-45, 0, 45)]
    assert judged(plot.scenario(tmp_path, 40, **power), run := tmp_path / "run").scores.usable[-1].all()
    assert routed(run, "s4") and routed(run, "s19") == (not power)


def test_every_joint_of_a_chain_of_districts_is_found():
    inner = [(a + first, b + first) for first in (0, 12, 24) for a in range(12) for b in range(a)]
    links = np.array([*inner, (10, 12), (11, 13), (22, 24), (23, 25)])
    assert np.flatnonzero(behind_weak_joints(links, np.arange(36) < 3)).tolist() == [*range(12, 36)]
    assert links[in_necks(links, 36)].tolist() == links[-4:].tolist()
