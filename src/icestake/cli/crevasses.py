"""`icestake crevasses`"""

import json
from pathlib import Path
from typing import Any

import click

from icestake.cli._field import OUT_FILE, at_option, describe, printable, progress, runs_argument

_LINKS_SHOWN = 15
_CANNOT_TELL = (
    "Ranges cannot tell a gap from ice that stretches between the same two rows of stakes.\n"
    "Only a crew can. A suspected line may also come of moved stakes, rough ice or a change of slope."
)


@click.command()
@runs_argument
@click.option("--out", type=OUT_FILE, help="A .csv file for every link's rate and interval.")
@click.option("--json", "as_json", is_flag=True, help="Print every link and crevasse as JSON.")
@at_option
def command(runs: tuple[Path, ...], out: Path | None, as_json: bool, at: str | None) -> None:
    """List every crevasse seen so far, with its opening and rate, and give each link's rate. Intervals are 95%."""
    import shapely

    from icestake.api import open_run
    from icestake.field.crevasses.detect import expected_false
    from icestake.field.export import crevasse_facts, link_table
    from icestake.field.gis.formats import check_destination, write_table
    from icestake.field.survey import sensitivity_text
    from icestake.world.run_folder import refuse_own_file

    survey = (run := open_run(runs)).survey
    if out:
        refuse_own_file(out, runs)
        check_destination(out, [".csv"])
    with progress(survey, 3) as step:
        step("reading estimates")
        moment = run.at(at).moment
        step("fitting links")
        rates = moment.rates
        step("looking for crevasses")
        crevasses = moment.crevasses
    links = link_table(survey.record.names, rates, crevasses)
    lines = [
        {**crevasse_facts(crevasse, survey), "line": shapely.get_coordinates(crevasse.line).round(1).tolist()}
        for crevasse in crevasses
    ]
    false_lines = float(f"{expected_false(moment.places, survey.range_m, min(moment.t_s, survey.latest_s)):.2g}")
    if out:
        write_table(out, links)
    if as_json:
        slowest = moment.slowest_shown
        found = {"crevasses": lines, "enough_readings": slowest is not None, "slowest_shown_m_per_day": slowest}
        found |= {"expected_false_alarms": false_lines, "links": links.to_pylist()}
        click.echo(json.dumps({"t_s": moment.t_s, "crs": survey.crs, **found}))
        return
    describe(moment)
    click.echo(f"\nOpen crevasses: {moment.crevasse_count(crevasses)}")
    for line in lines:
        _print_line(line, survey.when(line["first_seen_s"]))
    if lines:
        click.echo(_CANNOT_TELL)
    if not len(links):
        click.echo("No link has two readings yet.")
        return
    click.echo(sensitivity_text(moment.slowest_shown))
    click.echo(
        f"False alarms: in this area and time, rough ice gives up to {false_lines:g} false crevasses on average."
    )
    _print_links(links)
    click.echo(f"Wrote {out}." if out else "--out FILE.csv or --json gives every link.")


def _print_line(line: dict[str, Any], first_seen: str) -> None:
    from icestake.field.export import unmeasured_text

    rate = f"now {_rate(line).strip()}" if line["has_rate"] else "at a rate that is not known"
    missing = f"    {unmeasured_text(line['unmeasured_s'])}\n" * bool(line["unmeasured_s"])
    includes = f"    has grown together with {line['includes']}\n" * bool(line["includes"])
    (x0, y0), *_, (x1, y1) = line["line"]
    click.echo(
        f"  {line['id']} ({line['state']}), first seen at {first_seen}\n"
        f"    opened {line['opening_m']:.2f} m ({line['opening_low_m']:.2f} to {line['opening_high_m']:.2f}), "
        f"{rate}\n{missing}{includes}"
        f"    {line['length_m']:,.0f} m long, from {x0:.0f},{y0:.0f} to {x1:.0f},{y1:.0f}"
    )


def _print_links(links: Any) -> None:
    import numpy as np

    half_cm = 50 * np.median(links["high_m_per_day"].to_numpy() - links["low_m_per_day"].to_numpy())
    click.echo(f"\n{len(links):,} links have a rate, typically to within {half_cm:,.2f} cm/day (95%).")
    crossing = np.array([bool(name) for name in links["crevasse"].to_pylist()])
    order = np.lexsort((-links["low_m_per_day"].to_numpy(), ~crossing))[:_LINKS_SHOWN]
    click.echo("The fastest across crevasses:" if crossing[order].all() else "The fastest, by shear or chance too:")
    rows = links.take(order).to_pylist()
    pairs = [f"{printable(row['a'])} - {printable(row['b'])}" for row in rows]
    for pair, row in zip(pairs, rows, strict=True):
        line = f"  {pair:<{max(map(len, pairs))}} {_rate(row)}  {row['readings']} readings  {row['crevasse']}"
        click.echo(line.rstrip())


def _rate(row: dict[str, Any]) -> str:
    rate, low, high = (100 * row[f"{name}_m_per_day"] for name in ("rate", "low", "high"))
    return f"{rate:7.2f} cm/day ({low:.2f} to {high:.2f})"
