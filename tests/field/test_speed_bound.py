import numpy as np
import pytest

from icestake.field.survey import Survey
from icestake.record.writer import RecordWriter
from tests.field.support import HOUR_S, clear_m, write
from tests.field.zones.test_bars import EAST, GAP, XY, grounds


def alarmed(run):
    with RecordWriter(run, "speed") as writer:
        writer.alarm(4 * HOUR_S, "S1", "S1", "speed", True)
    return run


@pytest.mark.parametrize("m_per_day", [14, 40])
def test_a_bar_rides_with_ice_that_stakes_say_outruns_its_bound(tmp_path, m_per_day):
    """A gap opens in hour 6. Once it has gone 140 m, a crew sets the stakes back to their grid."""
    back_hour = 24 * 140 / m_per_day

    def track(hour):
        return XY + np.outer(m_per_day * (hour % back_hour) / 24 + 3 * (6 < hour < back_hour) * (XY[:, 0] > 247), EAST)

    (ground,) = grounds(alarmed(write(tmp_path, track, back_hour + 24)), back_hour + 24)
    assert not clear_m(ground, GAP + (140 + m_per_day) * EAST)
    assert ground.clear.area > 20_000


@pytest.mark.parametrize("cause", ["drifts", "replanted"])
def test_neither_one_drifting_receiver_nor_a_replanting_raises_the_bound(tmp_path, cause):
    def track(hour):
        return XY + np.outer(hour * (np.arange(len(XY)) == 1) if cause == "drifts" else 30 * (hour > 30), EAST)

    survey = Survey([alarmed(write(tmp_path, track, 72))])
    assert survey.sheet == survey.stated
