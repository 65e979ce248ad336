"""A GPS stake's mark as its file holds it, and what the stake says of it."""

from datetime import datetime

from pydantic import Field

from icestake.errors import UserError
from icestake.stake.ports import Mark, MarkFinding
from icestake.world.compass import compass_point
from icestake.world.datum import Box, from_degrees
from icestake.world.document import Table
from icestake.world.settings import StartTime


class MarkTable(Table):
    latitude: float = Field(ge=-90, le=90)  # in degrees on WGS84
    longitude: float = Field(ge=-180, le=180)
    time: StartTime

    def told(self, crs: str, box: Box, start: datetime) -> Mark:
        x, y = from_degrees(crs, box).transform(self.longitude, self.latitude)
        if not (box[0] <= x <= box[2] and box[1] <= y <= box[3]):
            raise UserError(
                f"the mark at latitude {self.latitude}, longitude {self.longitude} is outside the survey's box. "
                "Latitude comes first, and south and west are negative"
            )
        return Mark((self.time - start).total_seconds(), x, y)


def finding_text(finding: MarkFinding, has_mark: bool, crs: str, box: Box) -> str:
    if finding.miss:
        point = compass_point(crs, complex(box[0] + box[2], box[1] + box[3]) / 2, finding.miss)
        return (
            f"DOES NOT FIT: the receiver's fixes lie {abs(finding.miss):.1f} m {point} of it, so they are not used. "
            "Take the mark again at the stake, and check that both receivers give WGS84"
        )
    if finding.doubt_m:
        return (
            f"fits only roughly, so the receiver gets a further doubt of {finding.doubt_m:.1f} m. Later fixes may end "
            "that. If it lasts for an hour, take the mark again, and check that both receivers give WGS84"
        )
    if finding.is_proven:
        return "fits, and has proven the receiver"
    if finding.is_awaited and (finding.has_fix or not has_mark):
        why = "is too old or too vague to prove the receiver" if has_mark else "is missing"
        return f"{why}, so THE RECEIVER IS NOT USED. Take one at the stake, and enter it with `icestake mark`"
    if not has_mark:
        return "none, so only other receivers can check this one; enter one with `icestake mark`"
    if not finding.has_fix:
        return "waits for the receiver's first fix"
    return "is too old or too vague to prove the receiver, or the stake has left it; a new one would"
