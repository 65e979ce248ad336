"""An office's run folder. Each table is a set, kept in a file for each day, so no order or repeat changes its rows."""

import fcntl
import json
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from itertools import groupby
from pathlib import Path

import numpy as np
import pyarrow as pa
import tomli_w

from icestake.errors import UserError
from icestake.files import listed, make_folder, write_whole
from icestake.office.intake import RESTART, TABLES, Intake
from icestake.office.renewed import renewed_estimates
from icestake.record.office_parts import ENGINE, is_office, list_parts, refuse_lost_parts
from icestake.stake.ports import DAY_S
from icestake.storage import parquet
from icestake.world.run_folder import RUN_FILE, SCENARIO_FOLDER, VERSION, load_run_scenario, read_run
from icestake.world.scenario import SCENARIO_FILE, Scenario
from icestake.world.tables import stakes_csv

_TRUTH = "seed", "fault", "collection", "handheld", "crevasse"  # keys of a scenario that an office cannot know
_READING, _MOMENT = ["reading", "range_m"], ["t_s", "stake"]
_KEYS = {"reported": [*_MOMENT, "about", "kind", "raised"], "acks": _READING, "collected": _READING}
_KEYS["renewals"] = ["t_s", "entry"]
_REPORT_DAYS = np.arange(3)  # before a renewal's own, in which its report may lie


def open_office(out: Path, scenario: Scenario, is_real: bool = False) -> None:
    """Makes the folder, or has it take up the scenario as it now stands: a survey gains stakes and changes settings.

    Once it holds news of real stakes, its present is that of the wall clock.
    """
    with locked(out):
        if (out / RUN_FILE).exists():
            _refuse_other(out, scenario)
            is_real = is_real or read_run(out)["is_real"]
        elif taken := [name for name in (*TABLES, "disks") if (out / name).exists()]:
            raise UserError(f"{out} has {taken[0]}/ but no {RUN_FILE}; put that file back, or choose another --out")
        make_folder(out / SCENARIO_FOLDER)
        about = {"version": VERSION, "scenario": scenario.name, "digest": scenario.digest, "engine": ENGINE}
        about["is_real"] = is_real
        files = {out / SCENARIO_FOLDER / name: content for name, content in _without_truth(scenario).items()}
        for path, content in (files | {out / RUN_FILE: json.dumps(about, indent=2).encode() + b"\n"}).items():
            if not path.exists() or path.read_bytes() != content:
                write_whole(path, content)


def add_rows(out: Path, rows: Intake | dict[str, pa.Table]) -> None:
    """Returns once they are synced."""
    with locked(out):
        for name, table in (rows.tables() if isinstance(rows, Intake) else rows).items():
            days = np.floor(table["t_s"].to_numpy() / DAY_S).clip(0).astype(int)
            parts = [_part(out, name, day) for day in np.unique(days)]
            for day, path in zip(np.unique(days), parts, strict=True):
                held = _held(out, name, day)
                _write(path, _distinct(pa.concat_tables([held, table.filter(days == day)]), _KEYS.get(name, _MOMENT)))
            if name == "reported" and parts:
                parts.append(out / "alarms" / "all.parquet")
                _write(parts[-1], _alarms(pa.concat_tables(read_parts(out, name))))
            if name in ("estimates", "renewals"):
                parts += [
                    _renew(out, day)
                    for day in np.unique(np.unique(days)[:, None] + _REPORT_DAYS)
                    if _part(out, "renewals", day).exists()
                ]
            list_parts(out, parts)


def _part(office: Path, name: str, day: int) -> Path:
    return office / name / f"day{day:05d}.parquet"


def _held(office: Path, name: str, day: int) -> pa.Table:
    return read_part(path, name) if (path := _part(office, name, day)).exists() else TABLES[name].empty_table()


def _renew(out: Path, day: int) -> Path:
    """Makes the estimates of a day's renewals anew, since one may have come ahead of the report that it rests on."""
    reports = pa.concat_tables([_held(out, "estimates", each) for each in (day - _REPORT_DAYS).tolist()])
    path, sent = out / "estimates" / f"renewed{day:05d}.parquet", reports.filter(reports["gateway"].is_valid())
    _write(path, renewed_estimates(_held(out, "renewals", day), sent))
    return path


