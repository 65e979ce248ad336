"""A check's report, worded for a terminal."""

from collections.abc import Iterator
from typing import Any

from icestake.record.machines import REAL_FAULTS

Data = dict[str, Any]


def describe(report: Data) -> str:
    lines = [f"{report['stakes']:,} stakes, {report['rounds']:,} rounds, seed {report['seed']}", *report["notes"], ""]
    rows = [*_measures(report), *_clear_share(report.get("clear_share")), *_crevasses(report.get("crevasses"))]
    rows += [*_handhelds(report.get("handhelds")), *_machines(report["machines"])]
    lines += [f"{name:<18}{value}" for name, value in rows]
    lines.append("")
    for name, verdict in report["promises"].items():
        lines += _promise(name, verdict)
    return "\n".join([*lines, "", _conclusion(report)])


def _conclusion(report: Data) -> str:
    promises, handhelds = report["promises"], report.get("handhelds")
    broken = [name for name, verdict in promises.items() if not verdict["holds"]]
    partly = [name for name, verdict in promises.items() if not verdict["whole"]]
    if handhelds:
        broken += ["handhelds"] * (not (handhelds["safe"] and handhelds["within_budget"]))
        partly += ["handhelds"] * bool(handhelds["unchecked"])
    if broken:
        return f"Broken: {', '.join(broken)}."
    if unjudged := [what for each in (*promises.values(), handhelds) if each for what in each["unjudged"]]:
        return f"Cannot judge: {'; '.join(unjudged)}."
    if not (partly or report["notes"]):
        return "All five promises hold."
    what = "every promise" if report["notes"] else ", ".join(partly)
    return f"No promise is broken in what could be checked. Partly unchecked: {what}."


def _shown(value: float | None, form: str, unit: str = "") -> str:
    return "none" if value is None else f"{value:{form}}{unit}"


def _measures(report: Data) -> Iterator[tuple[str, str]]:
    measures = report["measures"]
    if not measures:
        return
    if "open_share" in measures:
        void = "" if measures["open_share_counts"] else " (does not count: a promise is broken)"
        yield "open share", f"{measures['open_share']:.4f}{void}"
        worst = f"{measures['worst_coverage']:.1%} in round {measures['worst_coverage_round']}"
        yield "coverage", f"{measures['coverage']:.1%}; at worst {worst}"
        excused = report["promises"]["honest"]["moved_and_misleading"]
        moved = f"; {excused:,} stake-rounds are excused as just moved" if excused else ""
        yield "misleading", f"at most {measures['most_misleading']:,} stakes in a round{moved}"
    yield "usable", f"{measures['usable_share']:.1%} of stake-rounds"
    yield "rounds to map", str(measures["rounds_to_map"] or "not reached")
    for episode in report["promises"]["recovery"]["episodes"]:
        rounds = "not reached" if episode["rounds_to_reopen"] is None else episode["rounds_to_reopen"]
        if episode["has_begun"]:
            span = f"from {episode['start_s']:.10g} s to {episode['end_s']:.10g} s"
            yield "rounds to reopen", f"{rounds} (episode {span})"
    for number, figures in {each["round"]: each for each in (measures["settled"], measures["final"])}.items():
        error = f"error {_shown(figures['median_error_m'], '.2f', ' m')}, " if "median_error_m" in figures else ""
        reach = _shown(figures["median_reach_m"], ".2f", " m")
        yield f"round {number}", f"median {error}reach {reach}; {_shown(figures['usable_share'], '.1%')} usable"
    if bound := measures.get("central_bound"):
        yield from _central(bound)
    for kind, stakes in measures["alarms"].items():
        yield f"{kind} alarms", f"stakes named: {stakes['named']:,}; still named at the end: {stakes['standing']:,}"
    budget = report["promises"]["budget"]
    yield (
        "bytes sent",
        f"{measures['bytes_sent']:,}; a stake's hour: mean {measures['bytes_per_stake_hour']:,.0f}, "
        f"peak {budget['peak_bytes_per_hour']:,}, budget {budget['budget_bytes_per_hour']:,}",
    )
    if power := measures.get("power"):
        yield from describe_power(power)
    durable = report["promises"]["durable"]
    collected = f"{durable['collected']:,} collected; " if durable["collected"] else ""
    gone = f", of which {durable['exempt_and_gone']:,} are gone" if durable["exempt"] else ""
    yield "readings", f"{durable['acknowledged']:,} acknowledged; {collected}{durable['exempt']:,} exempt{gone}"
    if durable["reused_ids"]:
        yield "reused ids", f"{durable['reused_ids']:,} acknowledged readings share an id with a different one"
    for problem in durable["unreadable_disks"][:5]:
        yield "unreadable disk", problem


def describe_power(power: Data) -> Iterator[tuple[str, str]]:
    for label, name in ("power", "median"), ("", "worst"):
        parts = ", ".join(f"{part} {mw:.1f}" for part, mw in power[name]["parts_mw"].items())
        yield label, f"{name} {power[name]['mw']:.1f} mW, by {power[name]['stake']!r}: {parts}"
    first, day = power["first_flat"]["stake"], power["first_flat"]["day"]
    if power["flat"]:
        yield "batteries", f"{power['flat']:,} are FLAT; the first was {first!r}, after {day:.1f} days"
    elif day is not None:
        yield "batteries", f"none is flat; at its mean power so far, {first!r} would be first, after {day:.1f} days"


