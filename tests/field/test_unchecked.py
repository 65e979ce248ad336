"""What a route says of ground that no stake can check."""

import pytest
from click.testing import CliRunner

from icestake.cli import main
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


@pytest.mark.parametrize("apart_m", [0, 36])
def test_a_route_says_when_it_enters_a_district_that_hangs_on_few_links(tmp_path, apart_m):
    """The last three columns stand apart, and have no receiver."""
    plot = Plot(7, 4, lambda z: 0 * z, among=lambda z: z.real < 20)
    plot.places += apart_m * (is_beyond := plot.places.real > 20)
    is_usable = judged(plot.scenario(tmp_path, 40), run := tmp_path / "run").scores.usable[-1]
    ends = "s6", plot.ids[is_beyond & is_usable][0]
    near, far = (CliRunner().invoke(main, ["route", str(run), "--from", "s1", "--to", end]) for end in ends)
    assert near.exit_code == far.exit_code == 0, far.output
    assert "hangs on" not in near.output and ("hangs on" in far.output) == bool(apart_m)
