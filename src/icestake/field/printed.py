"""Pages that are made to be printed: one file with no script, in which all that users wrote stays text."""

import html
from collections.abc import Iterable, Sequence
from pathlib import Path

from icestake.errors import UserError
from icestake.field.gis.formats import replacing

_HEAD = """<!doctype html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="generator" content="icestake">
"""
_REST = """<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'; img-src data:">
<link rel="icon" href="data:,">
<style>
@page { margin: 15mm; }
body { max-width: 180mm; margin: 0 auto; color: #1b2733; font: 10pt/1.45 system-ui, sans-serif; }
@media screen { body { padding: 16px; } .rows { overflow-x: auto; } }
h1 { margin: 0; font-size: 20pt; line-height: 1.2; overflow-wrap: anywhere; }
h2 { margin: 1.4em 0 0.4em; border-bottom: 1px solid #cbd5dc; font-size: 13pt; }
h3 { margin: 1em 0 0; font-size: 10pt; }
h2, h3 { break-after: avoid; }
p, ul { margin: 0.4em 0; overflow-wrap: anywhere; }
img { display: block; width: 100%; }
section, tr, img { break-inside: avoid; }
table { width: 100%; border-collapse: collapse; font-size: 8.5pt; font-variant-numeric: tabular-nums; }
th, td { padding: 3px 8px 3px 0; border-bottom: 1px solid #e3e9ed; text-align: left; vertical-align: top; }
td { max-width: 70mm; overflow-wrap: break-word; }
</style>
"""


class Markup(str):
    """What needs no escaping."""


def tag(name: str, *parts: str) -> Markup:
    return Markup(f"<{name}>{''.join(map(_escaped, parts))}</{name.split()[0]}>\n")


def table(heads: Sequence[str], rows: Iterable[Sequence[str]]) -> Markup:
    body = (tag("tr", *(tag("td", cell) for cell in row)) for row in rows)
    head = tag("thead", tag("tr", *(tag("th", each) for each in heads)))
    return tag('div class="rows"', tag("table", head, tag("tbody", *body)))


def bullets(items: Iterable[str]) -> Markup:
    return tag("ul", *(tag("li", each) for each in items))


def image(source: str, description: str) -> Markup:
    return Markup(f'<img src="{html.escape(source)}" alt="{html.escape(description)}">\n')


def refuse_other_page(path: Path) -> None:
    if path.is_file() and path.stat().st_size:
        with path.open(encoding="utf-8", errors="replace") as file:
            if file.read(len(_HEAD)) != _HEAD:
                raise UserError(f"{path} is another page, and would be lost; remove it, or choose another --out")


def write_page(path: Path, title: str, parts: Iterable[str]) -> None:
    body = tag("body", tag("h1", title), *parts)
    with replacing(path) as scratch:
        refuse_other_page(path)
        scratch.write_text(f"{_HEAD}{_REST}{tag('title', title)}</head>\n{body}</html>\n", encoding="utf-8")


def _escaped(text: str) -> str:
    return text if isinstance(text, Markup) else html.escape(text)
