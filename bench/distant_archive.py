#!/usr/bin/python3
"""Times the drain and a cold restart against a distant archive, as shares of the archive's rate.

Each part gets a new cluster, with TLS, whose disks and archive are in --folder. That takes up to three times
--bytes. The object service is that of $CAIRN_BUILD, and the nodes and clients are those of --build.
`middle_share` and the nodes' CPU time are for 20 to 80% of the bytes, and so leave out the fixed round trips.
`over_s` is the time beyond what the bytes need at the archive's rate.
"""

import argparse
import contextlib
import json
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))

from faults.cluster import BIN  # noqa: E402
from local import Cluster, Figures  # noqa: E402

ROUTER = Path(__file__).with_name("archive_router.py")
S3_PREFIX_LIMITS = ("prefix_reads=5500", "prefix_writes=3500")


class DistantCluster(Cluster):
    endpoints: list[str]

    def set_archive(self, *settings: str, service: int = 0) -> Any:
        """Returns that object service's counters."""
        return json.loads(self.run(BIN / "cairn-object-service", "fault", "--endpoint",
                                   self.endpoints[service], "clear=1", *settings))

    def packs(self) -> list[Path]:
        return [file for file in (self.folder.parent / "objects/bucket/data").rglob("*") if file.is_file()]

    def watch_job(self, counter: str, *flags: str) -> tuple[Any, dict[str, int], Figures]:
        """As `job`, and the figures while that counter goes from 20 to 80% of the version's bytes."""
        samples = []
        with ThreadPoolExecutor() as pool:
            running = pool.submit(self.job, *flags)
            while not running.done():
                samples.append((self.set_archive()[counter], time.monotonic(), self.node_cpu_s()))
                time.sleep(0.05)
        job, counts = running.result()
        first = max(sample for sample in samples if sample[0] <= 0.2 * job["stored_bytes"])
        last = min(sample for sample in samples if sample[0] >= 0.8 * job["stored_bytes"])
        moved, seconds, cpu_s = (end - begin for begin, end in zip(first, last))
        return job, counts, {"middle_share": moved / seconds / 1e6 / self.options.rate_mb,
                             "node_cpu_s_per_gb": cpu_s / moved * 1e9}

    def job(self, *flags: str) -> tuple[Any, dict[str, int]]:
        """One version's figures, and the rise in the object service's counters."""
        before = self.set_archive(f"rate={self.options.rate_mb}MB/s", f"latency_ms={self.options.latency_ms}",
                                  f"stream_rate={self.options.stream_mb}MB/s", *S3_PREFIX_LIMITS)
        job = self.bench("--run", "distant", "--no-readers", "--no-read-back", "--block-size", "4MiB", *flags,
                         *self.options.bench_flags, versions=1)
        now = self.set_archive("rate=0", "latency_ms=0", "stream_rate=0")
        return job, {name: now[name] - count for name, count in before.items() if isinstance(count, int)}

    def speed(self, stored_bytes: int, seconds: float) -> Figures:
        rate_mb = stored_bytes / seconds / 1e6
        return {"seconds": seconds, "share": rate_mb / self.options.rate_mb,
                "over_s": seconds - stored_bytes / 1e6 / self.options.rate_mb,
                "node_mb_s": rate_mb / self.options.nodes, "node_peak_mib": self.node_peak_mib()}


def make_certificate(cluster: Cluster, folder: Path) -> str:
    """The cluster trusts it beside the system's authorities, so that it has as many to parse as with AWS."""
    file, bundle = folder / "server.pem", folder / "authorities.pem"
    certificate = cluster.run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", file,
                              "-subj", "/CN=bench", "-addext", "subjectAltName=IP:127.0.0.1")
    file.write_text(file.read_text() + certificate)
    bundle.write_text(Path("/etc/ssl/certs/ca-certificates.crt").read_text() + certificate)
    cluster.environment["AWS_CA_BUNDLE"] = str(bundle)
    return str(file)


