"""Which part of a round a stake sends in, where frames collide. After NAMA (Bao and Garcia-Luna-Aceves, 2001).

In every round each stake draws a rank and a few wishes from a hash of its tag and the round. So a stake can work out
the turns of all that it knows of, and keep clear of them, at no cost on air. Whatever still collides is drawn anew in
the next round, so no link stays dead.
"""

from collections.abc import Collection

from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.bucket import RUSH_FACTOR, WINDOW_S

# journal/radio/taking-turns.md has the measurements behind these.
PARTS = 4  # of a round. A stake keeps to one, so that its neighbours hear it once between two steps of theirs
WISHES = 3
FEWEST_TURNS, MOST_TURNS = 6, 32  # in a part
SPACING = 0.6  # of the guard, between turns
_ODD, _WORD = 0x9E3779B97F4A7C15, 2**64 - 1  # Fibonacci hashing


def frame_s(model: Model) -> float:
    """The air time of the longest frame that a stake sends."""
    radio = model.sheet.radio
    longest = wire.MAX_SECTION_BODY + wire.FRAMING_BYTES + radio.frame_overhead_bytes
    return 8 * min(radio.max_frame_bytes, longest) / radio.bandwidth_bps


def turns_in_part(model: Model, guard_s: float, is_rush: bool) -> int:
    """So many that each holds a round's bytes."""
    radio = model.sheet.radio
    burst_s = 8 * radio.budget_bytes_per_hour * model.round_s / WINDOW_S / radio.bandwidth_bps
    turn_s = max(burst_s * (RUSH_FACTOR if is_rush else 1.0), frame_s(model) / 2) + SPACING * guard_s
    return min(int(model.round_s / PARTS / turn_s), MOST_TURNS)


def part_of(tag: int) -> int:
    return tag % PARTS


def turns_of(tags: Collection[int], round_number: int, turns: int) -> dict[int, int]:
    """The tag that has each turn. A stake whose wishes are all taken has none."""
    salt = round_number * _ODD >> 17
    waiting = sorted([(_mixed(tag ^ salt), tag) for tag in tags])
    holders: dict[int, int] = {}
    for wish in range(WISHES):
        waiting = [(lot, tag) for lot, tag in waiting if holders.setdefault((lot >> 16 * wish) % turns, tag) != tag]
    return holders


def _mixed(word: int) -> int:
    word = word * _ODD & _WORD
    word = (word ^ word >> 32) * _ODD & _WORD
    return word ^ word >> 32
