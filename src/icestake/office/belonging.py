"""Whether a source is of the office's survey. A survey without a name may gain one, and keeps its past."""

from pathlib import Path
from typing import NamedTuple

from icestake.errors import UserError

_ON_YOUR_WORD = "If it is of this one, give it or its folder as --of-this-survey"


def gains_a_name(before: str, after: str) -> bool:
    """Whether two designations differ only in that the first has no name."""
    name, bar, rest = after.partition("|")
    return bool(name) and before == bar + rest


class Belonging(NamedTuple):
    designation: str
    was_unnamed: bool  # the office has known its survey without a name
    is_vouched: bool  # by the user, which counts if the source names no survey

    def takes(self, theirs: str) -> bool:
        may_be_unnamed = self.was_unnamed or self.is_vouched
        return theirs == self.designation or (may_be_unnamed and gains_a_name(theirs, self.designation))

    def refuse_other(self, path: Path, theirs: str) -> None:
        if self.takes(theirs):
            return
        why = f"{path} is of the survey {theirs!r}, not {self.designation!r} (survey, start and crs)"
        if gains_a_name(theirs, self.designation):
            why += f". It may be from before the survey had its name. {_ON_YOUR_WORD}"
        elif gains_a_name(self.designation, theirs):
            why += f'. If the fleet has gained that name, put survey = "{theirs.partition("|")[0]}" in the scenario too'
        raise UserError(why)

    def refuse_unmarked(self, path: Path, why: str = "") -> None:
        if not self.is_vouched:
            raise UserError(f"{path} names no survey{why}. {_ON_YOUR_WORD}")
