"""A rack that was only cut off is replaced on the false word that it is off, and runs on beside its replacement."""

import csv
from contextlib import ExitStack

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.storage.holdings import read_holdings
from tests.engines.host.cut_off import CUT, MODULE, RACK, RANGE
from tests.engines.host.support import Fleet, acks, answer, eventually, line
from tests.engines.test_replace import replace, start_elsewhere
from tests.engines.test_retire import FOREVER_S, SPEEDUP
from tests.world.support import write


def logged(runs):
    """What their stakes have stored at both ends, whether or not their hosts could acknowledge it."""
    return read_holdings(runs, [f"s{number}" for number in range(10)], []).logged.to_pylist()


@pytest.fixture(scope="module")
def folders(tmp_path_factory):
    """Those of the present hosts, and those of the ousted ones."""
    folder = tmp_path_factory.mktemp("split")
    scenario = write(folder / "scenario", line(10), duration_s=FOREVER_S, ranging={"sigma_m": 0.2})
    with ExitStack() as stack:
        stack.enter_context(pytest.MonkeyPatch.context()).setenv(RANGE, str(folder / "range"))
        hosts = Fleet(stack, folder, scenario, 5, SPEEDUP)
        for index in range(5):
            with pytest.MonkeyPatch.context() as patch:
                if index in RACK:
                    patch.setenv(CUT, str(folder / "cut"))
                hosts.start(index, module=MODULE)
        eventually(lambda: all(answer(run, f"s{2 * index}") and acks(run) for index, run in enumerate(hosts.runs)))
        ousted = [hosts.runs[index] for index in RACK]
        hosts.hosts |= {f"old {index}": hosts.hosts[index] for index in RACK}
        (folder / "cut").touch()
        places = [f"{index}={start_elsewhere(hosts, index, module=MODULE)}" for index in RACK]
        hosts.await_silence(0, *RACK)
        code, said = replace(hosts.runs[0], *places)
        assert code == 2 and "host 3, 4 may only be cut off" in said
        code, said = replace(hosts.runs[0], *places, "--switched-off")
        assert code == 0, said
        new, replaced_s = [hosts.runs[index] for index in RACK], hosts.now_s()
        for index in RACK:
            answer(hosts.runs[index], f"s{2 * index}")
        (folder / "range").touch()

        def ranged(runs):
            return {(row["a"], row["b"], row["last_s"] // 60) for row in logged(runs) if row["last_s"] > replaced_s}

        eventually(lambda: len(ranged(ousted) & ranged(new)) >= 8)
        hosts.stop()
    assert all(row["last_s"] < replaced_s for row in acks(*ousted))
    return hosts.runs, ousted


def readings(runs, out):
    """The result, and each reading's id and range."""
    result = CliRunner().invoke(main, ["readings", *map(str, runs), "--out", str(out)])
    with out.open(encoding="utf-8-sig") as file:
        return result, {(row["reading"], float(row["range_m"])) for row in csv.DictReader(file)}


def acknowledged(runs):
    return {(row["reading"], row["range_m"]) for row in acks(*runs)}


def test_no_reading_is_missing_with_the_ousted_hosts_folders(folders, tmp_path):
    present, ousted = folders
    for given in (ousted, ousted[:1]):  # each kept the other's copies
        result, listed = readings(present + given, tmp_path / "all.csv")
        assert result.exit_code == 0, result.output
        assert acknowledged(present) <= listed
        assert acknowledged(ousted) <= listed


def test_readings_exits_1_without_the_ousted_hosts_folders(folders, tmp_path):
    present, ousted = folders
    result, listed = readings(present, tmp_path / "present.csv")
    assert acknowledged(ousted) <= listed
    assert {(row["reading"], row["range_m"]) for row in logged(ousted)} - listed
    assert result.exit_code == 1 and "the replaced machines of hosts 3, 4" in result.output


def test_an_id_names_one_measured_reading(folders, tmp_path):
    present, ousted = folders
    _, listed = readings(present + ousted, tmp_path / "all.csv")
    assert len(dict(listed)) == len(listed)
    assert len({name.partition("@")[0] for name, _ in listed}) < len(listed)  # some differ in their ranges alone
