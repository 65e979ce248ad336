"""Refuses to start a real device on settings that are unsafe, unless its file says that they are meant."""

import ipaddress
import logging
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from icestake.engines.device.config import UDP, Config
from icestake.errors import UserError

log = logging.getLogger(__name__)


def is_remote(radio: str) -> bool:
    """Whether other computers could write lines in the radio's name."""
    if not radio.startswith(UDP):
        return False
    host = urlsplit(radio).hostname or ""
    with suppress(ValueError):
        return not ipaddress.ip_address(host).is_loopback
    return host != "localhost"


def risks_of(config: Config) -> list[str]:
    """Each with its remedy."""
    risks = []
    if not (config.secret or config.devices.secret or config.is_unsigned):
        risks.append(
            "It has no secret, and so would believe any radio in range. Give every device the same one in "
            "devices.secret (a file from `openssl rand -hex 32`), or put unsigned = true at the top."
        )
    if not config.survey:
        risks.append('Its survey has no name, so others would answer its ranging. Give every device survey = "NAME".')
    if is_remote(config.devices.radio) and not config.devices.private_link:
        risks.append(
            f"Anyone who can reach this computer could speak for {config.devices.radio}. "
            "Use a serial port or loopback, or set devices.private_link = true if nobody else is on that network."
        )
    return risks


def vet(config: Config, path: Path, speedup: float) -> bool:
    """Returns whether these rules bind the device.

    They bind a file with `secret` or `unsigned` at its top, as `provision` writes it, unless its devices are emulated.
    Any other may be that of a planted stake, which a refusal would leave dead.
    """
    if speedup > 1:
        return False
    is_bound, risks = bool(config.secret or config.is_unsigned), risks_of(config)
    if is_bound and risks:
        raise UserError(f"{path}: {' '.join(risks)}")
    for risk in risks:
        log.warning("%s: %s", path, risk)
    return is_bound
