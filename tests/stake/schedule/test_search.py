"""A stake on a battery listens for the neighbours that it misses."""

import pytest

from icestake.stake.ports import DAY_S
from icestake.stake.schedule.search import SWEEP_SHARE, WIDE_SWEEP_SHARE, Search
from tests.stake.net import ROUND_S
from tests.stake.schedule.watched import Watched, during


@pytest.mark.parametrize(("seed", "step_s", "gps"), [(1, 30, 0), (2, -20, 1), (3, 4000, 0)])
def test_a_pair_that_lost_its_disks_and_the_window_in_a_partition_is_refilled(tmp_path, seed, step_s, gps):
    rows = [
        {"id": f"s{n}", "x": 42.0 * (n % 4), "y": 42.0 * (n // 4) + n, "gps": int(n in (0, 2, 8))} for n in range(12)
    ]
    rows += [{"id": name, "x": 190.0, "y": y, "gps": gps} for name, y in (("a", 20.0), ("b", 60.0))]
    faults = [
        during("partition", 30, 120, "ab"),
        during("crash", 32, 2, "ab", disk="empty"),
        during("clock", 33, None, "ab", step_s=step_s),
        during("crash", 210, 2, ["s3", "s7", "s11"], disk="empty"),
    ]
    run = Watched(tmp_path, 240, rows, seed=seed, fault=faults, power={}, radio={"outage_share": 0})
    assert run.report.promises["durable"].holds, run.report.text()


def test_a_peer_that_is_gone_for_good_costs_a_day_of_listening_and_then_a_sweep():
    search = Search(ROUND_S)
    shares = [search.share(timer_s, {7}, False) for timer_s in (0, 120, 600, DAY_S - 60, 2 * DAY_S)]
    assert shares == [SWEEP_SHARE, SWEEP_SHARE, 1, 1, WIDE_SWEEP_SHARE]
    assert search.share(3 * DAY_S, set(), False) == SWEEP_SHARE
