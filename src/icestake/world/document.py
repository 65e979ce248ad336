"""Reading a TOML file into a checked model, with refusals that name the file, the key and the cause."""

import difflib
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from pydantic import BaseModel, ConfigDict, ValidationError, model_validator

from icestake.errors import UserError


class Table(BaseModel):
    """A TOML table: no unknown keys, no infinities, and no text passed off as a number."""

    model_config = ConfigDict(strict=True, frozen=True, allow_inf_nan=False)

    @model_validator(mode="before")
    @classmethod
    def _check_keys(cls, values: Any) -> Any:
        if not isinstance(values, dict):
            raise ValueError("must be a table")
        for key in values:
            if key not in cls.model_fields:
                close = difflib.get_close_matches(key, cls.model_fields, n=1)
                hint = f"did you mean {close[0]!r}?" if close else f"the keys here are {', '.join(cls.model_fields)}"
                raise ValueError(f"unknown key {key!r}; {hint}")
        whole = (key for key, value in values.items() if isinstance(value, float) and value.is_integer())
        return values | {key: int(values[key]) for key in whole if cls.model_fields[key].annotation is int}


T = TypeVar("T", bound=Table)


def read_bytes(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from error


def read_document(
    path: Path,
    model: type[T],
    edit: Callable[[dict[str, Any]], dict[str, Any]] = dict,
    prepare: Callable[[str], str] = str,
) -> T:
    try:
        return model.model_validate(edit(tomllib.loads(prepare(read_bytes(path).decode("utf-8-sig")))))
    except UnicodeDecodeError as error:
        raise UserError(f"{path}: not UTF-8 text (byte {error.start})") from error
    except tomllib.TOMLDecodeError as error:
        raise UserError(f"{path}: not valid TOML: {error}") from error
    except ValidationError as error:
        raise UserError("\n".join(f"{path}: {_describe(problem)}" for problem in error.errors())) from error


def _describe(problem: Any) -> str:
    key = "".join(f"[{part}]" if isinstance(part, int) else f".{part}" for part in problem["loc"]).lstrip(".")
    if problem["type"] == "value_error":
        cause = str(problem["ctx"]["error"])
    elif problem["type"] == "missing":
        cause = "this key is required"
    else:
        cause = f"{problem['msg'][0].lower()}{problem['msg'][1:]}; got {problem['input']!r}"
    return f"{key}: {cause}" if key else cause
