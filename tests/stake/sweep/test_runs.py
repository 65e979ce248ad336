import random
from functools import reduce
from operator import or_

import pytest

from icestake.stake.sweep import runs
from icestake.stake.sweep.timing import Sweep


@pytest.mark.parametrize("share", [0.002, 0.5, 0.95])
def test_a_set_comes_back_whole_from_pieces_that_each_fit(share):
    rng = random.Random(1)
    numbers = [each for each in range(70_000, 72_000) if rng.random() < share]
    for room in runs.LEAST_BYTES, 40, 255:
        pieces = runs.pieces(sum(1 << each for each in numbers), room)
        assert max(map(len, pieces)) <= room
        assert list(runs.members(reduce(or_, map(runs.unpack, pieces)))) == numbers


def test_any_bytes_give_a_bounded_set_or_are_refused():
    rng, refused = random.Random(2), 0
    for _ in range(2000):
        try:
            assert runs.unpack(rng.randbytes(rng.randrange(9))).bit_length() <= runs.MOST_NUMBERS
        except ValueError:
            refused += 1
    assert 0 < refused < 2000


def test_a_stake_speaks_at_least_a_step_before_one_that_is_a_step_nearer():
    sweep = Sweep(600.0, 20.0, slowing=4.0, slow_reach=2.0)
    number, turn_s = sweep.turn(40, 1000.0)
    assert 1000.0 <= turn_s < 1600.0
    assert all(sweep.turn_s(hops - 1, number) - sweep.turn_s(hops, number) >= 20.0 for hops in range(1, 41))
    assert sweep.turn_s(0, number) == number * 600.0
