"""Whether the office has all that a standing rests on: each of its items, and the reading or alarm that it names."""

from collections import Counter
from collections.abc import Iterator

import numpy as np
import pyarrow as pa

from icestake.stake.uplink.parcels import READ, WIPED


def held_items(news: pa.Table, reported: pa.Table, acks: pa.Table) -> list[bool]:
    """For each row of `news`, whether `reported` has its alarm, or `acks` its reading. A wipe needs no more."""
    named_s = news["of_s"].to_numpy()
    held = set(_dated(reported, named_s, "stake", "about", "kind"))
    held.update((t_s, *ends, READ) for t_s, a, b in _dated(acks, named_s, "a", "b") for ends in ((a, b), (b, a)))
    return [each in held or each[-1] == WIPED for each in _columns(news, "of_s", "stake", "about", "kind")]


def are_whole(standings: pa.Table, news: pa.Table, is_held: list[bool]) -> list[bool]:
    """An item of a stake's history does not stand in for one of a standing that came by radio."""
    held = news.filter(pa.array(is_held, pa.bool_()))
    counts = [Counter(_columns(each, "t_s", "stake")) for each in (held, held.filter(held["received_s"].is_valid()))]
    rows = _columns(standings, "t_s", "stake", "received_s", "items")
    return [counts[received_s is not None][t_s, stake] >= items for t_s, stake, received_s, items in rows]


def _dated(rows: pa.Table, named_s: np.ndarray, *columns: str) -> Iterator[tuple]:
    """The rows of these seconds, each with its own in front."""
    seconds = np.floor(rows["t_s"].to_numpy())
    is_named = np.isin(seconds, named_s)
    return zip(seconds[is_named].tolist(), *(rows[name].filter(is_named).to_pylist() for name in columns), strict=True)


def _columns(rows: pa.Table, *names: str) -> Iterator[tuple]:
    return zip(*(rows[name].to_pylist() for name in names), strict=True)
