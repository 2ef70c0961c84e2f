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

from . import checker, history, holder_rules, succession, tiers
from .archive_rules import expected_census
from .cluster import ROOT, wait_for
from .facts import Facts
from .hosts import HostedCluster
from .load import Load
from .nemesis import IN_RACKS, NEED_ROOT, POWER_CUTS, Nemesis
from .outages import record_stores
from .power import PoweredCluster
from .shards import Survey

ISOLATED = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]


def exercise(cluster: HostedCluster, recorder: history.Recorder, args: Namespace) -> None:
    """The final read is made even if the cluster failed to heal, to tell that apart from a loss."""
    os.environ.update(cluster.env)  # The archive's keys.
    load = Load(cluster.dir / "client.toml", cluster.dir / "cluster.toml", recorder, "load", args.timeout)
    nemesis = Nemesis(cluster, recorder, args.seed, args.kinds)
    survey = Survey(len(cluster.members), recorder)
    with contextlib.ExitStack() as ending:
        ending.callback(load.read_everything)
        ending.enter_context(load.running(args.seed, args.version_bytes, peers=[]))
        ending.callback(cluster.set_archive, "clear=1", "rate=0")
        for number in range(args.faults):
            # A prompt drain would hide what the buffer loses, so at times the archive rejects all uploads.
            nemesis.reject_uploads(number % 10 < 6)
            nemesis.strike()
            for node in cluster.members if args.count_shards else []:
                survey.look(node, cluster.node_dir(node))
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
    nodes = args.nodes or (8 if in_racks else nodes + 4 * (args.parity - 2))
    stallable = bool({"outvote", "slow-disk", "hung-disk", "wipe-after-detours"} & set(args.kinds))
    kind = PoweredCluster if set(POWER_CUTS) & set(args.kinds) else HostedCluster
    with contextlib.closing(kind(args.dir, nodes, stallable)) as cluster:
        try:
            cluster.create(32 * args.version_bytes, draw.choice([5, 30]), in_racks, "--parity", args.parity)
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
    """It gets this process's own arguments, and a later flag wins."""
    folder.mkdir(parents=True)
    as_root = set(NEED_ROOT) & set(args.kinds) if args.command == "run" else args.directory
    isolated = [word for word in ISOLATED if not (as_root and word == "--map-root-user")]
    flags = [*sys.argv[1:], "--inside", "--dir", str(folder), "--seed", str(seed)]
    done = subprocess.run([*isolated, sys.executable, "-m", "tools.faults", *flags], cwd=ROOT, text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    print(f"seed {seed} {'FAILED' if done.returncode else 'passed'} ({folder}):\n{done.stdout}", flush=True)
    return done


def run(args: Namespace) -> bool:
    if args.inside:
        return (instance if args.command == "run" else succession.instance)(args)
    tally = checker.tally if args.command == "run" else holder_rules.tally
    top = (args.dir or Path(tempfile.mkdtemp(prefix="cairn-faults-"))).resolve()
    folders = {seed: top / f"seed-{seed}" for seed in range(args.seed, args.seed + args.instances)}
    with ThreadPoolExecutor(args.instances) as pool:
        codes = list(pool.map(lambda seed: launch(args, folders[seed], seed).returncode, folders))
    total: Counter[str] = Counter()
    for folder in folders.values():
        total.update(tally(history.load(folder.glob("history.jsonl"))))
    print(f"{codes.count(0)} of {len(codes)} passed:", *(f"{name}={count}" for name, count in total.items()))
    return not any(codes)
