import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from icestake.stake.hazard_map import drawing, roll
from icestake.stake.hazard_map.vicinity import VOUCHES, Vicinity, standing
from icestake.stake.radio.neighbours import Neighbours
from tests.stake.net import MODEL

TAGS = st.integers(0, 2**24 - 1)
DISCS = st.dictionaries(TAGS, st.tuples(st.complex_numbers(max_magnitude=5), st.floats(0, 4)), max_size=20)


@given(TAGS, DISCS, st.lists(TAGS, max_size=roll.MOST_UNPLACED))
def test_a_roll_holds_each_stake_that_it_names_and_only_those_who_lack_one_find_a_stranger(sender, discs, unplaced):
    body = roll.pack(sender, named := roll.nearest_by_sector(discs), unplaced)
    heard = roll.unpack(body)
    assert len(body) == roll.size(body[0]) and list(heard.unplaced) == unplaced
    for (apart, radius), (centre, width) in zip(named.values(), roll.strangers([(sender, 0j, heard)], {}), strict=True):
        assert abs(centre - apart) + radius <= width + 1e-9
    assert not list(roll.strangers([(sender, 0j, heard)], discs))


def test_every_stake_is_named_by_its_nearest_neighbour_even_beside_a_crowd():
    rng = np.random.default_rng(1)
    places = np.append(rng.normal(0, 0.5, (60, 2)), rng.uniform(-4, 4, (30, 2)), axis=0) @ (1, 1j)
    for tag, place in enumerate(places):
        nearest = np.argsort(abs(places - place))[1]
        discs = {other: (at - places[nearest], 0.3) for other, at in enumerate(places) if other != nearest}
        assert tag in roll.nearest_by_sector(discs)


def test_a_stake_spans_no_ground_until_its_roll_has_been_heard():
    vicinity, own = Vicinity(Neighbours(1, 0, MODEL), MODEL), 100 + 100j

    def clear_cells(now_s, body):
        for tag in range(2, 8):
            vicinity.hear(now_s, standing(tag, VOUCHES, own + 2 * np.exp(1j * tag)))
            vicinity.hear_roll(now_s, tag, body)
        return drawing.draw(vicinity.around(now_s, 0.0, own, 0.0), 100.0, 100.0, 0.3, 0.3, np.full((5, 5), 60.0)).sum()

    assert not clear_cells(600.0, b"") and clear_cells(660.0, roll.pack(0, {}, []))
    assert clear_cells(720.0, b"") and not clear_cells(6000.0, b"")
