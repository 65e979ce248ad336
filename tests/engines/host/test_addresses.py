import pytest

from icestake.engines.host.addresses import DEFAULT_PORT, read_hosts, read_listing
from icestake.errors import UserError


def test_a_file_as_editors_save_it(tmp_path):
    (tmp_path / "hosts").write_bytes(
        b"\xef\xbb\xbf# rack 1\r\nAlpha\r\n\r\n 10.0.0.2:9000\track=Ny-\xc3\x85 weight=1.5  # spare\r\n"
    )
    assert read_hosts(tmp_path / "hosts") == [("alpha", DEFAULT_PORT, "", 1), ("10.0.0.2", 9000, "ny-å", 1.5)]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("", "must list from 1"),
        ("a\nb:0", "line 2: 'b:0' is not a host"),
        ("a:70000", "line 1"),
        ("node[1-4]", "line 1"),
        ("a slots=4", "'slots=4' is neither rack=NAME nor weight=N"),
        ("a rack = 1", "without blanks"),
        ("a rack=1,weight=2", "is neither"),
        ("a rack=1 rack=2", "rack is given twice"),
        *((f"a weight={weight}", "must be a positive number") for weight in ("0", "-1", "nan", "inf", "1,5")),
        ("a\nb spare\nc\nd", "line 3: list the spares after"),
        ("a\nb\nc\nd weight=2 spare", "a spare has no weight"),
        ("a\nb\nc\na spare", "already on line 1"),
        *((f"{hosts}\nd spare", "list a third host") for hosts in ("a\nb", "a:1\na:2\nb")),
        ("a rack=1\na rack=2", "already on line 1"),
        (f"a\nb\nA:{DEFAULT_PORT}", "line 3: .* already on line 1"),
    ],
)
def test_refusals_name_the_line(tmp_path, text, cause):
    (tmp_path / "hosts").write_text(text)
    with pytest.raises(UserError, match=cause):
        read_hosts(tmp_path / "hosts")


def test_spares_follow_the_hosts(tmp_path):
    (tmp_path / "hosts").write_text("spare\nb\nc\nd spare rack=x\ne:9 spare")
    hosts, spares = read_listing(tmp_path / "hosts")
    assert [each.name for each in hosts] == ["spare", "b", "c"]
    assert spares == [("d", DEFAULT_PORT, "x", 1), ("e", 9, "", 1)]
