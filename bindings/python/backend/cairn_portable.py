"""Packs a built module for other hosts, with its libraries' licences. Run it as `make wheel`."""

import platform
import re
import subprocess
import sys
from pathlib import Path

from cairn_wheel import DIST_INFO, private_libraries, write_wheel


def licenses(copies: list[Path]) -> dict[str, Path]:
    """Debian's record of each file's copyright and licence, and the texts that those refer to."""
    folder = f"{platform.machine()}-linux-gnu"
    originals = [re.sub(r"cairn-[0-9a-f]+-", f"*/{folder}/", copy.name) for copy in copies]
    owners = subprocess.check_output(["dpkg-query", "-S", *originals], text=True)
    files = {package: Path("/usr/share/doc", package, "copyright")
             for package in re.findall(r"^[^:\s]+", owners, re.MULTILINE)}
    files |= {f"common-licenses/{file.name}": file for file in Path("/usr/share/common-licenses").iterdir()}
    return {f"{DIST_INFO}/licenses/{name}": file for name, file in sorted(files.items())}


def pack(build: Path) -> Path:
    module = build / "lib/_native.so"
    glibc = platform.libc_ver()[1].replace(".", "_")
    return write_wheel(build, f"manylinux_{glibc}_{platform.machine()}", module,
                       licenses(private_libraries(module)))


if __name__ == "__main__":
    print("Wrote", pack(Path(sys.argv[1])))
