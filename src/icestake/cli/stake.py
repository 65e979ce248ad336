"""`icestake stake`: one real stake, and what an operator does at it."""

import json
import logging
import signal
import sys
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from importlib.resources import files
from pathlib import Path
from typing import Any

import click

from icestake.errors import UserError
from icestake.stake.ports import DAY_S, USABLE_REACH_M, address


def _print_unit(context: click.Context, _: click.Parameter, is_asked: bool) -> None:
    if is_asked:
        click.echo((files("icestake.engines.device") / "icestake.service").read_text(), nl=False)
        context.exit()


@click.command("stake")
@click.argument("path", metavar="CONFIG.toml", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--status", is_flag=True, help="Show the running stake's estimate, alarms and devices.")
@click.option("--readings", type=click.Path(dir_okay=False, path_type=Path), help="Copy all its readings to this CSV.")
@click.option("--collect", type=click.Path(file_okay=False, path_type=Path), help="Collect its new readings to here.")
@click.option("--planted", is_flag=True, help="Before its first start: tell it that it is new in the ice.")
@click.option("--write", metavar="ID", help="Write CONFIG.toml for this stake of --scenario.")
@click.option("--scenario", metavar="SCENARIO", help="The survey. It also turns neighbours' addresses into ids.")
@click.option("--radio", metavar="PORT", help="With --write: a serial port, or udp://HOST:PORT.")
@click.option("--gps", metavar="PORT", help="With --write: the receiver's serial port.")
@click.option("--altimeter", metavar="PORT", help="With --write: a live altimeter's serial port.")
@click.option("--data", metavar="DIR", help="With --write: the folder of its disk.")
@click.option("--secret", metavar="FILE", help="With --write: the file that holds the survey's secret.")
@click.option("--json", "as_json", is_flag=True, help="Print --status as JSON. A running stake prints it each round.")
@click.option("--speedup", type=click.FloatRange(1, 1000), help="Replaces devices.speedup. Only for emulated radios.")
@click.option(
    "--unit", is_flag=True, is_eager=True, expose_value=False, callback=_print_unit, help="Print the systemd unit."
)
def command(
    path: Path,
    status: bool,
    readings: Path | None,
    collect: Path | None,
    planted: bool,
    write: str | None,
    scenario: str | None,
    as_json: bool,
    speedup: float | None,
    **devices: str | None,
) -> None:
    """Run one real stake on this computer until it is stopped, or do one of the things below."""
    from icestake.engines.device import control_socket
    from icestake.engines.device.config import load_config

    tasks = status + planted + sum(each is not None for each in (readings, collect, write))
    named = {key: name for key, name in devices.items() if name is not None}
    if tasks > 1:
        raise click.UsageError("give only one of --status, --readings, --collect, --planted and --write")
    if write is not None:
        return _write(path, write, scenario, named)
    if named:
        raise click.UsageError(f"--{next(iter(named))} goes with --write; a stake reads its devices from {path}")
    if scenario and not tasks:
        raise click.UsageError("a running stake is told no scenario; add --write ID to make its config from one")
    config = load_config(path)
    ids = {address(each): each for each in [config.told.id, *(_load(scenario).stakes.ids if scenario else ())]}
    if status:
        report = control_socket.request(config.disk, do="status")
        click.echo(json.dumps(report) if as_json else _as_text(report, ids))
    elif planted:
        from icestake.engines.device.planting import give_word

        why = give_word(config)
        click.echo(f"Stake {config.told.id!r} will take its empty disk for a new one, and not for a wiped one.")
        if why:
            click.echo(f"It takes no head start: {why}.")
        else:
            click.echo("It takes a head start if you start it before this computer restarts.")
    elif readings:
        from icestake.engines.device import collection

        count = collection.copy_readings(config, readings, ids, partial(click.echo, err=True))
        click.echo(f"Wrote {count:,} readings to {readings}.")
    elif collect:
        from icestake.engines.device import collection

        click.echo("Collected {:,} readings in {}.".format(*collection.collect(config, collect, ids)))
    else:
        from icestake.engines.device import station
        from icestake.engines.device.printer import Printer

        logging.basicConfig(format="%(asctime)s %(message)s", stream=Printer(sys.stderr))
        out = Printer(sys.stdout)
        logging.getLogger("icestake").setLevel(logging.INFO)
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        with suppress(KeyboardInterrupt):  # a stake may stop at any instant
            station.run(path, speedup, (lambda report: out.write(json.dumps(report) + "\n")) if as_json else None)


def _load(scenario: str) -> Any:
    from icestake.world.scenario import load_scenario

    return load_scenario(scenario)


def _write(path: Path, stake_id: str, scenario: str | None, devices: dict[str, str]) -> None:
    from icestake.engines.device.config import load_config
    from icestake.engines.device.vetting import risks_of
    from icestake.files import write_whole
    from icestake.fleet.provision import mode_of
    from icestake.fleet.replacement import add_notice, stake_text

    if scenario is None:
        raise click.UsageError("--write needs --scenario")
    if path.exists():
        raise UserError(f"{path} exists already; remove it first")
    try:
        text = stake_text(scenario, stake_id, devices)
        write_whole(path, text.encode(), mode_of(text))
        ports = (config := load_config(path)).devices
        notice = add_notice(scenario, config, path)
    except OSError as error:
        raise UserError(f"cannot write {path}: {error.strerror}") from error
    except UserError:
        path.unlink(missing_ok=True)
        raise
    click.echo(f"Wrote {path}, with the radio at {ports.radio} and {f'GPS at {ports.gps}' if ports.gps else 'no GPS'}.")
    if notice:
        click.echo(f"The fleet's settings have changed, so keep the folder {notice.parent} beside that file.")
    if ports.gps and config.told.needs_mark:
        click.echo("Its receiver gives no place until you have entered its mark, with `icestake mark`.")
    if not config.office_key:
        click.echo(f"It takes no change of settings, since {scenario} is not in a fleet's folder.")
    if risks := risks_of(config):
        click.echo("\n- ".join(["It will refuse to start until you have amended it.", *risks]))


def _as_text(report: Mapping[str, Any], ids: Mapping[int, str]) -> str:
    lines = [f"stake     {report['stake']}, with the address {report['address']}"]
    if now := report["estimate"]:
        verdict = "usable" if now["reach_m"] <= USABLE_REACH_M else "NOT usable"
        lines.append(f"position  {now['x']:.2f}, {now['y']:.2f}, within {now['reach_m']:.2f} m: {verdict}")
        lines.append(f"velocity  {now['vx'] * DAY_S:.2f}, {now['vy'] * DAY_S:.2f} m/day")
        lines.append(f"evidence  {now['age_s']:.0f} s old")
    else:
        lines.append("position  unknown until its first wake")
    alarms = [f"{each['kind']} about {ids.get(int(each['about'], 16), each['about'])}" for each in report["alarms"]]
    lines.append(f"alarms    {'; '.join(alarms) or 'none'}")
    lines += [f"{role:<10}{state}" for role, state in report["devices"].items()]
    lines += [f"mark      {report['mark']}"] if "mark" in report else []
    lines.append(f"sent      {report['bytes_last_hour']:,} bytes in the last hour")
    if battery := report.get("battery"):
        lines.append(f"battery   {_battery_text(battery)}")
    if problem := report.get("date_problem"):
        lines.append(f"PROBLEM   with its receiver: {problem}")
    if not report.get("is_time_proven", True):
        lines.append("time      NOT PROVED: it takes no reading until a receiver's date reaches it")
    if any(each["kind"] == "disk" for each in report["alarms"]):
        lines.append("takes     NO READINGS: its disk is full or failing; make room on it, or replace it")
    elif report.get("is_unable"):
        lines.append("takes     NO READINGS: its radio could not refill a lost disk in time; its log has the remedy")
    else:
        lines.append(f"holds     {report['uncollected_share']:.0%} of the uncollected readings that it can protect")
    if settings := report.get("settings"):
        lines.append(f"release   {report['release']}")
        lines.append(f"settings  {_changes_text(settings['changes'])}; its newest notice is {settings['notice']}")
        if pending := settings["pending"]:
            hours = (pending["at_s"] - report["t_s"]) / 3600
            lines.append(f"pending   in {hours:.1f} h: {_changes_text(pending['changes'])}")
        if settings.get("is_asking"):
            lines.append(
                "WAITS     off the air, until a neighbour has told it whether the fleet's settings have changed"
            )
        for sender, what in settings["differing"].items():
            lines.append(f"DIFFERS   from {ids.get(int(sender, 16), sender)} in its {what}")
        lines += [f"PROBLEM   {problem}" for problem in settings["problems"]]
    return "\n".join(lines)


def _battery_text(battery: Mapping[str, Any]) -> str:
    volts = "the radio gives no voltage" if battery["volts"] is None else f"{battery['volts']:.2f} V"
    if battery["problem"] or battery["days_left"] is None:
        return f"{volts}; {battery['problem'] or 'its use is not known yet'}"
    days = f"{battery['days_left']:.0f} days left, if it was full at the survey's start"
    awake = "" if battery.get("suspends", True) else "; its computer never sleeps, for want of devices.suspend"
    return f"{volts}; {battery['mw']:.1f} mW at the data sheet's prices, so {days}{awake}"


def _changes_text(changes: Mapping[str, object]) -> str:
    return ", ".join(f"{name} = {value}" for name, value in changes.items()) or "those of its file"
