"""A baseline through a folded patch looks like an offset between receivers, which marks rule out."""

import pytest

from icestake.stake.gnss.witnesses import Witnesses
from tests.stake.net import Net, grid


@pytest.mark.parametrize(
    ("is_marked", "offset_m", "is_disputed"), [(True, 30, False), (True, 7, True), (False, 30, True)]
)
def test_proven_receivers_dispute_no_offset_that_they_cannot_have_crept_to(
    monkeypatch, is_marked, offset_m, is_disputed
):
    monkeypatch.setattr(Witnesses, "tied_m", lambda self, receiver, fellows, *_: offset_m * bool(fellows.slots))
    net = Net(grid())
    if not is_marked:
        net.marks.clear()
        net.stakes.clear()
        for name in net.places:
            net.boot(name, wiped=True)
    net.run(25)
    assert any(net.stakes[name].anchors.station.verdict.disputed for name in net.gps) == is_disputed
    assert all(map(net.is_open, net.places)) != is_disputed
