import json
from pathlib import Path

import click

from icestake.cli._field import TIME, at_option, progress
from icestake.cli._hosts import ask_hosts, describe_hosts
from icestake.errors import UserError


@click.command()
@click.argument("runs", metavar="RUN...", nargs=-1, required=True, type=click.Path(path_type=Path))
@click.option("--json", "as_json", is_flag=True, help="Print everything as JSON, with an entry for each stake.")
@click.option("--since", "since_s", type=TIME, metavar="SPAN", help="Add what has changed in so long, such as 24h.")
@at_option
def command(runs: tuple[Path, ...], as_json: bool, since_s: float | None, at: str | None) -> None:
    """Show the health of a running or finished network, from what its stakes publish.

    It gives the open share, the silent stakes, the alarms that stand, the budget in use, and how near the stakes are
    to needing a collection. Give the folders of several machines together. The folder of a host that runs on this
    machine also gives the state of all hosts, and what to do about any that are dead, late or waiting.

    --since first gives the recorded hazards, new and growing crevasses, the inspections,
    the ground that was lost, and the stakes to visit.
    """
    from icestake.field.status import describe, read_status

    cluster, briefing = ask_hosts(runs), ""
    try:
        status = read_status(runs, at)
    except UserError:
        if cluster and not as_json:
            click.echo(describe_hosts(cluster))
        raise
    status["cluster"] = cluster
    if since_s is not None:
        from icestake.api import open_run
        from icestake.field.briefing import describe_changes

        run = open_run(runs)
        with progress(run.survey, 2) as step:
            step("reading estimates")
            now = run.at(at)
            step("comparing")
            status["changes"] = now.changes(since_s)
        briefing = describe_changes(status["changes"], run.start) + "\n\n"
    hosts = f"\n{describe_hosts(cluster)}" if cluster else ""
    click.echo(json.dumps(status, allow_nan=False) if as_json else briefing + describe(status) + hosts)
