from dataclasses import replace

import pytest
import shapely

from benchmarks.gaps.draw import TEMPOS, Story
from benchmarks.gaps.judge import judge, play
from icestake.field.survey import Moment
from tests.draws import progress


def judged(folder, story):
    play(story, folder)
    return judge(story, folder)


def test_no_map_of_real_stakes_shows_a_gap_as_clear(tmp_path):
    verdict = judged(tmp_path, Story(1, TEMPOS["hours"]._replace(rounds=450)))
    assert not verdict.misses and verdict.judged["central"] and verdict.judged["handheld"], verdict
    progress("the office's map stays open", verdict.judged["office"], verdict)


@pytest.mark.parametrize("seed", [1, 2])
def test_a_seasons_map_shows_no_gap_as_clear_and_one_without_bars_is_caught(tmp_path, monkeypatch, seed):
    verdict = judged(tmp_path, story := Story(seed, TEMPOS["season"]))
    assert not verdict.misses and verdict.judged["central"]
    ground = Moment.ground
    monkeypatch.setattr(Moment, "listed", [])
    monkeypatch.setattr(Moment, "ground", lambda own: replace(ground(own), vouched=shapely.box(*own.survey.box)))
    assert judge(story, tmp_path).misses
