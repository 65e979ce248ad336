"""Open bugs of many hosts."""

import math
import shutil
from contextlib import ExitStack
from itertools import combinations

import pytest

from icestake.engines.host import client
from icestake.errors import noted_in
from icestake.record.whole import open_record
from tests.engines.host.idempotency.test_quorum import World
from tests.engines.host.support import Fleet, answer, estimates, eventually, fleet, line
from tests.open_bugs.marks import expect_failure
from tests.record.promises.test_durable import restored_with_a_point
from tests.world.support import fault, write


def test_some_new_keys_are_granted_after_a_power_cut_that_one_host_of_twelve_does_not_survive(tmp_path, request):
    world = World(tmp_path, 12)
    request.addfinalizer(lambda: [each.close() for each in world.keys.values()])
    assert world.claim("before", (0, "first")) == [True]
    world.down = {11}
    for index in range(11):
        world.start(index, is_rebooted=True)
    told = [world.claim(f"after {number}", (0, "next")) for number in range(8)]
    expect_failure(request, "each home waits for word from every host")
    assert [True] in told


@pytest.mark.parametrize("table", ["faults", "estimates"])
def test_a_record_opens_again_once_its_host_has_restarted_beside_a_damaged_part(tmp_path, request, table):
    path = write(tmp_path, line(4), duration_s=864_000, fault=[fault("silence", 800_000, 60, 3)])
    with fleet(tmp_path, path, 1, 300) as hosts:
        answer(run := hosts.runs[0], "s1")
        hosts.stop()
        next(run.glob(f"{table}/*.parquet")).write_bytes(b"damaged")
        hosts.start(0)
        answer(run, "s1", answer(run, "s1")["t_s"])
        hosts.stop()
    with noted_in(refusals := []):
        open_record([run], [table])
    if table == "estimates":
        expect_failure(request, "estimates cannot be made again, and may have held a vanished stake's last place")
    assert not refusals


def test_a_collection_frees_room_in_a_hosts_log(tmp_path, request):
    def copies():
        return sum(b"first tape" in path.read_bytes() for path in tmp_path.glob("data?/*/mirror/*"))

    with fleet(tmp_path, write(tmp_path, line(4), duration_s=864_000), 2, 300) as hosts:
        answer(run := hosts.runs[0], "s3")
        client.submit(run, "s0", "s1", 40.0, "first tape", 120)
        eventually(lambda: not any(map(client.collect(run).get, ("failed", "unreached", "absent"))))
        assert (before := copies()) >= 2
        answer(run, "s0", hosts.now_s() + 900)
        after = copies()
    expect_failure(request, "a collection has one copy, so a log and its two copies are never pruned")
    assert after < before


def test_check_judges_a_folder_that_was_restored_from_a_backup(tmp_path, request):
    verdict = restored_with_a_point(tmp_path, 9).check().promises["durable"]
    expect_failure(request, "the traffic after the backup is lost, and a normal point's count rests on it")
    assert verdict.is_whole


@pytest.mark.parametrize(("has_log", "is_lost"), [(False, True), (True, False), (True, True)])
def test_a_lone_host_with_a_one_off_field_log_places_its_stakes_after_a_restart(tmp_path, request, has_log, is_lost):
    def has_place(row):
        return row["x"] is not None and math.dist((row["x"], row["y"]), places[-1]) < 10

    places = [(0, 0), (60, 0), (0, 60), (60, 60), (30, -20), (25, 35)]
    rows = (f"0,s{a},s{b},{math.dist(places[a], places[b]):.2f}" for a, b in combinations(range(6), 2))
    (tmp_path / "field.csv").write_text("\n".join(["t_s,a,b,range_m", *rows]))
    stakes = [{"x": x, "y": y, "gps": int(number < 5)} for number, (x, y) in enumerate(places)]
    log = {"readings": "field.csv"} if has_log else {}
    with ExitStack() as stack:
        hosts = Fleet(stack, tmp_path, write(tmp_path, stakes, {}, duration_s=864_000, **log), 1, 120)
        hosts.start(0, module="tests.engines.host.lockstep")
        eventually(lambda: has_place(answer(hosts.runs[0], "s5")))
        answer(run := hosts.runs[0], "s5", hosts.now_s() + 600)
        hosts.hosts[0].kill()
        if is_lost:
            shutil.rmtree(hosts.data[0])
        wakes = len(estimates(run)["s5"])
        hosts.start(0, module="tests.engines.host.lockstep")
        answer(run, "s5")
        eventually(lambda: len(estimates(run)["s5"]) > wakes + 40)
        last = answer(run, "s5")
    if has_log:
        expect_failure(request, "rows that were used before the restart give no place after it")
    assert has_place(last)
