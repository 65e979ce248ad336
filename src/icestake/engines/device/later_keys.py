"""Keys of a device's file that its computer's first install does not know.

That install reads the file at every boot before it hands over, and refuses a key that is new to it. So such a key
stands on a line that only later releases read, and the others take for a comment. A release that adds keys gives them a
prefix of its own.
"""

import re
from collections.abc import Mapping
from typing import Any

import tomli_w

PREFIX = "#0.12+ "
SINCE_0_10 = "number", "needs_mark", "head_start", "scarce_radio", "mark"
LATER = rf"^[ \t]*{re.escape(PREFIX)}"


def shown(text: str) -> str:
    """As this release reads it. Every line keeps its number."""
    return re.sub(LATER, "", text, flags=re.MULTILINE)


def hidden(keys: Mapping[str, Any]) -> str:
    return "".join(PREFIX + line for line in tomli_w.dumps(keys).splitlines(keepends=True))
