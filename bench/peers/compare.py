"""Runs Cairn and its peers in turn on the same bytes and the same disk, and prints every stall."""

import argparse
import os
import shutil
import signal
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from command import Failed
from contenders import CONTENDERS, Job, fio_rate

BLOCK_SIZES = {"mesh": 0, "random": 4 * 2**20, "small": 32 * 2**10}
PROBE_GIGABYTES = 16  # Enough to get past a cache in front of the disk.
LIMIT_S = 5

Stalls = dict[tuple[str, str], list[float]]  # By workload and contender.


def positive(text: str) -> float:
    if not 0 < float(text) < float("inf"):
        raise argparse.ArgumentTypeError(f"{text} is not above 0")
    return float(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="run.sh", description=__doc__)
    parser.add_argument("--build", type=Path, required=True, help=argparse.SUPPRESS)
    parser.add_argument("folder", type=Path, help="a folder on the disk to measure")
    parser.add_argument("--mesh", type=Path, help="a folder of .npy arrays, for the mesh workload")
    parser.add_argument("--workloads", nargs="+", choices=list(BLOCK_SIZES), default=list(BLOCK_SIZES))
    parser.add_argument("--only", nargs="+", choices=list(CONTENDERS), default=list(CONTENDERS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--ranks", type=int, default=32)
    parser.add_argument("--raw-rate", type=positive, metavar="GB/S", help="default: measured first, with fio")
    parser.add_argument("--gigabytes", type=positive, help=f"of a version; default: {LIMIT_S} s of fio")
    arguments = parser.parse_args()
    if not arguments.folder.is_dir():
        parser.error(f"{arguments.folder} is not a folder")
    if "mesh" in arguments.workloads and not (arguments.mesh and any(arguments.mesh.glob("*.npy"))):
        parser.error("the mesh workload needs --mesh, a folder with .npy files")
    if arguments.rounds < 1 or arguments.ranks < 1:
        parser.error("--rounds and --ranks must be at least 1")
    return arguments


@contextmanager
def scratch(parent: Path) -> Iterator[Path]:
    """A new folder. Its deletion is on disk before the next run starts."""
    with tempfile.TemporaryDirectory(prefix="peers-", dir=parent.resolve()) as folder:
        yield Path(folder)
    os.sync()


def print_table(stalls: Stalls, size: int) -> None:
    print("| Workload | Writer | Stall in each round, s | Median | GB/s | Over fio | Over Cairn |")
    print("|---" * 7 + "|")
    medians = {key: statistics.median(each) for key, each in stalls.items()}
    for (workload, name), median in medians.items():
        each = ", ".join(f"{stall:.2f}" for stall in stalls[workload, name])
        ratios = [f"{median / medians[workload, other]:.2f}" if (workload, other) in medians else ""
                  for other in ("fio", "cairn")]
        cells = [workload, name, each, f"{median:.2f}", f"{size / median / 1e9:.2f}", *ratios]
        print("|", " | ".join(cells), "|")


def compare(arguments: argparse.Namespace) -> None:
    if arguments.raw_rate:
        raw_rate = arguments.raw_rate * 1e9
    else:
        with scratch(arguments.folder) as folder:
            raw_rate = fio_rate(folder, int((arguments.gigabytes or PROBE_GIGABYTES) * 1e9))
    size = int(arguments.gigabytes * 1e9 if arguments.gigabytes else LIMIT_S * raw_rate) // 2**20 * 2**20
    if shutil.disk_usage(arguments.folder).free < 2.2 * size:
        raise Failed(f"{arguments.folder} lacks room for two copies of {size / 1e9:.1f} GB; set --gigabytes")
    archive_rate = int(raw_rate / 10)
    print(f"{size / 1e9:.2f} GB from {arguments.ranks} ranks; archive at {archive_rate / 1e6:.0f} MB/s")

    stalls: Stalls = defaultdict(list)
    for seed in range(1, arguments.rounds + 1):
        for workload in arguments.workloads:
            data = str(arguments.mesh.resolve()) if workload == "mesh" else "random"
            for name in arguments.only:
                began = time.monotonic()
                with scratch(arguments.folder) as folder:
                    stall = CONTENDERS[name](Job(arguments.build, folder, arguments.ranks, size, data,
                                                 BLOCK_SIZES[workload], seed, archive_rate))
                stalls[workload, name].append(stall)
                print(f"round {seed}, {workload}, {name}: {stall:.2f} s of {time.monotonic() - began:.0f}",
                      file=sys.stderr)
    print_table(stalls, size)


if __name__ == "__main__":
    # Unwind on SIGTERM as on Ctrl-C, so that the clusters are stopped and the data is deleted.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        compare(parse_arguments())
    except Failed as failure:
        sys.exit(str(failure))
