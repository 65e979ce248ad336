import pytest

from icestake.engines.sim.lockstep import Lockstep


def test_those_that_are_furthest_behind_go_on_first():
    pauses, trail = [], []

    def wake(name, places):
        for place in places:
            pauses[0](place)
            trail.append(f"{name}{place}")
        return name

    assert Lockstep(pauses)(wake, "abcd", [[0, 1, 2], [2], [], [1, 0, 2]]) == list("abcd")
    assert trail == ["a0", "d1", "a1", "d0", "b2", "a2", "d2"] and not pauses


def test_results_keep_their_order_in_many_batches_and_after_an_error():
    together = Lockstep(pauses := [])

    def wake(number):
        pauses[0](number % 7)
        return 1 / number

    with pytest.raises(ZeroDivisionError):
        together(wake, range(-5, 5))
    assert not pauses
    assert together(wake, range(1, 1000)) == [1 / number for number in range(1, 1000)]
