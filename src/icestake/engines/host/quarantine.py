"""A damaged part of its own record must not keep a host down. It is set aside, and then counts as missing."""

import errno
import logging
from pathlib import Path

from icestake.errors import UserError
from icestake.files import listed
from icestake.record.journal import DAMAGED
from icestake.record.tables import DEFAULTS, SCHEMAS
from icestake.storage import parquet

log = logging.getLogger(__name__)

_OF_DAMAGE = None, errno.EIO, errno.EINVAL  # any other error is the machine's, and may pass


def set_aside_damaged(run: Path) -> bool:
    """Looks at as much as a start reads, which of the estimates is their footers. Whether any was damaged."""
    found = False
    for table in ("acks", "faults", "estimates"):
        for path in listed(run / table, "*.parquet"):
            try:
                with parquet.reading(path) as file:
                    if table != "estimates":
                        parquet.read_all(file, SCHEMAS[table], DEFAULTS)
            except UserError as error:
                if getattr(error.__cause__, "errno", None) not in _OF_DAMAGE:
                    raise
                aside = path.with_name(f".{path.name}{DAMAGED}")  # Parquet readers skip names that start with a dot
                log.warning("%s; it is now %s", error, path.replace(aside).name)
                found = True
    return found
