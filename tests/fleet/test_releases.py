"""A change of release can be undone from the office, even if the new release cannot run the stake."""

import os
import time
from functools import partial

import pytest

from icestake.engines.device import updates as module
from icestake.engines.device.config import load_config
from icestake.engines.device.notice import sign
from tests.engines.device.conftest import CONFIG
from tests.fleet.test_settings import KEY, PUBLIC, Clock


class HandedOverError(Exception):
    pass


class Computer:
    """It boots release 1, and has releases 2 and 3 beside it."""

    def __init__(self, folder, monkeypatch):
        self.path, self.clock, self._patch = folder / "stake.toml", Clock(), monkeypatch
        self.path.write_text(f'office_key = "{PUBLIC.hex()}"\n{CONFIG}releases = "releases"\n')
        self.disk = load_config(self.path).disk
        self.disk.parent.mkdir()
        for release in "23":
            (program := folder / "releases" / release / "bin" / "icestake").parent.mkdir(parents=True)
            program.write_text(f"#!/bin/sh\necho icestake, version {release}\n")
            program.chmod(0o755)
        (first := folder / "python").write_text("#!/bin/sh\necho icestake, version 1\n")
        first.chmod(0o755)
        monkeypatch.setattr("sys.executable", str(first))
        for name in "execv", "execve":
            monkeypatch.setattr(os, name, self._execute)

    def _execute(self, program, arguments, environment=None):
        self._patch.setattr(os, "environ", dict(environment or os.environ))
        raise HandedOverError("1" if str(program).endswith("python") else str(program).split("/")[-3])

    def tell(self, number, before, after):
        changes = ({"release": each} if each else {} for each in (before, after))
        self.disk.with_name("sent.notice").write_bytes(sign(number, 0, *changes, KEY).signed)

    def boot(self):
        """Returns the release that is left running."""
        self._patch.setattr(os, "environ", {key: value for key, value in os.environ.items() if "ICESTAKE" not in key})
        return self._start("1")

    def wake(self, rounds=1):
        self.clock.t_s += 60 * rounds
        try:
            self.updates.apply()
        except HandedOverError as error:
            return self._start(*error.args)
        return self.updates.report()["release"]

    def _start(self, release):
        self._patch.setattr(module, "version", lambda _: release)
        try:
            self.updates = module.Updates(partial(load_config, self.path), self.clock)
        except HandedOverError as error:
            return self._start(*error.args)
        return release


@pytest.fixture
def computer(tmp_path, monkeypatch):
    return Computer(tmp_path, monkeypatch)


@pytest.mark.parametrize("before", [None, "2"])
def test_a_release_that_dies_at_once_gives_way_to_the_one_before_and_is_tried_ever_less_often(computer, before):
    computer.tell(1, before, "3")
    old = before or "1"
    assert [computer.boot(), computer.boot(), computer.wake(50)] == ["3", old, old]
    assert "stopped soon" in computer.updates.report()["settings"]["problems"][0]
    assert [computer.wake(11), computer.boot(), computer.wake(110)] == ["3", old, old]
    computer.tell(2, "3", old)
    assert computer.wake(2000) == old and not computer.updates.report()["settings"]["problems"]


def test_a_release_that_has_run_is_started_again_after_a_power_cut(computer):
    computer.tell(1, None, "2")
    assert computer.boot() == "2"
    computer.disk.touch()
    os.utime(computer.disk, (time.time() + 3600,) * 2)
    assert computer.boot() == "2"


@pytest.mark.parametrize("back", [None, "1"])
def test_a_stake_goes_back_to_its_first_release_without_a_boot(computer, back):
    computer.tell(1, None, "2")
    assert computer.boot() == "2"
    computer.tell(2, "2" if back else None, back)
    assert computer.wake() == "1"
