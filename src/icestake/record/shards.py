"""Deals a table that may not fit in memory into shards, so that all rows with the same key are in one.

A reading's id counts by its stem.
"""

from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow as pa

from icestake.errors import UserError
from icestake.storage.reading_ids import stems


class Shards:
    def __init__(self, parts: Iterable[pa.Table], schema: pa.Schema, key: str, count: int, stem: Path) -> None:
        """`key` is a column of text. Unless there is only one shard, they go to files whose names begin as `stem`."""
        self._paths = [stem.with_name(f"{stem.name}-{shard}.arrow") for shard in range(count)]
        self._whole = pa.concat_tables([schema.empty_table(), *parts]) if count == 1 else None
        try:
            if count > 1:
                self._deal(parts, schema, key)
        except OSError as error:
            raise UserError(f"cannot sort the readings in {stem.parent}: {error}; set TMPDIR elsewhere") from error

    def __getitem__(self, shard: int) -> pa.Table:
        if self._whole is not None:
            return self._whole
        with self._paths[shard].open("rb") as file:
            return pa.ipc.open_stream(file).read_all()

    def _deal(self, parts: Iterable[pa.Table], schema: pa.Schema, key: str) -> None:
        with ExitStack() as stack:
            files = [stack.enter_context(path.open("wb")) for path in self._paths]
            options = pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False)
            writers = [stack.enter_context(pa.ipc.new_stream(file, schema, options=options)) for file in files]
            for rows in filter(len, parts):
                shards = _byte_sums(stems(rows[key]).combine_chunks()) % len(writers)
                rows, sizes = rows.take(np.argsort(shards, kind="stable")), np.bincount(shards, minlength=len(writers))
                for writer, start, size in zip(writers, np.cumsum(sizes) - sizes, sizes, strict=True):
                    writer.write_table(rows.slice(start, size))


def _byte_sums(texts: pa.StringArray) -> np.ndarray:
    """A hash that needs no loop over the rows: the sum of a random number for each byte."""
    offsets = np.frombuffer(texts.buffers()[1], np.int32)[texts.offset : texts.offset + len(texts) + 1]
    sums = np.zeros(offsets[-1] - offsets[0] + 1, np.uint16)
    codes = np.random.default_rng(0).integers(2**16, size=256, dtype=np.uint16)
    np.cumsum(
        codes[np.frombuffer(texts.buffers()[2], np.uint8)[offsets[0] : offsets[-1]]], out=sums[1:], dtype=np.uint16
    )
    return np.diff(sums[offsets - offsets[0]])
