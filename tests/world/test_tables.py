import re

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from icestake.errors import UserError
from icestake.world.tables import Stakes, read_errors, read_readings, read_stakes, write_stakes

CLEAN = "id,x,y,gps,z,group\n007,1000.5,-20.25,1,3,body|storm\nTête,1.125,0,0,4.5,\n"
GERMAN = CLEAN.replace(",", ";").replace(".", ",")
SAVED = {
    "clean": CLEAN,
    "windows": "\ufeff" + CLEAN.replace("\n", "\r\n"),
    "old mac": CLEAN.replace("\n", "\r"),
    "semicolons": CLEAN.replace(",", ";"),
    "decimal commas": GERMAN,
    "separator hint": "sep=;\n" + GERMAN,
    "tabs": GERMAN.replace(";", "\t"),
    "quoted decimal commas": '"' + GERMAN.strip().replace(";", '","').replace("\n", '"\n"') + '"',
    "letter case": CLEAN.replace("id,x,y,gps,z,group", "ID,X,Y,Gps,Z,GROUP"),
    "blank rows": "\n" + CLEAN.replace("\n", "\n,,,,,\n\n"),
    "title": 'Stakes, 12" auger: id and x,,,\n,,,\n' + CLEAN,
    "typed with spaces": CLEAN.replace(",", ", "),
    "more columns": CLEAN.replace("\n", ",note,\n"),
    "words for gps": CLEAN.replace(",1,3,", ",TRUE,3,").replace(",0,4.5,", ",,4.5"),
}


@pytest.fixture
def table(tmp_path):
    def save(text):
        (tmp_path / "table.csv").write_bytes(text.encode() if isinstance(text, str) else text)
        return tmp_path / "table.csv"

    return save


@pytest.mark.parametrize("form", SAVED)
def test_a_table_reads_the_same_however_it_was_saved(table, form):
    stakes = read_stakes(table(SAVED[form]))
    assert stakes.ids == ["007", "Tête"]
    assert stakes.xy.tolist() == [[1000.5, -20.25], [1.125, 0]]
    assert (stakes.z.tolist(), stakes.gps.tolist()) == ([3, 4.5], [True, False])
    assert stakes.groups == [("body", "storm"), ()]
    assert stakes.planted_s.tolist() == stakes.vx_m_per_day.tolist() == [0, 0]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("title\n\nid,x,y,gps\na,1,2,0\n\nb,one,2,0\n", "line 6: x is 'one', not a plain number"),
        ('id,x,y,gps\n"two\nlines",1,2,0\nb,nan,2,0\n', "line 4: x is 'nan'"),
        ("id,x,y,gps\na,1e999,2,0\n", "line 2: x is '1e999', which is too large"),
        ("id,x,y,gps\na,1,2,0\na,3,4,0\n", "line 3: the id 'a' is already used on line 2"),
        ("id,x,y,gps\n,1,2,0\n", "line 2: id is empty"),
        ("id,x,y,gps\na,1,,0\n", "line 2: give both x and y"),
        ("id,x,y,gps\na,,,1\n", "line 2: a stake with GPS needs x and y"),
        ("id,x,y,gps\na,1,2,2\n", "line 2: gps is '2'"),
        ("id,x,y,gps\na,1,2,0\nb,1,2", "line 3: the row ends after 3"),
        ("id,x,y,gps\na,1,5,2,5,0\n", "line 2: the row has 6 cells but the header has 4"),
        ('id,x,y,gps\n"a,1,2,0\nb,1,2,0\n', "line 2: the row is not valid CSV"),
        ('id,x,y,gps\na,"1,234",2,0\n', "line 2: x is '1,234', where ',' could mark decimals or thousands"),
        ("id;x;y;gps\na;1.234;2;0\n", "line 2: x is '1.234', where '.' could mark decimals or thousands"),
        ("id;x;y;gps\na;1.234;2,5;0\n", "use one decimal mark"),
        ("id,x,y,gps,z\na,1,2,0,900\nb,1,2,0,\n", "line 3: z is empty, but other stakes have an altitude"),
        ("id,x,y,gps,planted_s\na,1,2,0,-1\n", "line 2: planted_s is negative"),
        ("id,x,y,gps,vx\na,1,2,0,3\n", "line 1: the column 'vx' is unknown; name it vx_m_per_day"),
        ("id,x,y,gps,X\na,1,2,0,3\n", "line 1: the header has the column x twice"),
        ("title\nid,x,y\na,1,2\n", "line 2: the header has no column gps"),
        ("id,x,y,gps\n", "no rows below the header"),
        ("", "none of the first 50 lines is a header"),
        (CLEAN.encode("cp1252"), "line 3: the file is not UTF-8"),
        (CLEAN.encode("utf-16"), "line 1: the file is not UTF-8"),
    ],
)
def test_a_refusal_names_the_file_the_line_and_the_cause(table, text, message):
    with pytest.raises(UserError, match=r"table\.csv.*" + re.escape(message)):
        read_stakes(table(text))


