"""`icestake retire`, on hosts that really run."""

import shutil

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.engines.host import client
from icestake.errors import LaterError, UserError
from icestake.record.gathering import gather
from tests.engines.host.support import PATIENCE_S, acks, answer, eventually, fleet, line, timeout_once_told
from tests.world.support import write

SPEEDUP, FOREVER_S = 240, 600_000


def retire(run, *arguments):
    result = CliRunner().invoke(main, ["retire", str(run), *map(str, arguments)])
    return result.exit_code, result.output


def test_five_hosts_lose_three_in_turn_and_the_first_is_fenced_when_it_returns(tmp_path):
    with fleet(tmp_path, write(tmp_path / "scenario", line(10), duration_s=FOREVER_S), 5, SPEEDUP) as hosts:
        run = hosts.runs[0]
        for index in range(5):
            answer(hosts.runs[index], f"s{2 * index}")
            client.submit(hosts.runs[index], f"s{2 * index}", f"s{2 * index + 1}", 40.0, f"on {index}", 120)
        for indexes, cause in (
            ([4], "still answers"),
            ([0], "is running"),
            ([5], "no host 5"),
            ([1, 2, 3, 4], "second"),
        ):
            code, said = retire(run, *indexes)
            assert code == 2 and cause in said

        for index in (3, 4):
            hosts.hosts[index].kill()
        hosts.await_silence(0, 3, 4)
        with timeout_once_told("no host is retired yet", 6) as timeout_s:
            code, said = retire(run, 4, "--timeout", timeout_s)
        assert code == 75 and "no host is retired yet" in said and not (run / "retired.json").exists()
        assert retire(run, 3, 4) == retire(hosts.runs[1], 4, 3) == (0, "Retired host 3, 4. 3 hosts go on.\n")
        eventually(lambda: not any(map(client.collect(run).get, ("failed", "unreached"))))
        with pytest.raises(UserError, match=r"host 4 .* was retired"), timeout_once_told("was retired", 2) as timeout_s:
            client.ask(run, "s8", timeout_s)

        for _ in range(2):  # it is told by the others, and then by its own folder
            hosts.start(4)
            assert hosts.hosts[4].process.wait(PATIENCE_S) == 2
        assert hosts.hosts[4].output.count("host 4 was retired") == 2
        with pytest.raises(LaterError):
            client.submit(hosts.runs[4], "s8", "s9", 40.0, "fenced", 2)
        assert "on 4" in gather(hosts.runs[4:]).on_disks["reading"].to_pylist()

        for index in (1, 2):
            hosts.hosts[index].kill()
        shutil.rmtree(hosts.runs[1])
        shutil.rmtree(hosts.data[1])
        hosts.start(1)
        answer(hosts.runs[1], "s2")
        hosts.await_silence(0, 2)
        code, said = retire(run, 2)
        assert code == 75 and "icestake unblock" in said  # 1 and 2 may have had the only record of a key
        client.unblock(run)
        assert retire(run, 2)[0] == 0
        client.submit(run, "s2", "s3", 40.0, "new", 120)
        for index in range(5):
            with pytest.raises(UserError, match="already names another reading"):
                client.submit(run, "s0", "s1", 41.0, f"on {index}", 120)
        acknowledged = {ack["reading"] for ack in acks(*hosts.runs[2:])}
        hosts.stop()
    for run in hosts.runs[:2]:
        assert acknowledged <= set(gather([run]).on_disks["reading"].to_pylist())


def test_readings_does_not_miss_the_folders_of_hosts_that_were_retired_one_at_a_time(tmp_path):
    with fleet(tmp_path, write(tmp_path / "scenario", line(12), duration_s=FOREVER_S), 6, SPEEDUP) as hosts:
        for index in range(6):
            answer(hosts.runs[index], f"s{2 * index}")
            client.submit(hosts.runs[index], f"s{2 * index}", f"s{2 * index + 1}", 40.0, f"on {index}", 120)
        for asked, wave in ((0, [5]), (1, [4]), (0, [2, 3])):
            for index in wave:
                hosts.hosts[index].kill()
            hosts.await_silence(asked, *wave)
            if len(wave) > 1:  # two of four are most homes of some keys
                code, said = retire(hosts.runs[asked], *wave)
                assert code == 75 and "icestake unblock" in said
                client.unblock(hosts.runs[asked])
            assert retire(hosts.runs[asked], *wave)[0] == 0
        hosts.stop()
    found = gather(hosts.runs[:4])
    assert not found.doubts and {"on 4", "on 5"} <= set(found.on_disks["reading"].to_pylist())
    # These two may have been cut off together, and have kept each other's only copies.
    assert gather(hosts.runs[:2]).doubts == ["the disks of hosts 2, 3 are in none of these folders"]
