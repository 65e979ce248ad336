import json
import time

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.field import status
from icestake.record.writer import RecordWriter
from tests.record.planted import Planted, disc, fault, only


def ask(*arguments):
    result = CliRunner().invoke(main, ["status", *map(str, arguments)])
    assert result.exit_code == 0, result.output
    return json.loads(result.output) if "--json" in arguments else result.output


@pytest.fixture
def troubled(tmp_path):
    """s1 is silenced, s2 is dead, s3 is wide, and s9 is not planted yet."""
    faults = [fault("silence", 60, 100, [1]), fault("crash", 5, 100, [2])]
    traffic = [(100.0, 4, 5000), (2000.0, 4, 4000), (4700.0, 4, 500), (4000.0, 5, 3600)]
    planted = Planted(tmp_path, stakes=10, rounds=80, faults=faults, traffic=traffic, planted_s={9: 9e9})
    (run,) = planted.write(only(range(41, 81), [3], lambda i, _: disc(i, 6.0)._replace(cause="lever")))
    with RecordWriter(run, "more") as writer:
        for t_s, stake, fill in ((9.0, "s4", 0.9), (10.0, "s4", 0.1), (11.0, "s5", 0.85), (12.0, "s6", 1.0)):
            writer.kept(t_s, stake, [], fill, {})
        for t_s, about, kind, raised in (
            (5.0, "s0", "gps", True),
            (6.0, "s2", "lost", True),
            (7.0, "s0", "gps", False),
        ):
            writer.alarm(t_s, "s4", about, kind, raised)
    return run


def test_status_gives_each_figure(troubled):
    found = ask(troubled, "--json")
    assert found["open_share"] == {"now": 8 / 9, "mean": (9 * 80 - 40) / (9 * 80), "from_round": 1}
    assert found["silent"] == ["s1", "s2"]
    assert [(each["stake"], each["about"], each["kind"]) for each in found["alarms"]] == [("s4", "s2", "lost")]
    assert found["budget"] == pytest.approx({"bytes_per_hour": 9000, "mean_share": 0.1, "most_share": 0.5})
    needs = {"most_uncollected": 1.0, "nearly_full": ["s5"], "full": ["s6"], "no_room_for_spares": []}
    assert found["collection"] == needs
    assert [each["uncollected"] for each in found["stakes"]] == [None] * 4 + [0.1, 0.85, 1.0, None, None]
    text = ask(troubled)
    for words in ("88.9% usable now", "'s1': runs, but", "'s2': last published at 210 s", "lost about 's2'", "NEEDED"):
        assert words in text


def test_status_names_the_cause_of_each_closed_region(troubled, monkeypatch):
    found = ask(troubled, "--json")
    assert found["closed_by"] == {"lever": 1}
    assert [each["closed_by"] for each in found["stakes"][2:5]] == [None, "lever", None]
    assert "1 like 's3': it lies beyond its GPS stakes" in ask(troubled)
    monkeypatch.setattr(status, "MOST_STAKE_ROUNDS", 300)
    assert ask(troubled, "--json")["closed_by"] == {"off": 1, "lever": 1}


def test_a_stake_without_room_for_spares_needs_a_collection(troubled):
    with RecordWriter(troubled, "later") as writer:
        writer.alarm(8.0, "s7", "s7", "spares", True)
    assert ask(troubled, "--json")["collection"]["no_room_for_spares"] == ["s7"]
    assert "NEEDED: 1 have no room for spare copies" in ask(troubled)


@pytest.mark.parametrize("count", [0, 3])
def test_a_host_whose_stakes_disks_fail_is_named(tmp_path, count):
    (run,) = Planted(tmp_path, health={"failing_disks": count}).write()
    assert ask(run, "--json")["hosts_with_failing_disks"] == [0] * bool(count)
    assert ("Host 0 cannot use its stakes' disks" in ask(run)) == bool(count)


