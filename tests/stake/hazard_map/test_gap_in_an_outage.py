"""A gap opens while its banks are silent, and the links across it are the last that they range again."""

import pytest
import shapely

from icestake.engines.sim import run_sim
from icestake.record.handhelds import read_handhelds
from icestake.stake.ports import address
from icestake.stake.schedule.ranging import Ranger
from tests.stake.plots import Plot

GAP = shapely.LineString([(0, -99), (0, 99)])
SILENT, BACK, RANGED, ROUNDS = 50, 80, 88, 105


@pytest.mark.parametrize("gap_m", [1.5, 0.0])
def test_a_handheld_shows_no_ground_between_banks_that_have_ranged_only_along_it(tmp_path, monkeypatch, gap_m):
    plot, may_try = Plot(6, 4, lambda z: 0.5 + 0 * z, receivers=6), Ranger._may_try
    east = set(map(address, plot.ids[plot.places.real > 0]))

    def only_along(ranger, peer):
        is_across = (ranger._neighbours.address in east) != (peer.address in east)
        return may_try(ranger, peer) and not (is_across and SILENT - 10 < ranger._neighbours.heard_s / 60 < RANGED)

    monkeypatch.setattr(Ranger, "_may_try", only_along)
    faults = [
        plot.fault("silence", SILENT, BACK - SILENT, plot.select(abs(plot.places.real) < 90)),
        plot.fault("move", SILENT + 1, 0, plot.select(plot.places.real > 0), by_m=[gap_m, 0]),
    ][: 1 + bool(gap_m)]
    team = [{"id": "team", "at_s": 60 * (BACK - 10), "x": -60, "y": 0}]
    run_sim(plot.scenario(tmp_path, ROUNDS, fault=faults, handheld=team), tmp_path / "run", 1)
    rows = read_handhelds([tmp_path / "run"])["team"]
    shown = [row["t_s"] / 60 for row in rows if shapely.from_wkb(row["clear"]).intersects(GAP)]
    assert not shown if gap_m else RANGED <= min(shown) <= RANGED + 10
