"""The budget holds whatever a stake's parts ask for, and however they miscount."""

import random
from dataclasses import replace

from hypothesis import given, settings
from hypothesis import strategies as st

from icestake.stake.incarnation import Incarnation
from icestake.stake.ports import DataSheet, Gauges, RadioSheet, RangingSheet, StakeConfig
from icestake.stake.stake import Stake
from icestake.storage.memory import MemoryDisk
from tests.stake.net import BOX
from tests.stake.radio.test_budget import worst_hour

START_S = 7200.0


def make_greedy(stake: Stake, rng: random.Random, hoarding: float) -> None:
    """Its parts now ask for exchanges and frames that they have not paid for, in wakes and between them."""
    life, most = stake.life, stake.life._model.sheet.radio.max_frame_bytes - RadioSheet.frame_overhead_bytes

    def count() -> int:
        return 0 if rng.random() < hoarding else rng.randrange(40)

    def frames(*_):
        return [bytes(rng.randint(1, most)) for _ in range(count())]

    def speak(ranges_m):
        assert len(ranges_m) == len(wanted)
        return Incarnation.speak(life, [])._replace(payloads=frames())

    def attend(*arguments):
        Incarnation.attend(life, *arguments)
        wanted[:] = range(count())
        return list(wanted)

    def hear(*arguments):
        wanted.clear()
        return Incarnation.hear(life, *arguments)

    wanted: list[int] = []
    life.hear, life.attend, life.speak, stake._relay.speak = hear, attend, speak, frames


@settings(max_examples=40, deadline=None)
@given(
    per_hour=st.integers(900, 30_000),
    frame_bytes=st.sampled_from([51, 128, 255]),
    answer_bytes=st.sampled_from([0, 8]),
    round_s=st.sampled_from([60.0, 300.0]),
    hoarding=st.sampled_from([0, 0.7, 0.95]),
    crashing=st.sampled_from([0, 0.02, 0.2]),
    seed=st.integers(0, 2**32),
)
def test_no_part_can_make_a_stake_pass_its_budget(
    per_hour, frame_bytes, answer_bytes, round_s, hoarding, crashing, seed
):
    radio = RadioSheet(budget_bytes_per_hour=per_hour, max_frame_bytes=frame_bytes)
    sheet = DataSheet(radio, RangingSheet(answer_bytes=answer_bytes))
    config, rng, sent = StakeConfig("a", 0.0, BOX, round_s, sheet), random.Random(seed), []
    disk, stake, booted_s, answered = MemoryDisk("a"), None, 0.0, 0

    def framed(payloads):
        return sum(len(each) + radio.frame_overhead_bytes for each in payloads)

    for number in range(int(3 * 3600 / round_s)):
        t_s = START_S + number * round_s
        if stake is None or rng.random() < crashing:
            disk = disk if rng.random() < 0.5 else MemoryDisk("a")
            stake, booted_s = Stake(config, disk, t_s), t_s
            make_greedy(stake, rng, hoarding)
        stake.read_gauges(Gauges(None, answered))
        asked = stake.listen(t_s, [], [], t_s - booted_s)
        lent = size * stake.lend(size) if (size := rng.choice([0, 0, 60])) else 0
        output = stake.speak([None] * len(asked))
        sent.append((t_s, len(asked) * sheet.ranging.question_bytes + lent + framed(output.payloads)))
        answers = 0 if rng.random() < hoarding else output.answers
        answered += answers
        sent.append((t_s + rng.random() * round_s, answers * answer_bytes))
        for relay_s in sorted(t_s + rng.random() * round_s for _ in range(2)):
            sent.append((relay_s, framed(stake.relay(relay_s, [], relay_s - booted_s))))
    times_s, counts = zip(*sorted(sent), strict=True)
    assert worst_hour(times_s, counts) <= per_hour
    assert hoarding or crashing or worst_hour(times_s, counts) > 0.6 * per_hour


def test_a_relay_that_spends_a_full_bucket_is_not_refunded_by_the_next_wake():
    stake = Stake(StakeConfig("a", 0.0, BOX, 60.0, DataSheet()), MemoryDisk("a"), START_S)
    stake.listen(START_S + 600, [], [], 600.0)
    stake.speak([])
    budget = stake.life._budget

    def relay(*_):
        budget.spend(budget.available)
        return []

    stake._relay.speak = relay
    stake.relay(START_S + 1190, [], 1190.0)
    stake.listen(START_S + 1200, [], [], 1200.0)
    assert budget.available <= 10 * budget.bytes_per_s + 1


def test_the_operator_is_told_of_what_was_dropped():
    sheet = replace(DataSheet(), radio=RadioSheet(budget_bytes_per_hour=900))
    stake = Stake(StakeConfig("a", 0.0, BOX, 60.0, sheet), MemoryDisk("a"), START_S)
    stake._relay.speak = lambda *_: [bytes(200)]
    assert stake.relay(START_S + 1, [], 1.0) == []
    del stake._relay.speak
    output = stake.speak([None] * len(stake.listen(START_S + 60, [], [], 60.0)))
    assert "dropped 212 bytes that would have passed its hourly budget" in output.notes
