"""The variants of each trade-off. A constant is named as module.NAME, within icestake.stake."""

from typing import NamedTuple


class Variant(NamedTuple):
    patch: str  # in patches/; empty for none
    constants: dict[str, object]


class Study(NamedTuple):
    commit: str
    size: float  # of each survey, as a multiple of its usual number of stakes; GPS stakes go by its square root
    rounds: int
    variants: dict[str, Variant]


UNCHANGED = Variant("", {})


def _blend(weights: str, pull: float = 0.0) -> Variant:
    return Variant("blending", {"correction.WEIGHTS": weights, "belief.GPS_PULL": pull})


def _cloud(particles: int, bits: int) -> Variant:
    return Variant("bits", {"particles.PARTICLES": particles, "particles.BITS": bits})


def _gaussian(rule: str, widened: float = 1.0) -> Variant:
    return Variant("gaussian", {"belief.RULE": rule, "belief.WIDENED": widened})


def _censor(**constants: object) -> Variant:
    return Variant("censoring", {f"censor.{name}": value for name, value in constants.items()})


def _heartbeat(rounds: int) -> Variant:
    """Every timer that makes a settled stake speak, but for the GPS stakes' own."""
    timers = {"censor.RIDE_ROUNDS": round(0.7 * rounds), "speaker.HEARTBEAT_ROUNDS": rounds}
    return Variant("", {"censor.HEARTBEAT_ROUNDS": rounds, **timers})


STUDIES = {
    "cold-start": Study(
        "6cca981",
        2.0,
        100,
        {
            "local frames": UNCHANGED,
            "straightened paths": Variant("paths", {"distances.STRAIGHTEN": True}),
            "plain paths": Variant("paths", {"distances.STRAIGHTEN": False}),
        },
    ),
    "censoring": Study(
        "27c0775",
        1.0,
        300,
        {
            "cloud moved 5 cm": UNCHANGED,
            "always send": _censor(RULE="always"),
            "position moved 5 cm": _censor(RULE="position"),
            "KL over 0.002": _censor(RULE="kl", KL_NATS=0.002),
            "KL over 0.02": _censor(RULE="kl", KL_NATS=0.02),
            "cloud moved 15 cm": _censor(CHANGE_M=0.15),
            "no threshold": _censor(CHANGE_M=1e9),
            "heartbeat never quickens": _censor(HEARTBEAT_M=1e9),
            "never young": _censor(YOUNG_ROUNDS=0, WIDE_ROUNDS=0),
            "young for 20 rounds": _censor(YOUNG_ROUNDS=20, WIDE_ROUNDS=20),
            "heartbeat only": _censor(YOUNG_ROUNDS=0, WIDE_ROUNDS=0, CHANGE_M=1e9, HEARTBEAT_M=1e9),
            "heartbeat 5 rounds": _heartbeat(5),
            "heartbeat 16 rounds": _heartbeat(16),
        },
    ),
    "blending": Study(
        "6cca981",
        1.0,
        150,
        {
            "kriging": UNCHANGED,
            "nearest GPS stake": _blend("nearest"),
            "inverse distance": _blend("inverse"),
            "inverse distance squared": _blend("inverse square"),
            "no correction": _blend("none"),
            "GPS pulls the mesh": _blend("none", pull=1.0),
            "GPS pulls, and kriging": _blend("kriging", pull=1.0),
        },
    ),
    "dating": Study("7fc9748d", 2.0, 45, {"wait for the proof": UNCHANGED, "use undated": Variant("undated", {})}),
    "particles": Study(
        "6cca981",
        1.0,
        150,
        {
            "16 particles, 8 bits": UNCHANGED,
            "24 particles, 8 bits": _cloud(24, 8),
            "8 particles, 8 bits": _cloud(8, 8),
            "4 particles, 8 bits": _cloud(4, 8),
            "8 particles, 6 bits": _cloud(8, 6),
            "16 particles, 6 bits": _cloud(16, 6),
            "16 particles, 4 bits": _cloud(16, 4),
            "Gaussian, BP": _gaussian("bp"),
            "Gaussian, BP, twice as wide": _gaussian("bp", 2.0),
            "Gaussian, intersection": _gaussian("intersection"),
        },
    ),
}
