"""The audit's clients, on a machine that may lose power in the middle of a call."""

import json
import os
import random
import time
import uuid
from pathlib import Path
from typing import Any

from benchmarks.audit.clients import Clients, Submission
from benchmarks.audit.drive import foresee
from benchmarks.audit.history import LATER
from benchmarks.racks.site import Site

SUBMITTERS = 10
AUDIT_SPEEDUP = 120  # for which the audit's timeouts were chosen
COLLECT_EVERY_ROUNDS = 100


class Load(Clients):
    def __init__(self, site: Site, collects: bool, submitters: int = SUBMITTERS) -> None:
        (out := site.root / "clients" / uuid.uuid4().hex).mkdir(parents=True)
        super().__init__(foresee(Path(site.plan.scenario)), out, site.open_runs, site.survey_s)
        self._speedup, self._collects, self._submitters = site.plan.speedup, collects, submitters

    def __enter__(self) -> "Load":
        for act in [self._submit] * self._submitters + [self._ask] + [self._collect] * self._collects:
            self._loops.append(self._pool.submit(self._repeat, act, random.Random()))
        return self

    def left_s(self) -> float:
        """Until just before the survey ends."""
        return max(self._truth.ends_s[-3] - self._now_s(), 0) / self._speedup

    def wait(self) -> None:
        time.sleep(self.left_s())

    def _send(self, one: Submission, folder: Path, timeout_s: float) -> None:
        super()._send(one, folder, timeout_s * AUDIT_SPEEDUP / self._speedup)

    def _collect(self, rng: random.Random) -> None:
        if not self._stop.wait(COLLECT_EVERY_ROUNDS * self._truth.round_s / self._speedup):
            self._call("collect", [], [str(rng.choice(self._folders()))])

    def _call(self, verb: str, options: list[str], words: list[str], **sent: Any) -> None:
        """A submission is first noted as unanswered. The line with its outcome has the same `id`."""
        sent["id"], now, now_s = uuid.uuid4().hex, time.time(), self._now_s()
        if verb == "submit":
            times = {"began": now, "began_s": now_s, "ended": now, "ended_s": now_s}
            entry = {"verb": verb, **sent, **times, "exit": LATER, "stdout": "", "stderr": "the client lost power"}
            with self._lock:
                self._history.write(json.dumps(entry) + "\n")
                os.fsync(self._history.fileno())
        super()._call(verb, options, words, **sent)
        os.fsync(self._history.fileno())


def unite_histories(site: Site) -> Path:
    lines = (line for path in site.root.glob("clients/*/history.jsonl") for line in path.read_text().split("\n")[:-1])
    calls = {json.loads(line)["id"]: line + "\n" for line in lines}
    (path := site.root / "history.jsonl").write_text("".join(calls.values()))
    return path
