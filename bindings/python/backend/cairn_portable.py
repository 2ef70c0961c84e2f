"""Packs a built module for other hosts, with its libraries' licences. Run it as `make wheel`."""

import platform
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from cairn_wheel import DIST_INFO, isolate, write_wheel


def licenses(libraries: list[Path]) -> dict[str, Path]:
    """Debian's record of each file's copyright and licence, and the texts that those refer to."""
    owners = subprocess.check_output(
        ["dpkg-query", "-S", *(f"*/{file.parent.name}/{file.name}" for file in libraries)], text=True)
    files = {package: Path("/usr/share/doc", package, "copyright")
             for package in re.findall(r"^[^:\s]+", owners, re.MULTILINE)}
    files |= {f"common-licenses/{file.name}": file for file in Path("/usr/share/common-licenses").iterdir()}
    return {f"{DIST_INFO}/licenses/{name}": file for name, file in sorted(files.items())}


def pack(build: Path, stage: Path) -> Path:
    module, extras, originals = isolate(build / "lib/_native.so", stage)
    extras |= licenses(originals)
    glibc = platform.libc_ver()[1].replace(".", "_")
    return write_wheel(build, f"manylinux_{glibc}_{platform.machine()}", module, extras)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        print("Wrote", pack(Path(sys.argv[1]), Path(folder)))
