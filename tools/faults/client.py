"""One client process, whose library calls are made one by one from here and recorded."""

import contextlib
import json
import os
import queue
import subprocess
import threading
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from .cluster import BIN, PATIENCE_S
from .history import Call, Recorder


class Client:
    """Every call ends: besides the library's errors there are "killed", "crashed" and "hung".

    The ops "archive_X" and "forbidden_X" are X. They tell the checker what kind of client made the call.
    """

    def __init__(self, config: Path, recorder: Recorder | None = None, timeout_s: int = 60,
                 archive: Path | None = None, env: dict[str, str] | None = None,
                 wrapper: list[str] | None = None):
        self.recorder = recorder or Recorder()
        self.process = subprocess.Popen(
            [*(wrapper or []), BIN / "cairn-load-client", str(timeout_s), *([archive] if archive else [])],
            bufsize=0, env={**os.environ, "CAIRN_CONFIG": str(config), **(env or {})},
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.limit_s = timeout_s + PATIENCE_S
        self.cause_of_death = "crashed"
        self.requests: queue.SimpleQueue[tuple[str, dict[str, Any], Future[Call]] | None]
        self.requests = queue.SimpleQueue()
        self.thread = threading.Thread(target=self.serve, daemon=True)
        self.thread.start()

    def serve(self) -> None:
        assert self.process.stdin and self.process.stdout
        with self.process.stdin as requests, self.process.stdout as raw:
            replies = open(raw.fileno(), "rb", closefd=False)
            while request := self.requests.get():
                op, args, future = request
                number, call = self.recorder.sent(op, args)
                with contextlib.suppress(BrokenPipeError):
                    requests.write(json.dumps({"op": op.rpartition("_")[2], **args}).encode() + b"\n")
                line = replies.readline()
                reply = json.loads(line) if line.endswith(b"\n") else {"error": self.cause_of_death}
                self.recorder.got(number, call, reply)
                future.set_result(call)

    def send(self, op: str, **args: Any) -> Future[Call]:
        """Queues the call behind the earlier ones."""
        future: Future[Call] = Future()
        self.requests.put((op, args, future))
        return future

    def receive(self, future: Future[Call]) -> Call:
        try:
            return future.result(self.limit_s)
        except TimeoutError:
            self.kill("hung")
            return future.result()

    def call(self, op: str, **args: Any) -> Call:
        return self.receive(self.send(op, **args))

    def kill(self, cause: str = "killed") -> None:
        if self.process.poll() is None:
            self.cause_of_death = cause
        self.process.kill()
        self.process.wait()

    def close(self) -> None:
        """Lets the process end by itself, and records it if that goes wrong."""
        self.requests.put(None)
        try:
            self.process.wait(self.limit_s)
        except subprocess.TimeoutExpired:
            self.kill("hung")
        self.thread.join()
        if self.process.returncode != 0 and self.cause_of_death != "killed":
            self.recorder.got(*self.recorder.sent("exit", {}), {"error": self.cause_of_death})


class Job:
    """The ranks of one job, a process each. A step goes to all `who` at once, by default every rank."""

    def __init__(self, run: str, token: str, ranks: list[Client]):
        self.run = run
        self.token = token
        self.ranks = ranks

    def send(self, rank: int, op: str, **args: Any) -> Future[Call]:
        me = {"run": self.run, "job": self.token, "attempt": 0, "rank": rank, "ranks": len(self.ranks)}
        return self.ranks[rank].send(op, **{**me, **args})

    def step(self, op: str, who: list[int] | None = None, **args: Any) -> list[Call]:
        """The keys in `sizes` get the rank and a slash in front."""
        futures = {}
        for rank in range(len(self.ranks)) if who is None else who:
            sizes = {f"{rank}/{key}": size for key, size in args.get("sizes", {}).items()}
            futures[rank] = self.send(rank, op, **{**args, "sizes": sizes} if op == "put" else args)
        return [self.ranks[rank].receive(future) for rank, future in futures.items()]

    def kill(self) -> None:
        for rank in self.ranks:
            rank.kill()

    def close(self) -> None:
        for rank in self.ranks:
            rank.close()
