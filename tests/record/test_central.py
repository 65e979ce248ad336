from dataclasses import replace

import numpy as np
import pytest
from scipy.sparse import csc_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from icestake.record.central import CHI2_95, central_bound, solve
from icestake.record.inverse import diagonal_blocks, factorise
from icestake.record.mirrors import mirror_ambiguous
from icestake.record.network import read_network
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario


def scenario(folder, layout, **settings):
    return load_scenario(survey(layout, 10, **settings).write(folder))


def test_the_blocks_are_those_of_the_dense_inverse():
    rng = np.random.default_rng(4)
    jacobian = np.kron(rng.random((150, 60)) < 0.04, [1, 1]) * rng.normal(size=(150, 120))
    information = jacobian.T @ jacobian + 0.01 * np.eye(120)
    dense = np.linalg.inv(information).reshape(60, 2, 60, 2)[np.arange(60), :, np.arange(60)]
    assert diagonal_blocks(factorise(csc_array(information))) == pytest.approx(dense, abs=1e-8)


def test_its_regions_cover_about_95_percent_despite_blocked_and_wild_readings(tmp_path):
    inside = []
    for seed in range(12):
        central = central_bound(scenario(tmp_path, Layout(300, 12, seed), ranging={"glitch_share": 0.01}))
        miss = central.xy - central.network.xy
        inside.append(np.einsum("ni,nij,nj->n", miss, np.linalg.inv(central.covariance), miss) <= CHI2_95)
        assert central.medians_m()[0] < 1
    assert 0.9 < np.mean(inside) < 0.98


@pytest.mark.parametrize(("t_s", "settled"), [(0, False), (120, True)])
def test_a_ridge_and_a_spur_are_ambiguous_until_gps_is_planted_off_their_axis(tmp_path, t_s, settled):
    world = scenario(tmp_path, Layout(400, 9, ridge=62, spur=60, late_gps_s=60))
    central = central_bound(world, t_s)
    apart = (world.stakes.in_group("ridge") | world.stakes.in_group("spur")) & ~world.stakes.gps
    apart = apart[central.network.rows]
    assert not central.ambiguous[~apart].any()
    assert central.ambiguous[apart].mean() == pytest.approx(0 if settled else 1, abs=0.05)


@pytest.mark.parametrize("seed", range(5))
def test_finds_exactly_the_stakes_that_two_others_cut_off_from_gps(seed):
    xy = np.random.default_rng(seed).uniform(0, 1, (40, 2))
    links, gps = KDTree(xy).query_pairs(0.26, output_type="ndarray"), np.arange(5)
    expected = np.zeros(40, bool)
    for cut in np.column_stack(np.triu_indices(40)):
        kept = links[~np.isin(links, cut).any(axis=1)]
        _, part = connected_components(csc_array((np.ones(len(kept)), kept.T), (40, 40)), directed=False)
        expected |= ~np.isin(part, part[gps]) & ~np.isin(np.arange(40), cut)
    assert mirror_ambiguous(xy, links, gps, 1e-9).tolist() == expected.tolist()


def test_a_floppy_graph_gets_finite_answers(tmp_path):
    central = central_bound(scenario(tmp_path, Layout(400, neighbours=4)))
    assert np.isfinite(central.reach_m).all()
    assert central.reach_m.max() > 100


def test_without_links_or_gps_there_is_no_bound(tmp_path):
    network = read_network(scenario(tmp_path, Layout(50)))
    nothing = {name: getattr(network, name)[:0] for name in ("links", "range_m", "sigma_m", "gps", "fixes")}
    assert solve(replace(network, **nothing)).medians_m() is None
