"""The compiled twin gives the rows of the plain stake. If it no longer builds, see CONTRIBUTING.md."""

import os
import shutil

import pytest

from benchmarks import same_record
from benchmarks.cases import CASES
from benchmarks.same_twin import compiling, differences, rows
from icestake.engines.sim import checkpoints, run, run_sim
from icestake.engines.sim.lockstep import Lockstep
from icestake.engines.sim.share import Share
from icestake.engines.sim.twin import builds
from icestake.engines.sim.twin.compiler import c_compiler
from icestake.stake import reception
from icestake.stake.schedule.ranging import Ranger
from icestake.world.scenario import load_scenario
from tests.engines.sim.test_resume import ROUNDS, cut_short, unbroken  # noqa: F401

pytestmark = pytest.mark.skipif(not shutil.which(c_compiler()[0]), reason="it needs a C compiler")


@pytest.fixture(scope="module", autouse=True)
def cache(tmp_path_factory):
    """One build serves all of pytest's workers."""
    root = tmp_path_factory.getbasetemp()
    with pytest.MonkeyPatch.context() as patched, compiling("always") as said:
        patched.setenv("XDG_CACHE_HOME", str(root.parent if "PYTEST_XDIST_WORKER" in os.environ else root))
        run._real_stake()
        assert builds.twin_for(1, 1), (said, (builds.cache_folder() / builds.REPORT_FILE).read_text()[-4000:])
        yield builds.cache_folder()


@pytest.mark.parametrize("name", ["handheld", "no-receivers", "everything"])
def test_the_twin_gives_the_same_rows(tmp_path, name):
    assert not differences(same_record.survey(name, tmp_path))


def test_the_twin_gives_the_same_rows_from_a_field_log():
    """Its ranges are of a subclass of float, which would be lost in a variable that mypyc keeps as a bare number."""
    assert not differences(CASES / "moved-in-a-log" / "scenario.toml")


@pytest.mark.parametrize(("workers", "stride"), [(1, 23), (2, 80)])
def test_each_resumes_what_the_other_saved(tmp_path, monkeypatch, caplog, unbroken, workers, stride):  # noqa: F811
    scenario, out, steps = load_scenario(unbroken[0]), tmp_path / "run", range(5, 8 * ROUNDS - 1, stride)
    for turn, step in enumerate(steps):
        with compiling("always" if turn % 3 else "never"):
            cut_short(monkeypatch, scenario, out, steps, workers)
        assert checkpoints.read_checkpoint(out).step == step + 1
    with compiling("always"):
        run_sim(scenario, out, resume=True)
    assert rows(out) == unbroken[1]
    assert all(each.startswith("resuming") for each in caplog.messages)


@pytest.mark.parametrize(("workers", "saved_step"), [(1, None), (1, 100), (2, 100)])
def test_the_plain_stake_takes_over_from_a_twin_that_fails(tmp_path, monkeypatch, unbroken, workers, saved_step):  # noqa: F811
    scenario, out, step, call = load_scenario(unbroken[0]), tmp_path / "run", Share.step, Lockstep.__call__

    def refuse(*_):
        raise TypeError("int object expected; got numpy.int64")

    def stepping(share, number, mail):
        monkeypatch.setattr(Lockstep, "__call__", call if number < 220 else refuse)  # after both collections
        return step(share, number, mail)

    with compiling("always") as said:
        if saved_step:
            cut_short(monkeypatch, scenario, out, [saved_step], workers)
        monkeypatch.setattr(Share, "step", stepping)
        run_sim(scenario, out, workers, resume=True)
    assert len(said) == 1 and "numpy.int64" in said[0]
    assert rows(out) == unbroken[1]


@pytest.mark.parametrize(
    ("owner", "name", "value"),
    [(reception, "REPEAT_ROUNDS", 1.5), (Ranger, "choose", lambda *_: []), (reception, "Stride", Ranger)],
)
def test_a_stake_that_was_patched_is_not_passed_over_for_its_twin(monkeypatch, owner, name, value):
    monkeypatch.setattr(owner, name, value)
    assert not builds.twin_for(1, 1)
    monkeypatch.undo()
    assert builds.twin_for(1, 1)


@pytest.mark.parametrize("fault", [None, "a flipped bit", "a missing file", "an edit to the stake"])
def test_only_a_whole_build_of_this_source_is_used(tmp_path, monkeypatch, cache, fault):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setenv("CC", "false")
    monkeypatch.delenv(builds.SWITCH)
    monkeypatch.setattr(builds, "SOURCE", shutil.copytree(builds.SOURCE, tmp_path / "stake"))
    library = max(shutil.copytree(cache, builds.cache_folder()).rglob("*.so"), key=os.path.getsize)
    if fault == "a flipped bit":
        library.write_bytes((data := library.read_bytes())[:-1] + bytes([data[-1] ^ 1]))
    elif fault == "a missing file":
        library.unlink()
    elif fault:
        (tmp_path / "stake/core/defaults.py").write_text("")
    assert bool(builds.twin_for(20_000, 1)) == (fault is None)