def read_parts(office: Path, name: str, stem: str = "day") -> Iterator[pa.Table]:
    return (read_part(path, name) for path in listed(office / name, f"{stem}*.parquet"))


def count_rows(office: Path) -> dict[str, int]:
    """Of each part."""
    counts = {}
    for name in (*TABLES, "alarms"):
        for path in listed(office / name, "*.parquet"):
            with parquet.reading(path) as file:
                counts[f"{name}/{path.name}"] = file.metadata.num_rows
    return counts


def read_part(path: Path, name: str) -> pa.Table:
    with parquet.reading(path) as file:
        return parquet.read_all(file, TABLES[name], {})


@contextmanager
def locked(out: Path) -> Iterator[None]:
    """One writer at a time. The kernel holds the lock, so a kill leaves none behind."""
    try:
        make_folder(out)
        with (out / ".writing").open("ab") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield
    except OSError as error:
        raise UserError(f"cannot write in {out}: {error.strerror or error}") from error


def _refuse_other(out: Path, scenario: Scenario) -> None:
    if not is_office(out):
        raise UserError(f"{out} holds a simulated run, not an office's record; choose another --out")
    held = load_run_scenario(out)
    if held.designation != scenario.designation:
        raise UserError(
            f"{out} is of the survey {held.designation!r}, and {scenario.name} of {scenario.designation!r} "
            "(survey, start and crs); choose another --out"
        )
    if gone := [each for each in held.stakes.ids if each not in scenario.stakes.index]:
        raise UserError(f"{scenario.name} lacks the stake {gone[0]!r}, which {out} has. A lost stake stays listed")
    refuse_lost_parts(out)


def _without_truth(scenario: Scenario) -> dict[str, bytes]:
    """The scenario's files, with its positions as planting waypoints. The file that names the others comes last."""
    files, stakes = scenario.sidecars | scenario.files, scenario.stakes
    document = tomllib.loads(files.pop(SCENARIO_FILE).decode())
    still = np.zeros(len(stakes))
    plan = replace(stakes, vx_m_per_day=still, vy_m_per_day=still, vz_m_per_day=None, groups=[()] * len(stakes))
    text = tomli_w.dumps({key: value for key, value in document.items() if key not in _TRUTH})
    return files | {"stakes.csv": stakes_csv(plan), SCENARIO_FILE: text.encode()}


def _distinct(rows: pa.Table, key: list[str]) -> pa.Table:
    """Of rows with one key, the one that was received first. That time is the last column."""
    plain = [field.name for field in rows.schema if not pa.types.is_list(field.type)]
    rows = rows.sort_by([(name, "ascending") for name in (plain[-1], *plain[:-1])])
    numbered = rows.select(key).append_column("row", pa.array(np.arange(len(rows))))
    firsts = numbered.group_by(key, use_threads=False).aggregate([("row", "min")])["row_min"]
    return rows.take(firsts).sort_by([(name, "ascending") for name in dict.fromkeys(("t_s", *key))])


def _alarms(reported: pa.Table) -> pa.Table:
    """As in any record: a row for each change, and a restart clears the alarms that it does not raise again."""
    rows = []
    standing: dict[str, set[tuple[str, str]]] = {}
    for (_, stake), group in groupby(reported.to_pylist(), lambda row: (row["t_s"], row["stake"])):
        news = {(row["about"], row["kind"]): row for row in group}
        restart, held = news.pop((stake, RESTART), None), standing.setdefault(stake, set())
        if restart:
            news |= {(about, kind): restart | {"about": about, "kind": kind} for about, kind in held - news.keys()}
        for alarm, row in sorted(news.items()):
            if restart or not (row["raised"] and alarm in held):  # or it is a repeat, for want of a receipt
                rows.append(row)
            (held.add if row["raised"] else held.discard)(alarm)
    return pa.Table.from_pylist(rows, reported.schema)


def _write(path: Path, rows: pa.Table) -> None:
    """As one row group, so that a reader who listed the file before it was replaced still gets all its rows."""
    make_folder(path.parent)
    with parquet.writing(path, rows.schema, write_statistics=["t_s"]) as writer:
        writer.write_table(rows, max(len(rows), 1))
