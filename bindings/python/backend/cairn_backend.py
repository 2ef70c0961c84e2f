"""What pip calls to build the package from source (PEP 517)."""

import io
import os
import shutil
import subprocess
import sys
import sysconfig
import tarfile
import tempfile
from pathlib import Path
from typing import NoReturn

if sys.hexversion < 0x030B0000:
    sys.exit("Cairn needs Python 3.11 or later.")

from cairn_wheel import DIST_INFO, NAME, ROOT, metadata, write_wheel  # noqa: E402

PROGRAMS = ("clang-19", "clang++-19", "cmake", "ninja", "pkg-config", "strip")
# The first paragraph of that list is what the client needs. NAME:MACHINE is for one kind of processor.
LISTED = (ROOT / "scripts/packages.txt").read_text().split("\n\n")[0].replace(f":{os.uname().machine}", "")
PACKAGES = [name for name in LISTED.split() if ":" not in name]


def give_up(cause: str) -> NoReturn:
    sys.exit(f"\nCairn cannot be built here: {cause}.\n"
             f"On Debian 12, this installs all that it needs:\n\n"
             f"    sudo apt-get install --no-remove {' '.join(PACKAGES)}\n\n"
             f"A wheel from `make wheel` on another machine needs none of them.")


def compile_module(build: Path) -> Path:
    if missing := [program for program in PROGRAMS if shutil.which(program) is None]:
        give_up(f"the PATH has no {', '.join(missing)}")
    configure = ["cmake", "--preset", "release", "-B", str(build), "-DCAIRN_TESTS=OFF", "-DCAIRN_FORTRAN=OFF",
                 f"-DCAIRN_PYTHON={sys.executable}"]
    if subprocess.run(configure, cwd=ROOT).returncode != 0:
        give_up("CMake lacks what it names above")
    jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL") or str(len(os.sched_getaffinity(0)))
    subprocess.run(["cmake", "--build", build, "--target", "cairn_python", "-j", jobs], check=True)
    return build / "lib/_native.so"


def prepare_metadata_for_build_wheel(metadata_directory: str, config_settings: object = None) -> str:
    folder = Path(metadata_directory, DIST_INFO)
    folder.mkdir()
    (folder / "METADATA").write_bytes(metadata())
    return folder.name


def build_wheel(wheel_directory: str, config_settings: object = None,
                metadata_directory: str | None = None) -> str:
    with tempfile.TemporaryDirectory() as build:
        platform = sysconfig.get_platform().replace("-", "_")
        return write_wheel(Path(wheel_directory), platform, compile_module(Path(build)), {}).name


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    """Holds the files that git tracks."""
    path = Path(sdist_directory, f"{NAME}.tar.gz")
    with tarfile.open(path, "w:gz") as archive:
        for name in subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True).split("\0")[:-1]:
            archive.add(ROOT / name, f"{NAME}/{name}")
        info = tarfile.TarInfo(f"{NAME}/PKG-INFO")
        info.size = len(metadata())
        archive.addfile(info, io.BytesIO(metadata()))
    return path.name
