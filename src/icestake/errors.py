"""The errors that users are meant to see."""

from collections.abc import Iterator
from contextlib import contextmanager


class UserError(Exception):
    """A refusal whose message names the cause. The command line prints it without a traceback."""

    exit_code = 2  # 1 is kept for a broken promise


class LaterError(UserError):
    """The same request may succeed if it is made again."""

    exit_code = 75  # EX_TEMPFAIL of sysexits.h


class CollectFirstError(UserError):
    """A stake holds all the uncollected readings that it can protect, and takes more only after a collection."""

    exit_code = 3


class OpenOutcomeError(CollectFirstError):
    """The other end restarted while the reading was on offer, so a disk of its earlier life may hold it."""


class IncompleteError(UserError):
    """The output was written, but confirmed readings may be missing from it."""

    exit_code = 1


@contextmanager
def noted_in(problems: list[str] | None) -> Iterator[None]:
    """With a list, a refusal is added to it, and the caller goes on to its next file."""
    try:
        yield
    except UserError as error:
        if problems is None:
            raise
        problems.append(str(error))


class KilledError(UserError):
    """A worker died, which says nothing of the input."""
