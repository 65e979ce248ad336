"""Open bugs of a handheld's map."""

from icestake.record.check import check_runs
from tests.open_bugs.marks import expect_failure
from tests.open_bugs.test_cuts import ON_BATTERIES
from tests.stake.hazard_map.test_late_news import MOVED, run


def test_moved_stakes_on_batteries_whose_frames_collide_are_off_the_map_at_once(tmp_path, request):
    """Each is shown for some rounds. Whether that is over the three of mains power depends on the draw."""
    faults = [MOVED[0] | {"select": {"ids": ["s15"]}}]
    runs = [run(tmp_path / str(seed), faults, 130, seed=seed, **ON_BATTERIES) for seed in range(11, 14)]
    judged = [check_runs(each, central=False).handhelds for each in runs]
    assert any(each["stake_rounds"] for each in judged)
    assert max(each["unsafe"] for each in judged) <= 6
    expect_failure(request, "each range waits for an appointment, and its bar for the next wake")
    assert not any(each["unsafe"] for each in judged)
