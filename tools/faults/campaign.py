"""Whole runs of the harness. Each instance has its own network and process namespaces, which end with it."""

import contextlib
import os
import random
import shutil
import subprocess
import sys
import tempfile
from argparse import Namespace
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import checker, history, tiers
from .archive_rules import expected_census
from .cluster import ROOT, wait_for
from .facts import Facts
from .hosts import HostedCluster
from .load import Load
from .nemesis import IN_RACKS, Nemesis
from .outages import record_stores

ISOLATED = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]


def exercise(cluster: HostedCluster, recorder: history.Recorder, args: Namespace) -> None:
    """The final read is made even if the cluster failed to heal, to tell that apart from a loss."""
    os.environ.update(cluster.env)  # The archive's keys.
    load = Load(cluster.dir / "client.toml", cluster.dir / "cluster.toml", recorder, "load", timeout_s=90)
    nemesis = Nemesis(cluster, recorder, args.seed, args.kinds)
    with contextlib.ExitStack() as ending:
        ending.callback(load.read_everything)
        ending.enter_context(load.running(args.seed, args.version_bytes, peers=[]))
        ending.callback(cluster.set_archive, "clear=1", "rate=0")
        for number in range(args.faults):
            # A prompt drain would hide what the buffer loses, so at times the archive rejects all uploads.
            nemesis.reject_uploads(number % 10 < 6)
            nemesis.strike()
    cluster.wait_healthy()
    load.settle()
    expected = expected_census(Facts(history.load([args.dir / "history.jsonl"]), 0))
    with contextlib.suppress(TimeoutError):  # The checker says what differs.
        wait_for("the sweeps", lambda: tiers.census(cluster.bucket) == expected, 60)
    tiers.record_census(cluster.bucket, recorder)
    cluster.kill(*cluster.members)
    record_stores(cluster, recorder, cluster.members)


def instance(args: Namespace) -> bool:
    """The seed picks the cluster too."""
    draw = random.Random(args.seed)
    nodes = draw.choice([4, 5, 6, 6, 7, 8])
    in_racks = any(kind in IN_RACKS for kind in args.kinds)
    recorder = history.Recorder(args.dir / "history.jsonl")
    problems = []
    nodes = args.nodes or (8 if in_racks else nodes)
    stallable = bool({"outvote", "slow-disk", "hung-disk"} & set(args.kinds))
    with contextlib.closing(HostedCluster(args.dir, nodes, stallable)) as cluster:
        try:
            cluster.create(32 * args.version_bytes, replace_after_s=draw.choice([5, 30]), in_racks=in_racks)
            cluster.set_archive(f"rate={draw.choice([8, 40]) * args.version_bytes}")
            exercise(cluster, recorder, args)
        except TimeoutError as error:
            problems.append(f"no progress: {error}")
        except AssertionError as error:
            problems.append(f"a command failed: {str(error)[:300]} ... {str(error)[-1000:]}")
    problems += cluster.crashes()
    for problem in problems:
        print(problem)
    for entry in args.dir.glob("*/"):
        if entry.name != "logs":
            shutil.rmtree(entry)
    return checker.report(history.load([args.dir / "history.jsonl"])) and not problems


def launch(args: Namespace, folder: Path, seed: int) -> subprocess.CompletedProcess[str]:
    folder.mkdir(parents=True)
    flags = ["--dir", folder, "--seed", seed, "--faults", args.faults, "--version-bytes", args.version_bytes,
             *(["--nodes", args.nodes] if args.nodes else []), "--kinds", *args.kinds]
    command = [*ISOLATED, sys.executable, "-m", "tools.faults", "run", "--inside", *map(str, flags)]
    done = subprocess.run(command, cwd=ROOT, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    print(f"seed {seed} {'FAILED' if done.returncode else 'passed'} ({folder}):\n{done.stdout}", flush=True)
    return done


def run(args: Namespace) -> bool:
    if args.inside:
        return instance(args)
    top = (args.dir or Path(tempfile.mkdtemp(prefix="cairn-faults-"))).resolve()
    folders = {seed: top / f"seed-{seed}" for seed in range(args.seed, args.seed + args.instances)}
    with ThreadPoolExecutor(args.instances) as pool:
        codes = list(pool.map(lambda seed: launch(args, folders[seed], seed).returncode, folders))
    total: Counter[str] = Counter()
    for folder in folders.values():
        total.update(checker.tally(history.load(folder.glob("history.jsonl"))))
    print(f"{codes.count(0)} of {len(codes)} passed:", *(f"{name}={count}" for name, count in total.items()))
    return not any(codes)
