"""The keys of all the rows that each part has ever had, so that no other rows can make up for lost ones."""

import zlib
from contextlib import suppress
from pathlib import Path

import pyarrow as pa

from icestake.errors import UserError
from icestake.files import make_folder
from icestake.record.office_parts import DIGEST_KEY, keys_path
from icestake.storage import parquet


def digest(keys: pa.Table) -> dict[str, str]:
    """For a footer. It depends on no order of the rows."""
    ordered = keys.sort_by([(name, "ascending") for name in keys.column_names])
    return {DIGEST_KEY: f"{zlib.crc32(repr(ordered.to_pydict()).encode()):08x}"}


def remember(office: Path, part: str, keys: pa.Table) -> pa.Table:
    """Adds to the part's keys, and returns them all. If their file is lost or damaged, it begins again."""
    path, known = keys_path(office, part), keys.slice(0, 0)
    with suppress(UserError), parquet.reading(path) as file:
        known = parquet.read_all(file, keys.schema, {})
    ever = pa.concat_tables([known, keys]).group_by(keys.column_names, use_threads=False).aggregate([])
    ever = ever.select(keys.column_names).sort_by([(name, "ascending") for name in keys.column_names])
    if len(ever) > len(known):
        make_folder(path.parent)
        with parquet.writing(path, keys.schema) as writer:
            writer.write_table(ever.cast(keys.schema))
            writer.add_key_value_metadata(digest(ever))
    return ever
