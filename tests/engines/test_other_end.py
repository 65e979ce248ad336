"""Real stakes and clients: keys go to one end of a link and again to the other, which then loses its disk."""

import math
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from icestake.engines.host import client
from icestake.errors import UserError
from tests.engines.host import attended
from tests.engines.host.support import Launched, answer, held
from tests.world.support import fault, write

ROUND_S, SPEEDUP = 60, 150
PLACES = [(50.0 * x, 50.0 * y) for x, y in [(1, 1), (0, 1), (2, 1), (1, 0), (1, 2), (0, 0), (2, 2), (0, 2), (2, 0)]]
HUB, ASKERS, OTHERS = 0, range(1, 7), (7, 8)
DOWN, WIPE = 70, 110  # rounds


def is_saved(run, stake, peer, key, timeout_s):
    try:
        client.submit(run, f"s{stake}", f"s{peer}", round(math.dist(PLACES[stake], PLACES[peer]), 2), key, timeout_s)
    except UserError:
        return False
    return True


def now(run):
    return answer(run, f"s{OTHERS[0]}")["t_s"] / ROUND_S


def crew(run, asker):
    """Its first keys have time to settle, and its last are under way when the asker crashes. Gives those saved."""
    keys, saved = [], set()
    while (round_ := now(run)) < WIPE - 5:
        if not keys or DOWN - 4 < round_ < DOWN + 1:
            keys.append(str(uuid.uuid4()))
            is_saved(run, asker, HUB, keys[-1], 0.2)
        if round_ > DOWN + 2:
            saved |= {key for key in keys if key in saved or is_saved(run, HUB, asker, key, 0.3)}
        time.sleep(ROUND_S / SPEEDUP / 2)
    return {(asker, key) for key in saved}


@pytest.mark.parametrize("back", [WIPE + 20, WIPE + 110], ids=["while it catches up", "when it is full"])
def test_a_key_that_the_other_end_called_saved_outlives_that_ends_disk(tmp_path, monkeypatch, back):
    stakes = [{"x": x, "y": y, "gps": int(row > 4)} for row, (x, y) in enumerate(PLACES)]
    faults = [fault("crash", DOWN * ROUND_S, (back - DOWN) * ROUND_S, *ASKERS)]
    faults += [fault("crash", WIPE * ROUND_S, ROUND_S, HUB, disk="empty")]
    keys = {"duration_s": (back + 70) * ROUND_S, "radio": {"outage_share": 0}, "fault": faults}
    scenario, run = write(tmp_path / "scenario", stakes, {}, **keys), tmp_path / "run"
    monkeypatch.setenv(attended.UNTIL, str(back))
    launched = Launched(tmp_path / "log", "run", scenario, "--out", run, "--speedup", SPEEDUP, module=attended.MODULE)
    with launched, ThreadPoolExecutor(10) as pool:
        answer(run, "s1", 30 * ROUND_S)
        saved = set().union(*pool.map(partial(crew, run), ASKERS))
        answer(run, "s0", (WIPE + 1) * ROUND_S)
        while now(run) < back - 3:
            list(pool.map(lambda peer: is_saved(run, HUB, peer, str(uuid.uuid4()), 3), OTHERS * 5))
        launched.finish()
    on_disks = held([run], [f"s{row}" for row in range(len(PLACES))])
    assert saved
    assert [key for asker, key in saved if not {(f"s{asker}", key), (f"s{HUB}", key)} <= on_disks.keys()] == []
