"""A word may lose clear cells, or gain marks, and never the reverse."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from icestake.stake.hazard_map import frames, word
from icestake.stake.hazard_map.word import BARS, CLEAR, DOUBT, HEAD_BYTES, LOST, MENDED, OPENING, ROUGH, Word

CELLS = 400
SET = st.lists(st.tuples(st.integers(0, CELLS - 30), st.integers(1, 30)), max_size=30).map(
    lambda spans: sum(1 << cell for cell in {first + n for first, count in spans for n in range(count)})
)
SETS = st.lists(SET | st.just(0), min_size=6, max_size=6)


def barred(sets):
    return sets[DOUBT] | sets[LOST] | sets[OPENING]


@given(SETS, st.sampled_from([b"ab", b"standing"]), st.integers(-8000, 8000), *[st.booleans()] * 3)
def test_a_word_reads_back(sets, standing, due, is_unproven, has_roll, is_startled):
    forgotten_s = 6000.0 if sets[ROUGH] else -np.inf
    said = Word(standing, due, sets, is_unproven, forgotten_s, b"\x43ab12tag" * has_roll, is_startled)
    assert word.unpack(said.pack()) == said


def test_the_time_of_a_wipe_is_rounded_up():
    said = Word(b"ab", 0, [0, 0, 0, 0, 0, 1], forgotten_s=61.0)
    assert word.unpack(said.pack()).forgotten_s == 120.0


@given(st.binary(max_size=60))
def test_any_body_is_read_or_dropped(body):
    assert (heard := word.unpack(body)) is None or len(heard.sets) == 6


@given(SETS, SETS, st.integers(0, 100))
def test_a_word_that_is_cut_to_fit_gains_no_clear_cell_and_keeps_its_senders_own_marks(own, heard, room):
    sets = [mine | theirs for mine, theirs in zip(own, heard, strict=True)]
    cut = word.fitted(own, sets, room, np.ones(CELLS))
    assert cut is not None or (room < 24 and any(sets[kind] for kind in (*BARS, MENDED, ROUGH)))
    if cut is not None:
        assert len(Word(b"ab", 0, cut).pack()) <= HEAD_BYTES + 2 + room
        assert not (cut[CLEAR] & ~sets[CLEAR] or cut[MENDED] & ~sets[MENDED] or cut[OPENING] & ~sets[OPENING])
        assert not (barred(own) & ~barred(cut) or sets[ROUGH] & ~cut[ROUGH])


def test_the_longest_runs_are_kept():
    long, short = (1 << 100) - 1 << 200, sum(1 << cell for cell in range(0, 150, 7))
    assert word.fitted([0] * 6, [long | short, 0, 0, 0, 0, 0], 4, np.ones(CELLS))[CLEAR] == long


def test_only_this_surveys_frames_of_this_area_are_sound():
    frame = frames.seal(7, frames.SWEPT, b"body", area=99)
    assert frames.is_sound(frame, 7, 99)
    assert not any(frames.is_sound(frame, *seed) for seed in ((8, 99), (7, 98), (7, 0), (8, None)))
    assert frames.is_sound(frame, 7, None)
