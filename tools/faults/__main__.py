"""The fault harness: load on a real cluster, faults, and a checker. See README.md here."""

import argparse
import socket
import sys
import time
from pathlib import Path

from . import campaign, checker, history, planted, planted_catalog, tiers
from .load import Load
from .nemesis import USUAL, WEIGHTS
from .shards import Survey


def load(args: argparse.Namespace) -> bool:
    generator = Load(args.config, args.archive, history.Recorder(args.history), args.name, args.timeout)
    if args.command == "load":
        with generator.running(args.seed, args.version_bytes, args.peers):
            time.sleep(args.seconds)
    generator.read_everything()
    if args.command == "settle":
        generator.settle()
    return True


def census(args: argparse.Namespace) -> bool:
    tiers.record_census(args.bucket, history.Recorder(args.history))
    return True


def shards(args: argparse.Namespace) -> bool:
    Survey(args.nodes, history.Recorder(args.history)).look(args.node, args.folder)
    return True


def check(args: argparse.Namespace) -> bool:
    return checker.report(history.load(args.histories), args.skew, args.outages)


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python3 -m tools.faults", description=__doc__)
    commands = top.add_subparsers(dest="command", required=True)

    run = commands.add_parser("run", help="make clusters on this machine, load, break and check them")
    chain = commands.add_parser("chain", help="run one `cairn job` after another, and end each in some way")
    rivals = commands.add_parser("rivals", help="let clusters on other hosts recover one's archive")
    for command in (run, chain, rivals):
        command.set_defaults(action=campaign.run)
        command.add_argument("--faults", type=int, default=20, help="for each instance")
        command.add_argument("--instances", type=int, default=1, help="side by side, with rising seeds")
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--dir", type=Path, help="for data, histories and logs; by default a new folder")
        command.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    for command in (chain, rivals):
        command.add_argument("--directory", action="store_true", help="an archive that loses its power too")
    run.add_argument("--nodes", type=int, help="by default, 4 to 8 as the seed says")
    run.add_argument("--parity", type=int, choices=[2, 3], default=2, help="3 adds four nodes to those")
    run.add_argument("--count-shards", action="store_true", help="after each fault, by where they lie")
    run.add_argument("--timeout", type=int, default=90, help="of a call; it must outlast six slow faults")
    run.add_argument("--kinds", nargs="+", choices=WEIGHTS, default=list(USUAL))

    plant = commands.add_parser("plant", help="show that a bug against each promise is caught")
    plant.set_defaults(action=planted.run)
    plant.add_argument("--promises", nargs="+", choices=planted.BUGS, default=list(planted.BUGS))
    plant.add_argument("--seed", type=int, default=11)

    rules = commands.add_parser("plant-catalog", help="show that the catalog needs each of its rules")
    rules.set_defaults(action=planted_catalog.run)
    rules.add_argument("--rules", nargs="+", choices=planted_catalog.RULES, metavar="RULE",
                       default=list(planted_catalog.RULES))
    rules.add_argument("--seeds", type=int, default=30000, help="the most for each rule")
    rules.add_argument("--threads", type=int, default=10)

    write = commands.add_parser("load", help="load a running cluster, then read every version")
    write.add_argument("--seconds", type=float, default=60)
    write.add_argument("--peers", nargs="*", default=[], help="other generators' names, whose runs to read")
    read = commands.add_parser("read", help="only read every version of an earlier load")
    settle = commands.add_parser("settle", help="read, persist and prune, and read from the archive alone")
    for command in (write, read, settle):
        command.set_defaults(action=load)
        command.add_argument("config", type=Path, help="the cluster's client.toml")
        command.add_argument("archive", type=Path, help="a file with its [archive], such as cluster.toml")
        command.add_argument("history", type=Path, help="a new file")
        command.add_argument("--name", default=socket.gethostname(), help="the runs start with NAME-")
        command.add_argument("--timeout", type=int, default=60, help="seconds for which a call keeps trying")
    write.add_argument("--seed", type=int, default=1)
    for command in (run, write):
        command.add_argument("--version-bytes", type=int, default=512 << 10, help="of a typical version")

    count = commands.add_parser("census", help="record what the archive holds, after every load has settled")
    count.set_defaults(action=census)
    count.add_argument("bucket", type=Path, help="the archive's folder, which holds data/")
    count.add_argument("history", type=Path, help="a new file")

    survey = commands.add_parser("shards", help="record how many of a node's shards lie on spares")
    survey.set_defaults(action=shards)
    survey.add_argument("folder", type=Path, help="the node's")
    survey.add_argument("history", type=Path, help="a new file")
    survey.add_argument("--node", type=int, required=True)
    survey.add_argument("--nodes", type=int, required=True, help="with which the cluster began")

    judge = commands.add_parser("check", help="test histories against the promises")
    judge.set_defaults(action=check)
    judge.add_argument("histories", type=Path, nargs="+")
    judge.add_argument("--skew", type=float, default=0, help="seconds by which any two clocks may differ")
    judge.add_argument("--outages", action="store_true", help="several nodes failed at once: calls may fail")
    return top


if __name__ == "__main__":
    arguments = parser().parse_args()
    sys.exit(0 if arguments.action(arguments) else 1)
