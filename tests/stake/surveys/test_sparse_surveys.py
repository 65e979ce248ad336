"""Layouts on which many stakes were once wrong together, most of them with six neighbours a stake."""

import numpy as np
import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.bp.mode import NOW
from icestake.stake.core import particles
from icestake.stake.radio import wire
from icestake.world.builtin import Layout, survey
from icestake.world.builtin.scenarios import FAST_BOUND
from icestake.world.scenario import load_scenario
from tests.stake.net import Net, grid, holds, reach_m, rewritten

MIDDLE = "2,2"


@pytest.mark.parametrize(
    ("seed", "rounds"),
    [
        pytest.param(68, 16, id="one of the first two baselines comes through a fold"),
        pytest.param(51, 75, id="a nlos path to a GPS stake bends the first mesh"),
    ],
)
def test_a_bad_start_leaves_the_regions_honest(tmp_path, seed, rounds):
    run_sim(load_scenario(survey(Layout(600, 6, seed, neighbours=6), rounds).write(tmp_path)), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert report.holds, report.text()


def test_a_stake_with_a_gps_stakes_tag_misleads_nobody_at_the_start(tmp_path):
    """On this layout the two are 133 m apart, and the first baselines to the one used to point at the other."""
    layout = Layout(2000, 20, 64, gps_pattern="random")
    run_sim(load_scenario(survey(layout, 7, terrain=FAST_BOUND).write(tmp_path)), tmp_path / "run", 1)
    assert not check_runs(tmp_path / "run", central=False).scores.misleading.any()


def thin_sheet(seed=0) -> Net:
    net = Net(grid(6, spacing_m=60.0), gps=("0,0", "0,5", "5,0", "5,5"), seed=seed).run(60)
    assert net.stakes[MIDDLE].anchors.frame.thin and net.is_open(MIDDLE)
    return net


def show_images(net: Net, offsets: list[complex], sigma_m: float) -> None:
    """From now on the middle stake's baselines give it images this far from the truth, and leave its hand open."""

    def resect(baselines, point, error, now_s, out):
        for cloud, offset in zip(out, (offsets[0], offsets[-1]) * 2, strict=True):
            cloud[:] = sigma_m * particles.draws(particles.OWN, 1)
            cloud[0] = net.places[MIDDLE] + offset
        return 0.0, 4

    anchors = net.stakes[MIDDLE].anchors
    anchors._resect, anchors._firm_until = resect, 0  # real baselines that changed so would be news


@pytest.mark.parametrize("wrong_m", [9.0, 20.0])
def test_an_image_that_goes_wrong_widens_its_stake_and_leaves_a_thin_mesh_alone(wrong_m):
    net = thin_sheet()
    before = net.stakes[MIDDLE].belief.modes[0].rows[NOW][0]
    show_images(net, [wrong_m], sigma_m=1.5)
    net.run(30)
    assert abs(net.stakes[MIDDLE].belief.modes[0].rows[NOW][0] - before) < 0.7
    assert net.covered(MIDDLE) and not net.is_open(MIDDLE)


def test_an_image_that_goes_wrong_starts_no_tug_of_war_in_a_full_mesh():
    net = Net(grid(6), gps=("0,0", "0,5", "5,0", "5,5")).run(60)
    assert not net.stakes[MIDDLE].anchors.frame.thin
    show_images(net, [4.0], sigma_m=0.5)
    estimates = [output.estimate for output in net.run(40).outputs[MIDDLE][-31:]]
    points = np.array([complex(each.x, each.y) for each in estimates])
    assert np.abs(np.diff(points)).mean() < 0.02 * reach_m(estimates[-1])
    assert abs(points[-1] - net.places[MIDDLE]) < 1.0


def no_hand(kind: int, body: bytes) -> bytes | None:
    return None if kind == wire.HAND else body


@pytest.mark.parametrize("seed", range(4))
def test_two_vague_images_do_not_keep_a_stake_out_of_a_thin_mesh(seed):
    net = thin_sheet(seed)
    net.boot(MIDDLE, wiped=True)
    show_images(net, [8.0, -8.0], sigma_m=8.0)
    net.tamper = lambda name, frames: rewritten(frames, no_hand) if name == MIDDLE else frames
    assert len(net.run(20).estimate(MIDDLE).region) == 2
    net.tamper = lambda name, frames: frames
    net.run(40)
    assert len(net.estimate(MIDDLE).region) == 1 and net.is_open(MIDDLE)


def test_an_image_that_the_peers_overrule_stays_in_the_region():
    """They may be wrong together, as inside a group that was moved."""
    net = thin_sheet()
    show_images(net, [60.0], sigma_m=1.5)
    assert net.run(5).covered(MIDDLE)
    assert any(holds(each, net.places[MIDDLE] + 60.0) for each in net.estimate(MIDDLE).region)
