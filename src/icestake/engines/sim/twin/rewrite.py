"""Writes the stake's source again as another package, with pauses, and in forms whose meaning mypyc keeps."""

import ast
import importlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

from icestake.engines.sim.twin.names import PLAIN, SHARED, SOURCE, TWIN, has_twin, within

PAUSES = (  # a wake lets the others catch up as it enters these, which are in the order of a wake
    "Stake._listen",
    "Incarnation.hear",
    "LinkWatch.hear",
    "Incarnation.attend",
    "Reception.meet",
    "Bookkeeper.sync",
    "Ledger._sync",
    "Reception.read",
    "LinkWatch.choose",
    "Ranger._review",
    "Stake._speak",
    "Incarnation.leave_appointment",
    "LinkWatch.take",
    "Mapper.speak",
    "Sweeper._say",
    "Incarnation.speak",
    "Incarnation._think",
    "Anchors.update",
    "Belief.update",
    "Belief._advance",
    "Incarnation._speak",
    "Speaker.speak",
    "Locator.publish",
    "Publisher._fresh",
    "Reporter.speak",
    "Stake._sleep",
    "Planner.sleep",
    "Timetable.sleep",
    "Timetable._appoint",
    "LinkWatch.upcoming",
)
_HEAD = f"""
from typing import Final as _Final, Self as _Self, cast as _cast
from mypy_extensions import mypyc_attr as _mypyc_attr
from {TWIN}.support import NEW_TUPLE as _NEW_TUPLE, lazily as _lazily, pause as _pause
"""
_NEW = "def __new__(cls, *_: object, **__: object) -> _Self: return super().__new__(cls)"
_STOP_EARLY = {"any", "all", "next"}  # mypyc makes a loop of these that stops as Python does
_GENERIC = {"abs", "get", "max", "median", "min", "next", "pop", "prod", "setdefault", "sum"}
_LITERAL = bool, int, float, str, bytes, type(None)
_TAKE_ALL = {"bytes", "dict", "frozenset", "list", "max", "min", "set", "sorted", "sum", "tuple", "Counter", "median"}


def modules() -> Iterator[tuple[Path, str]]:
    """The path within the twin and the text of each of its modules."""
    yield Path("support.py"), Path(__file__).with_name("support.py").read_text()
    for path in sorted(SOURCE.rglob("*.py")):
        relative = path.relative_to(SOURCE)
        name = ".".join(relative.with_suffix("").parts)
        if path.stem == "__init__":
            yield relative, ""
        elif name not in SHARED:
            yield relative, rewritten(path.read_text(encoding="utf-8"), name)


def rewritten(text: str, name: str) -> str:
    tree = ast.parse(text)
    values = vars(importlib.import_module(f"{PLAIN}.{name}"))
    tree = _Tuples(values).visit(_Forms().visit(tree))
    if any(map(_is_kernel, tree.body)):  # Numba reads a kernel's bytecode, and knows a named tuple by its class
        tree.body = [_borrowed(each, name) for each in tree.body]
    tree.body = [*ast.parse(_HEAD).body, *(each for node in tree.body for each in _final(node, values))]
    return ast.unparse(ast.fix_missing_locations(tree))


def _is_kernel(node: ast.stmt) -> bool:
    return isinstance(node, ast.FunctionDef) and bool(_names(node.decorator_list) & {"kernel", "inner"})


def _names(nodes: list[ast.expr]) -> set[str]:
    return {ast.unparse(each).partition("(")[0].partition("[")[0] for each in nodes}


def _borrowed(node: ast.stmt, module: str) -> ast.stmt:
    is_tuple = isinstance(node, ast.ClassDef) and "NamedTuple" in _names(node.bases)
    if isinstance(node, ast.ClassDef | ast.FunctionDef) and (is_tuple or _is_kernel(node)):
        return ast.ImportFrom(f"{PLAIN}.{module}", [ast.alias(node.name)], 0)
    return node


def _final(node: ast.stmt, values: dict[str, Any]) -> list[ast.stmt]:
    """mypyc would look a constant up by its name each time. It cannot read back a final tuple of floats."""
    if not isinstance(node, ast.Assign):
        return [node]
    names = [each.id for target in node.targets for each in ast.walk(target) if isinstance(each, ast.Name)]
    kinds = {type(values[name]) for name in names}
    if not all(map(str.isupper, names)) or kinds & {tuple, TypeVar}:
        return [node]
    if kinds <= {int, float}:
        return [_statement(f"{name}: _Final = {ast.unparse(ast.Constant(values[name]))}") for name in names]
    return [_statement(f"{names[0]}: _Final = {ast.unparse(node.value)}")] if len(names) == 1 else [node]


