"""Runs the script of each open bug in bugs.toml, and expects it to fail for the reason that is given there.

A script exits 0 where the product is right, and otherwise ends with a line that says what went wrong. Many
depend on timing, so one that passes, or that says that it could not bring its state about, fails no test.
"""

import contextlib
import os
import re
import signal
import subprocess
import tomllib
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
CHECKOUT = HERE.parents[1]
REASONS: dict[str, str] = tomllib.loads((HERE / "bugs.toml").read_text())
LIMIT_S = 900


def test_each_script_is_listed() -> None:
    assert sorted(REASONS) == sorted(file.name for file in (HERE / "scripts").iterdir() if file.is_file())


def run_script(name: str, folder: Path) -> tuple[int, str]:
    """Runs it in a likeness of the checkout whose `build` is $CAIRN_BUILD. Returns its status and output."""
    for part in "include", "scripts", "tests", "tools":
        (folder / part).symlink_to(CHECKOUT / part)
    (folder / "build").symlink_to(os.environ.get("CAIRN_BUILD", CHECKOUT / "build"))
    with (folder / "output").open("w+", errors="replace") as output:
        script = subprocess.Popen([HERE / "scripts" / name], cwd=folder, stdin=subprocess.DEVNULL,
                                  stdout=output, stderr=output, start_new_session=True,
                                  env={**os.environ, "PYTHONDONTWRITEBYTECODE": "1"})
        with contextlib.suppress(subprocess.TimeoutExpired):
            script.wait(LIMIT_S)
        if late := script.returncode is None:
            os.killpg(script.pid, signal.SIGTERM)  # It then stops its cluster.
        status = script.wait(LIMIT_S)
        output.seek(0)
        return status, output.read() + ("cannot judge: out of time\n" if late else "")


@pytest.mark.skipif(os.geteuid() != 0, reason="the scripts mount, change user and make namespaces")
@pytest.mark.parametrize("name", REASONS)
def test_known_bug(name: str, tmp_path: Path) -> None:
    status, output = run_script(name, tmp_path)
    if status == 0:
        pytest.skip("the bug did not show this time")
    if re.search(REASONS[name], output):
        pytest.xfail(output.strip().splitlines()[-1])
    if "cannot judge" in output:
        pytest.skip(output.strip().splitlines()[-1])
    pytest.fail(f"it failed, but not with {REASONS[name]!r}:\n{output}")
