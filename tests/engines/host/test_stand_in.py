"""What a host saves for a machine that never came back."""

from functools import partial
from types import SimpleNamespace

import numpy as np

from icestake.engines.host.replication import commit
from icestake.stake.ports import Reading, address
from icestake.storage.ack_log import Ack


def test_a_lost_stakes_stand_in_has_the_readings_that_a_surviving_neighbour_acknowledged(monkeypatch, tmp_path):
    ids = ["here", "lost", "lost too"]
    here, lost, lost_too = addresses = [address(name) for name in ids]
    across, inside = Ack(1.0, here, Reading(lost, here, 1.0, 40.0)), Ack(2.0, lost, Reading(lost_too, lost, 2.0, 41.0))
    rows = {each: row for row, each in enumerate(addresses)}
    share = SimpleNamespace(host_of=np.array([0, 1, 1]), row_of=rows, out=tmp_path, index=0)
    mirror = SimpleNamespace(lost_hosts=lambda: {1}, logged=lambda: [across, inside])
    host, saved = SimpleNamespace(_share=share, _mirror=mirror, _ids=ids), {}
    host._host_of = partial(commit.Acknowledgements._host_of, host)
    monkeypatch.setattr(commit, "dump_disks", lambda run, name, disks: saved.update({d.owner: set(d) for d in disks}))
    commit.Acknowledgements.dump_orphans(host)
    assert saved == {lost: {across.reading, inside.reading}, lost_too: {inside.reading}}
