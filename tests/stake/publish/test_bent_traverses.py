"""A traverse whose links bend it one way, so that all its stakes share one error."""

import numpy as np

from tests.stake.net import Net, grid


def bent_traverse(gps, bend_m):
    """Its links err as if its middle stood so far aside. None of those errors is as large as the data sheet's."""
    places = {name: place for name, place in grid(16).items() if int(name.split(",")[1]) < 3}
    net, middle = Net(places, gps), np.mean(list(places.values()))
    radius_m, straight = middle.real**2 / (2 * bend_m), net._range_m
    arms = {name: place - middle for name, place in places.items()}
    bent = {name: (radius_m + z.imag) * np.exp(-1j * z.real / radius_m) for name, z in arms.items()}
    errors_m = {
        (a, b): abs(bent[a] - bent[b]) - abs(arms[a] - arms[b]) for a in places for b in places if net.linked(a, b)
    }
    assert max(map(abs, errors_m.values())) < net.sheet.ranging.link_bias_sigma_m
    net._range_m = lambda a, b: (m := straight(a, b)) and m + errors_m[a, b]
    return net


def test_regions_hold_on_a_traverse_whose_links_all_happen_to_bend_it_one_way():
    net = bent_traverse(("0,0", "0,2", "1,1", "14,1", "15,0", "15,2"), 4.5).run(40)
    assert np.mean([net.covered(name) for name in net.places]) >= 0.9
