import pyarrow as pa
import pytest

from icestake.record.check import check_runs
from icestake.record.scars import scars_m, twin_faults
from icestake.record.tables import SCHEMAS, write_part
from tests.record.planted import Planted, breaches, disc, fault, only

OUTAGE = fault("gps_outage", 11, 10, range(30))  # over when round 21 begins
LATER = range(15, 81)


def episodes(report):
    return report.promises["recovery"].figures["episodes"]


@pytest.mark.parametrize(
    ("stakes", "shape", "holds"),
    [
        (range(40), {"radius_m": 2.49}, True),
        (range(40), {"radius_m": 2.51}, False),
        (range(40), {"off_m": 0.59}, True),
        (range(40), {"off_m": 0.61}, False),
        ([39], {"off_m": 3.0}, True),
        ([38, 39], {"off_m": 3.0}, False),
        (range(16), {"radius_m": 4.0}, False),  # only the median of the episode's own stakes suffers
    ],
)
def test_reach_error_and_coverage_must_each_return(tmp_path, stakes, shape, holds):
    report = Planted(tmp_path, rounds=80, faults=[OUTAGE]).check(only(LATER, stakes, lambda i, _: disc(i, **shape)))
    assert [each[:3] for each in breaches(report)] == ([] if holds else [("recovery", "recovery", 80)])


@pytest.mark.parametrize(("last_bad", "status"), [(70, "recovered"), (71, "broken")])
def test_recovery_starts_within_fifty_rounds(tmp_path, last_bad, status):
    edit = only(range(15, last_bad + 1), range(40), lambda i, _: disc(i, radius_m=6.0))
    (episode,) = episodes(Planted(tmp_path, rounds=100, faults=[OUTAGE]).check(edit))
    assert (episode["status"], episode["rounds_to_reopen"]) == (status, last_bad - 19)


def test_recovery_must_last_ten_rounds(tmp_path):
    edit = only(range(20, 81, 10), range(40), lambda i, _: disc(i, radius_m=6.0))
    (episode,) = episodes(Planted(tmp_path, rounds=80, faults=[OUTAGE]).check(edit))
    assert (episode["status"], episode["rounds_to_reopen"]) == ("broken", None)


def test_stakes_planted_later_do_not_count(tmp_path):
    run = Planted(tmp_path, stakes=80, rounds=80, faults=[OUTAGE], planted_s=dict.fromkeys(range(30, 80), 700))
    assert run.check(only(LATER, range(30, 80), lambda i, _: disc(i, radius_m=9.0))).holds


@pytest.mark.parametrize(
    ("faults", "rounds", "statuses"),
    [
        ([OUTAGE], 79, ["unchecked"]),
        ([fault("gps_outage", 10, 10, [1])], 80, ["unchecked"]),
        ([OUTAGE, fault("gps_outage", 31, 1, [1])], 91, ["recovered"]),
        ([OUTAGE, fault("gps_outage", 32, 1, [1])], 92, ["unchecked", "recovered"]),
    ],
)
def test_episodes_merge_and_need_room(tmp_path, faults, rounds, statuses):
    report = Planted(tmp_path, rounds=rounds, faults=faults).check()
    assert [episode["status"] for episode in episodes(report)] == statuses
    assert len(report.promises["recovery"].unchecked) == statuses.count("unchecked")
    assert report.holds


def test_an_endless_fault_ends_where_it_starts_and_its_stakes_are_left_out_from_then_on(tmp_path):
    faults = [fault("gps_outage", 11, None, range(25)), fault("pause", 81, 5, [39])]
    run = Planted(tmp_path, rounds=150, faults=faults)
    report = run.check(only(range(12, 151), range(25), lambda i, _: disc(i, radius_m=9.0)))
    assert [(each["end_s"], each["status"]) for each in episodes(report)] == [(600, "recovered"), (5100, "recovered")]


def test_a_scar_is_the_error_beyond_the_twins_in_rounds_51_to_60_after_the_episode(tmp_path):
    twin = Planted(tmp_path / "twin", rounds=90, faults=twin_faults([OUTAGE])).check()
    assert [incident.fault.kind for incident in twin.run.incidents] == ["surge"]
    scarred = Planted(tmp_path, rounds=90, faults=[OUTAGE]).check(
        lambda number, i, _: disc(i, off_m=0.5 + number / 1000)
    )
    assert scars_m(scarred.to_json(), twin.to_json()) == pytest.approx([0.0755])


def test_an_episode_in_the_cold_start_is_said_to_prove_little(tmp_path):
    edit = only(range(1, 8), range(40), lambda i, _: disc(i, radius_m=2000.0))
    assert Planted(tmp_path, rounds=80, faults=[OUTAGE]).check(edit).text().endswith("Partly unchecked: recovery.")


def test_the_last_line_owns_to_an_unchecked_episode_beside_a_checked_one(tmp_path):
    report = Planted(tmp_path, rounds=92, faults=[OUTAGE, fault("gps_outage", 32, 1, [1])]).check()
    assert report.text().endswith("Partly unchecked: recovery.")


@pytest.mark.parametrize(
    ("outage", "flat_rounds", "wide_from"),
    [
        (OUTAGE, [75], 15),
        (OUTAGE, [25, 33, 41, 49], 15),
        (OUTAGE, [29, 37], 37),
        (fault("gps_outage", 35, 5, range(30)), [12, 21, 30], 13),
    ],
)
def test_flat_batteries_excuse_only_their_own_stakes(tmp_path, outage, flat_rounds, wide_from):
    settings = {"radio": {"outage_share": 0.0}, "power": {"battery_wh": 1.0}}
    planted = Planted(tmp_path, rounds=100, faults=[outage], settings=settings)
    (run,) = planted.write(only(range(wide_from, 101), range(40), lambda i, _: disc(i, radius_m=6.0)))
    empty = dict.fromkeys(SCHEMAS["energy"].names, 1.0)
    rows = [empty | {"t_s": 60.0 * number, "stake": f"s{39 - i}"} for i, number in enumerate(flat_rounds)]
    (run / "energy").mkdir(exist_ok=True)
    write_part(run / "energy" / "flat.parquet", pa.Table.from_pylist(rows, SCHEMAS["energy"]))
    assert not check_runs(run, central=False).promises["recovery"].holds
