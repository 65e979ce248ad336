"""What closes ground, on its way from one machine's record through its log into a successor's folder."""

import json
import math
import random
import shutil
from contextlib import contextmanager
from dataclasses import replace

import pytest
import shapely

from icestake.api import simulate
from icestake.engines.host.emulation.mirrored import MirroredRecorder
from icestake.engines.host.replication.facts import AlarmRow, Assembler, HazardFile, Place, signs_of
from icestake.engines.host.replication.heritage import Heritage
from icestake.engines.host.share import Share
from icestake.field.survey import Survey
from icestake.field.zones.hazard_files import read_hazards, record_hazard, withdraw_hazard
from icestake.record.alarms import standing_alarms
from icestake.record.inherited import inherited_parts, inherited_rows
from icestake.record.reader import Record
from icestake.record.writer import RecordWriter
from icestake.stake.ports import DAY_S, USABLE_REACH_M, Ellipse, Estimate, reach_m
from icestake.storage import ack_log
from icestake.storage.ack_log import decode, encode
from icestake.world.run_folder import start_run
from tests.engines.host.replication.test_commit import HOSTS, life
from tests.engines.host.support import line
from tests.world.support import fault, make

CUT = AlarmRow(600.0, "s0", "s1", "cut", True)


def estimate(x=0.0, age_s=0.0, radius_m=1.0):
    return Estimate(1, age_s, x, 0.0, 0.0, 0.0, 1e-5, (Ellipse(x, 0.0, radius_m, radius_m, 0.0),))


@pytest.fixture
def share(tmp_path):
    return successor(Share(make(tmp_path, line(4), duration_s=DAY_S), tmp_path / "none", hosts=HOSTS), "old")


def successor(share, name="new"):
    start_run(share.scenario, share.out.with_name(name), {})
    return replace(share, out=share.out.with_name(name))


def give_back(old, acks, owner=0):
    """As a keeper offers the logs of that folder's host."""
    for path in ack_log.log_files(old.out / "mirror"):
        name, entries = (owner, ack_log.name_of(path)[1]), path.read_bytes()
        acks._mirror._go_on(acks._mirror._log(name), (0, entries))


@contextmanager
def running(share, number, first_s):
    with life(share, number) as (acks, confirm):
        acks.begin(had_own_disk=True)
        acks.start_stakes(first_s)
        yield acks
        confirm()


def alarms(share):
    return sorted(AlarmRow(**row) for row in Record(share.out).table("alarms").to_pylist())


def test_facts_of_any_length_come_through_a_log_in_any_order():
    wide = estimate()._replace(region=estimate(math.pi).region * 12, cause="é")
    facts = [CUT._replace(stake="é" * 300), Place(1.5, "s0", wide, 61.5), HazardFile("a", "\xff\n" * 9000)]
    signs = [entry for _, entry in decode(b"".join(map(encode, signs_of(facts))))]
    random.Random(0).shuffle(signs)
    assembler = Assembler()
    assert {fact for each in signs for fact in assembler.facts([each])} == set(facts)


@pytest.mark.parametrize("is_late", [False, True], ids=["before its stakes start", "after"])
def test_an_alarm_that_stood_is_inherited_as_forgotten_and_only_once(share, is_late):
    answered = [CUT._replace(about="s2"), CUT._replace(about="s2", t_s=660.0, raised=False)]
    with running(share, 1, 0.0) as acks:
        acks.log_facts([CUT, *answered])
    with life(new := successor(share), 2) as (acks, _):
        if is_late:
            acks.start_stakes(1200.0)
        give_back(share, acks)
        assert acks.lacks_history
        if not is_late:
            acks.start_stakes(1200.0)
    with running(new, 3, 2400.0) as acks:
        assert not acks.lacks_history
    assert alarms(new) == sorted([CUT, *answered, CUT._replace(t_s=1200 - 1e-3, raised=False)])
    assert [each.about for each in standing_alarms(Record(new.out), 700.0)] == ["s1"]


def test_an_alarm_is_forgotten_as_the_first_life_without_it_began_however_late_it_comes_back(share):
    with running(share, 1, 0.0) as acks:
        acks.log_facts([CUT])
    (reports := (new := successor(share)).out / "hosts").mkdir(exist_ok=True)
    (reports / "0-2.json").write_text('{"host": 0, "hosts": 2, "first_s": 1200.0, "last_s": 1800.0}')
    with RecordWriter(new.out, "host0-0") as record:
        record.alarm(*(again := CUT._replace(t_s=1500.0)))
    with running(new, 3, 2400.0) as acks:
        give_back(share, acks)
    assert alarms(new) == [CUT, CUT._replace(t_s=1200 - 1e-3, raised=False), again]


