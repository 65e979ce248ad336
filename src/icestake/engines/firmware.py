"""The stake code as engines load it, with a rehearsal that compiles its kernels before any process is forked."""

import cmath

import numpy as np

from icestake.engines.compiling import run_compiled
from icestake.engines.script import Script
from icestake.stake.bootstrap.outpost import place_outpost
from icestake.stake.bootstrap.patch import unpack_patch
from icestake.stake.bootstrap.path_lengths import hop_noise
from icestake.stake.bootstrap.resection import has_news
from icestake.stake.bp import strain
from icestake.stake.bp.mode import Mode, coast
from icestake.stake.core.gaussian import mahalanobis2, norm2
from icestake.stake.core.particles import new_clouds
from icestake.stake.core.range_model import fault_log_odds
from icestake.stake.hazard_map import drawing
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, DataSheet, Fix, Frame, StakeConfig
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.stake import Stake
from icestake.storage.memory import MemoryDisk

__all__ = ["Stake", "warm_up"]

_PLACES = [0j, *(cmath.rect(42.0, 1.0472 * i) for i in range(6)), 110 + 20j]  # the last is too far out for a patch
_PLACES += [-80 + 0j, -125 + 25j, -125 - 25j]  # a neck, and two stakes behind it
_WITH_GPS = (1, 3, 5)
_ROUNDS = 24
_BOX = (-1e3, -1e3, 1e3, 1e3)


def warm_up(is_frugal: bool = False) -> Script:
    """Compiles or loads every kernel. Returns the first wakes of an ordinary stake."""
    return run_compiled(_rehearse, is_frugal)


def _rehearse() -> Script:
    """Lets a few imaginary stakes find themselves, which runs every kernel once."""
    _place_an_outpost()
    drawing.draw(np.zeros((1, drawing.COLUMNS)), 0.0, 0.0, 0.0, 0.0, np.zeros((drawing.SIDE,) * 2))  # booked ones do
    mahalanobis2(1.0, 0.0j, 0.0j)  # only stakes whose evidence disagrees call it from Python
    fault_log_odds(0.0, 1.0, 0.05, 3.0)  # only GPS stakes with weak ties do
    norm2(0.0j)  # only stakes between anchors in a line do
    coast(Mode(new_clouds()).clouds, 1.0, 0.1, 0.1)  # only stakes that leave out a step do
    empty = np.zeros((0, 0))
    has_news(empty, empty, empty, empty, 0.0, 0.0)  # only stakes among many links do
    hop_noise(np.zeros(8, complex), 1.0)  # only stakes at a neck do
    strain.shown(0j, empty, new_clouds(1, 1), np.zeros(0), 1.0)  # only stakes whose links leave their trends do
    configs = [
        StakeConfig(f"rehearsal {i}", 0.0, _BOX, 60.0, DataSheet(), is_new=True, was_silent=True)
        for i in range(len(_PLACES))
    ]
    stakes = [Stake(config, MemoryDisk(config.id), 0.0) for config in configs]
    place_of = {stake.address: place for stake, place in zip(stakes, _PLACES, strict=True)}
    inboxes: list[list[Frame]] = [[] for _ in stakes]
    script = Script(configs[0], [])
    for wake in range(_ROUNDS * len(stakes)):
        i, now_s = wake % len(stakes), 60.0 * (1 + wake / len(stakes))
        here, frames, inboxes[i] = _PLACES[i], inboxes[i], []
        fixes = [Fix(now_s, here.real, here.imag, now_s)] if i in _WITH_GPS else []
        ranges_m = [abs(place_of[peer] - here) for peer in stakes[i].listen(now_s, frames, fixes)]
        payloads = stakes[i].speak(ranges_m).payloads
        if i == 0:
            script.wakes.append((now_s, frames, ranges_m))
        for j, there in enumerate(_PLACES):
            if j != i and abs(there - here) < 92.0:
                inboxes[j] += [Frame(now_s, payload) for payload in payloads]
    stakes[0].speak([None for _ in stakes[0].listen(DAY_S, [], [])])  # after a long silence
    return script


def _place_an_outpost() -> None:
    """Every GPS stake of the rehearsal is in a patch. Empty lists are enough to load the kernel."""
    model = model_of(DataSheet(), _BOX, 60.0)
    place_outpost(1, unpack_patch(b"", model), Neighbours(0, 0, model).pack_list({}).words, True, model)
