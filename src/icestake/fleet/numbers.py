"""Stores stakes' numbers in their table before one is handed out, so that no later row changes it."""

from collections.abc import Mapping

import numpy as np

from icestake.errors import UserError
from icestake.files import write_whole
from icestake.world.numbering import numbered
from icestake.world.run_folder import RUN_FILE, SCENARIO_FOLDER
from icestake.world.scenario import Scenario
from icestake.world.sheet import with_column
from icestake.world.tables import NUMBER, STAKE_COLUMNS


def store_numbers(scenario: Scenario, held: Mapping[str, int]) -> bool:
    """Whether the table has changed. One without numbers takes those that stakes hold, or else its ranks."""
    stakes, table = scenario.stakes, scenario.sources["stakes"]
    if (given := stakes.sweep_number) is not None and not np.isnan(given).any():
        return False
    if (table.parent.parent / RUN_FILE).exists() and table.parent.name == SCENARIO_FOLDER:
        raise UserError(f"{table} is a record's copy, and lacks some numbers; name the scenario that it was made from")
    if given is None and held:
        given = np.array([held.get(name, np.nan) for name in stakes.ids])
    numbers = numbered(stakes.ids, stakes.xy, given)
    try:
        write_whole(table.resolve(), with_column(table, STAKE_COLUMNS, NUMBER, list(map(str, numbers))))
    except OSError as error:
        raise UserError(f"cannot store the stakes' numbers in {table}: {error.strerror}") from error
    return True
