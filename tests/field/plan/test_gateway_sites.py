import numpy as np
from scipy.spatial import cKDTree

from icestake.field.plan.gateways import gateway_warnings, place_gateways


def test_each_part_gets_central_gateways_by_its_size_and_one_without_is_named():
    xy = 50.0 * np.array([(x, y) for x in (*range(10), *range(20, 25)) for y in range(5)])
    links = cKDTree(xy).query_pairs(90, output_type="ndarray")
    chosen = place_gateways(xy, links, 3)
    assert np.allclose(sorted(xy[chosen].tolist()), [(100, 100), (350, 100), (1100, 100)], atol=50)
    assert gateway_warnings(len(xy), links, chosen) == []
    assert "join 25 stakes" in gateway_warnings(len(xy), links, place_gateways(xy, links, 1))[0]
