"""One run of Cairn or of a peer. Each returns the stall in seconds, and raises if a byte came back wrong."""

import json
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import ceph
from command import output_of

NODES = 16


@dataclass(frozen=True)
class Job:
    build: Path
    folder: Path  # Empty, and deleted after the run.
    ranks: int
    size: int
    data: str
    block_size: int  # 0 keeps the arrays of a folder whole.
    seed: int
    archive_rate: int


def fio_rate(folder: Path, size: int) -> float:
    """Bytes a second, with direct I/O into one allocated file for each of Cairn's nodes.

    The buffers are huge pages. Small ones split each request, and then buffered files beat this limit.
    """
    report = output_of(
        "env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1",
        "fio", "--name=limit", "--directory=" + str(folder).replace(":", "\\:"), "--rw=write", "--direct=1",
        "--ioengine=libaio", "--bs=4M", "--iodepth=4", "--iomem_align=2M", f"--numjobs={NODES}",
        f"--size={size // NODES}", "--end_fsync=1", "--group_reporting", "--output-format=json")
    return float(json.loads(report)["jobs"][0]["write"]["bw_bytes"])


def cairn(job: Job) -> float:
    program = job.build / "bin/cairn"
    try:
        output_of(program, "up", job.folder, "--nodes", NODES, "--capacity", 2 * job.size + 2**31,
                  "--archive-rate", job.archive_rate, "--tls", "always")
        report = output_of(
            program, "bench", "--config", job.folder / "client.toml", "--ranks", job.ranks,
            "--bytes", job.size, "--data", job.data,
            *(["--block-size", job.block_size] if job.block_size else []),
            "--seed", job.seed, "--versions", 1, "--uneven", 0, "--empty-ranks", 0, "--no-readers",
            "--no-restart", "--no-archive", "--json")
    finally:
        output_of(program, "down", job.folder)
    return float(json.loads(report.splitlines()[-1])["stall_s"]["median"])


def peer(job: Job, name: str, variant: object = "plain", mpirun: Path = Path("/usr/bin/mpirun")) -> float:
    """Runs the program that CMakeLists.txt makes of NAME.cpp. Waiting ranks yield their cores."""
    folder = job.folder / "data"
    folder.mkdir()
    return float(output_of(
        mpirun, "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--mca", "pml", "ob1",
        "--mca", "btl", "self,vader", "--mca", "mpi_yield_when_idle", 1, "-n", job.ranks,
        job.build / f"bin/peer_{name}", folder, variant, job.data, job.size, job.block_size, job.seed, 0))


def rados(job: Job) -> float:
    with ceph.cluster(job.folder, job.size) as config:
        return peer(job, "rados", config)


CONTENDERS: dict[str, Callable[[Job], float]] = {
    "fio": lambda job: job.size / fio_rate(job.folder, job.size),
    "cairn": cairn,
    "files": lambda job: peer(job, "files", 1),
    "mirror": lambda job: peer(job, "files", 2),
    "adios2": lambda job: peer(job, "adios2", mpirun=job.build / "conda/bin/mpirun"),
    "hdf5": lambda job: peer(job, "hdf5"),
    "ceph": rados,
}
