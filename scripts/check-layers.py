#!/usr/bin/python3
"""Checks that each of these files in src includes only its own folder and those before it in the manual."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

PAGE = Path("docs/internals/architecture.md")
PARTS = re.findall(r"^\| `src/(\w+)` \|", PAGE.read_text(), re.MULTILINE)
SUBFOLDERS = {part: re.findall(r"\w+", names)
              for part, names in re.findall(r"^\| `(\w+)` \| ([`\w, ]+) \|$", PAGE.read_text(), re.M)}
FOLDERS = [Path(part, name) for part in PARTS for name in [*SUBFOLDERS.get(part, []), ""]]


def folder_of(file: Path) -> Path:
    """A part that lists no subfolders counts as one folder."""
    return file.parent if file.parts[0] in SUBFOLDERS else Path(file.parts[0])


def problems_in(file: Path) -> Iterator[str]:
    own = folder_of(file.relative_to("src"))
    if own not in FOLDERS:
        yield f"{file}: {PAGE} does not list src/{own}"
        return
    allowed = {Path("cairn"), *FOLDERS[:FOLDERS.index(own) + 1]}
    for number, line in enumerate(file.read_text().splitlines(), 1):
        if (used := re.match(r'#include "([^"]*)"', line)) and folder_of(Path(used[1])) not in allowed:
            yield f"{file}:{number}: src/{own} may not use {used[1]}; see {PAGE}"


if __name__ == "__main__":
    sys.exit("\n".join(problem for name in sys.argv[1:] for problem in problems_in(Path(name))) or None)
