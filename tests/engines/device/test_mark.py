"""A crew marks one real `icestake stake` while it runs."""

from contextlib import closing

import pyproj

from icestake.stake.ports import DAY_S
from tests.engines.device.bench import Bench
from tests.engines.device.shared_clock import START
from tests.world import support

X, Y = 425e3, 5150e3


def test_a_running_stake_says_whether_its_mark_fits_and_keeps_it_through_a_restart(tmp_path):
    keys = {"crs": "EPSG:32632", "start": START, "terrain": {"altimeter": "fixed"}}
    scenario = support.make(tmp_path, [{"x": X, "y": Y, "z": 800, "gps": 1}], {}, duration_s=DAY_S, **keys)
    with closing(Bench(tmp_path, scenario, 120)) as bench:
        (computer,) = bench.computers
        computer.kill()
        computer.config.write_text("needs_mark = true\n" + computer.config.read_text())
        computer.boot()

        def mark(north_m):
            lon, lat = pyproj.Transformer.from_crs(32632, 4326, always_xy=True).transform(X, Y + north_m)
            return bench.visit("mark", computer.config, f"{lat:.7f}", f"{lon:.7f}")

        def wait(condition):
            bench.run_rounds(1)
            bench.run_rounds(60, until=lambda: condition(computer.reports[-1]))
            assert condition(computer.reports[-1]), computer.log

        def has_alarm(report):
            return "gps" in [each["kind"] for each in report["alarms"]]

        wait(lambda report: report["devices"]["gps"] == "working")
        wait(lambda report: report["awaits_mark"] and "NOT USED" in report["mark"])
        text, code = mark(20)
        assert code != 0 and "DOES NOT FIT" in text and " m south of it" in text
        wait(has_alarm)
        computer.kill()
        computer.boot()
        wait(lambda report: report["is_refuted"] and has_alarm(report))
        text, code = mark(0)
        assert code == 0 and "fits" in text
        wait(lambda report: not (has_alarm(report) or report["awaits_mark"]))
