#!/usr/bin/python3 -B
"""Runs clang-tidy on the units of a configured build, or on those that hold the files named.

A unit is skipped if the same text, with all that it includes, has passed under the same settings and the same
clang-tidy. ~/.cache/cairn/tidy remembers those, for every checkout."""

import argparse
import bisect
import hashlib
import itertools
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(ROOT / "tools"))

from faults.units import Unit, units_of  # noqa: E402

BUILD = Path(os.environ.get("CAIRN_BUILD", ROOT / "build")).resolve()
PASSED = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "cairn/tidy"
TIDY = "clang-tidy-19"
# It needs headers that the build does not know.
NOT_CHECKED = set(ROOT.glob("tests/installed/amrex*.cpp"))
# A directive between two files makes readability-duplicate-include forget what the first included.
SEAM = "#define CAIRN_END_OF_FILE\n"


def output_of(*argv: object) -> bytes:
    return subprocess.check_output(list(map(str, argv)), cwd=BUILD)


def check(unit: Unit, program: bytes) -> str | None:
    """Returns the findings, or None if the unit was skipped.

    Several checks and warnings look only at the main file. So the unit's files are joined, and not included,
    and clang-tidy sees the whole in place of the first."""
    first = unit.files[0]
    texts = [file.read_text() + SEAM for file in unit.files]
    with tempfile.TemporaryDirectory() as scratch:
        joined, overlay = Path(scratch, first.name), Path(scratch, "overlay.json")
        joined.write_text("".join(texts))
        overlay.write_text(json.dumps({"version": 0, "use-external-names": False, "roots": [
            {"type": "file", "name": str(first), "external-contents": str(joined)}]}))

        # Unlike plain preprocessing, this keeps the comments and the macros, which checks read too.
        text = subprocess.run([*unit.compiler, "-ivfsoverlay", overlay, "-E", "-frewrite-includes", first],
                              cwd=BUILD, capture_output=True)
        settings = output_of(TIDY, "--dump-config", first, "--")
        inputs = b"\0".join([program, settings, *map(os.fsencode, unit.compiler), text.stdout])
        mark = PASSED / hashlib.sha256(inputs.replace(os.fsencode(ROOT), b"")).hexdigest()
        if text.returncode == 0 and mark.exists():
            return None
        result = subprocess.run([TIDY, "--quiet", f"--vfsoverlay={overlay}", first, "--", *unit.compiler[1:]],
                                cwd=BUILD, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode == 0:
        mark.touch()
        return ""

    starts = [0, *itertools.accumulate(text.count("\n") for text in texts)]

    def true_place(match: re.Match[str]) -> str:
        index = bisect.bisect_left(starts, int(match[1])) - 1
        return f"{unit.files[index]}:{int(match[1]) - starts[index]}:"

    findings = re.sub(rf"{re.escape(str(first))}:(\d+):", true_place, result.stdout)
    return f"{findings}{TIDY} exited {result.returncode} on the unit of {first}\n"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-j", "--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("files", nargs="*", type=Path, help="source files (default: all that git tracks)")
    options = parser.parse_args()
    tracked = subprocess.check_output(["git", "ls-files", "*.cpp", "*.c"], cwd=ROOT, text=True).splitlines()
    wanted = {file.resolve() for file in options.files or [ROOT / name for name in tracked]} - NOT_CHECKED

    output_of("ninja", "build.ninja")
    units = [unit for unit in units_of(BUILD) if not wanted.isdisjoint(unit.files)]
    if unknown := wanted.difference(*(unit.files for unit in units)):
        sys.exit(f"No target in cmake/ has {', '.join(sorted(map(str, unknown)))}, so its flags are unknown.")
    units.sort(key=lambda unit: -sum(file.stat().st_size for file in unit.files))
    program = output_of("dpkg-query", "--show", TIDY) + Path(__file__).read_bytes()
    PASSED.mkdir(parents=True, exist_ok=True)

    skipped = failed = 0
    with ThreadPoolExecutor(options.jobs) as pool:
        for findings in pool.map(lambda unit: check(unit, program), units):
            print(findings or "", end="", flush=True)
            skipped += findings is None
            failed += bool(findings)
    print(f"clang-tidy: {len(units)} units, {skipped} had passed before, {failed} failed")
    return int(failed > 0)


if __name__ == "__main__":
    sys.exit(main())
