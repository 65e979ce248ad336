"""Worker processes that each hold one `Share` and step together."""

import multiprocessing
import signal
import traceback
from collections import defaultdict
from contextlib import suppress
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from typing import Any

from icestake.engines.sim.share import Job, Share, Spent
from icestake.engines.sim.stops import STOPS
from icestake.errors import UserError

_EXIT_WAIT_S = 20.0


class WorkerError(RuntimeError):
    """A bug in a worker or in one of its stakes. The message is the worker's traceback."""


class Solo:
    """One share in the calling process, where a debugger, a profiler or a test can see its stakes."""

    def __init__(self, job: Job, first_step: int) -> None:
        self._share = Share.at_step(job, 0, first_step)

    def save(self) -> list[str | None]:
        return [self._share.save([])]

    def step(self, step: int) -> None:
        self._share.step(step, [])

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
        self._mail: dict[int, list[bytes]] = {}
        try:
            for number in range(workers):
                ours, theirs = context.Pipe()
                self._pipes.append(ours)
                arguments = job, number, first_step, theirs, self._pipes
                process = context.Process(target=_work, args=arguments, daemon=True)
                process.start()
                self._processes.append(process)
                theirs.close()
        except BaseException:
            self.close()
            raise

    def step(self, step: int) -> None:
        for sent in self._ask([("step", step, mail) for mail in self._take_mail()]):
            for number, blob in sent.items():
                self._mail[number].append(blob)

    def save(self) -> list[str | None]:
        return self._ask([("save", mail) for mail in self._take_mail()])

    def finish(self) -> list[Spent]:
        return self._ask([None] * len(self._pipes))

    def close(self) -> None:
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.join()
        for pipe in self._pipes:
            pipe.close()

    def _take_mail(self) -> list[list[bytes]]:
        mail, self._mail = self._mail, defaultdict(list)
        return [mail.get(number, []) for number in range(len(self._pipes))]

    def _ask(self, orders: list[Any]) -> list[Any]:
        for pipe, order in zip(self._pipes, orders, strict=True):
            with suppress(ConnectionError):  # its last words, or its silence, are read below
                pipe.send(order)
        return [self._answer(number) for number in range(len(self._pipes))]

    def _answer(self, number: int) -> Any:
        try:
            answer = self._pipes[number].recv()
        except (EOFError, ConnectionError):
            process = self._processes[number]
            process.join(_EXIT_WAIT_S)
            hint = ", most likely for lack of memory" if process.exitcode == -signal.SIGKILL else ""
            raise UserError(f"sim worker {number} died with exit code {process.exitcode}{hint}") from None
        if isinstance(answer, Exception):
            raise answer
        return answer


def _work(job: Job, number: int, first_step: int, pipe: Connection, parents_ends: list[Connection]) -> None:
    """Carries out orders until the pipe closes, which also happens if the parent is killed."""
    for stop in STOPS:  # they reach the whole group, and the parent orders the end
        signal.signal(stop, signal.SIG_IGN)
    for end in parents_ends:
        end.close()
    try:
        share = Share.at_step(job, number, first_step)
        with suppress(EOFError, ConnectionError):
            while order := pipe.recv():
                pipe.send(getattr(share, order[0])(*order[1:]))
        answer: Any = share.finish()
    except (UserError, OSError, MemoryError) as error:
        answer = error
    except Exception:
        answer = WorkerError(traceback.format_exc())
    with suppress(ConnectionError):
        pipe.send(answer)
