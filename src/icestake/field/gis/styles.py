"""QGIS's styles, which a GeoPackage holds in its table `layer_styles`. Those that a user saved there are kept."""

import hashlib
import sqlite3
from collections.abc import Mapping, Sequence
from contextlib import closing
from pathlib import Path
from typing import NamedTuple
from xml.etree.ElementTree import Element, SubElement, tostring

from icestake.field.gis.earlier import STYLES_TABLE

_TEXTS = "f_table_catalog", "f_table_schema", "f_table_name", "f_geometry_column", "styleName", "styleQML", "styleSLD"
_COLUMNS = dict.fromkeys(_TEXTS, "TEXT") | {"useAsDefault": "BOOLEAN"}
_COLUMNS |= dict.fromkeys(("description", "owner", "ui"), "TEXT") | {"update_time": "DATETIME"}
_SYMBOLS = {"fill": "SimpleFill", "line": "SimpleLine", "marker": "SimpleMarker"}


class Rule(NamedTuple):
    """One entry of a legend. Properties have QGIS's own names, and `by_data` gives some as expressions."""

    label: str
    filter: str
    symbol: str  # fill, line or marker
    properties: Mapping[str, object]
    by_data: Mapping[str, str] = {}


def qml(rules: Sequence[Rule], label: str = "", day_field: str = "") -> str:
    """`label` is an expression. With `day_field`, QGIS's time slider shows each feature for the day from that time."""
    root = Element("qgis", version="3.28.0", labelsEnabled=str(int(bool(label))))
    renderer = SubElement(root, "renderer-v2", type="RuleRenderer")
    listed, symbols = SubElement(renderer, "rules", key="all"), SubElement(renderer, "symbols")
    for name, rule in ((str(number), rule) for number, rule in enumerate(rules)):
        SubElement(listed, "rule", key=name, symbol=name, label=rule.label, filter=rule.filter)
        symbol = SubElement(symbols, "symbol", type=rule.symbol, name=name, alpha="1")
        _options(layer := SubElement(symbol, "layer", {"class": _SYMBOLS[rule.symbol]}), rule.properties)
        by_data = {key: {"active": "true", "type": 3, "expression": each} for key, each in rule.by_data.items()}
        _options(SubElement(layer, "data_defined_properties"), {"properties": by_data, "type": "collection"})
    if label:
        settings = SubElement(SubElement(root, "labeling", type="simple"), "settings")
        text = SubElement(settings, "text-style", fieldName=label, isExpression="1", fontSize="9")
        SubElement(text, "text-buffer", bufferDraw="1", bufferSize="0.8", bufferColor="255,255,255,255")
        SubElement(settings, "placement", placement="4" if rules[0].symbol == "line" else "0", dist="2")
    if day_field:
        SubElement(root, "temporal", enabled="1", mode="1", startField=day_field, fixedDuration="1", durationUnit="d")
    return tostring(root, "unicode")


def _options(parent: Element, values: Mapping[str, object], **names: str) -> None:
    held = SubElement(parent, "Option", {"type": "Map", **names})
    for name, value in values.items():
        if isinstance(value, Mapping):
            _options(held, value, name=name)
        else:
            SubElement(held, "Option", name=name, type="QString", value=str(value))


def add_styles(path: Path, styles: Mapping[str, str], earlier: Path) -> None:
    """Gives a new file the user's styles from the one that it replaces, and then these, by their layers' names."""
    rows = [row for row in _saved(earlier) if row.get("description") != _description(str(row.get("styleQML")))]
    has_default = {row.get("f_table_name") for row in rows if row.get("useAsDefault")}
    for layer, text in styles.items():
        ours = dict(zip(_TEXTS, ("", "", layer, "geom", "icestake", text, ""), strict=True))
        rows.append(ours | {"useAsDefault": layer not in has_default, "description": _description(text)})
    if not rows:
        return
    with closing(sqlite3.connect(path)) as file, file:
        columns = ", ".join(f"{name} {kind}" for name, kind in _COLUMNS.items())
        file.execute(f"CREATE TABLE {STYLES_TABLE} (id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, {columns})")
        contents = "INSERT INTO gpkg_contents (table_name, identifier, data_type) VALUES (?1, ?1, 'attributes')"
        file.execute(contents, [STYLES_TABLE])
        values = [[row.get(name) for name in _COLUMNS] for row in rows]
        file.executemany(f"INSERT INTO {STYLES_TABLE} VALUES (NULL{', ?' * len(_COLUMNS)})", values)


def _saved(path: Path) -> list[dict[str, object]]:
    if not (path.is_file() and path.stat().st_size):
        return []
    with path.open("rb") as start:
        if start.read(6) != b"SQLite":
            return []
    with closing(sqlite3.connect(f"{path.resolve().as_uri()}?immutable=1", uri=True)) as file:
        file.row_factory = sqlite3.Row
        has_any = file.execute("SELECT 1 FROM sqlite_master WHERE name = ?", [STYLES_TABLE]).fetchone()
        return list(map(dict, file.execute(f"SELECT * FROM {STYLES_TABLE}"))) if has_any else []


def _description(text: str) -> str:
    """It no longer fits once someone has changed the style."""
    return f"From icestake: {hashlib.sha256(text.encode()).hexdigest()[:12]}"
