"""Rows that an office has lost stay missing, however many others it has."""

import shutil

from icestake.record.office_parts import flaws_of
from tests.office.desk import parcel, some

PARTS = "collected/day00000.parquet", "acks/day00000.parquet"


def put_back(source, office):
    for part in PARTS:
        shutil.copy(source / part, office / part)


def test_later_imports_do_not_hide_what_a_restore_took(desk):
    office, (first, other, lost) = desk.root / "office", (some(n, n + 3) for n in (0, 3, 6))
    desk.gateway("first", 0, 9000.0, parcel(first))
    assert desk.take("first").exit_code == 0
    backup = shutil.copytree(office, desk.root / "backup")
    desk.gateway("lost", 0, 9100.0, parcel(lost))
    assert desk.take("lost").exit_code == 0
    put_back(backup, office)
    desk.gateway("other", 1, 9200.0, parcel(other))
    result = desk.take("other")
    assert result.exit_code and "lacks rows" in result.output and len(desk.held()) == 6 and flaws_of(office)
    result = desk.take("lost")
    assert result.exit_code == 0, result.output
    assert len(desk.held()) == 9 and not flaws_of(office)


def test_another_offices_part_of_as_many_rows_is_refused(desk):
    office = desk.root / "office"
    for name, readings in (("office", some(3, 6)), ("laptop", some(0, 3))):
        desk.listing(f"{name}.csv", readings)
        assert desk.take(f"{name}.csv", out=name).exit_code == 0
    put_back(desk.root / "laptop", office)
    assert "lacks rows" in flaws_of(office)[0]
    result = desk.take("office.csv")
    assert result.exit_code == 0, result.output
    assert len(desk.held()) == 6 and not flaws_of(office)
