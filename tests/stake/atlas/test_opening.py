from types import SimpleNamespace

import numpy as np
import pytest

from icestake.stake.atlas.cracks import FEWEST_CHANGED, CrackWatch
from icestake.stake.atlas.opening import beyond_the_bank, crack, one_sided
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, DataSheet, Reading
from icestake.stake.radio.neighbours import Neighbours

SIGMA, LEAST = 0.01, 0.02
FLOWS = {  # velocity at a place, both complex; places are in cells, of which the radio's range has four
    "rest": lambda at: 0 * at,
    "stretching": lambda at: 0.2 * at.real,
    "shear": lambda at: 0.3 * at.imag,
    "a slip along a line": lambda at: 0.4j * (at.real > 1),
    "a crack that closes": lambda at: -0.4 * (at.real > 1),
    "one neighbour that slides away": lambda at: 0.4 * at * (np.arange(len(at)) == 0),
}


def raised(flow, seed):
    rng = np.random.default_rng(seed)
    lattice = 2 * (np.add.outer(np.arange(-3, 4), 1j * np.arange(-3, 4)).ravel())
    places = lattice[lattice != 0] + rng.uniform(-0.7, 0.7, (48, 2)) @ (1, 1j)
    places = places[np.abs(places) < 4]
    rates = (flow(places) * np.conj(places) / np.abs(places)).real + rng.normal(0, SIGMA, len(places))
    turned = places * np.exp(1j * rng.uniform(0, 7))
    return places[crack(turned, rates, np.full(len(places), SIGMA), LEAST)]


@pytest.mark.parametrize("name", FLOWS)
def test_sound_ice_seldom_raises_it(name):
    assert sum(len(raised(FLOWS[name], seed)) > 0 for seed in range(200)) <= 4


def test_a_crack_in_shearing_ice_names_the_stakes_across_it():
    named = [raised(lambda at: 0.4 * (at.real > 1) + 0.03 * at.imag, seed) for seed in range(100)]
    assert sum(len(each) >= 2 for each in named) >= 80 and np.concatenate(named).real.min() > 1


def test_a_link_that_is_far_less_sure_than_the_rest_does_not_break_the_fit():
    places = 3 * np.exp(2j * np.pi * np.arange(9) / 9)
    for turn in np.exp(1j * np.linspace(0, 0.7, 20)):
        assert not crack(places * turn, np.zeros(9), np.append(np.full(8, SIGMA), 1e3), LEAST).any()


@pytest.mark.parametrize(
    ("name", "named"), [("one link across", [0]), ("shear", []), ("stretching", []), ("a slip along a line", [])]
)
def test_beside_a_known_crack_one_of_six_links_shows_where_it_goes_on(name, named):
    places = 2.7 * np.exp(2j * np.pi * (np.arange(6) + 0.1) / 6)
    flow = (FLOWS | {"one link across": lambda at: 0.4 * (at.real > 2)})[name]
    rates = (flow(places) * np.conj(places) / np.abs(places)).real
    assert np.flatnonzero(one_sided(rates, np.full(6, SIGMA), LEAST)).tolist() == named


def agreed(flow, seed):
    """Whether the stake at 0 raises it, alone or with the far end of a link."""
    rng = np.random.default_rng(seed)
    lattice = 2 * (np.add.outer(np.arange(-4, 5), 1j * np.arange(-4, 5)).ravel())
    places = np.append(0, lattice[lattice != 0] + rng.uniform(-0.7, 0.7, (80, 2)) @ (1, 1j))

    def suspected(stake):
        peers = np.flatnonzero((np.abs(places - places[stake]) < 4) & (places != places[stake]))
        offsets, moving = places[peers] - places[stake], flow(places)[peers] - flow(places)[stake]
        rates = (moving * np.conj(offsets) / np.abs(offsets)).real + rng.normal(0, SIGMA, len(peers))
        stretched, changed = beyond_the_bank(offsets, rates, np.full(len(peers), SIGMA), LEAST)
        return dict.fromkeys(peers[stretched].tolist(), changed)

    both = (own + theirs[0] for peer, own in suspected(0).items() if 0 in (theirs := suspected(peer)))
    return len(raised(flow, seed)) > 0 or any(changed >= FEWEST_CHANGED for changed in both)


SLIP = pytest.mark.xfail(strict=True, reason="a sharp slip with no opening passes for a crack that mostly slips")


@pytest.mark.parametrize("name", [pytest.param(name, marks=[SLIP] * ("slip" in name)) for name in FLOWS])
def test_sound_ice_seldom_raises_the_whole_detector(name):
    assert sum(agreed(FLOWS[name], seed) for seed in range(200)) <= 4


def test_a_crack_that_slips_far_faster_than_it_opens_is_seen():
    assert sum(agreed(lambda at: (0.2 + 0.8j) * (at.real > 1), seed) for seed in range(100)) >= 80


@pytest.mark.parametrize(
    "flow",
    [
        *(FLOWS[name] for name in ("rest", "stretching", "shear", "a crack that closes")),
        lambda at: 0.3j * np.maximum(at.real - 1, 0),
        lambda at: 0.4 * (np.abs(at - 2) < 1),
    ],
    ids=["rest", "stretching", "shear", "closing", "the edge of a shear margin", "one neighbour that slides"],
)
def test_the_two_ends_of_a_link_seldom_agree_on_sound_ice(flow):
    assert sum(agreed(flow, seed) and not len(raised(flow, seed)) for seed in range(100)) <= 4


def test_one_noisy_mean_on_calm_ice_is_no_crack_to_either_end_of_its_link():
    """The means are a still link's, from a calm survey. The last is 0.26 m long, which passes for a new rate."""
    means = [(3760, 38.95, 1, 0), (11700, 39.0, 2, 3700), (26100, 38.74, 2, 3700), (47400, 38.79, 4, 10800)]
    means += [(83400, 38.83, 6, 18000), (150900, 39.07, 11, 40000), (205800, 38.82, 4, 10800)]
    means += [(232967, 38.8, 13, 18000), (299400, 38.74, 12, 39600), (387300, 39.0, 11, 40000)]

    def suspected(ranges_m):
        model = model_of(DataSheet(), (0.0, 0.0, 1e3, 1e3), 60.0)
        neighbours, disk = Neighbours(99, 0, model), SimpleNamespace(slot=lambda name: b"")
        offsets = {peer: 2.5 * np.exp(1j * peer) for peer in range(6)}
        watch = CrackWatch(neighbours, None, None, disk, model)
        for (t_s, _, count, half_s), range_m in zip(means, ranges_m, strict=True):
            readings = [
                Reading(99, peer, t_s, 50.0 if peer else range_m, "", count, half_s, half_s) for peer in offsets
            ]
            watch.take(readings, t_s)
            found = watch._breaking(offsets, LEAST / DAY_S, False)
        return list(found), watch._histories[0].least_m

    found, closed_m = suspected([each[1] for each in means])
    assert not found and closed_m > 38.5
    assert suspected([39 + 0.22 * each[0] / DAY_S for each in means])[0] == [0]
