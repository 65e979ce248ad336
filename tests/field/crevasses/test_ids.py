"""A numbered crevasse keeps its place and its id, whatever later searches make of the ground round it."""

import numpy as np
import pytest
import shapely
import shapely.affinity

from benchmarks import staged
from benchmarks.crevasse_pairs import Pair, judged
from icestake.field.crevasses import inventory as inventory_module
from icestake.field.crevasses.detect import strip_along
from icestake.field.crevasses.entries import joined
from icestake.field.crevasses.opening_rate import banks_of
from icestake.stake.ports import DAY_S


def test_two_crevasses_a_few_stakes_apart_stay_two_through_a_season():
    counts = [judged(seed) for seed in (1, 2, 3)]
    assert [count["listed at the end"] for count in counts] == [2, 2, 2]
    assert not any(count["seasons in which an id passed to the other"] for count in counts)
    assert not any(count["seasons in which one left the list"] for count in counts)


def one_bar_for_both(slow, fast, links, xy):
    return [fast._replace(hazard=fast.hazard.union(slow.hazard))]


def a_faint_line_through_both(slow, fast, links, xy):
    line = shapely.affinity.scale(shapely.LineString([slow.line.centroid, fast.line.centroid]), 1.5, 1.5)
    banks, hazard = banks_of(line, xy, fast.banks.scale_m), strip_along(line, fast.banks.scale_m)
    return [fast._replace(line=line, hazard=hazard, links=banks.across(links.a, links.b), banks=banks, strength=1.0)]


@pytest.mark.parametrize("fast_from_day", [0, 11], ids=["both are listed", "the faster is new"])
@pytest.mark.parametrize("misread", [one_bar_for_both, a_faint_line_through_both])
def test_a_search_that_runs_two_crevasses_together_moves_no_id(monkeypatch, misread, fast_from_day):
    rng = np.random.default_rng(1)
    xy, sight = staged.grid(7, 12, rng), inventory_module.sight
    flows = staged.Flow(xy, 0.0, 0.1, 0, 150), staged.Flow(xy, 0.0, 0.3, fast_from_day, 150)
    pair = Pair(flows, np.array([0, 300]))

    def misled(ranging, search, *more):
        found = sight(ranging, search, *more)
        if search.t_s != 20 * DAY_S:
            return found
        slow, fast = sorted(found[0], key=lambda each: each.line.centroid.y)
        return [misread(slow, fast, ranging.links, search.xy)]

    monkeypatch.setattr(inventory_module, "sight", misled)
    inventory = staged.season(pair, 30, rng)
    before, after = ({each.id: pair.shown_by(each) for each in inventory(day)} for day in (10, 30))
    assert len(before) == (1 if fast_from_day else 2) and before.items() <= after.items()
    assert sorted(map(list, after.values())) == [[0], [1]]
    assert all(pair.is_held_by(each, 30) for each in inventory(30))


def test_a_line_that_crosses_a_few_links_of_another_crevasse_does_not_take_it_in():
    rng = np.random.default_rng(1)
    xy = staged.grid(7, 12, rng)
    pair = Pair((staged.Flow(xy, 0.0, 0.1, 0, 150), staged.Flow(xy, 0.0, 0.3, 0, 150)), np.array([0, 300]))
    links = staged.readings(pair, np.arange(1, 41) * DAY_S / 4, rng)
    entries, _ = staged.inventory(links, pair).gauges(10 * DAY_S)
    one, other = (entry.sightings[0] for entry in entries)
    for crossed, ids in ((other.links[:2], 2), (other.links, 1)):
        clearest = one._replace(links=np.union1d(one.links, crossed), strength=100.0)
        assert len(joined(entries, clearest, 10 * DAY_S, xy, links)) == ids
