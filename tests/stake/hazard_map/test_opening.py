import numpy as np
import pytest

from icestake.stake.integrity.gaps.opening import beyond_the_bank, crack, one_sided
from icestake.stake.integrity.gaps.suspicions import FEWEST_CHANGED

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
    assert np.flatnonzero(one_sided(3 * np.exp(1j * np.arange(6)), rates, np.full(6, SIGMA), LEAST)).tolist() == named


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


SLIP = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a sharp slip with no opening passes for a crack that mostly slips"
)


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
