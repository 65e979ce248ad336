from benchmarks import acknowledgements
from icestake.world.builtin import Layout, survey


def test_a_crowd_with_collisions_uses_no_reading_that_is_acknowledged_late(tmp_path, monkeypatch):
    layout = Layout(220, 5, 1, clusters=(180,), cluster_neighbours=180)
    monkeypatch.setitem(acknowledgements.CASES, "small", lambda seed: survey(layout, 65, radio={"collisions": True}))
    line = acknowledgements.measure("small", 1, tmp_path)
    assert ", 0 late from first use" in line
    assert " and 0 from being taken" not in line  # or the crowd is too mild to test anything
