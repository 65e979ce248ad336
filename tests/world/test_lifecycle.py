import numpy as np
import pytest

from icestake.world.lifecycle import events
from tests.world.support import fault, make

CASES = {
    "late planting": (70, [], "70 boot"),
    "planted after the end": (5000, [], ""),
    "crash": (0, [fault("crash", 100, 50)], "0 boot, 100 kill, 150 boot"),
    "instant crash": (0, [fault("crash", 100, 0, disk="empty")], "0 boot, 100 kill, 100 wipe, 100 boot"),
    "old disk": (0, [fault("crash", 100, 50, disk="old")], "0 boot, 50 snapshot, 100 kill, 100 restore, 150 boot"),
    "overlapping crashes": (
        0,
        [fault("crash", 100, 100), fault("crash", 150, 100, disk="empty")],
        "0 boot, 100 kill, 150 wipe, 250 boot",
    ),
    "crash from the start": (0, [fault("crash", 0, 50)], "50 boot"),
    "crash past the end": (0, [fault("crash", 900, 500)], "0 boot, 900 kill"),
    "planted while crashed": (120, [fault("crash", 100, 50)], "150 boot"),
    "overlapping pauses": (0, [fault("pause", 100, 100), fault("pause", 150, 100)], "0 boot, 100 pause, 250 resume"),
    "crash in a pause": (
        0,
        [fault("pause", 100, 200), fault("crash", 150, 9)],
        "0 boot, 100 pause, 150 kill, 300 boot",
    ),
    "other faults": (0, [fault("silence", 100, 50)], "0 boot"),
}


@pytest.mark.parametrize(("planted_s", "faults", "expected"), CASES.values(), ids=CASES)
def test_events(tmp_path, planted_s, faults, expected):
    scenario = make(tmp_path, [{"planted_s": planted_s}, {}], duration_s=1000, fault=faults)
    assert ", ".join(f"{event.t_s:g} {event.action}" for event in events(scenario, np.array([0]))) == expected
