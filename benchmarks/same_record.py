"""Shows whether a change that is meant only to move code has left every seeded wake as it was.

    python -m benchmarks.same_record [--against COMMIT] [NAMES]

It runs a few small surveys on this tree and on the commit, and compares all that each stake asked for and sent.
It exits with 1 if any survey differs, and names the first wake that did.
"""

import json
import subprocess
import sys
import tempfile
import zlib
from concurrent.futures import ThreadPoolExecutor
from itertools import zip_longest
from pathlib import Path

import click
import tomli_w

from benchmarks.scoreboard.versions import CHECKOUT, RESULTS, Version

SIDE, SPACING_M, ROUND_S = 5, 45.0, 60.0
REAL_RADIO = {"radio": {"collisions": True, "max_frame_bytes": 128}, "ranging": {"answer_bytes": 8}}
TEAM = {"handheld": [{"id": "team", "at_s": 40 * ROUND_S, "x": 60.0, "y": 60.0}]}


def _fault(kind: str, first: int, rounds: int, share: float, **keys: object) -> dict[str, object]:
    span = {"start_s": first * ROUND_S, "duration_s": rounds * ROUND_S}
    return {"kind": kind, "select": {"all": True, "share": share}} | span | keys


FAULTS = {
    "fault": [
        _fault("silence", 50, 35, 0.2),
        _fault("pause", 60, 8, 0.1),
        _fault("crash", 70, 3, 0.2, disk="empty"),
        _fault("crash", 95, 3, 0.2, disk="keep"),
    ]
}
SURVEYS: dict[str, tuple[int, dict[str, object]]] = {  # rounds, and keys of the scenario
    "mains": (160, {}),
    "batteries": (160, {"power": {}}),
    "collisions": (120, REAL_RADIO),
    "handheld": (130, TEAM | FAULTS),
    "gateway": (150, FAULTS),
    "no-receivers": (60, {"power": {}}),
    "everything": (130, REAL_RADIO | TEAM | FAULTS | {"power": {}}),
}


def survey(name: str, folder: Path) -> Path:
    """Writes its files, and returns that of the scenario."""
    rounds, keys = SURVEYS[name]
    rows = ["id,x,y,gps,gateway"]
    for n in range(SIDE**2):
        row, column = divmod(n, SIDE)
        has_gps = row in (0, SIDE - 1) and column in (0, SIDE - 1) and name != "no-receivers"
        is_gateway = n == 2 and name in ("gateway", "everything")
        rows.append(f"s{n},{column * SPACING_M + n * 7 % 11},{row * SPACING_M + n * 5 % 13},{has_gps:d},{is_gateway:d}")
    folder.mkdir(exist_ok=True)
    (folder / "stakes.csv").write_text("\n".join(rows))
    settings = {"stakes": "stakes.csv", "seed": 1, "duration_s": rounds * ROUND_S} | keys
    (folder / "survey.toml").write_text(tomli_w.dumps(settings))
    return folder / "survey.toml"


def trace(name: str) -> list[tuple[float, str, int]]:
    """The time, the stake and a checksum of each wake and relay, on whichever `icestake` is first on the path."""
    from icestake.engines.sim import run_sim
    from icestake.stake.stake import Stake
    from icestake.world.scenario import load_scenario

    wakes = []

    class Traced(Stake):
        def __init__(self, config, *rest):
            super().__init__(config, *rest)
            self.traced_id = config.id

        def noted(self, result):
            wakes.append((self.now_s, self.traced_id, zlib.crc32(repr(result).encode())))
            return result

        def listen(self, *arguments):
            return self.noted(super().listen(*arguments))

        def speak(self, *arguments):
            return self.noted(super().speak(*arguments))

        def relay(self, *arguments):
            return self.noted(super().relay(*arguments))

    with tempfile.TemporaryDirectory(prefix="icestake-same-record-") as scratch:
        run_sim(load_scenario(survey(name, Path(scratch))), Path(scratch, "run"), 1, make_stake=Traced)
    return wakes


def _trace_of(version: Version, name: str) -> list[list[object]]:
    kept = RESULTS / f"wakes-{name}-{zlib.crc32(version.stamp + Path(__file__).read_bytes()):08x}.json"
    if not kept.exists():
        version.compile()
        code = f"import sys, json; sys.path.append({str(CHECKOUT)!r}); from benchmarks.same_record import trace"
        done: subprocess.CompletedProcess[str] = version.python("-c", f"{code}; print(json.dumps(trace({name!r})))")
        if done.returncode:
            raise click.ClickException(f"{name} failed on {version.name}:\n{done.stderr}")
        RESULTS.mkdir(parents=True, exist_ok=True)
        draft = kept.with_suffix(f".{id(version)}")
        draft.write_text(done.stdout)
        draft.replace(kept)
    return json.loads(kept.read_text())


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(SURVEYS)))
@click.option("--against", default="HEAD", show_default=True, help="A commit.")
@click.option("--jobs", default=4, show_default=True, type=click.IntRange(1), help="Runs at a time.")
def main(names: tuple[str, ...], against: str, jobs: int) -> None:
    is_same = True
    with tempfile.TemporaryDirectory(prefix="icestake-same-record-") as scratch, ThreadPoolExecutor(jobs) as pool:
        versions = Version.of_commit(against, Path(scratch) / "old"), Version.of_checkout(Path(scratch) / "new")
        runs = {name: [pool.submit(_trace_of, each, name) for each in versions] for name in names or SURVEYS}
        for name, (old, new) in runs.items():
            if first := next((a or b for a, b in zip_longest(old.result(), new.result()) if a != b), None):
                click.echo(f"{name}: differs from round {first[0] / ROUND_S:.1f}, at stake {first[1]}")
                is_same = False
            else:
                click.echo(f"{name}: the same in {len(old.result()):,} calls")
    sys.exit(0 if is_same else 1)


if __name__ == "__main__":
    main()
