import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import click
import numpy as np

from benchmarks.gaps.draw import TEMPOS, Story
from benchmarks.gaps.judge import Verdict, judge, play


@click.command()
@click.option("--seed", default=1, show_default=True)
@click.option("--seeds", default=12, show_default=True)
@click.option("--tempo", type=click.Choice([*TEMPOS]), help="By default they take turns, by the seed.")
@click.option("--keep", type=click.Path(path_type=Path), help="Leave the runs in this folder, and use those it has.")
@click.option("--jobs", default=2, show_default=True)
def main(seed: int, seeds: int, tempo: str | None, keep: Path | None, jobs: int) -> None:
    """Exits with 1 if a route on any map could cross a gap of 1 m after its news was due."""
    drawn = [(each, tempo or [*TEMPOS][each % len(TEMPOS)]) for each in range(seed, seed + seeds)]
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(jobs) as pool:
        verdicts = list(pool.map(partial(_tried, keep or Path(scratch)), *zip(*drawn, strict=True)))
    for name in verdicts[0].judged:
        missed = sum(any(miss.map == name for miss in each.misses) for each in verdicts)
        click.echo(f"{name}: a gap was open in {missed} of {sum(each.judged[name] > 0 for each in verdicts)} surveys")
    widths = [is_inside for each in verdicts for is_inside in each.widths_inside]
    click.echo(f"{sum(widths)} of {len(widths)} listed intervals hold the true width")
    click.echo(f"{sum(each.false for each in verdicts)} false crevasses")
    click.echo(f"{np.mean([each.clear_share for each in verdicts]):.0%} of the ground is clear at the end")
    raise SystemExit(any(each.misses for each in verdicts))


def _tried(runs: Path, seed: int, tempo: str) -> Verdict:
    story, folder = Story(seed, TEMPOS[tempo]), runs / f"{tempo}-{seed}"
    if not folder.exists():
        play(story, folder)
    verdict, said = judge(story, folder), ""
    for name in verdict.judged:
        if own := [miss for miss in verdict.misses if miss.map == name]:
            said += f"; OPEN on the {name} map: up to {max(miss.open_m for miss in own):.0f} m"
            said += f", from {own[0].t_s:.0f} to {own[-1].t_s:.0f} s"
    widths = f"{sum(verdict.widths_inside)} of {len(verdict.widths_inside)} widths"
    kinds = ", ".join(story.kinds)
    click.echo(f"{folder.name} ({kinds}): {verdict.clear_share:.0%} clear, {widths}, {verdict.false} false{said}")
    return verdict


if __name__ == "__main__":
    main()
