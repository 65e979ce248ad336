"""A reading has one value: the first that reached the office."""

from collections import defaultdict

import pyarrow as pa

from icestake.stake.ledger.disk import DERIVED_ID, stem_of

_DECIMALS = 6  # finer than any instrument, and coarser than what a spreadsheet keeps


def sift_readings(held: pa.Table, new: pa.Table) -> tuple[pa.Table, pa.Table]:
    """The new rows that may join those held, and those that have the id of another and differ from it.

    A repeat adds only its time of arrival. An id without a range names every reading of its stem.
    """
    known: dict[str, list[dict]] = defaultdict(list)
    for row in held.to_pylist():
        known[stem_of(row["reading"])].append(row)
    taken, conflicts = [], []
    for row in new.to_pylist():
        namesakes = kin = known[stem := stem_of(row["reading"])]
        if stem != row["reading"]:
            namesakes = [each for each in kin if each["range_m"] == row["range_m"]]
        if not namesakes:
            kin.append(row)
            taken.append(row)
        elif first := next((each for each in namesakes if _value(each) == _value(row)), None):
            taken.append(first | {"collected_s": row["collected_s"]})
        else:
            conflicts.append(row)
    return pa.Table.from_pylist(taken, new.schema), pa.Table.from_pylist(conflicts, new.schema)


def _value(row: dict) -> tuple:
    """A key that was submitted again, at either end or at another time, is the same reading."""
    numbers = ("range_m", "t_s", "count", "first_s", "last_s") if DERIVED_ID.fullmatch(row["reading"]) else ("range_m",)
    return {row["a"], row["b"]}, [round(row[name], _DECIMALS) for name in numbers]
