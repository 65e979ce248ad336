"""Refuses to start a real device on settings that are unsafe, unless its file says that they are meant."""

import ipaddress
import math
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from icestake.engines.device.config import UDP, Config
from icestake.errors import UserError
from icestake.stake.ports import BEACON_FRAME_BYTES


def is_remote(radio: str) -> bool:
    """Whether other computers could write lines in the radio's name."""
    if not radio.startswith(UDP):
        return False
    host = urlsplit(radio).hostname or ""
    with suppress(ValueError):
        return not ipaddress.ip_address(host).is_loopback
    return host != "localhost"


def risks_of(config: Config, is_stake: bool = True) -> list[str]:
    """Each with its remedy."""
    risks = []
    if not (config.secret or config.devices.secret or config.is_unsigned):
        risks.append(
            'It has no secret, and so would believe any radio in range. Put the same secret = "TEXT" at the top '
            "of every device's file, with a text from `openssl rand -hex 32`. Or accept that, with unsigned = true."
        )
    if not config.survey:
        risks.append(
            'Its survey has no name, so others would answer its ranging. Put the same survey = "NAME" at the top of '
            "every device's file, and of the office's scenario."
        )
    if is_remote(config.devices.radio) and not config.devices.private_link:
        risks.append(
            f"Anyone who can reach this computer could speak for {config.devices.radio}. "
            "Use a serial port or loopback. If nobody else is on that network, put private_link = true under [devices]."
        )
    budget = config.told.sheet.radio.budget_bytes_per_hour
    if is_stake and 0 < budget * config.told.round_s < BEACON_FRAME_BYTES * 3600 and not config.is_scarce:
        risks.append(
            f"A round cannot pay for a beacon of {BEACON_FRAME_BYTES} bytes, so its region could go on tightening "
            f"after it is cut off from GPS. Put round_s = {math.ceil(BEACON_FRAME_BYTES * 3600 / budget)} at the top "
            "of every device's file, or raise their budget. Or accept that, with scarce_radio = true."
        )
    return risks


def vet(config: Config, path: Path, speedup: float, is_stake: bool = False) -> bool:
    """Returns whether these rules bind the device, as they do unless its devices are emulated."""
    if speedup > 1:
        return False
    if risks := risks_of(config, is_stake):
        raise UserError("\n- ".join([f"{path} is not safe to run as it is. Its data folder stays valid.", *risks]))
    return True