def _central(bound: Data) -> Iterator[tuple[str, str]]:
    if "median_error_m" not in bound:
        yield "central bound", "none: every stake is mirror-ambiguous"
        return
    medians = f"median error {bound['median_error_m']:.2f} m, reach {bound['median_reach_m']:.2f} m"
    yield "central bound", f"{medians}; {bound['mirror_ambiguous']:,} mirror-ambiguous stakes left out"
    error, reach = (_shown(bound[key], ".2f", " times") for key in ("error_ratio", "reach_ratio"))
    yield "over the bound", f"error {error}, reach {reach}, in round {bound['round']}"


def _clear_share(shares: Data | None) -> Iterator[tuple[str, str]]:
    if shares and "refused" in shares:
        yield "clear share", f"unknown, since the field tools refuse this record: {shares['refused']}"
    elif shares:
        yield "clear share", f"{shares['central']:.3f} on the central map, in {len(shares['times_s'])} sampled rounds"
        for one in shares["handhelds"]:
            yield "  within 500 m", f"{one['share']:.3f} on handheld {one['id']!r}, against {one['central']:.3f}"
        for one in shares.get("ahead", ()):
            driven = f"it showed {one['driven_share']:.3f} of that ground as the team reached it"
            yield "ahead share", f"{one['share']:.3f} on handheld {one['id']!r}; {driven}"
            yield (
                "  stops",
                f"{one['stops']} for want of a clear way; {one['central_stops']} by the central map",
            )


def _crevasses(scores: Data | None) -> Iterator[tuple[str, str]]:
    if not scores:
        return
    false = f"{len(scores['false']):,} false ({scores['false_per_km2_month']:.2f} a km² and month)"
    yield "crevasses", f"{scores['found']:,} of {scores['begun']:,} found, and {false}"
    if count := scores["intervals"]:
        yield (
            "  95% intervals",
            f"of {count}, {scores['widths_inside']} held the width and {scores['rates_inside']} the rate",
        )
    for number, one in enumerate(scores["each"]):
        text = f"{one['length_m']:,.0f} m long, {one['opening_m']:.2f} m wide, {100 * one['m_per_day']:.1f} cm/day: "
        if one["listed_as"]:
            (_, low_m, high_m), (_, slow, fast) = one["listed_opening_m"], one["listed_m_per_day"]
            text += f"found after {one['days_to_find']:.1f} days, {low_m:.2f} to {high_m:.2f} m, "
            text += f"{100 * slow:.1f} to {100 * fast:.1f} cm/day"
        yield f"  crevasse[{number}]", text + "not listed" * (not one["listed_as"])


def _handhelds(total: Data | None) -> Iterator[tuple[str, str]]:
    if not total:
        return
    yield from _clear_ground(total)
    for one in total["each"]:
        if not one["within_budget"]:
            yield "  OVER BUDGET", f"{one['id']!r} sent {one['peak_bytes_per_hour']:,} bytes in an hour"
    yield from (("  unchecked", what) for what in total["unchecked"])


def _clear_ground(total: Data) -> Iterator[tuple[str, str]]:
    count, shown = len(total["each"]), total["stake_rounds"]
    if not shown:
        yield "handhelds", f"{count:,}; none showed any stake's ground as clear"
        return
    nearby = total["usable_nearby_shown"] / max(total["usable_nearby"], 1)
    yield "handhelds", f"{count:,}; their clear ground held {nearby:.1%} of the usable stakes within 500 m"
    verdict = "safe" if total["safe"] else "UNSAFE, the limit is 0.1% for each"
    worst = f"{total['worst_unsafe_share']:.3%} for the worst handheld"
    yield "  unsafe on it", f"{total['unsafe'] / shown:.3%} of {shown:,} stake-rounds ({verdict}); {worst}"
    yield "  unusable on it", f"{total['unusable'] / shown:.3%}"
    if total["restarted"]:
        yield (
            "  after a restart",
            f"{total['restarted'] / total['unusable']:.1%} of those were seeking their places anew",
        )
    if total["awaiting_news"]:
        yield "  left out", f"{total['awaiting_news']:,} stake-rounds, unusable before the news could have come"
    everywhere = f"{total['usable_outside_region_share']:.3%} of all usable stakes"
    yield "  outside regions", f"{total['outside_region'] / shown:.3%}, against {everywhere}"


def _machines(totals: Data) -> Iterator[tuple[str, str]]:
    if real := [f"{totals[key]:,.0f} {name}" for key, name in REAL_FAULTS.items() if key in totals]:
        yield "real faults", ", ".join(real)
    if "simulated_losses" in totals:
        yield "simulated loss", f"{totals['simulated_losses']:,.0f} frames, counted once for each stake in range"


def _promise(name: str, verdict: Data) -> Iterator[str]:
    total = sum(verdict["breach_counts"].values())
    state = "cannot be judged" if verdict["unjudged"] else "holds" if verdict["checked"] else "unchecked"
    yield f"{name:<10}{f'BROKEN ({total:,})' if total else state}"
    for breach in verdict["breaches"]:
        yield f"  round {breach['round']}, stake {breach['stake']!r}: {breach['message']}"
    if total > len(verdict["breaches"]):
        yield f"  and {total - len(verdict['breaches']):,} more"
    yield from (f"  unchecked: {what}" for what in verdict["unchecked"])
