"""Open bugs that can lose a reading, or put something false in a record."""

from icestake.stake.ledger.capacity import Means
from icestake.stake.ledger.ledger import Ledger
from tests.open_bugs.marks import expect_failure
from tests.stake.ledger.net import Net as Ledgers
from tests.stake.ledger.test_refusals import outcome
from tests.stake.net import ROUND_S
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_an_age_is_not_much_too_old_after_a_restart_in_a_storm(tmp_path, request):
    plot = Plot(4, 3, lambda z: 0.5 + 0 * z)
    faults = [plot.fault("silence", 400, None, {"all": True}), plot.fault("crash", 402, 1, {"all": True})]
    record = judged(plot.scenario(tmp_path, 410, fault=faults), tmp_path / "run").run.record
    before_s, after_s = (record.snapshot(number * ROUND_S).age_s for number in (401, 409))
    assert (after_s > before_s).all()
    expect_failure(request, "it allows for a clock that was set back")
    assert (after_s < before_s + 3600).all()


def test_a_full_stake_refills_all_its_neighbours_in_50_rounds_though_its_links_have_got_worse(request):
    late = []
    for seed in range(5):
        net = Ledgers([(0, spoke) for spoke in range(1, 5)], seed, loss=0.3, chatter=1.0)
        hub, *spokes = net.nodes
        for number in range(90):
            outcome(net, hub, spokes[number % 4], f"{number:036}", rounds=60)
        net.loss, net.frames = 0.7, 8
        for spoke in spokes:
            net.wipe(spoke)
        net.run(50)
        late.append(net.missing())
    expect_failure(request, "at 70% loss, a run of lost frames makes one refill in ten late")
    assert not any(late)


def test_a_wiped_stake_whose_frames_collide_takes_six_submissions_in_20_rounds(request):
    net = Ledgers([(0, 1)], loss=0)
    asker, peer = net.nodes
    net.run(70)
    asker.ledger = Ledger(
        asker.address, asker.disk, ROUND_S, net.t_s, Means(loss=0.76, shared_bps=2000.0), is_restart=True
    )
    codes = [outcome(net, asker, peer, f"{number:036}", rounds=3) for number in range(6)]
    assert codes[0] == 0
    expect_failure(request, "for 25 rounds it keeps 85% of its room for readings that may yet come back")
    assert not any(codes)