def test_a_missing_file_is_refused(tmp_path):
    with pytest.raises(UserError, match=r"none\.csv: No such file"):
        read_stakes(tmp_path / "none.csv")


def test_positions_may_be_unknown(table):
    stakes = read_stakes(table("id,x,y,gps\na,,,0\nb,1,2,1\n"))
    assert np.isnan(stakes.xy).tolist() == [[True, True], [False, False]]


def test_readings_keep_ids_as_text_and_keep_glitches(table):
    readings = read_readings(table("T_s;A;B;Range_m\n0;1;01;4,56\n1,5;01;1;-161641,221\n"), ids=["1", "01"])
    assert (readings.a, readings.b) == (["1", "01"], ["01", "1"])
    assert (readings.t_s.tolist(), readings.range_m.tolist()) == ([0, 1.5], [4.56, -161641.221])


@pytest.mark.parametrize(("row", "message"), [("0,a,c,1", "stake 'c' is not in"), ("0,a,a,1", "a and b are both 'a'")])
def test_a_reading_needs_two_known_stakes(table, row, message):
    with pytest.raises(UserError, match=f"line 2: {message}"):
        read_readings(table(f"t_s,a,b,range_m\n{row}\n"), ids=["a", "b"])


@pytest.mark.parametrize("text", ["error_m\n0.25\n-1\n", "error_m\n0,25\n-1\n", "true_m;Error_m\n9;0,25\n9;-1\n"])
def test_errors(table, text):
    assert read_errors(table(text)).tolist() == [0.25, -1]


@given(
    ids=st.lists(st.text(min_size=1).filter(str.strip), min_size=1, max_size=5, unique=True),
    value=st.floats(allow_nan=False, allow_infinity=False),
)
def test_written_stakes_read_back_exactly(tmp_path_factory, ids, value):
    path = tmp_path_factory.getbasetemp() / "round-trip.csv"
    column, gps = np.full(len(ids), value), np.arange(len(ids)) % 2 == 0
    groups = [("a, b", "c")] * len(ids)
    write_stakes(path, Stakes(ids, column, column, column, gps, column, column, abs(column), groups))
    stakes = read_stakes(path)
    assert (stakes.ids, stakes.groups, stakes.gps.tolist()) == (ids, groups, gps.tolist())
    assert (stakes.xy == value).all() and (stakes.planted_s == abs(value)).all()


def test_gateways_are_written_back_only_if_there_are_any(tmp_path):
    path = tmp_path / "stakes.csv"
    path.write_text("id,x,y,gps,Gateway\na,0,0,1,\nb,9,0,0,TRUE\n")
    write_stakes(path, read_stakes(path))
    assert read_stakes(path).gateway.tolist() == [False, True]
    path.write_text("id,x,y,gps,gateway\na,0,0,1,0\n")
    write_stakes(path, read_stakes(path))
    assert "gateway" not in path.read_text()


def test_an_earlier_runs_column_of_notes_named_gateway_is_still_ignored(tmp_path):
    (path := tmp_path / "stakes.csv").write_text("id,x,y,gps,gateway\na,0,0,1,north hut\n")
    assert read_stakes(path, as_run=True).gateway is None
    with pytest.raises(UserError, match="must be 1 or 0"):
        read_stakes(path)


def test_a_stored_table_opens_though_a_column_that_its_release_ignored_is_no_number(tmp_path):
    (path := tmp_path / "stakes.csv").write_text("id,x,y,gps,vz_m_per_day\nA,0,0,1,0.1\nB,50,0,0,NA\n")
    assert read_stakes(path, as_run=True).vz_m_per_day is None
    with pytest.raises(UserError, match="vz_m_per_day is 'NA'"):
        read_stakes(path)
