"""The `moved` alarm about stakes that stand where they were planted."""

from tests.stake.test_lookout import fault, run


def test_a_stake_that_loses_most_peers_while_a_neighbour_is_moved_does_not_call_itself_moved(tmp_path):
    def faults(ids):
        return [fault("pause", 40, 40, ids[2:20]), fault("move", 50, None, ids[1:2], duration_s=0, by_m=[9, 9])]

    record, ids = run(tmp_path, faults, 100)
    assert {row["about"] for row in record.table("alarms").to_pylist() if row["kind"] == "moved"} <= {ids[1]}
