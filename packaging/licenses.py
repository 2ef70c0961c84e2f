#!/usr/bin/env python3
"""Copies the licences of the libraries that travel with a build into a folder.

    licenses.py BUILD FOLDER LIBRARY...
"""

import json
import platform
import re
import shutil
import subprocess
import sys
from pathlib import Path


def copy_debians(names: set[str], folder: Path) -> None:
    patterns = [f"*/{platform.machine()}-linux-gnu/{name}" for name in names]
    owners = subprocess.check_output(["dpkg-query", "-S", *patterns], text=True)
    for package in re.findall(r"^[^:\s]+", owners, re.MULTILINE):
        shutil.copy(Path("/usr/share/doc", package, "copyright"), folder / package)


def copy_condas(names: set[str], folder: Path, prefix: Path) -> None:
    packages = [json.loads(file.read_text()) for file in prefix.glob("conda-meta/*.json")]
    owners = {file: package for package in packages for file in package["files"]}
    for package in (owners[f"lib/{name}"] for name in names):
        unpacked = Path(package["extracted_package_dir"]).resolve(strict=True)
        texts = [file for part in ("info", "share") for file in unpacked.glob(f"{part}/licenses/**/*")]
        (folder / package["name"]).write_bytes(
            "{name} {version} from conda-forge: {license}\n\n".format(**package).encode()
            + b"\n".join(file.read_bytes() for file in texts if file.is_file()))


def copy_licenses(build: Path, folder: Path, libraries: list[Path]) -> None:
    shutil.copytree("/usr/share/common-licenses", folder / "common-licenses")
    names = {re.sub(r"^cairn-[0-9a-f]+-", "", library.name) for library in libraries}
    if toolchain := re.search(r"^CAIRN_TOOLCHAIN:\w+=(.+)", (build / "CMakeCache.txt").read_text(), re.M):
        copy_condas(names, folder, Path(toolchain[1]))
    else:
        copy_debians(names, folder)


if __name__ == "__main__":
    copy_licenses(Path(sys.argv[1]), Path(sys.argv[2]), [Path(name) for name in sys.argv[3:]])
