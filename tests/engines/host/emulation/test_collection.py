import os
from types import SimpleNamespace

from icestake.engines.host.emulation.collection import Crew


class Behind:
    """A stake that the mirror owes so many pieces."""

    pid, is_paused = os.getpid(), False

    def __init__(self, pieces):
        self.pieces, self.asked = pieces, []

    def catch_up(self):
        return not self.pieces

    def send(self, verb, *_):
        self.asked.append(verb)


def test_a_crew_waits_until_a_stake_has_its_readings_back():
    crew, stake, reports = Crew(SimpleNamespace(), "host0-0", print), Behind(1), []
    crew.visit(0.0, [stake], reports.append)
    crew.work()
    assert (stake.asked, reports) == ([], [])
    stake.pieces = 0
    crew.work()
    assert stake.asked == ["hand_over"]
