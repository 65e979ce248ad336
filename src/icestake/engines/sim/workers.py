"""Worker processes that each hold one `Share`. Between checkpoints, each waits only for its neighbours."""

import multiprocessing
import signal
import time
import traceback
from contextlib import suppress
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from typing import Any

from icestake.engines.sim.post import Post
from icestake.engines.sim.share import Job, Share, Spent
from icestake.engines.sim.stops import STOPS
from icestake.errors import UserError
from icestake.world.schedule import SLOTS

_EXIT_WAIT_S = 20.0
_LEG_S, _MOST_LEG_STEPS = 1.0, 1024  # a stop or a checkpoint waits for the end of two legs


class WorkerError(RuntimeError):
    """A bug in a worker or in one of its stakes. The message is the worker's traceback."""


class Solo:
    """One share in the calling process, where a debugger, a profiler or a test can see its stakes."""

    def __init__(self, job: Job, first_step: int) -> None:
        self._share, self.next_step = Share.at_step(job, 0, first_step), first_step

    def save(self) -> list[str | None]:
        return [self._share.save([])]

    def step(self, step: int) -> None:
        self._share.step(step, [])
        self.next_step = step + 1

    def finish(self) -> list[Spent]:
        return [self._share.finish()]

    def close(self) -> None:
        """There is no process to end."""


class Workers:
    """Forked, so that workers share the scenario and the compiled kernels, and `make_stake` need not pickle."""

    def __init__(self, job: Job, workers: int, first_step: int) -> None:
        context = multiprocessing.get_context("fork")
        self._pipes: list[Connection] = []
        self._processes: list[BaseProcess] = []
        self.next_step, self._steps, self._leg_steps = first_step, job.scenario.rounds * SLOTS, 1
        self._open_steps = 0  # of the leg that has been ordered, and not yet answered
        self._post = Post(workers)
        try:
            for number in range(workers):
                ours, theirs = context.Pipe()
                self._pipes.append(ours)
                arguments = job, number, first_step, self._post, theirs, self._pipes
                process = context.Process(target=_work, args=arguments, daemon=True)
                process.start()
                self._processes.append(process)
                theirs.close()
            named = self._answers()
            peers = [[each for each in range(workers) if each in named[n] or n in named[each]] for n in range(workers)]
            self._is_in_lockstep = all(len(each) == workers - 1 for each in peers)
            self._ask([("meet", each) for each in peers])
        except BaseException:
            self.close()
            raise

    def step(self, step: int) -> None:
        """Orders a leg from this step on, and waits for the one before, so that no worker is ever out of orders.

        Where all are neighbours, none could get ahead. Then it runs one step, and waits for that.
        """
        began_s, self.next_step = time.monotonic(), min(step + self._leg_steps, self._steps)
        done_steps = self._order([("run", step, self.next_step)] * len(self._pipes))
        if self._is_in_lockstep:
            self._answers()
        else:
            in_time = int(done_steps * _LEG_S / (time.monotonic() - began_s))
            self._open_steps = self.next_step - step
            self._leg_steps = min(max(in_time, SLOTS), 2 * self._leg_steps, _MOST_LEG_STEPS)

    def save(self) -> list[str | None]:
        return self._ask([("save",)] * len(self._pipes))

    def finish(self) -> list[Spent]:
        return self._ask([None] * len(self._pipes))

    def close(self) -> None:
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.join()
        for pipe in self._pipes:
            pipe.close()
        self._post.close()

    def _ask(self, orders: list[Any]) -> list[Any]:
        self._order(orders)
        return self._answers()

    def _order(self, orders: list[Any]) -> int:
        """Returns once all have ended the leg before, with its steps."""
        for pipe, order in zip(self._pipes, orders, strict=True):
            with suppress(ConnectionError):  # its last words, or its silence, are read below
                pipe.send(order)
        steps, self._open_steps = self._open_steps, 0
        if steps:
            self._answers()
        return steps

    def _answers(self) -> list[Any]:
        """As they come, since the neighbours of a worker that has failed would never answer."""
        waiting, answers = dict(zip(self._pipes, range(len(self._pipes)), strict=True)), {}
        while waiting:
            for pipe in waiting.keys() & wait(list(waiting)):
                number = waiting.pop(pipe)
                answers[number] = self._answer(number)
        return [answers[number] for number in sorted(answers)]

    def _answer(self, number: int) -> Any:
        try:
            answer = self._pipes[number].recv()
        except (EOFError, ConnectionError):
            process = self._processes[number]
            process.join(_EXIT_WAIT_S)
            if process.exitcode == -signal.SIGSEGV:
                raise WorkerError(f"sim worker {number} died of a segmentation fault") from None
            hint = ", most likely for lack of memory" if process.exitcode == -signal.SIGKILL else ""
            raise UserError(f"sim worker {number} died with exit code {process.exitcode}{hint}") from None
        if isinstance(answer, Exception):
            raise answer
        return answer


class _Worker:
    """Each method serves the order of that name."""

    def __init__(self, share: Share, number: int, post: Post, parent: Connection) -> None:
        self._share, self._number, self._post, self._parent = share, number, post, parent
        self._peers: list[int] = []
        self._mail: list[bytes] = []

    def meet(self, peers: list[int]) -> None:
        self._peers = peers

    def run(self, first_step: int, stop: int) -> None:
        for step in range(first_step, stop):
            sent = self._share.step(step, self._mail)
            self._mail = self._post.exchange(self._number, step, sent, self._peers, self._parent.fileno())

    def save(self) -> str | None:
        mail, self._mail = self._mail, []
        return self._share.save(mail)


def _work(job: Job, number: int, first_step: int, post: Post, pipe: Connection, parents_ends: list[Connection]) -> None:
    """Carries out orders until the pipe closes, which also happens if the parent is killed."""
    for stop in STOPS:  # they reach the whole group, and the parent orders the end
        signal.signal(stop, signal.SIG_IGN)
    for end in parents_ends:
        end.close()
    try:
        share = Share.at_step(job, number, first_step)
        worker = _Worker(share, number, post, pipe)
        with suppress(EOFError, ConnectionError):
            pipe.send(share.peers)
            while order := pipe.recv():
                result = getattr(worker, order[0])(*order[1:])
                with suppress(ConnectionError):  # a neighbour may be on the next leg, so that is still run
                    pipe.send(result)
        answer: Any = share.finish()
    except (UserError, OSError, MemoryError) as error:
        answer = error
    except Exception:
        answer = WorkerError(traceback.format_exc())
    with suppress(ConnectionError):
        pipe.send(answer)