def test_of_a_long_record_only_the_end_is_read(troubled, monkeypatch):
    monkeypatch.setattr(status, "MOST_STAKE_ROUNDS", 300)
    found = ask(troubled, "--json")
    assert found["open_share"] == {"now": 7 / 9, "mean": 7 / 9, "from_round": 51}
    assert found["silent"] == ["s1", "s2"]
    assert "'s2': publishes nothing" in ask(troubled)


def test_a_run_in_progress_on_one_of_two_machines_needs_no_truth(tmp_path):
    planted = Planted(tmp_path, machines=2, has_truth=False)
    runs = planted.write(lambda number, i, estimate: estimate if number <= 4 else None)
    found = ask(runs[0], "--json")
    assert (found["round"], len(found["stakes"]), found["missing_hosts"], found["silent"]) == (3, 20, [1], [])
    assert "1 other hosts are left out" in ask(runs[0])
    assert len(ask(*runs, "--json")["stakes"]) == 40


def test_a_network_whose_hosts_have_all_died_is_not_shown_as_sound(tmp_path):
    (run,) = Planted(tmp_path, rounds=80).write(only(range(21, 81), range(40), lambda *_: None))
    about = json.loads((run / "run.json").read_text()) | {"speedup": 1.0}
    for ago_s, is_behind in ((1250, False), (4000, True)):
        (run / "run.json").write_text(json.dumps(about | {"start_at": time.time() - ago_s}))
        assert ("STOPPED" in ask(run), "usable now" in ask(run)) == (is_behind, not is_behind)


def test_rounds_that_hosts_skipped_are_said(tmp_path):
    assert "skipped 14 rounds" in ask(*Planted(tmp_path, machines=2, health={"skipped_rounds": 7}).write())


def test_stakes_on_too_slow_a_channel_are_named_as_such_and_not_as_needing_a_collection(tmp_path):
    (tmp_path / "stakes.csv").write_text("id,x,y,gps\n" + "".join(f"s{n},{9 * n},{n % 3 * 9},1\n" for n in range(8)))
    scenario = tmp_path / "scenario.toml"
    scenario.write_text('stakes = "stakes.csv"\nduration_s = 1800\n[radio]\ncollisions = true\nbandwidth_bps = 125\n')
    arguments = ["run", str(scenario), "--out", str(run := tmp_path / "run"), "--engine", "sim", "--workers", "1"]
    for text in (CliRunner().invoke(main, arguments).output, ask(run)):
        assert "8 stakes can take no readings" in text and "NEEDED" not in text
    found = ask(run, "--json")
    assert len(found["unable"]) == 8 and not found["collection"]["full"]


def test_many_folders_read_side_by_side_give_the_same_status(tmp_path, monkeypatch):
    runs = Planted(tmp_path, machines=20, traffic=[(100.0, 4, 5000)]).write(only([8], [3], lambda i, _: disc(i, 6.0)))
    with RecordWriter(runs[2], "more") as writer:
        writer.kept(9.0, "s4", [], 0.9, {})
        writer.alarm(6.0, "s4", "s2", "lost", True)
    monkeypatch.setattr(status, "cores", lambda: 1)
    in_turn = ask(*runs, "--json")
    monkeypatch.setattr(status, "cores", lambda: 4)
    assert ask(*runs, "--json") == in_turn
    assert in_turn["alarms"] and in_turn["collection"]["nearly_full"] == ["s4"]


def test_the_state_of_the_hosts_has_lines_of_its_own(troubled, monkeypatch):
    alone = ask(troubled).splitlines()
    cluster = {"hosts": [{"state": "running"}] * 3, "spares": 1, "asked": 0, "advice": ["Wait."]}
    monkeypatch.setattr("icestake.cli.status.ask_hosts", lambda _: cluster)
    hosts = ["hosts       3 running, 1 spare ready, as host 0 has heard", f"{'':<14}Wait."]
    assert ask(troubled).splitlines() == alone + hosts
