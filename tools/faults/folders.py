"""A run of saved folders, written and read by `cairn save` and `cairn restore`.

Each command is recorded as the library calls that it stands for, so the same rules judge it.
"""

import hashlib
import json
import os
import random
import shutil
import subprocess
import tempfile
import threading
from pathlib import Path
from typing import Any

from .cluster import BIN, PATIENCE_S
from .history import Recorder, Txn

ERRORS = {1: "corrupt", 2: "invalid", 3: "not_found", 4: "aborted", 5: "buffer_full", 6: "unavailable",
          7: "refused"}
NAMES = [f"{folder}file-{number}" for folder in ("", "a/", "a/b/") for number in range(4)]


def digests(top: Path) -> dict[str, list[Any]]:
    """Of everything under it: the mode, the time, and the bytes or a link's target."""
    found = {}
    for path in top.rglob("*"):
        stat = path.lstat()
        held = bytes(path.readlink()) if path.is_symlink() else b"" if path.is_dir() else path.read_bytes()
        found[str(path.relative_to(top))] = [stat.st_mode, stat.st_mtime_ns, hashlib.sha1(held).hexdigest()]
    return found


class Folders:
    def __init__(self, run: str, config: Path, recorder: Recorder, timeout_s: int):
        self.run = run
        self.config = config
        self.recorder = recorder
        self.timeout_s = timeout_s
        self.last = 0  # The highest ID that was tried.

    def launch(self, ranks: int, job: str, *args: object) -> dict[str, Any]:
        """Runs the command on all ranks. The reply is the first failure, or else what rank 0 printed."""
        argv = [BIN / "cairn", *args, "--config", self.config, "--job", job, "--ranks", ranks,
                "--timeout", self.timeout_s]
        processes = [subprocess.Popen([*map(str, argv), "--rank", str(rank)], stdout=subprocess.PIPE,
                                      stderr=subprocess.PIPE, text=True) for rank in range(ranks)]
        replies = []
        for process in processes:
            try:
                out, err = process.communicate(timeout=self.timeout_s + PATIENCE_S)
                replies.append({"error": ERRORS.get(process.returncode, "crashed"), "message": err}
                               if process.returncode else {"result": json.loads(out or "null")})
            except subprocess.TimeoutExpired:
                process.kill()
                process.communicate()
                replies.append({"error": "hung"})
        # When one rank of a restore fails, the others are refused.
        failures = sorted((reply for reply in replies if "error" in reply),
                          key=lambda reply: reply["error"] == "refused")
        return (failures or replies)[0]

    def save(self, top: Path, ranks: int, base: int) -> bool:
        self.last += 1
        txn = Txn(self.run, self.last, f"save-{self.last}", 0)
        self.recorder.note("begin", **txn._asdict(), **({"base": base} if base else {}))
        self.recorder.got(*self.recorder.sent("erase", txn._asdict()), {"result": [*NAMES, "a", "a/b"]})
        self.recorder.got(*self.recorder.sent("put", txn._asdict()), {"result": digests(top)})
        self.recorder.note("finish", rank=0, ranks=1, **txn._asdict())
        record = self.recorder.sent("wait", txn._asdict())
        reply = self.launch(ranks, txn.job, "save", self.run, txn.version, top, "--take-over", "--json",
                            "--allow-empty", "--step", 10 * txn.version,
                            *(["--base", base] if base else []))
        self.recorder.got(*record, reply)
        return "error" not in reply

    def restore(self, version: int, ranks: int = 1, archive: Path | None = None, **notes: bool) -> None:
        with tempfile.TemporaryDirectory(prefix="cairn-restored-") as top:
            record = self.recorder.sent("archive_open" if archive else "open",
                                        {"run": self.run, "version": version})
            reply = self.launch(ranks, Path(top).name, "restore", self.run, version, top, "--json",
                                "--deadline", self.timeout_s, *(["--archive", archive] if archive else []))
            if "error" in reply:
                return self.recorder.got(*record, reply)
            info: dict[str, Any] = {**reply["result"], "base": reply["result"].get("base") or 0}
            self.recorder.got(*record, {"result": info})
            held = Txn(self.run, version, info["job"], info["attempt"])._asdict()
            self.recorder.got(*self.recorder.sent("read", {**held, **notes}), {"result": digests(Path(top))})

    def keep_saving(self, seed: str, version_bytes: int, stop: threading.Event) -> None:
        draw, base = random.Random(seed), 0
        with tempfile.TemporaryDirectory(prefix="cairn-saved-") as top:
            while not stop.wait(draw.uniform(0, 1)):
                for name in draw.sample(NAMES, 3):
                    change(Path(top, name), draw, version_bytes // 4)
                if draw.random() < 0.05:
                    shutil.rmtree(Path(top, "a"), ignore_errors=True)
                if self.save(Path(top), draw.randint(1, 3), base if draw.random() < 0.8 else 0):
                    base = self.last

    def keep_restoring(self, seed: str, archive: Path | None, stop: threading.Event) -> None:
        draw = random.Random(seed)
        while not stop.wait(draw.uniform(0, 1)):
            version = max(1, draw.choice([self.last - draw.randint(0, 2), draw.randint(0, self.last)]))
            self.restore(version, draw.randint(1, 3), archive if draw.random() < 0.3 else None)


def change(path: Path, draw: random.Random, most_bytes: int) -> None:
    kind = draw.choices(["write", "disguise", "link", "remove"], [6, 2, 1, 1])[0]
    path.parent.mkdir(parents=True, exist_ok=True)
    if kind == "disguise" and path.is_file() and not path.is_symlink():  # Only the bytes tell the change.
        stat = path.stat()
        path.write_bytes(draw.randbytes(stat.st_size))
        return os.utime(path, ns=(stat.st_atime_ns, stat.st_mtime_ns))
    path.unlink(missing_ok=True)
    if kind == "link":
        path.symlink_to(draw.choice(NAMES))
    elif kind != "remove":
        path.write_bytes(draw.randbytes(draw.choice([0, 100, draw.randint(0, most_bytes), most_bytes])))
        path.chmod(draw.choice([0o600, 0o644, 0o755]))
