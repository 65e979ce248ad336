import json

from icestake.record.machines import read_machines
from tests.world.support import make


def test_acknowledgements_that_a_later_life_released_are_no_longer_held_back(tmp_path):
    (tmp_path / "hosts").mkdir()
    for host, first_s, held in ((0, 0, 5), (0, 600, 0), (1, 0, 3), (1, 600, 4)):
        report = {"host": host, "hosts": 2, "first_s": first_s, "acks_held_back": held, "packets_lost": 1}
        (tmp_path / "hosts" / f"{host}-{first_s}.json").write_text(json.dumps(report))
    totals = read_machines([tmp_path], make(tmp_path, [{"x": 0, "gps": 1}, {"x": 40}]).stakes, 1200).totals
    assert totals == {"acks_held_back": 4, "packets_lost": 4}
