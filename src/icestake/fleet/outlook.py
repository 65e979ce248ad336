"""What a real handheld tells a team of its route: when it may leave, how far the way is clear, and what it awaits."""

from icestake.field.ground import Ground
from icestake.field.handheld_map import HandheldMap
from icestake.field.team_way import BESIDE_M, OFF_M, TeamWay
from icestake.stake.hazard_map.handheld import RADIUS_M, Outlook, Waiting

LEAST_M = 100.0  # of clear way, for a team to go on. It is also the step in which a change is told
_BY_RADIO = {
    Waiting.NO_STAKES: "it hears no stake",
    Waiting.NO_ANSWER: "no stake has passed its booking on yet",
    Waiting.BOOKING: "its booking is on its way",
}


def advice(way: TeamWay, saved: HandheldMap, ground: Ground, outlook: Outlook | None) -> tuple[object, str]:
    """A key that changes only when the team should be told again, and the sentence.

    There is no `outlook` while the handheld is unsure of its place or its time.
    """
    if way.off_m > OFF_M:
        return "off", f"the team is {way.off_m / ground.map_scale:,.0f} m from its route"
    if (ahead := way.look(ground)).left_m < BESIDE_M:
        return "arrived", "the team has reached the end of its route"
    is_ready = outlook is not None and outlook.waiting not in _BY_RADIO
    if outlook is None:
        why = "it is unsure of its place or its time"
    elif ahead.barred_by:
        why = f"{ahead.barred_by} bars it there, so give the handheld a detour"
    elif not is_ready:
        why = _BY_RADIO[outlook.waiting]
    elif ahead.is_whole or ahead.clear_m >= RADIUS_M:
        why = ""
    elif saved.withheld and saved.withheld.dwithin(ahead.end, BESIDE_M):
        why = "the ground there needs a newer file from the office"
    else:
        why = "stakes have not vouched for the ground there"
    if is_ready and (ahead.is_whole or ahead.clear_m >= LEAST_M):
        verdict = "GO"
    elif outlook and outlook.leave_s and outlook.leave_s > saved.t_s and not ahead.barred_by:
        verdict = f"WAIT until {saved.when(outlook.leave_s)}"
    else:
        verdict = "WAIT"
    key = verdict, why, min(ahead.clear_m, RADIUS_M) // LEAST_M
    return key, f"{verdict}: {ahead.text}" + f"; {why}" * bool(why)
