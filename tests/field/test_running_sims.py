"""The workers of a running sim write their parts at different times."""

from contextlib import nullcontext

import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.record.tables import write_part
from icestake.world.builtin.layout import Layout
from icestake.world.builtin.scenarios import survey
from icestake.world.run_lock import sole_use
from icestake.world.scenario import load_scenario
from tests.field.test_commands import icestake


@pytest.mark.parametrize("is_killed", [False, True])
def test_the_stakes_of_a_worker_that_has_written_less_have_not_vanished(tmp_path, is_killed):
    run_sim(load_scenario(survey(Layout(30, 4, 5), 50).write(tmp_path)), run := tmp_path / "run", 2)
    (part,), (listed,) = (run / "estimates").glob("sim-001*"), (run / "parts").glob("sim-001*")
    write_part(part, rows := pq.read_table(part).filter(pc.field("t_s") < 1800))
    listed.write_text(f"estimates\t{part.stem}\t{pc.max(rows['t_s'])}\nestimates\t\t1800.0\n")
    with nullcontext() if is_killed else sole_use(run):
        moment = Survey([run]).at()
        assert ("STOPPED" in icestake("crevasses", run)) == is_killed
    assert not moment.vanished.any()
    assert moment.t_s == 1800
