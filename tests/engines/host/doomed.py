"""A host that is killed the instant that it has told a stake on another machine that its reading is held.

It prints that reading's id first.
"""

import os
import runpy
import signal

from icestake.engines.host import supervisor
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind
from icestake.stake.ledger import records as ledger_wire
from icestake.stake.ledger.disk import reading_id
from icestake.stake.ports import Reading

sent, send = supervisor._Emulator.sent, Network.send
answers = {}  # the readings of the latest step that came from another machine, by the quote that answers each


def note_and_pass_on(emulator, acks, messages):
    share = emulator._boss._share
    readings = (Reading._make(reading) for _, _, reading in acks)
    answers.clear()
    for reading in readings:
        if (host := share.host_of[share.row_of[reading.a]]) != share.index and reading.t_s > 600:
            offer, _ = ledger_wire.pack_batch(reading.a, reading.b, ledger_wire.Cargo.OFFER, [reading], 255)
            batch = ledger_wire.Batch(ledger_wire.code(offer, reading.a, reading.b), ledger_wire.Cargo.OFFER, [reading])
            answers[ledger_wire.pack_quote(reading.a, reading.b, batch)] = host, reading_id(reading)
    sent(emulator, acks, messages)


def send_and_die(network, host, kind, body=b""):
    send(network, host, kind, body)
    for quote, (asker_host, name) in answers.items():
        if kind is Kind.FRAMES and host == asker_host and quote in body:
            print(f"\ndied holding {name}", flush=True)
            os.killpg(0, signal.SIGKILL)


if __name__ == "__main__":
    supervisor._Emulator.sent, Network.send = note_and_pass_on, send_and_die
    runpy.run_module("tests.engines.host.launch", run_name="__main__")