def test_what_an_earlier_release_recorded_goes_into_the_log(share):
    with RecordWriter(share.out, "host0-0") as record:
        record.alarm(*CUT)
        for t_s in (60.0, 120.0):
            record.estimate(t_s, "s3", estimate(t_s))
    for number in (1, 2):
        with running(share, number, 900.0) as acks:
            logged = list(Assembler().facts(acks._mirror.own_signs()))
    assert logged[0] == CUT and [each[:3] for each in logged[1:]] == [(120.0, "s3", estimate(120.0))]


def test_an_upgraded_host_logs_where_its_stakes_stood_at_each_stop_and_sighting(share):
    with RecordWriter(share.out, "host0-0") as record:
        for number in range(170):
            record.estimate(60.0 * number + 30, "s3", estimate(30.0 * (number >= 90)))
    record_hazard([share.out], 70 * 60.0, "moulin", shapely.Point(0, 0).buffer(2))
    with running(share, 1, 171 * 60.0) as acks:
        places = [each for each in Assembler().facts(acks._mirror.own_signs()) if isinstance(each, Place)]
    wanted = [(15, 0), (31, 0), (63, 0), (69, 0), (127, 30), (169, 30)]
    assert [(each.t_s // 60, each.estimate.x) for each in places] == wanted


@pytest.mark.parametrize("storm", [range(0), range(120, 140)], ids=["calm", "a storm over a stop"])
def test_the_picked_estimates_give_a_place_whenever_the_record_does(tmp_path, storm):
    """A hazard may be seen at any time, and follows only the stakes that had a place then."""
    picked, times_s = [], [60.0 * number + 30 for number in range(256)]
    with MirroredRecorder(tmp_path / "old", "host0-0", 1, 3, 60.0) as record:
        for number, t_s in enumerate(times_s):
            record.estimate(t_s, "s", estimate(radius_m=9 if number in storm else 2)._replace(growth_m_per_s=7e-4))
            picked += record.take_facts(t_s)
    for number, t_s in enumerate(times_s):
        last = [each for each in picked if each.t_s <= t_s][-1]
        assert number in storm or reach_m(last.estimate) + 7e-4 * (t_s + 60 - last.t_s) <= USABLE_REACH_M
    assert len(picked) < 10


@pytest.mark.parametrize(
    ("reports", "is_owed"),
    [
        ([{"lacks_readings": True}], True),
        ([{"lacks_readings": True}, {"lacks_readings": False}], False),
        ([{"lacks_readings": True, "failing_disks": 0}], False),
    ],
    ids=["by 0.11.0", "refilled since", "by this release"],
)
def test_a_host_that_lacked_its_readings_before_an_upgrade_is_still_owed_them(share, reports, is_owed):
    (folder := share.out / "hosts").mkdir(exist_ok=True)
    for number, report in enumerate(reports):
        about = {"host": 0, "hosts": 2, "first_s": 600.0 * number}
        (folder / f"0-{number}.json").write_text(json.dumps(about | report))
    for number in (2, 3):
        with life(share, number) as (acks, _):
            assert acks.lacks_history == is_owed
        shutil.rmtree(folder, ignore_errors=True)


def test_inherited_places_are_for_the_field_tools_alone_and_a_damaged_part_is_inherited_again(share):
    with running(share, 1, 0.0) as acks:
        acks.log_facts([Place(120.0, "s3", estimate(7.0), math.nan)])
    with running(new := successor(share), 2, 1200.0) as acks:
        give_back(share, acks)
    inherited_parts(new.out)[0].write_bytes(b"damaged")
    for number in (3, 4):
        with running(new, number, 2400.0):
            assert inherited_rows(new.out) == {(120.0, "s3")} and len(inherited_parts(new.out)) == 1
    record = Record(new.out)
    assert record.last_t_s is None
    record.add_inherited()
    assert record.snapshot(120.0).x.tolist() == [7.0]


@pytest.mark.parametrize("owner", [0, 1], ids=["a successor", "a keeper"])
def test_hazards_and_withdrawals_outlive_one_machine_after_another(share, owner):
    with running(share, 1, 0.0):
        names = [record_hazard([share.out], 0.0, "möulin", shapely.Point(x, 0).buffer(3)) for x in (0, 50)]
        withdraw_hazard([share.out], names[1])
    with running(second := successor(share), 2, 0.0) as acks:
        give_back(share, acks, owner)
    for path in ack_log.log_files(second.out / "mirror"):
        if ack_log.name_of(path)[0]:
            path.unlink()
    with running(third := successor(share, "third"), 3, 0.0) as acks:
        give_back(second, acks)
    assert read_hazards([third.out]) == read_hazards([share.out])
    assert [each.name for each in read_hazards([third.out]).standing] == names[:1]


@pytest.mark.parametrize(
    ("fate", "rounds"),
    [
        ("lives", []),
        ("rests", []),
        ("stops", [40]),
        ("falls silent", [54]),
        ("is replanted", [42]),
        ("has an alarm", [41]),
    ],
)
def test_few_estimates_are_picked_and_among_them_the_last_of_a_stake_that_vanishes(tmp_path, fate, rounds):
    picked = []
    with MirroredRecorder(tmp_path, "host0-0", 1, 3, 60.0) as record:
        for number in range(100):
            t_s, since = 60.0 * number + 30, max(number - 40, 0)
            record.estimate(t_s, "other", estimate())
            if fate == "has an alarm" and since == 1:
                record.alarm(t_s, "s", "other", "lost", True)
            if not (fate == "stops" and since):
                moved_m, age_s = 20.0 * (fate == "is replanted" and since > 0), 60.0 * since * (fate == "falls silent")
                record.estimate(t_s, "s", estimate(moved_m, 60.0 * (since % 12) if fate == "rests" else age_s))
            picked += record.take_facts(t_s)
    usual = [0, 15, 31, *[63] * (fate != "stops")]
    assert [each.t_s // 60 for each in picked if isinstance(each, Place) and each.stake == "s"] == sorted(
        usual + rounds
    )


def test_a_successors_folder_closes_the_ground_that_the_whole_record_does(tmp_path):
    """A gap of 2 m tears the links across it, and a stake dies. Then all disks are lost, and the record so far."""
    lost_s, back_s, end_s, dead = 190 * 60.0, 200 * 60.0, 300 * 60.0, 22
    receivers = {(0, 0), (0, 2), (1, 1), (3, 0), (3, 2), (4, 0), (4, 2), (6, 1), (8, 0), (8, 2)}
    cells = [(column, row) for column in range(9) for row in range(3)]
    stakes = [
        {"x": 50 * c + 18 * (c > 3) + 3 * (r == 1), "y": 50 * r, "gps": int((c, r) in receivers)} for c, r in cells
    ]
    west, living = range(12), [row for row in range(27) if row != dead]
    faults = [fault("move", 7800, 0, *west, by_m=[-2, 0]), fault("partition", 7800, end_s, *west)]
    faults += [fault("crash", 6000, end_s, dead), fault("crash", lost_s, back_s - lost_s, *living, disk="empty")]
    scenario = make(tmp_path, stakes, {"radio": {"outage_share": 0}}, duration_s=end_s, fault=faults)
    whole, new = Record(simulate(scenario, tmp_path / "whole", workers=1)), tmp_path / "new"
    start_run(scenario, new, {})
    shutil.copytree(tmp_path / "whole" / "acks", new / "acks")

    facts, standing = [], set()
    with MirroredRecorder(tmp_path / "old", "host0-0", 1, 3, 60.0) as before, RecordWriter(new, "host0-0") as after:
        rows = [*whole.table("alarms").to_pylist(), *whole.table("estimates").to_pylist()]
        for row in sorted(rows, key=lambda row: row["t_s"]):
            record, t_s, stake = before if row["t_s"] < lost_s else after, row.pop("t_s"), row.pop("stake")
            if "kind" not in row:
                next_s, region = row.pop("next_s") or math.nan, tuple(tuple(each.values()) for each in row["region"])
                record.estimate(t_s, stake, Estimate(**row | {"region": region, "cause": ""}), next_s)
                facts += before.take_facts(min(t_s, lost_s))
            elif row["raised"] or (record, stake, row["about"], row["kind"]) in standing:
                standing.add((record, stake, row["about"], row["kind"]))
                record.alarm(t_s, stake, **row)
    with RecordWriter(new, "host0") as record:
        Heritage(Share(scenario, new), Record(new), record, signs_of(facts), lambda _: None).begin(back_s)

    wanted, got = (Survey([each]).at(end_s) for each in (tmp_path / "whole", new))
    assert any(each.kind == "cut" for each in wanted._unanswered) and set(got._unanswered) == set(wanted._unanswered)
    wanted_bar, bar = (each._vanished_bars[f"s{dead}"].area for each in (wanted, got))
    assert bar.symmetric_difference(wanted_bar).area < 0.1 * wanted_bar.area
    wanted_clear, clear = (each.ground().clear for each in (wanted, got))
    assert not clear.intersects(shapely.box(183, 0, 185, 100))
    assert clear.symmetric_difference(wanted_clear).area < 0.05 * wanted_clear.area
