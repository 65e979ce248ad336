"""The word of planting on a real stake: its empty disk is a new stake's, and has not been wiped.

If the stake has also sent nothing for an hour, its budget may take a head start. Nothing on a card can say so, since a
card can be copied or replaced. So that part is taken only from a computer that has been up for that hour and has left
its radio alone, and names that boot. The word is used up.
"""

import math
import time
from contextlib import suppress
from pathlib import Path

from icestake.engines.device.config import Config
from icestake.errors import UserError
from icestake.files import make_folder, write_whole
from icestake.stake.radio.bucket import WINDOW_S

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_SUFFIX = ".planted"


def give_word(config: Config) -> str:
    """For the stake's first start. Returns why it can take no head start then, if it cannot."""
    try:
        if config.disk.exists():
            raise UserError(f"stake {config.told.id!r} has been started already, so it is too late to tell it")
        why = _why_no_head_start(config)
        make_folder(config.disk.parent)
        write_whole(config.disk.with_suffix(_SUFFIX), b"" if why else BOOT_ID.read_bytes())
    except OSError as error:
        raise UserError(f"cannot write in {config.disk.parent}: {error.strerror}") from error
    return why


def _why_no_head_start(config: Config) -> str:
    if not config.told.head_start:
        return "its file lacks head_start = true, without which a later life would not repay one"
    if (left_s := WINDOW_S / config.devices.speedup - _silent_s(config)) > 0:
        return (
            "an earlier card may have used its radio within the hour. For one, leave the computer on for "
            f"{math.ceil(left_s / 60)} more minutes and tell it again"
        )
    return ""


def _silent_s(config: Config) -> float:
    """Since the computer's boot, or since anything was written to the radio's port, which stamps its file."""
    up_s = time.clock_gettime(time.CLOCK_BOOTTIME)
    with suppress(OSError):  # a radio on the network has no file
        return min(up_s, time.time() - Path(config.devices.radio).stat().st_mtime)
    return up_s


def take_word(config: Config) -> tuple[bool, bool]:
    """Whether the crew has given it, and whether it earns a head start. One that cannot be used up does not count."""
    with suppress(OSError):
        word = (path := config.disk.with_suffix(_SUFFIX)).read_bytes()
        path.unlink()
        return True, bool(word) and word == BOOT_ID.read_bytes()
    return False, False
