"""Judges a finished run, once all the machines' folders are united in one."""

import json
import subprocess
import time
from pathlib import Path

import numpy as np

from benchmarks.audit import durable
from benchmarks.audit.findings import Findings
from benchmarks.audit.judge import judge
from benchmarks.audit.record import Record
from benchmarks.audit.truth import Truth
from benchmarks.racks.load import unite_histories
from benchmarks.racks.site import ICESTAKE, Site
from icestake.record.journal import recover_where_possible
from icestake.world.run_folder import read_run

HOST_FIGURES = "peak_memory_bytes", "worst_lag_wall_s", "skipped_rounds", "frames_late", "packets_lost"


def judge_site(site: Site) -> Findings:
    try_commands(site, found := Findings())
    audit(site, found)
    return found


def try_commands(site: Site, found: Findings) -> None:
    """Without the folders of the lost machines."""
    (present, lost), listed = site.folders(), site.root / "readings.csv"
    for verb, options, code in (
        ("status", [], 0),
        ("check", ["--faults", site.faults], 0),
        ("readings", ["--out", listed], int(len(lost) > 1)),
    ):
        began_s = time.monotonic()
        with (site.root / f"{verb}.txt").open("w") as log:
            ended = subprocess.run([*ICESTAKE, verb, *present, *options], stdout=log, stderr=log)
        found.figures[f"seconds for {verb}"] = round(time.monotonic() - began_s, 1)
        if ended.returncode != code:
            found.add(f"racks.{verb}", f"exit {ended.returncode}; see {log.name}")
    _measure_hosts(present + lost, found)
    if lost:
        recover_where_possible(lost)  # their last acknowledgements are in their journals
        readings = {reading for reading, _ in durable.read_rows(listed)}
        acknowledged = durable.read_acks(Record(lost, Truth(Path(site.plan.scenario))), Findings())
        found.figures["acknowledged by the lost racks"] = len(acknowledged)
        for reading in acknowledged.keys() - readings:
            found.add("racks.lost", f"{reading} went with its rack")


def audit(site: Site, found: Findings) -> None:
    """With every folder."""
    present, lost = site.folders()
    scenario, copied = Path(site.plan.scenario), [read_run(run)["host"] for run in lost if not site.plan.on_loopback]
    judge(scenario, present + lost, site.faults, unite_histories(site), found, ("ask", "submit"), copied)


def _measure_hosts(runs: list[Path], found: Findings) -> None:
    lives = [json.loads(path.read_bytes()) for run in runs for path in (run / "hosts").glob("*-*.json")]
    lives = [life | {"cores": life["cpu_s"] / life["wall_s"]} for life in lives if life["wall_s"]]
    for name in ("cores", *HOST_FIGURES):
        values = [life[name] for life in lives]
        figures = np.median(values), max(values), sum(values)
        found.figures[f"{name} of a host's life: median, most, sum"] = [round(float(each), 3) for each in figures]
