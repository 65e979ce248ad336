import shapely

from icestake.field.zones.broken_links import less_necks

FIELD = shapely.box(0, 0, 600, 400)


def test_a_tear_that_ends_near_the_edge_leaves_no_way_round_it():
    torn = shapely.box(260, 15, 340, 250)
    clear = less_necks(FIELD.difference(torn), torn, 90.0)
    assert not clear.intersection(shapely.LineString([(300, 0), (300, 250)])).length
    assert clear.covers(shapely.Point(300, 260)) and clear.area > 0.99 * (FIELD.area - torn.area)
