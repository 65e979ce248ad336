import json
import math
from pathlib import Path

import click

from icestake.engines.host import client
from icestake.errors import UserError
from icestake.record.causes import CAUSES
from icestake.stake.ports import USABLE_REACH_M

DAY_S = 86400
SHOWN_M = 0.05  # a smaller term of the error budget is left out of the text


@click.command()
@click.argument("run", type=click.Path(path_type=Path))
@click.argument("stake", metavar="ID")
@click.option("--json", "as_json", is_flag=True, help="Print the columns of estimates/ and the error budget as JSON.")
@click.option(
    "--timeout",
    type=click.FloatRange(0, 1e9, min_open=True),
    metavar="SECONDS",
    help="How long to wait for the stake.  [default: 5 s or 1.5 rounds, whichever is longer]",
)
def command(run: Path, stake: str, as_json: bool, timeout: float | None) -> None:
    """Ask one stake of a running network for its estimate, and why its region has that size.

    With several machines, RUN may be the folder of any host that runs on this one.
    """
    answer = client.ask(run, stake, timeout)
    if not (as_json or "error_budget_m" in answer):
        raise UserError(f"{run} is run by an older release of icestake; use that one, or --json")
    click.echo(json.dumps(answer) if as_json else _as_text(answer))


def _as_text(answer: client.Message) -> str:
    x, y, region = answer["x"], answer["y"], answer["region"]
    reach_m = max(math.hypot(lobe["x"] - x, lobe["y"] - y) + max(lobe["a"], lobe["b"]) for lobe in region)
    lines = [
        f"stake {answer['stake']} at t = {answer['t_s']:.0f} s (epoch {answer['epoch']})",
        f"position  {x:.2f}, {y:.2f}, within {reach_m:.2f} m",
        f"velocity  {answer['vx'] * DAY_S:.2f}, {answer['vy'] * DAY_S:.2f} m/day",
        f"evidence  {answer['age_s']:.0f} s old; the region grows {answer['growth_m_per_s'] * DAY_S:.2f} m/day"
        f" once {answer['slack_m']:.2f} m of slack is used up",
    ]
    for lobe in region:
        shape = f"{lobe['a']:.2f} by {lobe['b']:.2f} m at {math.degrees(lobe['theta']):.0f} degrees"
        lines.append(f"95% lobe  {lobe['x']:.2f}, {lobe['y']:.2f}, semi-axes {shape}")
    terms = sorted(answer["error_budget_m"].items(), key=lambda term: -term[1])
    why = CAUSES.get(answer.get("cause", ""), CAUSES[""])
    lines.append(f"closed    because {why}" if reach_m > USABLE_REACH_M else f"usable    its largest doubt: {why}")
    lines.append(f"basis     {answer['basis']}")
    lines += [f"  {name.replace('_', ' '):<12}{size_m:7.2f} m" for name, size_m in terms if size_m >= SHOWN_M]
    return "\n".join(lines)
