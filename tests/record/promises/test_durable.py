import pytest

from icestake.record.check import check_runs
from tests.record.planted import Planted, breaches, fault


def wipe(first_round, stakes, disk="empty"):
    return fault("crash", first_round, 2, stakes, disk=disk)


def durable(run, **options):
    return run.check(**options).promises["durable"]


@pytest.mark.parametrize(
    ("holders", "held_m", "found"),
    [
        ([1, 2], 40.0, []),
        ([1], 40.0, [("durable", "lost", 3, "s2")]),
        ([2], 40.0, [("durable", "lost", 3, "s1")]),
        ([1, 3], 40.0, [("durable", "lost", 3, "s2")]),
        ([1, 2], 40.001, [("durable", "value", 3, "s1")]),
        ([1, 2, 2], 40.0, [("durable", "twice", 2, "s2")]),
    ],
)
def test_both_ends_hold_the_reading_once(tmp_path, holders, held_m, found):
    assert breaches(Planted(tmp_path, stakes=4).reading(1, 2, 90, holders, held_m=held_m).check()) == found


@pytest.mark.parametrize(
    ("loss", "holders", "holds"),
    [
        (wipe(20, [2]), [1], True),
        (wipe(20, [2]), [2], False),
        (wipe(20, [2]), [], False),
        (wipe(20, [2], "keep"), [1], False),
        (wipe(2, [2]), [1], False),  # before the reading was taken
        (wipe(15, [2], "old"), [1], True),
        (wipe(30, [2], "old"), [1], False),  # the old disk already had it
    ],
)
def test_one_end_is_enough_only_if_the_other_lost_its_disk(tmp_path, loss, holders, holds):
    assert durable(Planted(tmp_path, stakes=4, rounds=40, faults=[loss]).reading(1, 2, 600, holders)).holds == holds


@pytest.mark.parametrize(
    ("faults", "exempt"),
    [
        ([wipe(5, [1, 2])], True),
        ([wipe(5, [1]), wipe(56, [2])], True),
        ([wipe(5, [1]), wipe(57, [2])], False),
        ([wipe(5, [2]), wipe(57, [1])], False),
        ([wipe(5, [1]), wipe(70, [2]), fault("silence", 10, 20, [2])], True),
        ([wipe(5, [1]), wipe(70, [2]), fault("partition", 10, 20, [2])], True),
        ([wipe(5, [1]), wipe(70, [2]), fault("partition", 10, 20, [1, 2])], False),
    ],
)
def test_two_losses_within_fifty_connected_rounds_are_exempt_and_counted(tmp_path, faults, exempt):
    verdict = durable(Planted(tmp_path, stakes=4, rounds=80, faults=faults).reading(1, 2, 90, []))
    assert (verdict.holds, verdict.figures["exempt"], verdict.figures["exempt_and_gone"]) == (exempt, exempt, exempt)


@pytest.mark.parametrize(("lost", "a", "b", "holds"), [([0, 1], 0, 1, False), ([0, 1, 2, 3], 1, 2, True)])
def test_the_loss_of_one_machine_exempts_nothing(tmp_path, lost, a, b, holds):
    run = Planted(tmp_path, stakes=4, machines=2, declared=[wipe(5, lost)]).reading(a, b, 90, [])
    assert durable(run).holds == holds


@pytest.mark.parametrize(("holders", "holds"), [([1], True), ([], False)])
def test_an_end_on_a_missing_machine_is_unchecked(tmp_path, holders, holds):
    verdict = durable(Planted(tmp_path, stakes=4, machines=2).reading(2, 1, 90, holders), given=[0])
    assert (verdict.holds, verdict.figures["partly_unchecked"]) == (holds, 1)


@pytest.mark.parametrize(("rounds", "disk", "holds"), [(4, "keep", True), (3, "keep", False), (4, "empty", False)])
def test_the_disks_of_a_machine_that_stayed_down_are_unchecked_unless_they_are_lost(tmp_path, rounds, disk, holds):
    planted = Planted(tmp_path, machines=2, declared=[fault("crash", 5, rounds, range(20, 40), disk=disk)])
    runs = planted.reading(21, 22, 60, [21, 22]).write()
    (runs[1] / "disks" / "planted.parquet").unlink()
    verdict = check_runs(runs, tmp_path / "declared.toml", central=False).promises["durable"]
    assert verdict.holds == holds
    assert verdict.figures["partly_unchecked"] == holds


def test_a_reading_acknowledged_again_counts_once(tmp_path):
    verdict = durable(Planted(tmp_path, stakes=4).reading(1, 2, 90, [1, 2]).reading(1, 2, 90, []))
    assert (verdict.holds, verdict.figures["acknowledged"]) == (True, 1)


def test_one_id_with_two_values_is_counted(tmp_path):
    run = Planted(tmp_path).reading(0, 1, 60.0, [0, 1]).reading(0, 1, 60.0, [], range_m=41.0)
    assert "1 acknowledged readings share an id" in run.check().text()
