"""What a run's energy/, or an office's batteries/, says of each stake's battery."""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from icestake.record.reader import Record
from icestake.record.tables import PARTS_WH
from icestake.stake.ports import DAY_S
from icestake.world.energy import MJ_PER_WH, PARTS, Accounts
from icestake.world.scenario import Scenario

LOW_DAYS = 7.0  # a battery with less left needs a visit
CHARGES = pa.schema([("t_s", pa.float64()), ("stake", pa.string()), ("charge", pa.float64())])  # the share that is left


class Drawn(NamedTuple):
    """By stake, as of the row that shows it to have drawn the most. One with no row has NaN for its time."""

    last: Accounts
    flat_s: np.ndarray  # infinite while it has charge
    planted_s: np.ndarray
    battery_wh: float

    @property
    def parts_mw(self) -> np.ndarray:
        """Means since it was planted."""
        return self.last.parts_wh * MJ_PER_WH / np.maximum(self.last.t_s - self.planted_s, 1.0)[:, None]

    @property
    def mw(self) -> np.ndarray:
        return self.parts_mw.sum(axis=1)

    @property
    def empty_s(self) -> np.ndarray:
        """When it went flat, or would at its mean power."""
        with np.errstate(divide="ignore"):
            expected_s = self.planted_s + self.battery_wh * MJ_PER_WH / self.mw
        return np.where(np.isfinite(self.flat_s), self.flat_s, expected_s)

    def are_low(self, t_s: float) -> np.ndarray:
        return (self.empty_s < t_s + LOW_DAYS * DAY_S) & (self.flat_s > t_s)


def read_drawn(record: Record, scenario: Scenario) -> Drawn | None:
    """None on mains."""
    if not (power := scenario.hardware.power):
        return None
    count, names = len(scenario.stakes), ["wh", "t_s", "listened_s", *PARTS_WH]
    rows, last = np.arange(count), np.tile([-np.inf, np.nan, *[0.0] * (len(names) - 2)], (count, 1))
    flat_s = np.full(count, np.inf)
    for batch in record.batches("energy"):
        stakes = np.append(rows, record.places(batch["stake"]))
        values = np.vstack([last, np.column_stack([batch[name].to_numpy() for name in names])])
        order = np.argsort(-values[:, 0])
        last = values[order[np.unique(stakes[order], return_index=True)[1][:count]]]
        is_flat = (values[:, 0] >= power.battery_wh) & (stakes < count)
        np.minimum.at(flat_s, stakes[is_flat], values[is_flat, 1])
    for t_s, stake, charge in _charges(record):
        if stake < count:  # all that it has drawn counts as the first part, since a stake does not tell them apart
            last[stake, 1], last[stake, 3] = t_s, (1 - charge) * power.battery_wh
    accounts = Accounts(np.minimum(last[:, 1], flat_s), rows, last[:, 2], last[:, 3:])
    return Drawn(accounts, flat_s, scenario.stakes.planted_s, power.battery_wh)


def _charges(record: Record) -> Iterator[tuple[float, int, float]]:
    """Each stake's newest word to an office."""
    rows = pa.concat_tables([CHARGES.empty_table(), *record.office_rows("batteries", "day", CHARGES)]).sort_by("t_s")
    rows = rows.group_by("stake", use_threads=False).aggregate([("t_s", "last"), ("charge", "last")])
    stakes = record.places(rows["stake"]).tolist()
    return zip(rows["t_s_last"].to_pylist(), stakes, rows["charge_last"].to_pylist(), strict=True)


def power_figures(drawn: Drawn, ids: list[str], is_down: np.ndarray) -> dict[str, Any] | None:
    """Stakes that a fault has stopped would flatter them, and are left out. None if that leaves no stake with a row."""
    is_flat = np.isfinite(drawn.flat_s)
    stakes = np.flatnonzero(np.isfinite(drawn.last.t_s) & (is_flat | ~is_down))
    if not len(stakes):
        return None
    ranked, first = stakes[np.argsort(drawn.mw[stakes])], stakes[drawn.empty_s[stakes].argmin()]
    named = {"median": ranked[len(ranked) // 2], "worst": ranked[-1]}
    return {
        **{
            name: {
                "stake": ids[row],
                "mw": drawn.mw[row],
                "parts_mw": dict(zip(PARTS, drawn.parts_mw[row], strict=True)),
            }
            for name, row in named.items()
        },
        "flat": int(is_flat.sum()),
        "first_flat": {"stake": ids[first], "day": drawn.empty_s[first] / DAY_S},
    }
