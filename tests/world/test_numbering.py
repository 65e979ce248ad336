import numpy as np
import pytest

from icestake.errors import UserError
from icestake.world.numbering import numbered
from icestake.world.tables import read_stakes, stakes_csv


def test_the_next_number_is_a_neighbours_whatever_the_order_of_the_rows():
    xy = np.random.default_rng(1).permutation(45.0 * np.indices((16, 16)).reshape(2, -1).T)
    numbers = numbered([f"S{row}" for row in range(len(xy))], xy, None)
    assert sorted(numbers) == list(range(len(xy)))
    assert np.hypot(*np.diff(xy[numbers.argsort()], axis=0).T).max() == 45.0


def test_rows_that_are_added_to_a_fleet_renumber_nobody(tmp_path):
    (path := tmp_path / "stakes.csv").write_text("id,x,y,gps\na,90,0,1\nb,0,0,0\nc,,,0\n")
    stakes = read_stakes(path)
    fixed = stakes_csv(stakes.with_fixed_numbers())
    path.write_bytes(fixed + b"d,-500,0,0,0,0,0,,0,\ne,45,0,0,0,0,0,,0,\n")
    assert read_stakes(path).numbers.tolist() == [*stakes.numbers, 3, 4]
    for number, why in (b"1", "another stake has this"), (b"3.5", "whole number"):
        path.write_bytes(fixed + b"d,-500,0,0,0,0,0,,0,%b\n" % number)
        with pytest.raises(UserError, match=why):
            read_stakes(path)
