"""A build is made only for a run that repays it, and no run fails for want of one."""

import sys

import pytest

from icestake.engines.sim.twin import builds
from icestake.errors import UserError

MAIN_JOB, DEMO = 20_000 * 480, 200 * 240


@pytest.fixture(autouse=True)
def empty_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.delenv(builds.SWITCH, raising=False)


@pytest.mark.parametrize("cores", [1, 2, 32])
@pytest.mark.parametrize(
    ("wish", "stake_rounds", "is_built"),
    [("", DEMO, False), ("", MAIN_JOB, True), ("never", MAIN_JOB, False), ("always", 1, True)],
)
def test_what_is_built(monkeypatch, cores, wish, stake_rounds, is_built):
    built = []
    monkeypatch.setenv(builds.SWITCH, wish)
    monkeypatch.setattr(builds, "cores", lambda: cores)
    monkeypatch.setattr(builds, "_build", built.append)
    builds.twin_for(stake_rounds, 3 * cores)
    assert bool(built) == is_built


def test_a_mistyped_wish_is_refused(monkeypatch):
    monkeypatch.setenv(builds.SWITCH, "no")
    with pytest.raises(UserError, match="always or never"):
        builds.twin_for(1, 1)


def test_a_missing_compiler_is_named(monkeypatch, caplog):
    monkeypatch.setenv("CC", "no-such-cc -m64")
    assert not builds.twin_for(MAIN_JOB, 1) and "install no-such-cc" in caplog.text


def test_a_cache_that_cannot_be_written_costs_only_time(tmp_path, monkeypatch, caplog):
    monkeypatch.setenv("CC", "true")
    (tmp_path / "icestake").touch()
    assert not builds.twin_for(MAIN_JOB, 1) and "Not a directory" in caplog.text


def test_a_build_that_fails_leaves_only_its_report(tmp_path, monkeypatch, caplog):
    (python := tmp_path / "python").write_text("#!/bin/sh\ntouch half.so; echo out of memory; exit 1")
    python.chmod(0o755)
    monkeypatch.setenv("CC", "true")
    monkeypatch.setattr(sys, "executable", str(python))
    assert not builds.twin_for(MAIN_JOB, 1)
    (report,) = builds.cache_folder().glob("[!.]*")
    assert str(report) in caplog.text and report.read_text() == "out of memory\n"
    assert not any(builds.cache_folder().rglob("*.so"))
