"""The word of planting on a real stake: it has sent nothing for an hour, so its budget may take a head start.

Nothing on a card can say so, since a card can be copied. So the crew's word names the computer's boot, and is used up.
"""

from contextlib import suppress
from pathlib import Path

from icestake.engines.device.config import Config
from icestake.errors import UserError
from icestake.files import make_folder, write_whole

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_SUFFIX = ".planted"


def give_word(config: Config) -> None:
    """For the stake's first start, if that comes in this boot of its computer."""
    if not config.told.head_start:
        raise UserError("its file lacks head_start = true, without which a later life would not repay one")
    try:
        if config.disk.exists():
            raise UserError(f"stake {config.told.id!r} has been started already, so it is too late to tell it")
        make_folder(config.disk.parent)
        write_whole(config.disk.with_suffix(_SUFFIX), BOOT_ID.read_bytes())
    except OSError as error:
        raise UserError(f"cannot write in {config.disk.parent}: {error.strerror}") from error


def take_word(config: Config) -> bool:
    """Whether the crew has given it. A word that cannot be used up does not count."""
    with suppress(OSError):
        word = (path := config.disk.with_suffix(_SUFFIX)).read_bytes()
        path.unlink()
        return word == BOOT_ID.read_bytes()
    return False
