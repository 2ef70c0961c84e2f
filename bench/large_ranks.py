#!/usr/bin/python3
"""Measures what the shards of a few large ranks cost: the nodes' CPU, the ranks' memory, and the reads.

Needs the targets cairn and cairn-object-service, in $CAIRN_BUILD. See journal/shard-sizes.md.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from faults.cluster import BIN, Cluster  # noqa: E402

VERSIONS = 2  # The first opens the connections and maps the memory.


def main(args: argparse.Namespace, cluster: Cluster) -> None:
    size = int(args.gigabytes * 1e9)
    cluster.up("--nodes", args.nodes, "--capacity", 4 * VERSIONS * size, "--tls", "always")
    cluster.set_archive("outage=1")

    def cpu_s() -> float:
        rows = (Path(f"/proc/{cluster.group(node)}/stat").read_text().split() for node in range(args.nodes))
        return sum(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK")

    words = [BIN / "cairn", "bench", "--ranks", args.ranks, "--bytes", size, "--versions", VERSIONS, "--json",
             "--empty-ranks", 0, "--no-archive", "--no-read-back", "--no-compress", "--readers", 1]
    bench = subprocess.Popen(list(map(str, words)), env=cluster.env, text=True, stdout=subprocess.PIPE,
                             stderr=subprocess.PIPE)
    said = {line.split(" after ")[0].strip(): cpu_s() for line in bench.stderr or []}
    out = bench.communicate()[0]
    assert bench.returncode == 0, "\n".join(said)
    seen = json.loads(out)
    written = said[f"version {VERSIONS} committed"] - said[f"version {VERSIONS} begins"]
    read = cpu_s() - said["restart from the buffer begins"]
    cells = seen["read_s"]["during_checkpoint"] or seen["read_s"]["buffered"]
    print(f"nodes' CPU: {written / args.gigabytes:.3f} s a GB in, {read / args.gigabytes:.3f} out; "
          f"stall {seen['stall_s']['each'][-1]:.2f} s; restart {seen['restart_s']['buffer']:.2f} s; "
          f"a rank's memory {seen['client_memory_bytes'] / 2**20:.0f} MiB; "
          f"a cell's p99 {1e3 * cells['p99']:.1f} ms")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--ranks", type=int, default=2)
    parser.add_argument("--gigabytes", type=float, default=1.6, help="in one version")
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(Cluster(Path(folder))) as local:
        main(parser.parse_args(), local)
