"""Ledgers on a small lossy network with a scheduler like the stake's, for tests and benchmarks."""

import random
from collections import Counter
from collections.abc import Callable

from icestake.stake.ledger.capacity import Means
from icestake.stake.ledger.disk import Disk, reading_id
from icestake.stake.ledger.exchange import Synced
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ports import RadioSheet, Reading, address
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.wire import SERIALS
from icestake.storage.memory import MemoryDisk

FRAME_BYTES = 21  # the radio's overhead and a frame's header
RANGING_BYTES = 16
ROUND_S = 60.0


def grid(side: int) -> list[tuple[int, int]]:
    """Links of a square grid on which an inner stake has 12 neighbours."""
    spots = [divmod(index, side) for index in range(side * side)]
    return [
        (i, j)
        for i, (x, y) in enumerate(spots)
        for j, (u, v) in enumerate(spots[:i])
        if (x - u) ** 2 + (y - v) ** 2 <= 4
    ]


class Node:
    def __init__(self, name: str, disk: Disk, rng: random.Random) -> None:
        self.name, self.address, self.disk = name, address(name), disk
        self.neighbours: list[Node] = []
        self.slot = rng.randrange(8)
        self.clock_error_s = rng.uniform(-2, 2)
        self.silent = False
        self.stalled_until = 0  # it does not wake before this round
        self.boots = 0
        self.notes: list[str] = []

    def boot(self, t_s: float, room: int, trip_s: float) -> None:
        means, is_restart = Means(room, trip_s, batch_room=room), t_s > 0
        self.ledger = Ledger(self.address, self.disk, ROUND_S, t_s + self.clock_error_s, means, is_restart)
        self.budget = Budget(RadioSheet(), ROUND_S, t_s + self.clock_error_s)
        self.inbox: list[tuple[float, int, bytes]] = []
        self.fresh: Counter[str] = Counter()  # in this life
        self.serials: list[tuple[float, int, int, int]] = []  # of frames on their way: arrival, sender, boot, serial
        self.quiet_rounds = self.serial = 0
        self.boots += 1

    def held(self, peer: "Node | None" = None) -> list[Reading]:
        """In the log of that peer, or else in any, but for what it has `overheard`."""
        entries = (entry for each in ([peer.address] if peer else self.disk.peers()) for entry in self.disk.log(each))
        return [entry.reading for entry in entries if not (entry.peer == self.address and entry.unconfirmed)]

    def overheard(self) -> set[Reading]:
        return {entry.reading for entry in self.disk.log(self.address) if entry.unconfirmed}


