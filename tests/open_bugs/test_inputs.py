"""Open bugs that come of what a survey is given, or is not."""

from icestake.engines.secret import Signer
from tests.open_bugs.marks import expect_failure


def test_a_listener_cannot_read_a_frame_of_a_fleet_with_a_secret(request):
    frame = Signer(b"secret").sign(b"a stake's place")
    assert Signer(b"secret").take(frame) == b"a stake's place"
    expect_failure(request, "frames are signed, and not encrypted")
    assert b"a stake's place" not in frame
