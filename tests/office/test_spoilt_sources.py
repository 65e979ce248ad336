"""Each kind of source is copied as badly as people do. `import` gives the right rows, or names the cause and fails."""

import json
import os
import random
import shutil

import pytest

from icestake.stake.ledger.disk import Changes
from icestake.stake.ports import Alarm
from tests.office.desk import START, B, Desk, contents, parcel, some, values
from tests.office.surveys import icestake, rows_of

KINDS = "running", "stopped", "gateway", "list", "office"
EARLY, ALL = 60, 240  # readings. They span two days, and several laps of a disk's log


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    """Each kind as it was `early`, as it is `now`, and as `theirs`, of another survey."""
    desk = Desk(root := tmp_path_factory.mktemp("stored"), start=START)
    other = Desk(root / "other", start=START.replace(year=2025))
    theirs = [each._replace(range_m=7.0) for each in some(ALL - 9, ALL + 9)]
    for at, moments in (desk, {"early": some(0, EARLY), "now": some(EARLY, ALL)}), (other, {"theirs": theirs}):
        disk, so_far = at.disk("running", is_counted=True), []
        for moment, readings in moments.items():
            for reading in readings:
                disk.commit(Changes(add=[reading]))
            news = at.report(t_s := readings[-1].t_s, Alarm(B, "opening" if so_far else "cut", True))
            at.gateway("gateway", 0, t_s, *(parcel([each]) for each in readings), news)
            at.listing("list/crew.csv", so_far := so_far + readings)
            assert at.take("gateway").exit_code == 0
            for kind in KINDS:
                shutil.copytree(at.root / kind.replace("stopped", "running"), root / moment / kind)
        disk.finish()
        shutil.rmtree(root / moment / "stopped")
        shutil.copytree(at.root / "running", root / moment / "stopped")
    return desk


def files_in(folder):
    return sorted(each for each in contents(folder) if each.stat().st_size)


def spoil(root, kind, copy, rng):
    """Returns how."""
    how = rng.choice(["some", "old over new", "new over old", "cut", "zeroed", "renamed", "linked", "mixed"])
    shutil.copytree(root / ("early" if how == "new over old" else "now") / kind, copy)
    file = rng.choice(files_in(copy))
    data = file.read_bytes()
    at = rng.randrange(len(data.rstrip(b"\0")))
    if how == "some":
        for each in rng.sample(files_in(copy), len(files_in(copy)) * 2 // rng.choice([3, 6])):
            each.unlink()
    elif how == "cut":
        os.truncate(file, at)
    elif how == "zeroed":
        file.write_bytes(data[:at] + bytes(len(data[at : at + 512])) + data[at + 512 :])
    elif how == "renamed":
        file.rename(file.with_name(rng.choice([f"{file.stem} (1){file.suffix}", f"{file.name}.bak"])))
    elif how == "linked":
        file.symlink_to(file.rename(copy.with_name("elsewhere")))
    elif how == "mixed":
        shutil.copytree(root / "theirs" / kind, copy / "last season")
    else:
        over = root / ("early" if how == "old over new" else "now") / kind
        for each in rng.sample(files_in(over), rng.randint(1, len(files_in(over)))):
            (target := copy / each.relative_to(over)).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(each, target)
    return how


def answers(office):
    """Of `readings` and of `status`, or None for one that fails."""
    listing = icestake("readings", office, "--out", listed := office.with_name("listed.csv"))
    status = icestake("status", office, "--json")
    return None if listing.exit_code else listed.read_text(), None if status.exit_code else json.loads(
        status.stdout
    ) | {"behind_s": 0}


@pytest.mark.parametrize("kind", KINDS)
def test_a_spoilt_copy_gives_the_right_rows_or_is_named(stored, tmp_path, kind):
    moments = [answers(stored.root / moment / "office") for moment in ("early", "now")]
    assert all(map(all, moments))
    for seed in range(int(os.environ.get("SEEDS", 40))):
        copy, out = tmp_path / str(seed) / "copy", tmp_path / str(seed) / "out"
        how = spoil(stored.root, kind, copy, random.Random(seed))
        before, result, held = contents(copy), stored.take(copy, out=out), stored.held(out)
        case = seed, how, len(held), result.output
        assert contents(copy) == before and {*held} <= {*values(some(0, ALL))} and len({*held}) == len(held), case
        if result.exit_code:
            assert str(copy) in result.output and how != "linked" and (how != "mixed" or len(held) == ALL), case
        elif kind == "gateway" and how in ("some", "cut"):  # they grow and are pruned, and the rest gets no receipt
            assert len(held) == sum(each.read_bytes().rpartition(b"\n")[0].count(b',"02') for each in before), case
        elif "over" in how:  # a whole copy of an earlier moment
            assert held == values(some(0, len(held))) and len(held) >= EARLY, case
        else:
            assert len(held) == ALL, case
        if kind == "office":
            assert result.exit_code or (len(rows_of(out, "alarms")), len(held)) in {(1, EARLY), (2, ALL)}, case
            for answer, *right in zip(answers(copy), *moments, strict=True):
                assert answer in (None, *right), case
        shutil.rmtree(copy.parent)
