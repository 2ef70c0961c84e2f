import contextlib
import os
import signal
import socket
import stat
import struct
import subprocess
import sys
import textwrap
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import cairn

PATIENCE_S = 120
KiB, MiB, GiB = 1 << 10, 1 << 20, 1 << 30
FRAME_BYTES = 256 * KiB


def noise(*shape: int, dtype: str = "f8", seed: int = 0) -> NDArray[Any]:
    """Values that do not compress."""
    return np.random.default_rng(seed).uniform(-1e18, 1e18, shape).astype("i8").astype(dtype)


def save(run: cairn.Run, version: int = 1, /, **blocks: Any) -> cairn.Version:
    with run.begin(version) as tx:
        for key, values in blocks.items():
            tx.put(key, values)
    return run.open(version)


def by_whole_frames(run: cairn.Run) -> cairn.Version:
    """The newest version. No node cuts cells for a restart, so its bytes show which frames it touches."""
    version = run.restart()
    assert version is not None
    return version


def restart_all(run: cairn.Run, ranks: Sequence[cairn.Participant]) -> list[int | None]:
    """The ID that each rank gets."""
    with ThreadPoolExecutor(len(ranks)) as pool:
        return [None if version is None else version.id for version in pool.map(run.restart, ranks)]


def mpirun(ranks: int) -> list[str]:
    return ["mpirun", "--oversubscribe", *["--allow-run-as-root"] * (os.geteuid() == 0), "-n", str(ranks)]


def assert_same(got: Any, wanted: Any) -> None:
    assert (got.dtype, got.shape) == (wanted.dtype, wanted.shape)
    assert np.array_equal(got, wanted)


@contextlib.contextmanager
def paused(cluster: Path, pid_files: str) -> Iterator[None]:
    groups = [int(file.read_text()) for file in cluster.glob(pid_files)]
    try:
        for group in groups:
            os.killpg(group, signal.SIGSTOP)
        yield
    finally:
        for group in groups:
            os.killpg(group, signal.SIGCONT)


def bytes_received() -> int:
    """By this process's open TCP connections, as the kernel counts."""
    total = 0
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if stat.S_ISSOCK(os.fstat(number).st_mode):
                with socket.fromfd(number, socket.AF_INET, socket.SOCK_STREAM) as copy:
                    info = copy.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 136)
                    total += struct.unpack_from("Q", info, 128)[0]  # tcpi_bytes_received
    return total


def script(run: cairn.Run, code: str, launcher: Sequence[str] = (),
           status: int = 0) -> subprocess.CompletedProcess[str]:
    """Runs the code in a new interpreter, where `run` is that run. It must exit with `status`."""
    start = f"import os, sys, time, numpy as np, cairn\nrun = cairn.connect().run({run.name!r})\n"
    result = subprocess.run([*launcher, sys.executable, "-c", start + textwrap.dedent(code)],
                            capture_output=True, text=True, timeout=PATIENCE_S)
    assert result.returncode == status, result.stderr
    return result
