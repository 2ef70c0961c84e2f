#!/usr/bin/python3
"""Times the commits of very many simulated ranks on many small nodes with TLS, and counts what they cost.

Needs root, and the targets cairn and scale_bench in $CAIRN_BUILD. journal/index-hubs.md has the figures.
"""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

from growth import Nodes

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from faults.cluster import BIN  # noqa: E402
from faults.hosts import run_alone  # noqa: E402


def main(args: argparse.Namespace, folder: Path) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    nodes = Nodes(args, folder)
    nodes.up("--nodes", args.nodes, "--capacity", f"{128 * args.nodes}MiB", "--tls", "always",
             "--archive", folder / "archive")
    time.sleep(args.settle)
    for name, versions, flight in ("first", 1, 0), ("late index", 3, 0), ("early index", args.versions, 1500):
        with nodes.step(name):
            words = [BIN / "scale_bench", "commit", nodes.dir, "--ranks", args.ranks, "--scatter", "--keys",
                     25 * args.ranks, "--versions", versions, "--flight-ms", flight]
            said = subprocess.run(list(map(str, words)), text=True, stdout=subprocess.PIPE, check=True).stdout
        print("  commits, ms:", *(line.split()[-2] for line in said.splitlines()[:-1]), flush=True)
    builds = [json.loads(line) for log in nodes.dir.glob("logs/node-*")
              for line in log.read_text().splitlines() if '"event":"index"' in line]
    for phase in "keys_s", "merge_s", "store_s":
        print(f"{phase}:", *(f"{build[phase]:.3f}" for build in builds))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=128)
    parser.add_argument("--ranks", type=int, default=100_000)
    parser.add_argument("--versions", type=int, default=5, help="with an early index")
    parser.add_argument("--settle", type=float, default=3, help="seconds after the start")
    parser.add_argument("--limit", type=int, default=120, help="seconds for the start")
    run_alone(parser, main)
