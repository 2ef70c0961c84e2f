"""What scripts/install-packages.sh asks of apt, with stand-ins for dpkg and apt."""

import os
import subprocess
from pathlib import Path

import pytest

from faults.cluster import ROOT


@pytest.mark.parametrize("boost", ["", "libboost1.74-dev", "libboost1.81-dev"])
def test_nothing_is_removed_and_an_installed_boost_stays(tmp_path: Path, boost: str) -> None:
    programs = {"dpkg-query": f"echo installed make; echo installed {boost or 'sed'}", "sudo": 'exec "$@"',
                "apt-get": 'echo "$@"'}
    for name, body in programs.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{body}\n")
        (tmp_path / name).chmod(0o755)
    words = subprocess.check_output([ROOT / "scripts/install-packages.sh", "build"], text=True,
                                    env={**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}"}).split()
    assert "--no-remove" in words and "clang-19" in words
    assert [word for word in words if "boost" in word] == ([] if boost else ["libboost-dev"])
