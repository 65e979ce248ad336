"""The manual against the product: its links lead somewhere, and its commands work as they are printed."""

import re
import shlex
import subprocess
import sys
from pathlib import Path

import click
import pytest

from icestake.cli import READERS, main

ROOT = Path(__file__).parents[1]
PAGES = [ROOT / "README.md", ROOT / "CONTRIBUTING.md", *sorted((ROOT / "docs").glob("*.md"))]
BLOCK = re.compile(r"^```(\w*)\n(.*?)^```", re.M | re.S)
each_page = pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)


def anchor_of(heading):
    return re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-")


def anchors(page):
    return {*map(anchor_of, re.findall(r"^#+ (.*)", BLOCK.sub("", page.read_text()), re.M))}


@each_page
def test_every_link_leads_somewhere(page):
    for path, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", BLOCK.sub("", page.read_text())):
        target = page.parent / path if path else page
        assert target.exists() and (not anchor or anchor in anchors(target)), f"{path}#{anchor}"


@each_page
def test_every_command_that_is_printed_exists_with_its_options(page):
    text = page.read_text().replace("\\\n", " ")
    shown = [code for kind, code in BLOCK.findall(text) if kind == "sh"] + re.findall(r"`(.*?)`", BLOCK.sub("", text))
    for name, rest in re.findall(r"(?:^|[ /])icestake ([a-z]+)([^\n;&|#]*)", "\n".join(shown), re.M):
        command = main.get_command(click.Context(main), name)
        assert command, name
        known = {"--help"}.union(*(each.opts + each.secondary_opts for each in command.params))
        assert set(re.findall(r"(?<![\w-])--[\w-]+", rest)) <= known, name + rest


def test_every_test_that_the_known_issues_name_exists():
    named = set(re.findall(r"`(test_\w+)`", (ROOT / "docs" / "known-issues.md").read_text()))
    sources = "\n".join(path.read_text() for path in (ROOT / "tests").rglob("test_*.py"))
    assert named and not named - set(re.findall(r"^def (test_\w+)\(", sources, re.M))


def test_the_readme_lists_every_known_issue_that_does_more_than_close_ground():
    graver = (ROOT / "docs" / "known-issues.md").read_text().partition("## Sound ground can be closed")[0]
    listed = re.findall(r"^- .*known-issues.md#([^)]*)\)", (ROOT / "README.md").read_text(), re.M)
    assert not {*map(anchor_of, re.findall(r"^### (.*)", graver, re.M))} - {*listed}


def test_the_help_gives_every_command_a_reader():
    assert set(main.list_commands(click.Context(main))) <= {name for names in READERS.values() for name in names}


def test_the_tutorial_leads_from_an_outline_to_a_route(tmp_path):
    """Its first three steps. The rest take a quarter of an hour."""
    text = (ROOT / "docs" / "tutorial.md").read_text().partition("\n## 4.")[0]
    for kind, code in BLOCK.findall(text):
        if kind == "json":
            (tmp_path / "glacier.geojson").write_text(code)
        for line in code.splitlines() if kind == "sh" else ():
            program, *arguments = shlex.split(line)
            subprocess.run([sys.executable, "-m", program, *arguments], cwd=tmp_path, check=True)
    assert (tmp_path / "route.gpx").read_text().count("lat=") > 2 and (tmp_path / "map.html").stat().st_size
