"""The host's side of `handheld`: its first emulator runs the handheld, and the client's repeats fetch the chart."""

import base64
import io
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from icestake.engines.handhelds import MOST_VISITORS
from icestake.engines.host.client import MOST_LISTENING_ROUNDS, MOST_RADIUS_M, RADIUS_M, Message
from icestake.engines.host.control.calls import Calls
from icestake.engines.host.share import Share
from icestake.errors import UserError
from icestake.stake.hazard_map.grid import Chart


@dataclass
class _Call:
    reply: Callable[[Message], None] = lambda _: None
    is_asked: bool = False  # the emulator has yet to answer. A chart is large, so it is asked once at a time
    done: Message | None = None


class Visitors:
    def __init__(self, share: Share, send: Callable[..., None]) -> None:
        self._box, self._send = share.scenario.box, send
        self._calls = Calls(MOST_VISITORS, "handhelds", _Call)

    def visit(self, number: int, message: Message, reply: Callable[[Message], None]) -> None:
        x, y, rounds = float(message["x"]), float(message["y"]), int(message["rounds"])
        x0, y0, x1, y1 = self._box
        radius_m = float(message.get("radius_m", RADIUS_M))
        way = [[float(east), float(north)] for east, north in message.get("way", ())]
        for east, north in ((x, y), *way):
            if not (x0 <= east <= x1 and y0 <= north <= y1):
                raise UserError(f"{east:g}, {north:g} is outside the survey")
        if not 0 < radius_m <= MOST_RADIUS_M:
            raise UserError(f"a handheld maps a radius of up to {MOST_RADIUS_M:,.0f} m")
        if not 1 <= rounds <= MOST_LISTENING_ROUNDS:
            raise UserError(f"a handheld listens for 1 to {MOST_LISTENING_ROUNDS} rounds")
        call = self._calls.asked(number)
        call.reply = reply
        if not (call.done or call.is_asked):
            call.is_asked = True
            self._send(0, "handheld", number, x, y, rounds, radius_m, way)
        reply(call.done or {"waiting": "the handheld is still listening"})

    def charted(self, number: int, result: tuple[float, Chart] | None) -> None:
        if call := self._calls.get(number):
            call.is_asked = False
            if result:
                call.done = {"done": {"t_s": result[0], "chart": _packed(result[1])}}
                call.reply(call.done)


def _packed(chart: Chart) -> str:
    file = io.BytesIO()
    np.savez_compressed(file, **chart._asdict())
    return base64.b64encode(file.getvalue()).decode()


def unpacked(text: str) -> Chart:
    with np.load(io.BytesIO(base64.b64decode(text))) as parts:
        return Chart(*(parts[name][()] for name in Chart._fields))
