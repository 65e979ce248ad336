"""The least frame in which a stake can deal with the office."""

from icestake.errors import UserError
from icestake.stake.ports import RadioSheet

LEAST_PAYLOAD_BYTES = 50


def has_room(radio: RadioSheet) -> bool:
    return radio.max_frame_bytes - radio.frame_overhead_bytes >= LEAST_PAYLOAD_BYTES


def refuse_small_frames(radio: RadioSheet, source: object) -> None:
    if not has_room(radio):
        raise UserError(
            f"{source}: with a gateway, frame_overhead_bytes must leave {LEAST_PAYLOAD_BYTES} of max_frame_bytes"
        )