@contextlib.contextmanager
def serving(cluster: Cluster, *words: object) -> Iterator[str]:
    """Gives the address that the server prints."""
    with subprocess.Popen(list(map(str, words)), env=cluster.environment, stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout
            yield server.stdout.readline().split()[-1].decode()
        finally:
            server.terminate()


@contextlib.contextmanager
def distant_cluster(options: argparse.Namespace, capacity: int,
                    services: int = 1) -> Iterator[DistantCluster]:
    """Several services stand behind a router."""
    with (tempfile.TemporaryDirectory(prefix="cairn-distant-", dir=options.folder) as top,
          contextlib.ExitStack() as stack):
        folder = Path(top)
        cluster = DistantCluster(options, folder / "cluster")
        cluster.environment.update(AWS_ACCESS_KEY_ID="bench", AWS_SECRET_ACCESS_KEY=secrets.token_hex(16))
        stack.callback(cluster.cairn, "down", cluster.folder)
        serve = [BIN / "cairn-object-service", "--listen", "127.0.0.1:0",
                 *(("--certificate", make_certificate(cluster, folder)) if options.https else ())]
        addresses = []
        for number in range(services):
            objects = folder / f"objects{number or ''}"
            (objects / "bucket").mkdir(parents=True)
            addresses.append(stack.enter_context(serving(cluster, *serve, "--folder", objects)))
        scheme = "https" if options.https else "http"
        cluster.endpoints = [f"{scheme}://{address}" for address in addresses]
        front = stack.enter_context(serving(cluster, ROUTER, 0, *addresses)) if services > 1 else addresses[0]
        cluster.cairn("up", cluster.folder, "--nodes", options.nodes, "--capacity", capacity,
                      "--tls", "always", "--archive", "s3://bucket", "--archive-endpoint",
                      f"{scheme}://{front}", *(() if options.https else ("--archive-tls", "off")))
        if options.node_memory:
            cluster.set_node_memory(options.node_memory)
        yield cluster


def drain(cluster: DistantCluster) -> Figures:
    """From the commit until the version is persisted, so the log's entry is included."""
    job, counts, middle = cluster.watch_job("bytes_written", "--no-restart")
    figures = {**cluster.speed(job["stored_bytes"], job["persist_lag_s"]["median"]), **middle}
    cluster.cairn("verify", "distant", "newest", "--archive", cluster.folder.parent / "objects/bucket")
    packs = len(cluster.packs())
    return {**figures, "packs": packs, "pack_mb": job["stored_bytes"] / packs / 1e6,
            **{f"{name}_per_pack": counts[name] / packs for name in ("puts", "heads", "gets", "lists")},
            "sent_ratio": counts["bytes_written"] / job["stored_bytes"], "throttled": counts["throttled"]}


def restart(cluster: DistantCluster) -> Figures:
    """The requests include those of the drain before it."""
    job, counts, middle = cluster.watch_job("bytes_read")
    return {**cluster.speed(job["stored_bytes"], job["restart_s"]["archive"]), **middle,
            "gets_per_pack": counts["gets"] / len(cluster.packs()),
            "fetched_ratio": counts["bytes_read"] / job["stored_bytes"], "throttled": counts["throttled"]}


PARTS = {"drain": drain, "restart": restart}


def cluster_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--build", type=lambda text: Path(text).resolve(), default=BIN.parent)
    parser.add_argument("--folder", default="/dev/shm")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--node-memory", help="as in cluster.toml")
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--bytes", type=int, default=3 * 10**9)
    parser.add_argument("--rate-mb", type=int, default=2800, help="the archive's MB/s, for all nodes")
    parser.add_argument("--stream-mb", type=int, default=90, help="MB/s for one request")
    parser.add_argument("--latency-ms", type=int, default=100)
    parser.add_argument("--https", action="store_true", help="TLS to the archive too")
    parser.add_argument("bench_flags", nargs="*", help="after --, for `cairn bench`")
    return parser


def main() -> None:
    parser = cluster_parser(__doc__)
    parser.add_argument("--only", choices=PARTS)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is removed.
    for part in [options.only] if options.only else PARTS:
        with distant_cluster(options, 8 * options.bytes) as cluster:
            figures = {**PARTS[part](cluster), "load": os.getloadavg()[0]}.items()
        print(part, *(f"{name}={value:.{0 if value >= 100 else 2}f}" for name, value in figures), flush=True)


if __name__ == "__main__":
    main()
