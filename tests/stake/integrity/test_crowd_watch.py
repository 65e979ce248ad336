"""In a crowd, most stakes are nobody's peer, and peers change."""

from icestake.stake.ports import address
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_a_stake_that_vanishes_from_a_crowd_is_missed(tmp_path):
    """Those with the highest addresses are nobody's peers."""
    plot = Plot(7, 7, lambda z: 0 * z)
    plot.places /= 5
    gone = sorted(plot.ids[~plot.gps].tolist(), key=address)[-3:]
    report = judged(
        plot.scenario(tmp_path, 150, fault=[plot.fault("crash", 60, None, {"ids": gone})]), tmp_path / "run"
    )
    assert report.scores.usable[58].mean() > 0.5
    alarms = report.run.record.table("alarms").to_pylist()
    assert {row["about"] for row in alarms if row["kind"] in ("cut", "lost")} == set(gone)
