"""How many readings a real stake's settings let it give back to a lost disk. No change may strand what it holds."""

import logging
from contextlib import suppress
from dataclasses import replace

from icestake.engines.device.config import Config
from icestake.stake.ledger.capacity import Means, means_of
from icestake.stake.ledger.disk import Disk, DiskError
from icestake.stake.ledger.log import Log
from icestake.stake.ports import StakeConfig, address
from icestake.stake.radio.answers import Answers
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.duplicates import longest_trip_s
from icestake.stake.radio.wire import Framer

OVERFULL = 1.1  # of its limit: no log grows so far under the limit itself

log = logging.getLogger(__name__)


def means_for(told: StakeConfig) -> Means:
    radio = told.sheet.radio
    budget = Budget(Answers(told.sheet, told.round_s, True).radio, told.round_s, 0.0)
    framer = Framer(0, 0, 0, 0, radio.max_frame_bytes - radio.frame_overhead_bytes, radio.frame_overhead_bytes)
    return means_of(radio, budget, framer, told.round_s, longest_trip_s(radio))


def fitting_its_disk(config: Config, disk: Disk) -> StakeConfig:
    """A file without `collisions` once meant none. It still does, until those readings are collected."""
    told, own = config.told, address(config.told.id)
    if config.states_collisions:
        return told
    with suppress(DiskError):  # the stake reports a failing disk
        means = means_for(told)
        if Log(own, disk, means).debt_bytes > OVERFULL * means.limit_bytes(own, (), told.round_s):
            log.warning(
                "it holds more readings than it could protect if frames collide, so it goes on as if none do: "
                "collect them and restart it, or state radio.collisions in its file"
            )
            return replace(told, sheet=replace(told.sheet, radio=replace(told.sheet.radio, collisions=False)))
    return told
