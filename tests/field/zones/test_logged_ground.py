"""Between a field log's rows nothing is measured, so a gap could open unseen."""

from itertools import combinations

import icestake
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_ground_closes_within_30_rounds_of_a_field_logs_last_row(tmp_path):
    plot = Plot(4, 4, lambda z: 0 * z, round_s=300, receivers=6)
    links = [(a, b, abs(plot.places[a] - plot.places[b])) for a, b in combinations(range(16), 2)]
    rows = (f"{300 * n},s{a},s{b},{m:.2f}\n" for n in range(0, 25, 5) for a, b, m in links if m < 80)
    (tmp_path / "log.csv").write_text("t_s,a,b,range_m\n" + "".join(rows))
    judged(plot.scenario(tmp_path, 60, readings="log.csv"), tmp_path / "run")
    run = icestake.open_run(tmp_path / "run")
    assert run.at(30 * 300).ground.clear.area > 10_000
    assert run.at(55 * 300).ground.clear.is_empty
