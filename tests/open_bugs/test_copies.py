"""Open bugs that leave a reading with too few copies."""

from contextlib import closing

from icestake.stake.ledger import records
from icestake.stake.ledger.broadcast_replicas import RELAYS
from icestake.stake.ledger.disk import Changes
from icestake.stake.ledger.ledger import Ledger
from icestake.storage.salvage import salvage
from icestake.storage.sqlite import SqliteDisk, disk_path
from tests.open_bugs.marks import expect_failure
from tests.stake.ledger.test_broadcast_replicas import DAY_ROUNDS, outlives_one_wipe
from tests.stake.ledger.test_ledger import TRIANGLE, with_history
from tests.stake.ledger.test_load import COLLIDING, HUB, PEERS, ROUND_S, WIPED, hub, sent_to
from tests.stake.ledger.test_season import collect
from tests.storage.test_power_cuts import BLOCK_BYTES, copy_of, log_end, spoil_block
from tests.storage.test_sqlite import some


def test_a_lost_stakes_readings_outlive_a_wipe_that_leaves_some_disks(request):
    chain = [(index, index + 1) for index in range(RELAYS + 5)]
    assert outlives_one_wipe(chain, RELAYS)
    expect_failure(request, "spare copies go no further than 25 hops")
    assert outlives_one_wipe(chain, RELAYS + 2)


def test_a_refill_goes_on_after_its_giver_restarts_where_frames_collide(request):
    ledger = hub(1, per_link=40, means=COLLIDING)
    ledger.hear(PEERS[0], WIPED, 600.0)
    (first,) = sent_to(ledger, PEERS[0], 600.0)
    assert len(first.readings) < 40
    ledger.hear(PEERS[0], WIPED + records.pack_answers({first.code: records.Reply.HELD}, 40)[0], 660.0)
    ledger.sync(660.0)
    batches = sent_to(Ledger(HUB, ledger._disk.copy(), ROUND_S, 720.0, COLLIDING), PEERS[0], 720.0, room=200)
    expect_failure(request, "what is owed is kept only in memory there")
    assert sum(len(each.readings) for each in (first, *batches)) == 40


def test_readings_that_only_one_folder_has_collected_are_still_protected(request):
    """That folder is lost. One end dies, and the other loses its disk over a day later."""
    net = with_history(TRIANGLE, 10)
    dead, *others = net.nodes
    readings = set(dead.held())
    assert readings
    for node in net.nodes:
        collect(node)
    dead.silent = True
    net.run(DAY_ROUNDS + 50)
    net.wipe(others[0])
    expect_failure(request, "one collection ends all copying")
    assert readings <= {reading for node in others for reading in node.disk}


def test_a_synced_reading_outlives_a_power_cut_that_spoils_32_kib(tmp_path, request):
    (live := tmp_path / "live").mkdir()
    with closing(SqliteDisk(disk_path(live, "own"))) as disk:
        for number in range(1, 9):
            disk.commit(Changes(add=some(1, number)))
        end, copy = log_end(disk.path), copy_of(disk.path, tmp_path / "cut")
    synced, _ = salvage(disk.path)
    assert len(synced) == 8
    for block in range(8):
        spoil_block(f"{copy}-wal", end - block * BLOCK_BYTES, b"\xff")
    kept, _ = salvage(copy)
    expect_failure(request, "each commit is in one place")
    assert set(kept) == set(synced)
