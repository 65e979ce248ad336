import numpy as np
import pytest

from icestake.engines.handhelds import MOST_VISITORS
from icestake.engines.host.control.admission import RATE, Admission
from icestake.engines.host.control.collect import Dispatch
from icestake.engines.host.control.handheld import Visitors
from icestake.engines.host.share import Share
from icestake.errors import LaterError
from icestake.stake.hazard_map.grid import Chart
from tests.engines.host.support import line
from tests.world.support import make

PLACE = {"x": 0, "y": 0, "rounds": 3}


@pytest.fixture
def share(tmp_path):
    return Share(make(tmp_path, line(2)), tmp_path)


def test_calls_that_come_during_a_collection_share_the_next(share):
    sent, replies = [], {}
    dispatch = Dispatch(share, None, lambda *message: sent.append(message), lambda: True, lambda: True)
    for number in [*range(1000)] * 3:
        dispatch.collect(number, lambda reply, number=number: replies.update({number: reply}))
    assert len(sent) == share.emulators
    for done in (1, 1000):  # a call is not answered by a visit that began before it
        for _ in range(share.emulators):
            dispatch.collected({"stakes": 2})
        assert sum("done" in reply for reply in replies.values()) == done
    assert len(sent) == 2 * share.emulators


def test_a_chart_is_fetched_once_however_often_its_client_asks(share):
    sent, replies = [], []
    visitors = Visitors(share, lambda *message: sent.append(message))
    for _ in range(5):
        visitors.visit(1, PLACE, replies.append)
    visitors.charted(1, (60.0, Chart(*np.zeros(len(Chart._fields)))))
    visitors.visit(1, PLACE, replies.append)
    assert len(sent) == 1 and "done" in replies[-1] and replies[-1] == replies[-2]


def test_one_handheld_too_many_is_refused_and_the_others_go_on(share, monkeypatch):
    monkeypatch.setattr("time.monotonic", lambda: 0.0)
    visitors, replies = Visitors(share, lambda *_: None), []
    for number in range(MOST_VISITORS):
        visitors.visit(number, PLACE, replies.append)
    with pytest.raises(LaterError, match="already serves 256 handhelds"):
        visitors.visit(-1, PLACE, replies.append)
    visitors.visit(0, PLACE, replies.append)
    monkeypatch.setattr("time.monotonic", lambda: 60.0)
    visitors.visit(-1, PLACE, replies.append)
    assert len(replies) == MOST_VISITORS + 2


def test_a_late_host_admits_few_requests_of_each_kind_and_any_number_once_it_has_caught_up():
    admission = Admission(lambda: now_s)
    admission.is_late, admitted = True, 0
    for step in range(10_000):
        now_s = 100 + step / 1000
        admitted += admission.admits("ask")
        assert step % 100 or admission.admits("submit")
    assert 10 * RATE <= admitted <= 11 * RATE + 1
    admission.is_late = False
    assert all(admission.admits("ask") for _ in range(10_000))
