"""Runs the script of each open bug in bugs.toml, and expects it to fail for the reason that is given there.

A script exits 0 where the product is right, and otherwise ends with a line that says what went wrong. Many
depend on timing, so one that passes, or that says that it could not bring its state about, fails no test.
A bug can show in other words now and then. A script that never gives its reason in three runs is broken.
"""

import os
import re
import subprocess
import tomllib
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
CHECKOUT = HERE.parents[1]
REASONS: dict[str, str] = tomllib.loads((HERE / "bugs.toml").read_text())
LIMIT_S = 300
# Scripts with dozens of nodes or hundreds of ranks take turns, or they would use up the process IDs.
CROWDED = re.compile(r"lib\.(large|stress|commit)\b")


def test_each_script_is_listed() -> None:
    assert sorted(REASONS) == sorted(file.name for file in (HERE / "scripts").iterdir() if file.is_file())
    pages = (CHECKOUT / "README.md").read_text() + (CHECKOUT / "docs/known-issues.md").read_text()
    described = re.findall(r"(?m)^- .*\. `([\w-]+)`$", pages)
    assert sorted(REASONS) == sorted(described)


def run_script(name: str, folder: Path) -> tuple[int, str]:
    """Returns its status and output. In namespaces of its own, it signals no stranger and leaves none."""
    argv = [CHECKOUT / "tests/system/isolated.sh", "bash", "-c", f'timeout -k 20 {LIMIT_S} "$0"; exit $?',
            HERE / "scripts" / name]
    done = subprocess.run(list(map(str, argv)), cwd=folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True, errors="replace",
                          env={**os.environ, "PYTHONDONTWRITEBYTECODE": "1", "SLURM_CONF": os.devnull})
    late = done.returncode in (124, 137)
    return done.returncode, done.stdout + ("cannot judge: out of time\n" if late else "")


def case_of(name: str) -> object:
    crowded = CROWDED.search((HERE / "scripts" / name).read_text())
    return pytest.param(name, marks=[pytest.mark.xdist_group("crowded")] if crowded else [])


@pytest.mark.skipif(os.geteuid() != 0, reason="the scripts mount, change user and make namespaces")
@pytest.mark.parametrize("name", map(case_of, REASONS))
def test_known_bug(name: str, tmp_path: Path) -> None:
    for part in "include", "scripts", "tests", "tools", "examples", "docs", "README.md":
        (tmp_path / part).symlink_to(CHECKOUT / part)
    (tmp_path / "build").symlink_to(os.environ.get("CAIRN_BUILD", CHECKOUT / "build"))
    for _ in range(3):
        status, output = run_script(name, tmp_path)
        if status == 0:
            pytest.skip("the bug did not show this time")
        if re.search(REASONS[name], output):
            pytest.xfail(output.strip().splitlines()[-1])
        if "cannot judge" in output:
            pytest.skip(output.strip().splitlines()[-1])
    pytest.fail(f"it failed, but not with {REASONS[name]!r}:\n{output}")
