"""A program that follows a list of steps, for tests that generate it."""

import os
import sys
import time
from pathlib import Path

from call_cases.kit import WORLD, case


@case
def follows_steps() -> None:
    """Each word is `barrier`, `sleep`, `iterate`, or WRITERS:NAME with a `~` for a file that is renamed."""
    for word in sys.argv[2:]:
        if word == "barrier":
            WORLD.Barrier()
        elif word == "sleep":
            time.sleep(2.5)
        elif word == "iterate":
            for _ in range(5):
                time.sleep(0.3)
                WORLD.Barrier()
        elif word.startswith("all:") or WORLD.rank == 0:
            name = word.partition(":")[2].format(rank=WORLD.rank)
            Path(name).write_text("part")
            if name.endswith("~"):
                os.rename(name, name[:-1])
