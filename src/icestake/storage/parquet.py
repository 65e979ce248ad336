"""Parquet files that are whole once named, and whose damage is found when they are read."""

import os
import struct
import zlib
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO

import pyarrow as pa
import pyarrow.parquet as pq

from icestake.errors import UserError
from icestake.files import sync_folder

_SEAL, _MARK = struct.Struct("<8sI"), b"icestake"  # before the footer, where readers do not look: its CRC-32
_TAIL_BYTES = 8  # the footer's length, and Parquet's own mark


@contextmanager
def writing(path: Path, schema: pa.Schema, **options: Any) -> Iterator[pq.ParquetWriter]:
    """Gives the file its name only once it is complete and synced. Every page and the footer have a checksum."""
    unfinished = path.with_name(f".{path.stem}.tmp")  # Parquet readers skip names that start with a dot
    with unfinished.open("w+b") as file:
        with pq.ParquetWriter(file, schema, compression="zstd", write_page_checksum=True, **options) as writer:
            yield writer
        footer = _footer(file, 0)
        file.seek(-len(footer), os.SEEK_END)
        file.write(_SEAL.pack(_MARK, zlib.crc32(footer)) + footer)
        file.flush()
        os.fsync(file.fileno())
    unfinished.replace(path)
    sync_folder(path.parent)


@contextmanager
def reading(path: Path, content: bytes | None = None) -> Iterator[pq.ParquetFile]:
    """Verifies each page that is read, if it has a checksum. Any failure becomes a refusal that names the file."""
    try:
        # PyArrow would take a path with a colon for a URI.
        with (
            pa.OSFile(os.fsencode(path.absolute())) if content is None else pa.BufferReader(content) as source,
            pq.ParquetFile(source, page_checksum_verification=True) as file,
        ):
            sealed = _footer(source, _SEAL.size)
            if sealed.startswith(_MARK) and _SEAL.unpack_from(sealed)[1] != zlib.crc32(sealed[_SEAL.size :]):
                raise ValueError("its footer is damaged")
            about = file.metadata
            if sum(about.row_group(group).num_rows for group in range(about.num_row_groups)) != about.num_rows:
                raise ValueError("its footer is damaged")
            yield file
    except (pa.ArrowException, OSError, KeyError, ValueError) as error:
        raise UserError(f"{path} cannot be read: {error}") from error


def read_group(file: pq.ParquetFile, group: int, schema: pa.Schema, added: Mapping[str, float | None]) -> pa.Table:
    """One row group, with these columns. A file from before the columns in `added` gets their values there.

    No checksum covers an older file's footer, so its names and its count of rows are held against what they should be.
    """
    rows = file.read_row_group(group, use_threads=False)
    if len(rows) != file.metadata.row_group(group).num_rows:
        raise ValueError("its footer is damaged")
    if rows.schema.equals(schema):
        return rows.replace_schema_metadata(schema.metadata)
    missing = _leaves(schema) - _leaves(rows.schema)
    optional = {name for name, value in added.items() if value is None}
    if (needed := missing - optional) and needed != added.keys() & _leaves(schema) - optional:
        raise ValueError(f"it has no column {min(needed)!r}")
    if not missing:
        return rows.select(schema.names).cast(schema)
    return pa.table(_filled(schema, dict(zip(rows.column_names, rows.columns, strict=True)), added), schema=schema)


def read_all(file: pq.ParquetFile, schema: pa.Schema, added: Mapping[str, float | None]) -> pa.Table:
    groups = (read_group(file, group, schema, added) for group in range(file.num_row_groups))
    return pa.concat_tables([schema.empty_table(), *groups])


def _footer(file: BinaryIO, more_bytes: int) -> bytes:
    """With its tail, and so many bytes before it."""
    file.seek(-_TAIL_BYTES, os.SEEK_END)
    size = min(int.from_bytes(file.read(4), "little") + _TAIL_BYTES + more_bytes, file.tell() + 4)
    file.seek(-size, os.SEEK_END)
    return file.read(size)


def _leaves(fields: Iterable[pa.Field]) -> set[str]:
    names: set[str] = set()
    for field in fields:
        names |= _leaves(field.type.value_type) if _is_nested(field) else {field.name}
    return names


def _is_nested(field: pa.Field) -> bool:
    """Whether it is a list of structs."""
    return pa.types.is_struct(getattr(field.type, "value_type", pa.null()))


def _filled(fields: Iterable[pa.Field], held: Mapping[str, Any], added: Mapping[str, float | None]) -> list[Any]:
    columns = []
    for field in fields:
        if field.name not in held:
            columns.append(pa.repeat(pa.scalar(added[field.name], field.type), len(next(iter(held.values())))))
        elif _is_nested(field):
            lists, inner = held[field.name].combine_chunks(), list(field.type.value_type)
            parts = {part.name: lists.values.field(part.name) for part in lists.type.value_type}
            structs = pa.StructArray.from_arrays(_filled(inner, parts, added), fields=inner)
            columns.append(pa.ListArray.from_arrays(lists.offsets, structs))
        else:
            columns.append(held[field.name].cast(field.type))
    return columns
