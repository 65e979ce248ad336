"""Two ends of a link that suspect it at different times, or cannot hear each other."""

import pytest
import shapely

from icestake.stake.hazard_map.vicinity import VOUCHES, standing
from icestake.stake.integrity.gaps.cracks import CrackWatch
from icestake.stake.integrity.gaps.records import TAG, gap, suspicion
from icestake.stake.integrity.gaps.suspicions import Suspicions
from icestake.stake.ports import address
from tests.stake.hazard_map.bench import Bench, place
from tests.stake.hazard_map.test_both_ends import FAR_END, HERE, OWN

WORD, KEPT_S = standing(FAR_END, VOUCHES, HERE), 3840.0


def told(*bodies):
    suspicions = Suspicions(lambda now_s: now_s + KEPT_S)
    for body in bodies:
        suspicions.hear(0.0, WORD + body)
    return suspicions


def test_a_far_ends_word_serves_once_until_it_expires():
    expiry_s, suspicions = KEPT_S, told(suspicion(OWN, 2))
    assert not suspicions.confirm(expiry_s, OWN, FAR_END, 1)
    assert suspicions.confirm(expiry_s - 1, OWN, FAR_END, 1)
    assert not suspicions.confirm(expiry_s - 1, OWN, FAR_END, 1)


def test_a_far_end_that_was_replanted_takes_its_word_back():
    assert not told(suspicion(OWN, 2), gap(OWN, 0)).confirm(0.0, OWN, FAR_END, 1)


def test_a_neighbour_bars_a_link_whose_ends_agree_and_raise_no_alarm(tmp_path, monkeypatch):
    """They are the stakes at (2, 1) and (2, 2)."""
    near, far = (address(each) & TAG for each in ("s9", "s10"))
    said = {near: suspicion(far, 2), far: suspicion(near, 1)}
    monkeypatch.setattr(CrackWatch, "gaps", lambda self, _: said.get(self._tag, b""))
    monkeypatch.setattr(CrackWatch, "has_gaps", property(lambda self: self._tag in said))
    bench = Bench(tmp_path, 7, 4, 70, {"team": ((0, 1), 0)})
    assert bench.shown("team", 69, "hazards").covers(shapely.LineString([place(2, 1), place(2, 2)]))
    assert bench.on("team", 69)


@pytest.mark.parametrize("is_open", [True, False])
def test_a_stake_bars_the_triangle_that_it_makes_with_an_open_link(tmp_path, monkeypatch, is_open):
    """The link joins the stakes at (2, 1) and (2, 2), and the one at (3, 2) makes a triangle with it."""
    near, far = (address(each) & TAG for each in ("s9", "s10"))
    monkeypatch.setattr(CrackWatch, "gaps", lambda self, _: gap(far, 4000) * (is_open and self._tag == near))
    monkeypatch.setattr(CrackWatch, "has_gaps", property(lambda self: self._tag == near))
    bench = Bench(tmp_path, 7, 4, 70, {"team": ((0, 1), 60)})
    triangle = shapely.Polygon([place(2, 1), place(2, 2), place(3, 2)])
    assert bench.shown("team", 69, "hazards").covers(triangle) == is_open and bench.on("team", 69)