class _Forms(ast.NodeTransformer):
    def visit_ImportFrom(self, node: ast.ImportFrom) -> list[ast.ImportFrom]:
        module = str(node.module)
        homes = [within(TWIN, module) if has_twin(f"{module}.{each.name}") else module for each in node.names]
        return [ast.ImportFrom(home, [each], 0) for home, each in zip(homes, node.names, strict=True)]

    def visit_ClassDef(self, node: ast.ClassDef) -> ast.ClassDef:
        self.generic_visit(node)
        methods = [each for each in node.body if isinstance(each, ast.FunctionDef)]
        for method in methods:
            if (name := f"{node.name}.{method.name}") in PAUSES:
                method.body.insert(0, _statement(f"_pause({PAUSES.index(name)})"))
        bases = _names(node.bases)
        needs_dict = any("cached_property" in _names(each.decorator_list) for each in methods)
        if needs_dict or "list" in bases or ("Generic" in bases and node.decorator_list):
            node.decorator_list.insert(0, _expression("_mypyc_attr(native_class=False)"))
        elif not bases & {"NamedTuple", "Protocol", "Enum", "IntEnum", "Exception"}:
            node.decorator_list.insert(0, _expression("_mypyc_attr(serializable=True)"))
            if "Generic" not in bases and "__init__" in {each.name for each in methods}:  # or Python would not call it
                node.body.append(_statement(_NEW))
        return node

    def visit_Call(self, node: ast.Call) -> ast.AST:
        name = node.func.id if isinstance(node.func, ast.Name) else ""
        is_join = isinstance(node.func, ast.Attribute) and node.func.attr == "join"
        if node.args and isinstance(first := node.args[0], ast.GeneratorExp):
            if name in _STOP_EARLY:
                self.generic_visit(first)
                node.args[1:] = map(self.visit, node.args[1:])
                return node
            if name in _TAKE_ALL or is_join:  # mypyc's own loop for `sum` rounds otherwise than Python 3.12 does
                node.args[0] = ast.ListComp(first.elt, first.generators)
        return self.generic_visit(node)

    def visit_Compare(self, node: ast.Compare) -> ast.AST:
        self.generic_visit(node)
        node.comparators = list(map(_apart, node.comparators))
        return node

    def visit_BinOp(self, node: ast.BinOp) -> ast.AST:
        self.generic_visit(node)
        node.right = _apart(node.right)
        return node

    def visit_GeneratorExp(self, node: ast.GeneratorExp) -> ast.expr:
        first, *rest = node.generators
        item = f"_item_{node.lineno}_{node.col_offset}_{len(rest)}"
        one = ast.comprehension(first.target, ast.List([ast.Name(item)]), first.ifs, 0)
        inner = ast.copy_location(ast.GeneratorExp(node.elt, rest), node) if rest else node.elt
        results = ast.unparse(self.visit(ast.ListComp(inner, [one])))
        call = f"_lazily({ast.unparse(self.visit(first.iter))}, lambda {item}: {results})"
        return _expression(f"_lazily({call}, lambda each: each)" if rest else call)


class _Tuples(ast.NodeTransformer):
    """A named tuple's own constructor is a function that the interpreter would have to run."""

    def __init__(self, values: dict[str, Any]) -> None:
        self._values = values

    def visit_Call(self, node: ast.Call) -> ast.expr:
        self.generic_visit(node)
        kind: Any = self._values.get(name := ast.unparse(node.func))
        if not hasattr(kind, "_field_defaults") or any(isinstance(each, ast.Starred) for each in node.args):
            return node
        fields, defaults = kind._fields[len(node.args) :], kind._field_defaults
        given = {each.arg: each.value for each in node.keywords}
        known = {each: ast.Constant(value) for each, value in defaults.items() if type(value) in _LITERAL} | given
        if [*given] != [each for each in fields if each in given] or not known.keys() >= {*fields}:
            return node
        items = ast.Tuple([*node.args, *(known[each] for each in fields)])
        return _expression(f"_cast({name}, _NEW_TUPLE({name}, {ast.unparse(items)}))")


def _apart(operand: ast.expr) -> ast.expr:
    """On the right of an int, mypyc takes a generic function's result for an int, though it may be a float.

    Nor can it look for something in a tuple that is written with a star. An operand in a tuple of one has its own type.
    """
    match operand:
        case ast.Call(ast.Name(name) | ast.Attribute(attr=name)) if name in _GENERIC:
            pass
        case ast.Tuple(parts) if any(isinstance(each, ast.Starred) for each in parts):
            pass
        case ast.IfExp() | ast.BoolOp():
            pass
        case _:
            return operand
    return ast.Subscript(ast.Tuple([operand]), ast.Constant(0))


def _expression(text: str) -> ast.expr:
    return ast.parse(text, mode="eval").body


def _statement(text: str) -> ast.stmt:
    return ast.parse(text).body[0]
