"""Which of a stake's motion counts as ice that may have sunk."""

from types import SimpleNamespace

import pytest

from icestake.stake.gnss.receiver import Track
from icestake.stake.gnss.verdict import SOUND
from icestake.stake.integrity.subsidence import Subsidence, nearest_in_hull
from icestake.stake.ledger.disk import Changes
from icestake.stake.ports import DAY_S, Ellipse
from icestake.storage.memory import MemoryDisk
from tests.stake.net import MODEL


def ride(subsidence, days, own, anchors=(1.0, 0.5), offset=0j, radius_m=3.0):
    """Velocities are in metres a day."""
    for day in days:
        tracks = [Track(day * DAY_S, 100j * n + each * day, 0j, 0.3, 0.0) for n, each in enumerate(anchors)]
        held = {b"%3d" % n: SimpleNamespace(tag=b"%3d" % n, last=each, verdict=SOUND) for n, each in enumerate(tracks)}
        place = 200 + own * day + offset
        lobe = Ellipse(place.real, place.imag, radius_m, radius_m, 0.0)
        subsidence.look(day * DAY_S, lobe, SimpleNamespace(held=held, live=held.values))
    return subsidence.motion_m


def new(day=0):
    return Subsidence(MemoryDisk("a"), MODEL, day * DAY_S)


@pytest.mark.parametrize(
    ("points", "nearest"), [([3j], 3j), ([2 + 1j, 2 - 1j, 5], 2), ([1, -1 + 1j, -1 - 1j], 0), ([1, -1], 0), ([2, 2], 2)]
)
def test_the_nearest_point_of_a_hull(points, nearest):
    assert nearest_in_hull(list(map(complex, points))) == pytest.approx(nearest)


@pytest.mark.parametrize(("own", "motion_m"), [(1.0, 0), (0.7, 0), (1.4, 4), (0.2, 3), (0.7 + 0.5j, 5)])
def test_only_motion_that_is_no_blend_of_the_anchors_counts(own, motion_m):
    assert ride(new(), range(1, 12), own) == pytest.approx(motion_m, abs=1e-9)


def test_it_outlasts_a_restart_and_counts_the_days_off_but_no_replanting():
    disk, first = MemoryDisk("a"), new()
    ride(first, range(1, 6), 1.4)
    ride(first, [6], 1.4, offset=30j)
    disk.commit(Changes(slots=[first.slot()]))
    assert ride(Subsidence(disk, MODEL, 12 * DAY_S), [12], 1.4, offset=30j) == pytest.approx(4)


def test_a_vague_place_that_settles_has_not_moved():
    ride(subsidence := new(), [1, 2], 1.0, offset=5j, radius_m=15.0)
    assert ride(subsidence, [3, 4], 1.0) == pytest.approx(0, abs=1e-9)


def test_only_a_new_disk_takes_a_neighbours_figure():
    ride(running := new(), range(1, 11), 1.0)
    wiped = new(10)
    assert wiped.hear(10 * DAY_S, 6.0) and not running.hear(10 * DAY_S, 6.0)
    assert ride(wiped, range(11, 17), 1.4) == pytest.approx(8)
