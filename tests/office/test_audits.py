"""A stake and an office find out which readings the office has lost."""

import shutil

import pytest

from icestake.office.spool import Arrival
from icestake.stake.ledger.disk import Changes, Entry
from icestake.stake.ports import DAY_S, Reading, address
from icestake.stake.uplink.audits import Audits
from icestake.stake.uplink.parcels import code_of, pack_audit, pack_readings, shortfall_of
from icestake.storage.memory import MemoryDisk
from tests.office.desk import A, B, parcel, values

DAILY = [Reading(A, B, day * DAY_S + 600, 40 + day / 4) for day in range(20)]
NOW_S = 20 * DAY_S


def audits_of(readings):
    (disk := MemoryDisk("s0")).commit(Changes(enter=[Entry(B, each, collected=True) for each in readings]))
    return Audits(A, disk, 120)


def repeated(desk, audits, absent=()):
    """The readings that the stake sends again after one record."""
    spool, sent = desk.gateway("uplink", 0, NOW_S), []
    asked = [*audits.of_absent(NOW_S, absent), *filter(None, [audits.of_own(NOW_S)])]
    while asked:
        spool.append(NOW_S, [Arrival(NOW_S, pack_audit(each)) for each in asked])
        assert desk.take("uplink").exit_code == 0
        receipts = spool.new_receipts()
        short = [each for each in asked if shortfall_of(code_of(pack_audit(each))) in receipts]
        assert all(code_of(pack_audit(each)) in receipts for each in asked if each not in short)
        asked = [part for each in short for part in audits.take_shortfall(each)]
        spool.append(NOW_S, [Arrival(NOW_S, each) for each in pack_readings(list(audits.lacking), 200)])
        sent, audits.lacking = [*sent, *audits.lacking], set()
    assert desk.take("uplink").exit_code == 0
    return sorted(sent)


def test_an_office_that_lost_ten_days_gets_those_again_and_no_others(desk):
    desk.gateway("early", 0, NOW_S, parcel(DAILY[:10]))
    assert desk.take("early").exit_code == 0
    shutil.rmtree(desk.root / "early")
    assert repeated(desk, audits_of(DAILY)) == DAILY[10:] and desk.held() == values(DAILY)


@pytest.mark.parametrize("day", [0, 6])
def test_an_office_that_lost_one_early_day_gets_it_again_though_it_has_all_since(desk, day):
    desk.gateway("uplink", 0, NOW_S - 3600, parcel(DAILY[:day] + DAILY[day + 1 :]))
    assert len(repeated(desk, audits_of(DAILY))) <= 2 and desk.held() == values(DAILY)


def test_a_reading_whose_receipt_is_on_its_way_hides_no_lost_one(desk):
    audits, awaited = audits_of(DAILY), Reading(A, B, 18.5 * DAY_S, 40.0)
    audits._disk.commit(Changes(enter=[Entry(B, awaited)]))
    desk.gateway("uplink", 0, NOW_S - 3600, parcel([*DAILY[:17], *DAILY[18:], awaited]))
    assert DAILY[17] in repeated(desk, audits)


@pytest.mark.parametrize("source", ["tapes.csv", "list.csv"])
def test_a_row_that_got_no_receipt_hides_no_lost_reading(desk, source):
    (desk.root / "tapes.csv").write_text(f"t_s,a,b,range_m\n{DAY_S / 2},s0,s1,41\n")
    desk.listing("list.csv", [Reading(A, B, DAY_S / 2, 41.0)])
    desk.gateway("uplink", 0, NOW_S - 3600, parcel(DAILY[:6] + DAILY[7:]))
    assert desk.take(source).exit_code == 0 and DAILY[6] in repeated(desk, audits_of(DAILY))


def test_readings_that_a_list_gave_back_come_once_more_by_radio_and_then_no_more(desk):
    desk.take(desk.listing("list.csv", DAILY))
    assert repeated(desk, audits_of(DAILY)) == DAILY and repeated(desk, audits_of(DAILY)) == []


@pytest.mark.xfail(strict=True, reason="A stake's loss can hide an office's")
def test_a_reading_that_its_stake_has_lost_hides_none_that_the_office_has_lost(desk):
    desk.gateway("uplink", 0, NOW_S - 3600, parcel(DAILY[:7] + DAILY[8:]))
    assert DAILY[7] in repeated(desk, audits_of(DAILY[:3] + DAILY[4:]))


def test_a_new_office_gets_them_all(desk):
    assert repeated(desk, audits_of(DAILY)) == DAILY and desk.held() == values(DAILY)


def test_an_office_that_lacks_only_what_no_parcel_holds_asks_for_nothing(desk):
    desk.gateway("uplink", 0, NOW_S - 3600, parcel(DAILY))
    audits = audits_of([*DAILY, Reading(A, B, 19 * DAY_S, 40.0, "é" * 64)])
    assert repeated(desk, audits) == [] and audits.of_own(NOW_S + DAY_S / 4)


def test_a_stake_that_restarts_with_a_week_sent_again_goes_on_with_the_rest_and_then_stops_asking(desk):
    first = audits_of(DAILY)
    asked = [first.of_own(NOW_S)]
    while asked:
        asked = [part for each in asked for part in first.take_shortfall(each)]
    desk.gateway("uplink", 0, NOW_S, parcel(sorted(first.lacking)[10:]))
    restarted = Audits(A, first._disk, 120)
    assert repeated(desk, restarted) and desk.held() == values(DAILY)
    assert repeated(desk, restarted) == []


@pytest.mark.parametrize(("b", "absent"), [(A, [B]), (address("s2"), [])], ids=["its peer", "a keeper"])
def test_an_office_gets_a_dead_stakes_lost_readings_from_whoever_holds_them(desk, b, absent):
    orphans = [each._replace(a=B, b=b) for each in DAILY]
    elsewhere = [each._replace(b=address("s3")) for each in orphans]
    desk.gateway("uplink", 0, NOW_S - 3600, parcel(orphans[:10]), parcel(elsewhere))
    assert repeated(desk, audits_of(orphans), absent) == orphans and desk.held() == values(orphans + elsewhere)
    assert repeated(desk, audits_of(orphans), absent) == []


def test_a_reading_that_never_gets_its_receipt_does_not_end_the_counts():
    audits = audits_of(DAILY[:2])
    assert not audits.take_shortfall(audits.of_own(NOW_S)) and audits.lacking
    assert [bool(audits.of_own(NOW_S + days * DAY_S)) for days in range(3)] == [False, False, True]
