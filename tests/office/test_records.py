"""A stake's record gives the office its readings, value for value, and its battery."""

import json

import pytest
from hypothesis import given
from hypothesis import strategies as st

from icestake.engines.sim import run_sim
from icestake.stake.ports import DAY_S, Reading, address
from icestake.stake.uplink import record
from icestake.stake.uplink.parcels import Audit, code_of, pack_readings, shortfall_of, unpack_readings
from icestake.stake.uplink.record import TAG_BITS, Record
from icestake.world.scenario import load_scenario
from tests.office.desk import READINGS, A, B, values
from tests.office.surveys import grid, icestake, rows_of

TWIN = B + (1 << TAG_BITS)  # it has the same tag
PEERS = [B, TWIN, *(address(f"s{row}") for row in range(2, 8))]


@st.composite
def readings(draw):
    unit_s, count = draw(st.sampled_from([1, 300])), draw(st.integers(1, 400))
    t_s = unit_s * draw(st.integers(0, 10**7 // unit_s))
    lead_s, lag_s = (unit_s * draw(st.integers(0, 43000 // unit_s)) * (count > 1) for _ in range(2))
    b = draw(st.sampled_from(PEERS[1:]))
    return Reading(A, b, float(t_s), draw(st.integers(0, 10**6)) / 100, "", count, float(lead_s), float(lag_s))


def packed(taken, t_s=3 * DAY_S, audit=None, most_bytes=120):
    ordered = sorted(taken, key=lambda each: (each.b, -each.t_s))
    return record.pack(Record(A, t_s, 0.25, 0.5, audit, ordered), most_bytes)


@given(st.lists(readings(), max_size=30), st.integers(0, 10**7), st.integers(32, 240))
def test_a_record_holds_exactly_what_it_says_that_it_holds(taken, t_s, most_bytes):
    parcel, told = packed(taken, t_s, Audit(A, 60, 10**6, 700), most_bytes)
    assert len(parcel) <= most_bytes and record.resolve(parcel, record.by_tag(PEERS)) == told.readings
    assert record.unpack(parcel)[:5] == (A, t_s // 300 * 300, 0.25, 0.5, told.audit)
    assert told.readings or not taken or most_bytes < 50


@given(st.binary(max_size=60))
def test_any_bytes_are_a_record_or_are_refused(body):
    try:
        assert all(each.a == A for each in record.resolve(packed([])[0][:15] + body, record.by_tag(PEERS)))
    except (ValueError, record.UnknownStakeError):
        return


@given(st.sets(st.tuples(st.integers(1, 3), st.integers(4, 9), st.integers(0, 10**8))), st.integers(30, 200))
def test_readings_come_back_exactly_from_parcels_of_any_size(names, most_bytes):
    taken = [Reading(a, b, float(t_s), t_s % 9000 / 100) for a, b, t_s in names]
    whole = list(pack_readings(taken, most_bytes))
    assert all(len(each) <= most_bytes for each in whole)
    assert sorted(reading for each in whole for reading in unpack_readings(each)) == sorted(taken)


def test_a_days_normal_points_on_six_links_take_under_65_bytes():
    taken = [Reading(A, b, 30 * DAY_S - 14400 * n, 40.0 + 9 * n, "", 24, 41400, 41400) for n, b in enumerate(PEERS[2:])]
    parcel, told = packed(taken, 30.5 * DAY_S, Audit(A, 120, int(29 * DAY_S), 180))
    assert len(told.readings) == 6 and len(parcel) < 65


def test_a_reading_is_never_given_to_a_stake_that_only_shares_a_tag_with_its_other_end(desk):
    spool = desk.gateway("uplink", 0, 3 * DAY_S, packed([READINGS[0]._replace(b=TWIN)])[0])
    result = desk.take("uplink")
    assert result.exit_code == 1 and "lacks" in result.output and not desk.held() and not spool.new_receipts()


@pytest.mark.parametrize(("counted", "receipt"), [(4, bytes), (5, shortfall_of)])
def test_a_records_receipt_says_whether_the_office_has_all_that_it_counts(desk, counted, receipt):
    parcel, _ = packed(READINGS, audit=Audit(A, 0, int(2 * DAY_S), counted))
    spool = desk.gateway("uplink", 0, 3 * DAY_S, parcel)
    assert desk.take("uplink").exit_code == 0 and desk.held() == values(READINGS)
    assert spool.new_receipts() == [receipt(code_of(parcel))]


def test_a_record_that_a_wrong_clock_dated_gives_only_its_readings(desk):
    desk.gateway("uplink", 0, 3 * DAY_S, packed(READINGS, t_s=5 * DAY_S)[0])
    desk.take("uplink")
    assert desk.held() == values(READINGS) and not desk.rows()["batteries"]


def test_the_office_names_the_batteries_that_are_low(tmp_path):
    path = grid(tmp_path, 3, 2, (0, 2, 4), [1], duration_s=4 * 3600, power={"battery_wh": 2})
    run_sim(load_scenario(path), run := tmp_path / "run", 1)
    assert {row["stake"] for row in rows_of(run / "office", "batteries")} == {f"s{row}" for row in range(6)}
    own, told = (json.loads(icestake("status", each, "--json").output) for each in (run, run / "office"))
    assert told["batteries"] == own["batteries"] and len(own["batteries"]["low"]) == 6
    newest = {row["stake"]: row for row in sorted(rows_of(run / "office", "batteries"), key=lambda row: row["t_s"])}
    for true, heard in zip(own["stakes"], told["stakes"], strict=True):
        drawn_mwh, hours = 2000 * (1 - newest[true["id"]]["charge"]), newest[true["id"]]["t_s"] / 3600
        assert 0 < drawn_mwh <= 4 * true["mw"] and heard["mw"] == pytest.approx(drawn_mwh / hours)
    assert "6 batteries have under 7 days left: s" in icestake("upkeep", run / "office").output
    assert icestake("briefing", run / "office", "--out", tmp_path / "day").exit_code == 0
    assert "battery will be flat" in (tmp_path / "day" / "briefing.html").read_text()
