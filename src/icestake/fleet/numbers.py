"""Stores stakes' numbers in their table before one is handed out, so that no later row changes it."""

from collections.abc import Callable

import numpy as np

from icestake.errors import UserError
from icestake.files import write_whole
from icestake.world.numbering import numbered
from icestake.world.scenario import Scenario
from icestake.world.sheet import with_column
from icestake.world.tables import NUMBER, STAKE_COLUMNS


def store_numbers(scenario: Scenario, is_added: Callable[[str], bool]) -> bool:
    """Whether the table has changed. In one that has no numbers yet, rows that were added come after the others."""
    stakes, table = scenario.stakes, scenario.sources["stakes"]
    if (given := stakes.sweep_number) is None:
        first = np.flatnonzero([not is_added(name) for name in stakes.ids])
        given = np.full(len(stakes), np.nan)
        given[first] = numbered([stakes.ids[row] for row in first], stakes.xy[first], None)
    elif not np.isnan(given).any():
        return False
    numbers = numbered(stakes.ids, stakes.xy, given if np.isfinite(given).any() else None)
    try:
        write_whole(table.resolve(), with_column(table, STAKE_COLUMNS, NUMBER, list(map(str, numbers))))
    except OSError as error:
        raise UserError(f"cannot store the stakes' numbers in {table}: {error.strerror}") from error
    return True
