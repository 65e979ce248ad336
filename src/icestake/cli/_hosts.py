"""The part of `status` that a running host gives: the state of all hosts, and what to do about it."""

from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from icestake.engines.host import client
from icestake.errors import UserError

_MOST_ASKED, _NAMED = 3, 10
_PATIENCE_S = 2.0
_ADVICE = {
    "keys_blocked": "new keys wait, since their records may have been lost. Run `icestake unblock RUN` to accept that",
    "stakes_stopped": "its stakes wait until it has heard most machines (after a reboot, not counting its own), "
    "and any former machine's lease has ended. If that lasts, start, replace or retire the dead",
    "learning_keys": "some new keys wait until it has heard the other hosts. Start, replace or retire the dead",
    "refilling": "it is getting its readings back, or waits for a dead host that has them",
    "short_of_copies": "it reaches too few machines to keep copies, so `submit` may wait",
    "late": "it is behind the clock. If that lasts, give it more cores or lower the speed-up",
    "starting": "its stakes are starting",
}


def ask_hosts(runs: Sequence[Path]) -> dict[str, Any] | None:
    """From a host that runs on this machine, and is not cut off if any such is. None if there is none."""
    best, asked = None, 0
    for run in (run for run in runs if client.may_answer(run)):
        with suppress(UserError):
            best = client.hosts(run, _PATIENCE_S)
        if (best and not best["is_cut_off"]) or (asked := asked + 1) == _MOST_ASKED:
            break
    return best and best | {"advice": list(_advice(best))}


def describe_hosts(cluster: dict[str, Any]) -> str:
    counts = Counter(each["state"] for each in cluster["hosts"])
    said = [f"{count:,} {'DEAD' if state == 'dead' else state}" for state, count in counts.most_common()]
    if (spares := cluster["spares"]) is not None:
        said.append(f"{spares or 'no'} spare{'s' * (spares != 1)} ready")
    lines = [f"{'hosts':<12}{', '.join(said)}, as host {cluster['asked']} has heard"]
    return "\n".join(lines + [f"{'':<14}{line}" for line in cluster["advice"]])


def _advice(cluster: dict[str, Any]) -> Iterator[str]:
    hosts = cluster["hosts"]
    if cluster["is_cut_off"]:
        yield f"Host {cluster['asked']} hears too few machines to acknowledge readings: most are down or cut off."
    if dead := [each for each in hosts if each["state"] == "dead"]:
        remedy = "Run the host's command again, or see `icestake replace` and `icestake retire`."
        if cluster["are_spares_held"]:
            why = "so many may have had a reading's only copies, or all hosts would be left in one rack"
            remedy = f"No spare takes over, since {why}. {remedy}"
        elif cluster["spares"] and not cluster["is_cut_off"]:
            remedy = "A spare will take over." if cluster["spares"] >= len(dead) else f"Spares are too few. {remedy}"
        yield f"{_named(dead)}: dead, paused or cut off. {remedy}"
    for trouble, advice in _ADVICE.items():
        if some := [each for each in hosts if trouble in each["troubles"]]:
            yield f"{_named(some)}: {advice}."
    if moved := [each for each in hosts if each["is_replaced"] and each["state"] != "retired"]:
        yield f"{_named(moved)}: in place of the listed machine."


def _named(hosts: list[dict[str, Any]]) -> str:
    names = ", ".join(f"{each['host']} ({each['address']})" for each in hosts[:_NAMED])
    return f"Host{'s' * (len(hosts) > 1)} {names}" + f" and {len(hosts) - _NAMED:,} more" * (len(hosts) > _NAMED)
