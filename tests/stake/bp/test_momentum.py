"""A mesh that is asleep still bends with the ice."""

from dataclasses import replace

from icestake.stake.bp.mode import NOW
from icestake.stake.ports import DAY_S, TerrainSheet
from tests.stake.net import ROUND_S, SHEET, Net

COLUMNS, ROWS, SPACING_M = 25, 5, 45.0
SAG_M_PER_DAY = 10.0


class Sagging(Net):
    """A strip with receivers at its corners, whose middle moves ahead. Ranges are exact."""

    def __init__(self):
        places = {f"{x},{y}": SPACING_M * complex(x, y) for x in range(COLUMNS) for y in range(ROWS)}
        corners = [f"{x},{y}" for x in (0, COLUMNS - 1) for y in (0, ROWS - 1)]
        super().__init__(places, corners, replace(SHEET, terrain=TerrainSheet(max_speed_m_per_day=25.0)))

    def run(self, rounds):
        for _ in range(rounds):
            for name, place in self.places.items():
                across = 2 * place.real / (SPACING_M * (COLUMNS - 1)) - 1
                self.places[name] += 1j * SAG_M_PER_DAY * (1 - across**2) * ROUND_S / DAY_S
            super().run(1)
        return self

    def _range_m(self, a, b):
        return super()._range_m(a, b) and abs(self.places[a] - self.places[b])

    def sag_m(self):
        """Of the mesh."""
        left, middle, right = (
            self.stakes[f"{x},2"].belief.modes[0].rows[NOW][0] for x in (0, COLUMNS // 2, COLUMNS - 1)
        )
        return (middle - (left + right) / 2).imag


def test_a_settled_mesh_keeps_pace_with_a_bend_between_its_receivers():
    net = Sagging().run(360)
    before_m = net.sag_m()
    assert net.run(240).sag_m() - before_m > 0.55 * SAG_M_PER_DAY * 240 * ROUND_S / DAY_S
