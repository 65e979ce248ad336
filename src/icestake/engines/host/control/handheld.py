"""The host's side of `handheld`: its first emulator runs the handheld, and the client's repeats fetch the chart."""

import base64
import io
from collections.abc import Callable

import numpy as np

from icestake.engines.handhelds import MOST_VISITORS
from icestake.engines.host.client import MOST_LISTENING_ROUNDS, Message
from icestake.engines.host.share import Share
from icestake.errors import UserError
from icestake.stake.hazard_map.grid import Chart


class Visitors:
    def __init__(self, share: Share, send: Callable[..., None]) -> None:
        self._box, self._send = share.scenario.box, send
        self._replies: dict[int, Callable[[Message], None]] = {}  # by call

    def visit(self, call: int, message: Message, reply: Callable[[Message], None]) -> None:
        x, y, rounds = float(message["x"]), float(message["y"]), int(message["rounds"])
        x0, y0, x1, y1 = self._box
        if not (x0 <= x <= x1 and y0 <= y <= y1):
            raise UserError(f"{x:g}, {y:g} is outside the survey")
        if not 1 <= rounds <= MOST_LISTENING_ROUNDS:
            raise UserError(f"a handheld listens for 1 to {MOST_LISTENING_ROUNDS} rounds")
        if call not in self._replies and len(self._replies) >= MOST_VISITORS:
            del self._replies[next(iter(self._replies))]
        self._replies[call] = reply
        self._send(0, "handheld", call, x, y, rounds)

    def charted(self, call: int, result: tuple[float, Chart] | None) -> None:
        if reply := self._replies.get(call):
            done = result and {"done": {"t_s": result[0], "chart": _packed(result[1])}}
            reply(done or {"waiting": "the handheld is still listening"})


def _packed(chart: Chart) -> str:
    file = io.BytesIO()
    np.savez_compressed(file, **chart._asdict())
    return base64.b64encode(file.getvalue()).decode()


def unpacked(text: str) -> Chart:
    with np.load(io.BytesIO(base64.b64decode(text))) as parts:
        return Chart(*(parts[name][()] for name in Chart._fields))
