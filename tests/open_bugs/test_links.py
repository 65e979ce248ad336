"""Open bugs in what the links' readings are taken to show."""

from tests.field.crevasses.test_figures import cracked, listing
from tests.open_bugs.marks import expect_failure


def test_a_crevasse_that_stopped_three_days_ago_is_not_opening(request):
    found = [each for seed in range(1, 5) for each in listing(cracked, (28,), seed)[0]]
    assert len(found) == 4
    expect_failure(request, "a rate is a mean over ten days until a change of pace is sure")
    assert all(each.state == "open" for each in found)
