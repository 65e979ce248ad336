"""Urgent news and meetings among stakes whose radios sleep."""

import statistics
from typing import NamedTuple

import pytest

from icestake.stake.flood.flood import Flood, Topic
from icestake.stake.radio.demands import Meeting
from icestake.stake.stake import Stake
from tests.stake.net import ROUND_S
from tests.stake.schedule.watched import PLACES, Watched

TOPIC = Topic(0x30, life_rounds=30, sendings=0, repeats=2, is_serial=True)
NEWS_S, EVERY_S, ROUNDS = 100 * ROUND_S + 25.3, 217.0, 116


class Note(NamedTuple):
    version: int
    key: int = 0
    hops: int = 0

    def pack(self):
        return bytes((self.version,))


@pytest.mark.parametrize("hardware", [{}, {"power": {}, "radio": {"collisions": True}}], ids=["mains", "battery"])
def test_news_crosses_a_survey_in_ticks_and_meetings_are_kept_to_the_instant(tmp_path, monkeypatch, hardware):
    heard_s, late_s, floods, speak = {}, [], {}, Stake.speak

    def with_service(self, ranges_m):
        agenda = self._budget.agenda
        if self not in floods:
            floods[self] = flood = Flood(TOPIC, None)
            self._relay.subscribe(flood, lambda body, t_s: flood.take(Note(*body)) and heard_s.setdefault(self, t_s))
            agenda.meet("test", Meeting(NEWS_S))
        if agenda.is_due("test"):
            late_s.append(agenda.mesh_s - (at_s := agenda.meetings["test"].at_s))
            if at_s == NEWS_S and self is next(iter(floods)):
                floods[self].take(Note(1), is_own=True)
                heard_s[self] = self.now_s
            agenda.meet("test", Meeting(at_s + EVERY_S))
        return speak(self, ranges_m)

    monkeypatch.setattr(Stake, "speak", with_service)
    run = Watched(tmp_path, ROUNDS, **hardware)
    assert len(heard_s) == len(PLACES) and max(heard_s.values()) - min(heard_s.values()) < 2 * ROUND_S
    assert len(late_s) == 5 * len(PLACES) and max(late_s) < 8 and statistics.median(map(abs, late_s)) < 0.1
    run.assert_safe()
