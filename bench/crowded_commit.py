#!/usr/bin/python3
"""Times the commits of very many simulated ranks on many small nodes with TLS, on one host or on many.

Start it on each of --hosts, with that host's number. The first prints the figures, and has the archive.
Needs cairn, cairn-object-service and scale_bench on the PATH. journal/commit-at-scale.md has the figures.
"""

import argparse
import contextlib
import json
import os
import resource
import socket
import subprocess
import tempfile
import time
from pathlib import Path

PORT = 7400
SHOWN = "late_entries", "repeated", "keys_s", "merge_s", "store_s", "commit_s", "catalog_s"
CASES = {"first": (2000, 0), "together": (0, 0), "late host": (2000, 0), "late shards": (0, 2000)}
"""For how many milliseconds the last home's ranks go on writing, and their last shards are on their way."""


def connect(host: str, port: int, limit_s: float) -> socket.socket:
    end = time.monotonic() + limit_s
    while time.monotonic() < end:
        with contextlib.suppress(OSError):
            return socket.create_connection((host, port))
        time.sleep(0.2)
    raise SystemExit(f"nothing listens on {host}:{port}")


def join(args: argparse.Namespace) -> list[socket.socket]:
    """The first host's connections to the others, or another's to the first."""
    if args.host > 0:
        links = [connect(args.hosts[0], PORT, args.limit)]
    else:
        with socket.create_server((args.hosts[0], PORT), backlog=len(args.hosts)) as server:
            links = [server.accept()[0] for _ in args.hosts[1:]]
    for link in links:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return links


def meet(args: argparse.Namespace, links: list[socket.socket]) -> None:
    for sends in args.host > 0, args.host == 0:
        for link in links:
            link.send(b".") if sends else link.recv(1)


def print_phases(logs: Path, since: dict[Path, int]) -> None:
    """Of the coordinator, if it is on this host."""
    events = []
    for log in logs.glob("node-*"):
        lines = log.read_text().splitlines()
        events += [json.loads(line) for line in lines[since.get(log, 0):] if line.startswith("{")]
        since[log] = len(lines)
    for kind in "index", "commit":
        rows = [event for event in events if event["event"] == kind]
        for phase in (name for name in (rows[0] if rows else ()) if name in SHOWN):
            scale = 1000 if phase.endswith("_s") else 1
            print(f"  {phase.replace('_s', ', ms')}:", *(f"{row[phase] * scale:.0f}" for row in rows))


def measure(args: argparse.Namespace, folder: Path, stack: contextlib.ExitStack) -> None:
    def start(name: str, *words: object) -> None:
        with open(logs / name, "w") as log:
            process = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log)
        stack.callback(process.wait)
        stack.callback(process.kill)

    count = len(args.hosts)
    logs = args.logs or folder / "logs"
    logs.mkdir(parents=True, exist_ok=True)
    nodes = [f"{args.hosts[node % count]}:{7500 + node // count * 4}" for node in range(args.nodes)]
    secret = args.secret.read_text().strip() if args.secret else os.urandom(20).hex()
    (folder / "secret").write_text(secret)
    os.environ.update(AWS_ACCESS_KEY_ID="cairn", AWS_SECRET_ACCESS_KEY=secret)
    site = Path(__file__).with_name("site.sh")
    options = ["--buffers", ",".join(nodes), "--archive", args.hosts[0], "--folder", str(folder), "--secret",
               str(folder / "secret"), "--capacity", "128MiB", "--tls", "always"]
    if args.host == 0:
        start("archive", site, "archive", 0, *options)
    else:
        subprocess.run([site, "client", *options], check=True)
    connect(args.hosts[0], 7430, args.limit).close()
    config = folder / "client.toml"
    config.write_text((folder / "cluster.toml").read_text())
    links = join(args)
    meet(args, links)
    began = time.monotonic()
    for node in range(args.host, args.nodes, count):
        start(f"node-{node}", "cairn", "node", "--config", config, "--node", node)
    while args.host == 0 and '"buffer_healthy":true' not in subprocess.run(
            ["cairn", "status", "--json", "--timeout", "5s", "--config", config], text=True,
            capture_output=True).stdout.replace(" ", ""):
        if time.monotonic() - began > args.limit:
            raise SystemExit("the nodes did not start")
        time.sleep(0.5)
    if args.host == 0:
        print(f"{args.nodes} nodes serve after {time.monotonic() - began:.1f} s", flush=True)
    meet(args, links)
    time.sleep(args.settle)
    since: dict[Path, int] = {}
    for number, (name, (late, flight)) in enumerate(CASES.items()):
        sockets = [link.fileno() for link in links]
        words = ["scale_bench", "commit", folder, "--run", f"case-{number}", "--ranks", args.ranks,
                 "--keys", args.keys * args.ranks, "--scatter", "--versions", args.versions if number else 1,
                 "--late-ms", late, "--flight-ms", flight, "--part", args.host, "--parts", count,
                 *(f"--sockets={descriptor}" for descriptor in sockets)]
        said = subprocess.run(list(map(str, words)), text=True, stdout=subprocess.PIPE, check=True,
                              pass_fds=sockets).stdout.splitlines()[:-1]
        meet(args, links)
        if said:
            print(f"{name}: commits, ms:", *(line.split()[-2] for line in said), "\n  begins:",
                  *(line.split()[3] for line in said))
        print_phases(logs, since)
    meet(args, links)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=128, help="on all hosts together")
    parser.add_argument("--ranks", type=int, default=100_000)
    parser.add_argument("--keys", type=int, default=25, help="of each rank")
    parser.add_argument("--versions", type=int, default=3, help="of each case")
    parser.add_argument("--hosts", type=lambda text: text.split(","), default=["127.0.0.1"])
    parser.add_argument("--host", type=int, default=0, help="this one's place among them")
    parser.add_argument("--secret", type=Path, help="for several hosts: a file with 32 random letters")
    parser.add_argument("--logs", type=Path, help="a folder in which the nodes' logs are kept")
    parser.add_argument("--settle", type=float, default=3, help="seconds after the start")
    parser.add_argument("--limit", type=int, default=120, help="seconds for the start")
    files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as started:
        measure(parser.parse_args(), Path(scratch), started)
