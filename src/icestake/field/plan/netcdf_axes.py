"""GDAL takes a NetCDF variable's last two dimensions for y and x, evenly spaced, whatever the file says of them."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from icestake.errors import UserError

_MARKS_OF_Y = {"y", "lat", "latitude", "degrees_north", "projection_y_coordinate"}  # by the CF conventions
_OFF_CELLS = 0.1  # the furthest that a cell may be from its place on an even grid


def refuse_misread_axes(path: Path, name: str) -> None:
    import netCDF4  # slow to load

    try:
        with netCDF4.Dataset(path) as file:
            for variable in _variables(file, name):
                axes = [each.group().variables.get(each.name) for each in variable.get_dims()[-2:]]
                if axes[-1] is not None and _is_y(axes[-1]):
                    order = ", ".join(variable.dimensions)
                    raise UserError(f"{path}: {name} is stored as ({order}); transpose it, so that x comes last")
                for axis in (each for each in axes if each is not None and not _is_even(np.asarray(each[:]))):
                    raise UserError(f"{path}: its axis {axis.name} has a gap or uneven steps; put it on an even grid")
    except OSError as error:
        raise UserError(f"{path}: cannot be read as NetCDF ({error})") from error


def _variables(group: Any, name: str) -> Iterator[Any]:
    if name in group.variables:
        yield group.variables[name]
    for each in group.groups.values():
        yield from _variables(each, name)


def _is_y(axis: Any) -> bool:
    return any(str(getattr(axis, key, "")).lower() in _MARKS_OF_Y for key in ("name", "axis", "standard_name", "units"))


def _is_even(values: np.ndarray) -> bool:
    even, step = np.linspace(float(values[0]), float(values[-1]), len(values), retstep=True)
    rounding = 2 * float(np.spacing(np.float32(np.abs(values).max())))
    return len(values) < 3 or bool(np.abs(values - even).max() <= max(_OFF_CELLS * abs(step), rounding))
