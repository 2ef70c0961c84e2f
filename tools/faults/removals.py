"""A run that is written, deleted and written again under the same name and IDs, by the commands."""

import itertools
import random
import subprocess
import tempfile
import threading
from pathlib import Path

from .cluster import BIN
from .facts import Facts, Findings
from .history import Recorder

NOT_FOUND, UNAVAILABLE = 3, 6
LAST_TRIES = 3


class Removals:
    def __init__(self, run: str, config: Path, archive: Path, recorder: Recorder, timeout_s: int):
        self.run = run
        self.flags = ["--config", config, "--timeout", timeout_s]
        self.archive = archive
        self.recorder = recorder

    def command(self, name: str, *args: object) -> subprocess.CompletedProcess[str]:
        argv = [BIN / "cairn", name, self.run, *args, *self.flags]
        return subprocess.run(list(map(str, argv)), stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def look(self, word: object, expected: str | None, alone: bool = False) -> None:
        record = self.recorder.sent("after_removal", {"word": word, "expected": expected, "alone": alone})
        got = self.command("get", word, "life", *(["--archive", self.archive] if alone else []))
        self.recorder.got(*record, {"result": {"code": got.returncode, "out": got.stdout, "err": got.stderr}})

    def write(self, life: str, draw: random.Random) -> None:
        """The last version has its bytes from the first, which is then deleted."""
        with tempfile.NamedTemporaryFile("w", prefix="cairn-life-") as file:
            print(life, end="", file=file, flush=True)
            if self.command("put", 1, f"life={file.name}", "--take-over").returncode:
                return
        for version in range(2, draw.randint(3, 5)):
            if self.command("put", version, "--base", version - 1, "--take-over").returncode:
                return
        self.command("persist", "newest")
        if self.command("rm", 1, "--yes").returncode == 0:
            self.look(1, None)
            self.look("newest", life, alone=True)
        self.look("newest", life)

    def work(self, seed: str, stop: threading.Event) -> None:
        """It ends with the run deleted, so the archive's census must show nothing of it."""
        draw, tries = random.Random(seed), LAST_TRIES
        for life in itertools.takewhile(lambda _: not stop.wait(1), itertools.count()):
            self.write(f"life {life}", draw)
            while self.command("rm", "--all", "--yes").returncode not in (0, NOT_FOUND):
                if (tries := tries - stop.wait(0.3)) == 0:
                    return
            self.recorder.note("removal")
            self.look("newest", None)
            self.look("newest", None, alone=True)


def deleted_stays_deleted(facts: Facts) -> Findings:
    for call in facts.of("after_removal"):
        got, expected = call.result, call.args["expected"]
        if not call.ok or got["code"] == UNAVAILABLE or (call.args["alone"] and "gap" in got["err"]):
            continue
        if (got["code"], got["out"]) != ((NOT_FOUND, "") if expected is None else (0, expected)):
            yield "a deleted version is back, or has taken another's bytes with it", call
