"""Whether a Shapefile's parts were saved together. GDAL reads only as many shapes as the oldest of them lists."""

from pathlib import Path

import numpy as np

from icestake.errors import UserError

_HEAD = 100  # bytes, of a .shp and a .shx
_RECORD_HEAD = 4  # 16-bit words, in which both count


def refuse_stale_parts(path: Path) -> None:
    """Of a .shp file that GDAL has opened."""
    parts = {each.suffix.lower(): each for each in path.parent.iterdir() if each.stem == path.stem}
    if ".shx" not in parts:
        return
    words = np.fromfile(parts[".shx"], ">u4", offset=_HEAD).astype(int)
    ends = words[:-1:2] + _RECORD_HEAD + words[1::2]
    stale = []
    if ends.max(initial=_HEAD // 2) < np.fromfile(path, ">u4", 1, offset=24).sum():
        stale.append(parts[".shx"])
    if ".dbf" in parts and np.fromfile(parts[".dbf"], "<u4", 1, offset=4).sum() != len(ends):
        stale.append(parts[".dbf"])
    if stale:
        raise UserError(f"{path}: {stale[0].name} lists other shapes than it holds; save or copy all its parts again")
