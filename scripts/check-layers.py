#!/usr/bin/python3
"""Checks that each of these files under src includes only its own folder and those above it in the manual."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

PAGE = Path("docs/architecture.md")
LAYERS = re.findall(r"^\| `src/(\w+)` \|", PAGE.read_text(), re.MULTILINE)


def problems_in(file: Path) -> Iterator[str]:
    own = file.parts[1]
    if own not in LAYERS:
        yield f"{file}: {PAGE} does not list src/{own}"
        return
    allowed = {"cairn", *LAYERS[:LAYERS.index(own) + 1]}
    for number, line in enumerate(file.read_text().splitlines(), 1):
        if (used := re.match(r'#include "([^/"]*)', line)) and used[1] not in allowed:
            yield f"{file}:{number}: src/{own} may not use {used[1]}; see {PAGE}"


if __name__ == "__main__":
    sys.exit("\n".join(problem for name in sys.argv[1:] for problem in problems_in(Path(name))) or None)
