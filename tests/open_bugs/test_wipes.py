"""Open bugs of stakes that lose their disks."""

from icestake.record.gathering import gather
from icestake.stake.ports import DAY_S
from icestake.stake.radio.bucket import WINDOW_S
from icestake.storage.holdings import not_in
from icestake.storage.memory import MemoryDisk
from tests.open_bugs.marks import expect_failure
from tests.stake.integrity.test_amnesia import HOLE, NEW_S, OLD_S, back
from tests.stake.net import ROUND_S, Net, grid
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def still(places):
    return 0 * places


def lost_readings(report, run):
    acknowledged = report.run.record.table("acks")
    assert len(acknowledged) > 50 and report.promises["durable"].holds
    return len(not_in(acknowledged, gather([run]).on_disks))


def test_a_wipe_of_a_district_takes_no_acknowledged_reading(tmp_path, request):
    plot = Plot(10, 4, still)
    wipe = plot.fault("crash", 25, 1, plot.select(slice(24)), disk="empty")
    count = lost_readings(judged(plot.scenario(tmp_path, 50, fault=[wipe]), run := tmp_path / "run"), run)
    expect_failure(request, "all copies of a reading lie near its link")
    assert not count


def test_a_wipe_of_four_stakes_at_a_thin_edge_takes_no_acknowledged_reading(tmp_path, request):
    counts = []
    for seed in range(1, 4):
        plot = Plot(8, 2, still, seed=seed)
        wipe = plot.fault("crash", 70, 1, plot.select(slice(4)), disk="empty")
        scenario = plot.scenario(tmp_path, 100, fault=[wipe], radio={"budget_bytes_per_hour": 1800})
        counts.append(lost_readings(judged(scenario, run := tmp_path / str(seed)), run))
    expect_failure(request, "an end does not ask again if nobody passes its reading on")
    assert not any(counts)


def test_a_replacement_that_restarts_in_its_first_hour_goes_on_repaying_its_head_start(request):
    net = Net(grid(3), gps=("0,0", "0,2", "2,0")).run(70)
    del net.stakes["1,1"]
    net.boot("1,1", wiped=True)
    assert net.run(10).stakes["1,1"].clock.budget_s <= 11 * ROUND_S
    net.boot("1,1")
    budget_s = net.run(8).stakes["1,1"].clock.budget_s
    expect_failure(request, "its predecessor's readings pass for proof that its first hour is over")
    assert budget_s < WINDOW_S


def test_a_stake_still_names_its_wipe_days_after_it_forgot_one_link(request):
    amnesia = back(MemoryDisk("s"), [OLD_S] * 5 + [NEW_S], HOLE)
    assert (wipes_s := amnesia.wipes_s(7000.0))
    amnesia.look(later_s := 9 * DAY_S, lambda among: dict.fromkeys(among, 1j))
    expect_failure(request, "a stake that is not blind drops the word")
    assert amnesia.wipes_s(later_s) == wipes_s
