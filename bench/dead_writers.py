#!/usr/bin/python3
"""Times how long a version's other ranks take to learn that one writer has died, gone silent or stalled."""

import argparse
import signal
import subprocess
import tempfile
import time
import uuid
from pathlib import Path

ABORTED = 4
EVENTS = {"killed": signal.SIGKILL, "silent": signal.SIGSTOP, "stalled": None}


def told_after(cairn: list[str], event: str, ranks: int, deadline_s: int) -> float:
    """Rank 0 reads its block from a pipe that never ends, so it is mid-write when the event comes."""
    job = uuid.uuid4().hex
    limit = deadline_s if event == "stalled" else 600
    put = [*cairn, "put", job, "1", "--ranks", str(ranks), "--job", job, "--deadline", f"{limit}s"]
    victim = subprocess.Popen([*put, "--rank", "0", "slow=-", "--allow-pipe"],
                              stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
    others = [
        subprocess.Popen([*put, "--rank", str(rank), f"block-{rank}={__file__}"], stderr=subprocess.DEVNULL)
        for rank in range(1, ranks)
    ]
    try:
        assert victim.stdin is not None
        for _ in range(10):
            time.sleep(0.1)
            victim.stdin.write(bytes(1 << 20))
            victim.stdin.flush()
        began = time.monotonic()
        if (number := EVENTS[event]) is not None:
            victim.send_signal(number)
        codes = {other.wait(timeout=120) for other in others}
        if codes != {ABORTED}:
            raise SystemExit(f"after a {event} writer, the others exited with {sorted(codes)}")
        return time.monotonic() - began
    finally:
        for process in (victim, *others):
            process.kill()
            process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cairn", default="build/bin/cairn")
    parser.add_argument("--ranks", type=int, default=32)
    parser.add_argument("--lease", type=int, default=10, help="seconds")
    parser.add_argument("--deadline", type=int, default=5, help="seconds")
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cairn = [args.cairn, "--config", str(Path(folder, "client.toml"))]
        try:
            up = [args.cairn, "up", folder, "--lease", f"{args.lease}s"]
            subprocess.run(up, check=True, capture_output=True)
            for event in EVENTS:
                times = [told_after(cairn, event, args.ranks, args.deadline) for _ in range(args.repeats)]
                print(f"{event}: {', '.join(f'{one:.2f}' for one in times)} s")
        finally:
            subprocess.run([args.cairn, "down", folder], check=True, capture_output=True)


if __name__ == "__main__":
    main()
