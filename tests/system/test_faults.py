"""Short runs of the fault harness."""

import subprocess
import sys
from pathlib import Path

import pytest
from faults.cluster import ROOT, Cluster

HARNESS = [sys.executable, "-m", "tools.faults"]


@pytest.mark.parametrize("seed, kinds", [(1, "kill pause"), (2, "wipe roll-back"), (3, "isolate deafen mute"),
                                         (4, "storm crash-all outvote")])
def test_the_promises_hold_under_faults(tmp_path: Path, seed: int, kinds: str) -> None:
    flags = f"--seed {seed} --faults 4 --kinds {kinds}".split()
    done = subprocess.run([*HARNESS, "run", "--dir", str(tmp_path), *flags], cwd=ROOT, text=True,
                          stdout=subprocess.PIPE)
    assert done.returncode == 0, " | ".join(done.stdout.splitlines())  # A summary shows only the first line.


def test_load_and_checker_work_apart_from_the_faults(cluster: Cluster, tmp_path: Path) -> None:
    histories = {name: str(tmp_path / f"{name}.jsonl") for name in ("a", "b")}
    configs = [str(cluster.dir / name) for name in ("client.toml", "cluster.toml")]
    loads = [subprocess.Popen([*HARNESS, "load", *configs, history, "--name", name,
                               "--peers", "a", "b", "--seconds", "8"], cwd=ROOT)
             for name, history in histories.items()]
    assert [load.wait() for load in loads] == [0, 0]
    subprocess.run([*HARNESS, "check", "--skew", "0.1", *histories.values()], cwd=ROOT, check=True)
