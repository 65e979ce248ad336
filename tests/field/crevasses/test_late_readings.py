import numpy as np
import pyarrow.parquet as pq

from benchmarks import staged
from icestake.field.survey import Survey
from icestake.stake.ports import DAY_S
from tests.field.support import write


def test_readings_that_arrive_late_do_not_change_the_inventory_of_an_earlier_time(tmp_path):
    """A gap opens on day 3. That day's readings are acknowledged on day 6, or never."""
    xy, widths_m = staged.grid(8, 6, np.random.default_rng(8)), []
    for arrive in (True, False):
        run = write(tmp_path / str(arrive), lambda hour: xy + np.outer(xy[:, 0] > 157, (2 * (hour > 72), 0)), 168, 6)
        (part,) = (run / "acks").glob("*.parquet")
        acks = pq.read_table(part)
        is_late = acks["last_s"].to_numpy() // DAY_S == 3
        acks = acks.set_column(0, acks.field("t_s"), [np.where(is_late, 6.0 * DAY_S, acks["t_s"])])
        pq.write_table(acks.filter(~is_late | arrive), part)
        widths_m.append([each.opening_m for each in Survey([run]).at(4.8 * DAY_S).crevasses])
    assert all(widths_m)
    assert widths_m[0] == widths_m[1]
