#!/usr/bin/python3
"""Saves many tiny versions under a rule, and prints how the stall and the nodes' memory and work change.

Each line covers one window of versions. `lead` is the coordinator, and `other` the largest of the rest.
journal/creep.md has the figures.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))

from faults.cluster import BIN, Cluster  # noqa: E402

NODES = 4


def memory_mb(process: int) -> float:
    return int(Path(f"/proc/{process}/status").read_text().split("RssAnon:")[1].split()[0]) * 1024 / 1e6


def cpu_ms(process: int) -> float:
    ticks = Path(f"/proc/{process}/stat").read_text().split(")")[-1].split()[11:13]
    return sum(map(int, ticks)) * 1000 / os.sysconf("SC_CLK_TCK")


def measure(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.run("retain", "sim", *options.rule.split())
    nodes = [cluster.group(node) for node in range(NODES)]
    used = list(map(cpu_ms, nodes))
    argv = [str(word) for word in (options.writer, "sim", options.window, options.versions)]
    with subprocess.Popen(argv, env=cluster.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                          bufsize=1) as writer:
        assert writer.stdin and writer.stdout
        for number, line in enumerate(writer.stdout, 1):
            median, mean = map(float, line.split())
            before, used = used, list(map(cpu_ms, nodes))
            lead = cluster.coordinator()
            memory = list(map(memory_mb, nodes))
            print(f"versions={number * options.window} stall_ms={median:.2f} mean_ms={mean:.2f} "
                  f"lead_cpu_ms={(used[lead] - before[lead]) / options.window:.2f} "
                  f"lead_mb={memory.pop(lead):.0f} other_mb={max(memory):.0f}", flush=True)
            print(file=writer.stdin)
    if writer.returncode != 0:
        raise SystemExit("the writer failed")
    cluster.kill(cluster.coordinator())
    began = time.monotonic()
    cluster.run("newest", "sim")
    print(f"failover_s={time.monotonic() - began:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rule", default="--keep-last 3", help="flags of `cairn retain`")
    parser.add_argument("--versions", type=int, default=100_000)
    parser.add_argument("--window", type=int, default=10_000)
    parser.add_argument("--writer", default=BIN / "creep_bench")
    parser.add_argument("--folder", default="/dev/shm")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="cairn-creep-", dir=options.folder) as folder:
        cluster = Cluster(Path(folder, "cluster"))
        try:
            cluster.up("--nodes", NODES, "--capacity", "1GiB", "--archive", Path(folder, "archive"))
            measure(cluster, options)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
