"""Open bugs about stakes that were moved, and receivers that too few others can check."""

from tests.open_bugs.marks import expect_failure
from tests.stake.integrity.test_displacement import moved_alarms, settled


def test_a_stake_whose_peers_are_moved_while_running_never_calls_itself_moved(request):
    net = settled()
    group = {name for name in net.places if net.linked("0,3", name)}
    for name in group:
        net.places[name] += 12 - 16j
    expect_failure(request, "until it is placed again, it has the inputs of its own move")
    assert all(moved_alarms(net.run(1)) <= group for _ in range(25))
