"""Small programs for two ranks, which know nothing of Cairn: calls.py NAME runs one from call_cases."""

import importlib
import os
import sys
from pathlib import Path

import mpi4py

mpi4py.rc.initialize = False
mpi4py.rc.finalize = False
from mpi4py import MPI  # noqa: E402

from call_cases.kit import CASES, save  # noqa: E402

for module in Path(__file__).with_name("call_cases").glob("[a-z]*.py"):
    importlib.import_module(f"call_cases.{module.stem}")


def main(name: str) -> None:
    if name == "before_mpi":
        Path("chk").write_text("early")
    if name != "without_mpi":
        MPI.Init_thread()
        open(os.environ.get("BEGAN", os.devnull), "a").close()
        CASES.get(name, save)()
        MPI.Finalize()
    if name == "after_mpi":
        Path("chk.late").write_text("late")


if __name__ == "__main__":
    main(sys.argv[1])
