"""Open bugs about stakes that were moved, and receivers that too few others can check."""

import numpy as np

from tests.open_bugs.marks import expect_failure
from tests.stake.integrity.test_displacement import moved_alarms, settled
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_a_stake_whose_peers_are_moved_while_running_never_calls_itself_moved(request):
    net = settled()
    group = {name for name in net.places if net.linked("0,3", name)}
    for name in group:
        net.places[name] += 12 - 16j
    expect_failure(request, "until it is placed again, it has the inputs of its own move")
    assert all(moved_alarms(net.run(1)) <= group for _ in range(25))


def test_one_of_a_surveys_only_two_receivers_misleads_nobody(tmp_path, request):
    plot = Plot(2, 2, lambda z: 0 * z, receivers=2)
    wrong, sound = np.flatnonzero(plot.gps)
    offset = (plot.places[wrong] - plot.places[sound]) * (np.exp(0.4j) - 1)
    fault = plot.fault("gps_error", 0, None, plot.select([wrong]), offset_m=[offset.real, offset.imag])
    scores = judged(plot.scenario(tmp_path, 45, fault=[fault]), tmp_path / "run").scores
    expect_failure(request, "from a survey's start one witness will do, though it sees no error across the baseline")
    assert not scores.misleading.any()
