"""The losses of machines that an operator has accepted, so that `readings` doubts them no longer.

Each has a name that no later loss can have. Any one folder's note is enough.
"""

import json
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from icestake.errors import UserError
from icestake.files import write_whole

FILE = "accepted.json"


def read_accepted(runs: Sequence[Path]) -> set[str]:
    """A damaged note is passed over: without it, `readings` only doubts more."""
    losses = set[str]()
    for run in runs:
        with suppress(OSError, ValueError, TypeError):
            losses |= set(json.loads((run / FILE).read_bytes()))
    return losses


def note_accepted(runs: Sequence[Path], losses: Iterable[str]) -> None:
    content, errors = json.dumps(sorted(map(str, {*read_accepted(runs), *losses})), indent=0).encode(), []
    for run in runs:
        try:
            write_whole(run / FILE, content)
        except OSError as error:
            errors.append(f"{run / FILE}: {error.strerror}")
    if len(errors) == len(runs):
        raise UserError(f"the losses cannot be noted in any of these folders: {errors[0]}")
