"""Open bugs that leave `readings` in doubt."""

from tests.engines.host.support import line
from tests.office.surveys import icestake
from tests.open_bugs.marks import expect_failure
from tests.record.test_accounting import ALL, OTHERS, RACK, Hosts
from tests.world.support import make


def test_an_operator_can_accept_the_loss_of_two_machines_that_were_never_retired(tmp_path, request):
    hosts = Hosts(make(tmp_path, line(8), duration_s=86_400), tmp_path)
    hosts.run(ALL)
    hosts.end(RACK, is_clean=False)
    for host in RACK:
        hosts.lose(host, "both")
    hosts.run(last := OTHERS)
    hosts.end(last, is_clean=True)
    readings = "readings", *sorted(tmp_path.glob("run?")), "--out", tmp_path / "out.csv"
    assert icestake(*readings).exit_code == 1
    icestake(*readings, "--accept-loss")
    expect_failure(request, "only a retired host's loss can be accepted, and none is retired after the end")
    assert icestake(*readings).exit_code == 0
