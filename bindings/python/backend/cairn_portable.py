"""Packs a built module for other hosts, with its libraries' licences. Run it as `make wheel`."""

import platform
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from cairn_wheel import DIST_INFO, ROOT, private_libraries, write_wheel


def oldest_glibc(files: list[Path]) -> int:
    """The least N for which glibc 2.N has all that they need."""
    versions = subprocess.check_output(["readelf", "--version-info", *files], text=True)
    return max(map(int, re.findall(r"Name: GLIBC_2\.(\d+)", versions)))


def pack(build: Path, folder: Path) -> Path:
    module = build / "lib/_native.so"
    copies = private_libraries(module)
    for old in folder.glob(f"cairn-*-cp{sys.version_info.major}{sys.version_info.minor}-*.whl"):
        old.unlink()
    with tempfile.TemporaryDirectory() as texts:
        subprocess.run([ROOT / "packaging/licenses.py", build, texts, *copies], check=True)
        licenses = {f"{DIST_INFO}/licenses/{file.relative_to(texts)}": file
                    for file in sorted(Path(texts).rglob("*")) if file.is_file()}
        tag = f"manylinux_2_{oldest_glibc([module, *copies])}_{platform.machine()}"
        return write_wheel(folder, tag, module, licenses)


if __name__ == "__main__":
    print("Wrote", pack(Path(sys.argv[1], "portable"), Path(sys.argv[1])))
