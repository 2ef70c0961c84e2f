"""The record of what clients sent and got: JSON lines, one when a call starts and one when it ends."""

import itertools
import json
import math
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple


class Txn(NamedTuple):
    run: str
    version: int
    job: str
    attempt: int


@dataclass
class Call:
    """The call took effect, if at all, between `start` and `end`, in seconds of the wall clock."""

    op: str
    args: dict[str, Any]
    start: float
    end: float = math.inf
    result: Any = None
    error: str | None = "unanswered"
    message: str = ""

    @property
    def ok(self) -> bool:
        return self.error is None

    @property
    def run(self) -> str:
        return str(self.args["run"])

    @property
    def txn(self) -> Txn:
        return Txn(*(self.args[field] for field in Txn._fields))

    def answer(self, reply: dict[str, Any]) -> None:
        self.end = reply["end"]
        self.result = reply.get("result")
        self.error = reply.get("error")
        self.message = reply.get("message", "")

    def __str__(self) -> str:
        args = " ".join(f"{name}={value}" for name, value in self.args.items() if name != "sizes")
        got = str(self.result)[:200] if self.ok else f"{self.error}: {self.message}"
        return f"[{self.start:.3f} +{self.end - self.start:.3f} s] {self.op} {args} -> {got}"


class Recorder:
    """Appends to one history file, from any thread. Without a file it only keeps the time."""

    def __init__(self, file: Path | None = None):
        self.file = file
        self.numbers = itertools.count()
        self.lock = threading.Lock()
        if file:
            file.touch(exist_ok=False)

    def write(self, line: dict[str, Any]) -> None:
        if self.file:
            with self.lock, self.file.open("a") as out:
                out.write(json.dumps(line) + "\n")

    def sent(self, op: str, args: dict[str, Any]) -> tuple[int, Call]:
        number, call = next(self.numbers), Call(op, args, time.time())
        self.write({"call": number, "start": call.start, "op": op, "args": args})
        return number, call

    def got(self, number: int, call: Call, reply: dict[str, Any]) -> None:
        line = {"call": number, "end": time.time(), **reply}
        call.answer(line)
        self.write(line)

    def note(self, op: str, **args: Any) -> None:
        """Records something that is not a call to the store."""
        self.got(*self.sent(op, args), {})


def load(files: Iterable[Path]) -> list[Call]:
    """All calls in order of their start. A last line that was cut short is ignored."""
    calls: dict[tuple[Path, int], Call] = {}
    for file in files:
        for text in file.read_text().split("\n")[:-1]:
            line = json.loads(text)
            if "start" in line:
                calls[file, line["call"]] = Call(line["op"], line["args"], line["start"])
            else:
                calls[file, line["call"]].answer(line)
    return sorted(calls.values(), key=lambda call: call.start)
