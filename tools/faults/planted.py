"""Checks the harness: plants a bug against each promise in a copy of the source, and must catch it."""

import shutil
import subprocess
import sys
import tempfile
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from os import environ
from pathlib import Path

from .cluster import ROOT

PROGRAMS = ["cairn", "cairn-object-service", "cairn-load-client", "bad_disk"]
Edit = tuple[str, str, str]  # A file under src, a text that it holds once, and the replacement.


@dataclass
class Bug:
    what: str
    edits: list[Edit]
    flags: str
    caught_by: str


BUGS = {
    "P1": Bug("repair counts a missing shard as held",
              [("client/segments/survey.cpp", "for (const std::uint32_t place : found.value().held)",
                "for (std::uint32_t place = 0; place < question.subjects.size(); ++place)")],
              "run --faults 4 --kinds wipe", "acknowledged_is_read_at_the_end"),
    "prune": Bug("a sweep forgets what kept versions borrow",
                 [("commit/prune/sweep_plan.cpp",
                   "Patch patch = patch_of(ledger, record);", "Patch patch;")],
                 "run --faults 8 --kinds kill wipe", "absence_is_true"),
    "sweep": Bug("a sweep leaves rank 1's packs, and nothing searches for strays",
                 [("node/tasks/sweep.cpp", "task.portion.covers(pack)",
                   "task.portion.covers(pack) && pack.rank != 1"),
                  ("commit/coordinator.cpp", "strays_.advance();", "")],
                 "run --faults 3 --kinds kill", "archive_holds_just_what_is_needed"),
    "P2": Bug("opening an aborted ID gives the newest version",
              [("commit/ledger/lookups.cpp", "if (latest.state == State::lost) raise(latest.ending);",
                "if (latest.state == State::aborted && !run.readable.empty())"
                " return found(run.readable.rbegin()->second);")],
              "run --faults 4 --kinds kill", "exact_bytes"),
    "P3": Bug("a version commits without waiting for lower ones",
              [("commit/repair/decision.cpp",
                "state.ledger.run(version.record.run).open.begin()->second == txn;",
                "true;"),
               ("commit/versions/open_versions.cpp", "require(run.readable.empty() ||", "require(true ||")],
              "run --faults 3 --kinds kill", "visible_in_order"),
    "P4": Bug("nodes may evict what is only committed, and room ignores it",
              [("commit/core/state.cpp", " || record->state == State::committed)", ")"),
               ("commit/core/state.cpp", "record->state == State::persisted ||", "record->readable() ||"),
               ("commit/room/room.cpp", "state.ledger.unpersisted_totals().footprint};", "0};"),
               ("commit/room/room.cpp", "unevenness_beyond(state.roster, room.used());", "0;")],
              "run --faults 5 --kinds kill", "acknowledged_is_read_at_the_end"),
    "P5": Bug("the deadline never fires",
              [("commit/versions/open_versions.cpp", "version.ranks.pass(elapsed);", "")],
              "run --faults 4 --kinds kill", "every_call_ends"),
    "P6": Bug("the coordinator answers without confirming its term",
              [("commit/core/reply_gate.cpp",
                "answers_.push_back({begun_ + 1,", "answers_.push_back({done_,")],
              "run --faults 14 --kinds pause isolate cut-from-nodes", "newest_never_goes_back"),
    "catalog": Bug("any three members elect, steady or not",
                   [("catalog/election.cpp", "if (reply.steady && reply", "if (reply")],
                   "run --faults 3 --nodes 5 --kinds outvote", "one_bad_disk_needs_no_recovery"),
    "loss": Bug("a job goes on after a loss, and says nothing",
                [("cli/job/claim.cpp", "if (terms.accepts_loss) return tell(news);", "return;")],
                "chain --faults 10", "no_loss_is_silent"),
    "holder": Bug("a job does not ask whether the last one lives",
                  [("cli/job/claim.cpp",
                    "node::demand_holder_is_gone(last, {}, terms.even_if_paused, patience.stop);", "")],
                  "chain --faults 10", "a_live_holder_is_not_replaced"),
}


def edited(edits: list[Edit]) -> dict[str, str]:
    """The new text of each file. Fails if the source has moved on."""
    texts = {file: (ROOT / "src" / file).read_text() for file, _, _ in edits}
    for file, old, new in edits:
        if texts[file].count(old) != 1:
            raise LookupError(f"src/{file} does not hold this exactly once: {old}")
        texts[file] = texts[file].replace(old, new)
    return texts


def configured_copy(top: Path) -> Path:
    copy = top / "cairn"
    shutil.copytree(ROOT, copy, ignore=shutil.ignore_patterns(".git", "build", "build-*"))
    subprocess.run(["cmake", "--preset", "release"], cwd=copy, check=True, stdout=sys.stderr)
    return copy


def build(edits: list[Edit], copy: Path, programs: list[str]) -> None:
    """Leaves the programs with the bug in the copy's build/bin, and its source as it was."""
    texts = edited(edits)
    for file, text in texts.items():
        (copy / "src" / file).write_text(text)
    subprocess.run(["cmake", "--build", copy / "build", "--target", *programs], check=True, stdout=sys.stderr)
    for file in texts:
        shutil.copyfile(ROOT / "src" / file, copy / "src" / file)


def is_caught(promise: str, folder: Path, seed: int) -> bool:
    bug = BUGS[promise]
    flags = [*bug.flags.split(), "--seed", str(seed), "--dir", str(folder)]
    output = subprocess.run([sys.executable, "-m", "tools.faults", *flags], cwd=ROOT, text=True,
                            env={**environ, "CAIRN_BUILD": str(folder)}, stdout=subprocess.PIPE).stdout
    print(output, file=sys.stderr)
    caught = bug.caught_by in output
    print(f"{promise}, {bug.what}: {'caught' if caught else 'MISSED'} by {bug.caught_by}", flush=True)
    return caught


def run(args: Namespace) -> bool:
    for promise in args.promises:
        edited(BUGS[promise].edits)  # An edit that no longer fits should fail before the long build.
    with tempfile.TemporaryDirectory(prefix="cairn-planted-") as top, ThreadPoolExecutor() as pool:
        copy = configured_copy(Path(top))
        runs = []
        for promise in args.promises:
            build(BUGS[promise].edits, copy, PROGRAMS)
            shutil.copytree(copy / "build" / "bin", Path(top, promise, "bin"))
            Path(top, promise, "lib").mkdir()
            shutil.copy(copy / "build" / "lib" / "libbad_disk.so", Path(top, promise, "lib"))
            runs.append(pool.submit(is_caught, promise, Path(top, promise), args.seed))
        return all(caught.result() for caught in runs)
