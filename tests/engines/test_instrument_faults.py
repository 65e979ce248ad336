"""Faults of instruments, with real stakes in real processes."""

import numpy as np
import pytest

from icestake.record.alarms import standing_alarms
from icestake.record.check import check_runs
from icestake.world.builtin import Layout, survey
from tests.engines.host import patient
from tests.engines.host.support import Launched, acks, estimates


def test_faults_of_instruments_strike_real_processes(tmp_path):
    drawn = survey(Layout(30, gps=5, seed=2), 45, radio={"clock_drift_ppm": 100})
    ids = drawn.stakes.ids
    receiver = ids[drawn.stakes.gps.argmax()]
    drawn.settings["fault"] = [
        {"kind": kind, "start_s": start_s, "select": {"ids": stakes}, **keys}
        for kind, start_s, stakes, keys in (
            ("clock", 1290, ids[:2], {"reset": True}),
            ("crash", 1260, ids[:1], {"duration_s": 120}),
            ("move", 1500, ids[5:6], {"duration_s": 120, "by_m": [15, 0]}),
            ("gps_error", 1000, [receiver], {"offset_m": [300, 0]}),
            ("ranging_outage", 0, ids[8:9], {"duration_s": 600}),
            ("range_error", 0, ids[9:10], {"extra_m": 6}),
            ("crash", 2400, ids[-1:], {}),
        )
    ]
    path = drawn.write(tmp_path)
    with Launched(tmp_path / "output.txt", "run", path, "--out", tmp_path / "run", module=patient.MODULE) as run:
        run.process.wait(600)
    report = check_runs(tmp_path / "run", central=False)
    assert report.run.complete and report.promises["widening"].holds and report.promises["budget"].holds
    alarms = {each[1:] for each in standing_alarms(report.run.record)}
    assert alarms >= {(stake, stake, "clock") for stake in ids[:2]} | {(receiver, receiver, "gps")}
    published, readings = estimates(tmp_path / "run"), acks(tmp_path / "run")
    assert published[ids[-1]][-1]["t_s"] < 2400
    assert not [row for row in published[ids[5]] if 1500 <= row["t_s"] < 1620]
    assert min(ack["t_s"] for ack in readings if ids[8] in (ack["a"], ack["b"])) >= 600

    def excess_m(stake, from_s):
        ice, index = report.run.scenario.ice, report.run.scenario.stakes.index
        xyz = np.column_stack([ice.positions(2700.0), ice.z])
        own = [ack for ack in readings if stake in (ack["a"], ack["b"]) and ack["first_s"] >= from_s]
        return np.median([ack["range_m"] - np.linalg.norm(xyz[index[ack["a"]]] - xyz[index[ack["b"]]]) for ack in own])

    assert (excess_m(ids[9], 0), excess_m(ids[5], 1620)) == pytest.approx((6, 0), abs=1)
