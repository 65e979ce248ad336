"""Open bugs in noticing that links have failed."""

from types import SimpleNamespace

from icestake.record.check import check_runs
from icestake.stake.core.alarms import Alarms
from icestake.stake.integrity.gaps.unranged import UnrangedLinks
from tests.stake.hazard_map.test_late_news import ROUND_S, between, run
from tests.stake.net import MODEL
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

ON_BATTERIES = {"power": {}, "radio": {"collisions": True, "clock_drift_ppm": 20.0}}


def cuts(report) -> list[dict]:
    return [row for row in report.run.record.table("alarms").to_pylist() if row["kind"] == "cut" and row["raised"]]


def test_a_handheld_is_safe_from_an_outage_that_began_just_before_it_came(tmp_path):
    """It is switched on in round 100."""
    struck = {"kind": "partition", "start_s": 98 * ROUND_S, "select": between(240, 999)}
    faults = [struck, struck | {"kind": "crash", "duration_s": 1, "disk": "empty"}]
    handhelds = check_runs(run(tmp_path, faults, 125), central=False).handhelds
    assert handhelds["stake_rounds"]
    assert handhelds["safe"]


def test_a_stake_on_batteries_that_is_heard_but_cannot_be_ranged_is_cut_within_30_rounds(tmp_path):
    is_cut = []
    for seed in range(1, 5):
        plot = Plot(5, 4, lambda z: 0.5 + 0 * z, seed=seed)
        fault = plot.fault("ranging_outage", 150, None, plot.select([9]))
        report = judged(plot.scenario(tmp_path, 180, fault=[fault], **ON_BATTERIES), tmp_path / str(seed))
        is_cut.append(any("s9" in (row["stake"], row["about"]) for row in cuts(report)))
    assert all(is_cut)


def test_a_calm_survey_on_batteries_raises_no_cut(tmp_path):
    report = judged(Plot(8, 6, lambda z: 0.5 + 0 * z).scenario(tmp_path, 720, **ON_BATTERIES), tmp_path / "run")
    assert report.promises["honest"].holds, report.text()
    assert not cuts(report)


def test_a_link_whose_exchanges_collide_at_three_appointments_is_not_cut():
    peers = [SimpleNamespace(address=each, link=SimpleNamespace(at=lambda _: 30, t_s=0)) for each in range(4)]
    alarms = Alarms()
    links = UnrangedLinks(SimpleNamespace(peers=dict(enumerate(peers)), absent_s=2400), alarms, MODEL, set)
    for now_s in (180, 360, 540):
        for peer in peers:
            peer.heard_s, peer.arrived_s, peer.awaited_s, peer.pulsed_s = now_s, now_s, 0, 0
        links.review(now_s, peers[:1] * links.tries_wanted(0, is_silent=True), [])
        links.review(now_s + 60, peers[1:], peers[1:])
    assert not alarms.standing
