"""Where a folder's rows are from, as its `run.json` says: real stakes or a simulation, and by which clock."""

from pathlib import Path
from typing import Any, NamedTuple

from icestake.errors import UserError
from icestake.record.office_parts import ENGINE
from icestake.times import time_text
from icestake.world.run_folder import read_run

CLOCKS_DIFFER_S = 1200.0  # a gateway's may be ten minutes ahead of the office's, and that of a laptop's
SIMULATED = "|simulated"  # ends the survey's designation in a list of its readings
_FASTEST = 1000.0  # rehearsal. An office of an earlier release does not say whether it is of one


class Origin(NamedTuple):
    """An office that has had only lists and tapes is neither real nor simulated yet."""

    is_real: bool = False  # or of a rehearsal, whose stakes run the real program
    is_simulated: bool = False
    speedup: float | None = None  # of the real stakes' clocks
    box: tuple[float, float, float, float] | None = None  # that they were given, which no added stake changes

    @classmethod
    def of(cls, folder: Path) -> "Origin":
        if (about := read_run(folder)).get("engine") != ENGINE:
            return cls(is_simulated=True)
        is_real, box = about.get("is_real", False), about.get("box")
        is_simulated = about.get("is_simulated", not is_real and (folder / "estimates").exists())  # up to 0.11.0
        return cls(is_real, is_simulated and not is_real, about.get("speedup"), box and tuple(box))

    def joined(self, theirs: "Origin", source: Path, out: Path) -> "Origin":
        """That of the office `out`, once it has the rows of `source`."""
        if theirs.is_simulated and self.is_real:
            raise UserError(f"{source} is simulated, and {out} is of real stakes; import it into a folder of its own")
        if theirs.is_real and self.is_simulated:
            raise UserError(f"{source} is of real stakes, and {out} holds a simulated survey; choose another --out")
        is_real, is_simulated = self.is_real or theirs.is_real, self.is_simulated or theirs.is_simulated
        return Origin(is_real, is_simulated, theirs.speedup or self.speedup, self.box or theirs.box)

    def as_stored(self) -> dict[str, Any]:
        return {key: value for key, value in self._asdict().items() if value is not None}

    def wall_s(self, t_s: float) -> float:
        """At least so long after the survey's start, by the wall clock, did real stakes reach that time."""
        return t_s / (self.speedup or _FASTEST)


UNKNOWN_YET = Origin()


def refuse_slow_clock(what: object, unix_s: float, now_s: float, slack_s: float = CLOCKS_DIFFER_S) -> None:
    """To a clock that is behind, old news seems fresh. `unix_s` is the date of the newest news in `what`."""
    if (behind_s := unix_s - now_s) > slack_s:
        raise UserError(
            f"this computer's clock is {time_text(behind_s)} before the newest news in {what}, so its age is "
            "unknown; set the clock"
        )
