"""Measures each side of a trade-off on four unlike surveys, and prints a table.

    python -m benchmarks.tradeoffs blending --seed 701

Each variant is exported from the repository's history, patched and compiled apart, so it needs a git checkout.
"""

import hashlib
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.tradeoffs.studies import STUDIES, Study, Variant
from benchmarks.tradeoffs.trial import SURVEYS

HERE = Path(__file__).resolve().parent
Figures = dict[str, float | None]


def export(commit: str, patch: bytes, constants: dict[str, object], tree: Path) -> None:
    tree.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "archive", commit, "src"], cwd=HERE.parents[1])
    subprocess.run(["tar", "-x"], input=archive, cwd=tree, check=True)
    if patch:
        subprocess.run(["patch", "-p1", "--silent", "--force"], input=patch, cwd=tree, check=True)
    for name, value in constants.items():
        module, constant = name.split(".")
        path = tree / "src" / "icestake" / "stake" / f"{module}.py"
        text, count = re.subn(
            rf"(?m)^(\w+, )*{constant}(, \w+)* = .*$", rf"\g<0>\n{constant} = {value!r}", path.read_text()
        )
        if count != 1:
            raise click.ClickException(f"{commit} has no constant {name}")
        path.write_text(text)


def run_variant(study: Study, variant: Variant, seed: int, work: Path) -> list[Figures]:
    """One set of figures for each survey. Those already in `work` are not measured again."""
    patch = (HERE / "patches" / f"{variant.patch}.patch").read_bytes() if variant.patch else b""
    recipe = study.commit, patch, variant.constants
    tree = work / hashlib.sha256(repr((recipe, SURVEYS)).encode()).hexdigest()[:12]
    if not tree.exists():
        export(*recipe, tree)
    results = []
    for offset, name in enumerate(SURVEYS):
        arguments = [str(each) for each in (name, seed + offset, study.size, study.rounds)]
        saved = tree / f"{'-'.join(arguments)}.json"
        if not saved.exists():
            path = {"PYTHONPATH": str(tree / "src"), "TQDM_DISABLE": "1"}
            saved.write_bytes(
                subprocess.check_output([sys.executable, HERE / "trial.py", *arguments], env=os.environ | path)
            )
        results.append(json.loads(saved.read_bytes()))
    return results


def _shown(value: float | None) -> str:
    return "never" if value is None else f"{value:.3g}" if value < 100 else f"{value:,.0f}"


@click.command(help=__doc__.splitlines()[0])
@click.argument("name", type=click.Choice(list(STUDIES)))
@click.option("--seed", type=int, default=701, show_default=True, help="Of the first survey; the others follow on.")
@click.option("--only", default="", help="Run the variants whose names match this regular expression.")
@click.option("--size", type=float, help="Multiplies the stakes. Default: the study's own.")
@click.option("--rounds", type=click.IntRange(60), help="Default: the study's own.")
@click.option("--commit", help="Another commit that the patches fit. Default: the study's own.")
@click.option("--jobs", type=click.IntRange(1), default=4, show_default=True)
@click.option("--keep", type=click.Path(resolve_path=True, path_type=Path), help="Keep and reuse the work here.")
def main(name: str, seed: int, only: str, jobs: int, keep: Path | None, **changes: object) -> None:
    study = STUDIES[name]._replace(**{key: value for key, value in changes.items() if value is not None})
    variants = {label: variant for label, variant in study.variants.items() if re.search(only, label)}
    click.echo(f"Commit {study.commit}, {study.rounds} rounds. Cells are {' / '.join(SURVEYS)}, seeds {seed} on.\n")
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(jobs) as pool:
        runs = pool.map(lambda variant: run_variant(study, variant, seed, keep or Path(scratch)), variants.values())
        for number, (label, results) in enumerate(zip(variants, runs, strict=True)):
            if not number:
                click.echo(f"| variant | {' | '.join(results[0])} |\n|{' --- |' * (len(results[0]) + 1)}")
            cells = (" / ".join(_shown(figures[key]) for figures in results) for key in results[0])
            click.echo(f"| {label} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
