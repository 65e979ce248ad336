from dataclasses import replace

import numpy as np
import pytest

from benchmarks import staged
from icestake.stake.ports import DAY_S
from icestake.world.builtin import Survey
from icestake.world.tables import Stakes
from tests.field.test_commands import icestake, read, rows_of


def test_each_stake_has_a_track_and_a_velocity_whose_interval_holds(glacier, tmp_path):
    assert "the tracks of 278 stakes" in icestake("export", glacier.run, "--tracks", "--out", tmp_path / "t.gpkg")
    tracks, lines = read(tmp_path / "t.gpkg", "tracks")
    rows = [glacier.ids.index(track["id"]) for track in tracks]
    assert set(range(280)) - set(rows) == {glacier.lost, glacier.mirrored}
    true = (glacier.flow(DAY_S) - glacier.flow.xy)[rows]
    for axis, name in enumerate(("vx", "vy")):
        low, high = (np.array([track[f"{name}_{end}_m_per_day"] for track in tracks]) for end in ("low", "high"))
        assert ((low <= true[:, axis]) & (true[:, axis] <= high)).mean() >= 0.95 and np.median(high - low) < 0.8
    assert len(lines[0].coords) == 40 and tracks[-1]["t_s"] == 5 * DAY_S


def test_tracks_do_not_take_the_place_of_an_export_s_crevasses(glacier, tmp_path):
    icestake("export", glacier.run, "--out", tmp_path / "all.gpkg", "--at", "1d")
    assert "would replace" in icestake("export", glacier.run, "--tracks", "--out", tmp_path / "all.gpkg", status=2)


def test_the_other_formats_hold_the_tracks_too(glacier, tmp_path):
    for name in ("t.csv", "t.gpx", "t.geojson"):
        icestake("export", glacier.run, "--tracks", "--out", tmp_path / name, "--at", "2d")
    rows = rows_of(tmp_path / "t.csv")
    assert len(rows) == 278 * 8 and (rows[0]["id"], rows[0]["vx_m_per_day"]) == ("'=1+1", "")
    assert len(read(tmp_path / "t.gpx", "tracks")[0]) == len(read(tmp_path / "t.geojson")[0]) == 278
    assert "tracks of 0 stakes" in icestake("export", glacier.run, "--tracks", "--out", tmp_path / "t.gpkg", "--at", 0)


def test_a_stake_that_is_replanted_keeps_the_velocity_of_the_ice(tmp_path):
    rng = np.random.default_rng(1)
    xy, zeros = staged.grid(3, 3, rng), np.zeros(9)
    stakes = Stakes(list("abcdefghi"), *xy.T, zeros, zeros == 0, zeros + 1, zeros, zeros, [()] * 9)
    published = [staged.estimates(np.add(xy, (day + 40 * (day > 10), 0)), rng, day * DAY_S) for day in range(1, 41)]
    published = [replace(own, vx=zeros + 1 / DAY_S) for own in published]
    survey = Survey(stakes, {"duration_s": 40 * DAY_S, "round_s": DAY_S})
    run = staged.write_run(tmp_path, survey, published, staged.readings(lambda _: xy, np.zeros(1), rng))
    icestake("export", run, "--tracks", "--out", tmp_path / "t.gpkg")
    tracks, _ = read(tmp_path / "t.gpkg", "tracks")
    assert [track["vx_m_per_day"] for track in tracks] == pytest.approx([1] * 9, abs=0.12)
    assert {track["from_s"] for track in tracks} == {11 * DAY_S}