class Net:
    """`chatter` is the chance that a stake sends a frame in a round anyway; it does so every tenth round at least."""

    def __init__(
        self,
        links: list[tuple[int, int]],
        seed: int = 0,
        loss: float = 0.2,
        room: int = 200,
        chatter: float = 0.3,
        jitter_s: float = 2.0,
        new_disk: Callable[[str], Disk] = MemoryDisk,
    ) -> None:
        self.rng = random.Random(seed)
        self.loss, self.room, self.chatter, self.jitter_s, self.new_disk = loss, room, chatter, jitter_s, new_disk
        self.nodes = [Node(f"s{i}", new_disk(f"s{i}"), self.rng) for i in range(1 + max(map(max, links)))]
        for i, j in links:
            self.nodes[i].neighbours.append(self.nodes[j])
            self.nodes[j].neighbours.append(self.nodes[i])
        self.round = 0
        self.frames = 1  # at most, in a wake
        self.late_s = 0.0  # more jitter, of which the stakes are not told
        self.acks: list[tuple[float, Node, Reading]] = []
        self.used: set[Reading] = set()
        self.section_bytes = self.own_frames = 0
        for node in self.nodes:
            node.boot(0.0, room, 0.5 + jitter_s)

    @property
    def t_s(self) -> float:
        return self.round * ROUND_S

    def restart(self, node: Node, disk: Disk | None = None) -> None:
        node.disk = node.disk if disk is None else disk
        node.boot(self.t_s, self.room, 0.5 + self.jitter_s)

    def wipe(self, node: Node) -> None:
        self.restart(node, self.new_disk(node.name))

    def submit(self, node: Node, key: str, peer: Node, range_m: float) -> bool:
        return node.ledger.submit(self.t_s + node.clock_error_s, key, peer.address, range_m)

    def run(self, rounds: int, ranging: float = 0.0) -> None:
        """`ranging` is the mean number of exchanges that a stake tries in a round."""
        for _ in range(rounds):
            wakes = [(self.t_s + (node.slot + self.rng.random()) * ROUND_S / 8, node) for node in self.nodes]
            for t_s, node in sorted(wakes, key=lambda wake: wake[0]):
                if self.round >= node.stalled_until:
                    self._wake(node, t_s, int(ranging + self.rng.random()))
            self.round += 1

    def missing(self) -> int:
        """Copies of acknowledged readings that are not on their disks."""
        held = {(node.address, reading) for node in self.nodes for reading in node.held()}
        return len({(end, reading) for _, _, reading in self.acks for end in reading[:2]} - held)

    def _wake(self, node: Node, t_s: float, exchanges: int) -> None:
        ledger, now_s = node.ledger, t_s + node.clock_error_s
        for arrived_s, sender, section in sorted(node.inbox):
            if arrived_s <= t_s and not node.silent:
                ledger.hear(sender, section, arrived_s + node.clock_error_s)
        for arrived_s, *header in sorted(node.serials):
            if arrived_s <= t_s and not node.silent:
                ledger.load.delivery.hear(*header)
        node.serials = [frame for frame in node.serials if frame[0] > t_s]
        node.inbox = [frame for frame in node.inbox if frame[0] > t_s]
        self._sync(node, t_s)
        for peer in self.rng.sample(node.neighbours, min(exchanges, len(node.neighbours))):
            if node.budget.refill(now_s) >= RANGING_BYTES + 80:
                node.budget.spend(RANGING_BYTES)
                if self._passes(node, peer):
                    ledger.measured(
                        peer.address, now_s, 30 + (node.address ^ peer.address) % 60 + self.rng.gauss(0, 0.2)
                    )
        self._sync(node, t_s)
        node.quiet_rounds += 1
        anyway = self.rng.random() < self.chatter or node.quiet_rounds >= 10
        for _ in range(self.frames):
            if not self._speak(node, t_s, anyway):
                break
            anyway = False

    def _speak(self, node: Node, t_s: float, anyway: bool) -> bool:
        ledger, now_s = node.ledger, t_s + node.clock_error_s
        room = min(self.room, node.budget.refill(now_s) - FRAME_BYTES)
        if (anyway or ledger.urgency(now_s) == 2) and room >= ledger.least_room(now_s):
            section = ledger.compose(now_s, room) if ledger.urgency(now_s) else b""
            assert len(section) <= room
            self._note(node, t_s, ledger.take_said())
            node.budget.spend(FRAME_BYTES + len(section))
            node.quiet_rounds = 0
            self.section_bytes += len(section)
            self.own_frames += not anyway
            self._broadcast(node, t_s, section)
            return True
        return False

    def _sync(self, node: Node, t_s: float) -> None:
        self._note(node, t_s, node.ledger.sync(t_s + node.clock_error_s))

    def _note(self, node: Node, t_s: float, synced: Synced) -> None:
        fresh, acks, notes = synced
        node.fresh.update(reading_id(reading) for reading in fresh)
        node.notes += notes
        self.used.update(fresh)
        self.acks += [(t_s, node, reading) for reading in acks]

    def _passes(self, sender: Node, receiver: Node) -> bool:
        return not (sender.silent or receiver.silent) and self.rng.random() >= self.loss

    def _broadcast(self, sender: Node, t_s: float, section: bytes) -> None:
        sender.serial = (sender.serial + 1) % SERIALS
        for receiver in sender.neighbours:
            if self._passes(sender, receiver):
                for _ in range(1 + (self.rng.random() < 0.05)):
                    arrived_s = t_s + 0.5 + self.rng.uniform(0, self.jitter_s + self.late_s)
                    receiver.inbox.append((arrived_s, sender.address, section))
                    receiver.serials.append((arrived_s, sender.address, sender.boots, sender.serial))


class Mishaps:
    """Random restarts of a net's stakes, on their own disks, on empty ones, or on backups that are taken at random."""

    def __init__(self, net: Net, rng: random.Random, restarts: float, backups: float) -> None:
        """A throw under `restarts` restarts a stake, and any other under `backups` copies its disk."""
        self._net, self._rng, self._restarts, self._backups = net, rng, restarts, backups
        self._old = {node: node.disk.copy() for node in net.nodes}

    def throw(self) -> tuple[Node, float]:
        node, dice = self._rng.choice(self._net.nodes), self._rng.random()
        if dice < self._restarts:
            self._net.restart(node)
        elif dice < self._backups:
            self._old[node] = node.disk.copy()
        return node, dice

    def lose_disk(self, node: Node) -> None:
        self._net.restart(node, self._rng.choice([MemoryDisk(node.name), self._old[node].copy()]))
