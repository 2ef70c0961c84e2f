"""Packs a built module with every library that it uses but the C and C++ runtimes. Run it as `make wheel`."""

import platform
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from cairn_wheel import DIST_INFO, write_wheel

RUNTIMES = re.compile(r"lib(c|m|dl|rt|pthread|resolv|stdc\+\+|gcc_s)\.so")


def run(*command: str | Path) -> str:
    return subprocess.check_output(command, text=True)


def private(soname: str) -> str:
    """The loader shares libraries by name, and the process may hold another OpenSSL or curl."""
    return f"cairn-{soname}"


def licenses(libraries: list[Path]) -> dict[str, Path]:
    """Debian's record of each file's copyright and licence, and the texts that those refer to."""
    owners = run("dpkg-query", "-S", *(f"*/{file.parent.name}/{file.name}" for file in libraries))
    files = {package: Path("/usr/share/doc", package, "copyright")
             for package in re.findall(r"^[^:\s]+", owners, re.MULTILINE)}
    files |= {f"common-licenses/{file.name}": file for file in Path("/usr/share/common-licenses").iterdir()}
    return {f"{DIST_INFO}/licenses/{name}": file for name, file in sorted(files.items())}


def pack(build: Path, stage: Path) -> Path:
    module = stage / "_native.so"
    run("strip", "-o", module, build / "lib/_native.so")
    found = re.findall(r"(\S+) => (\S+)", run("ldd", module))
    libraries = {name: Path(file).resolve(strict=True) for name, file in found if not RUNTIMES.match(name)}
    copies = {soname: Path(shutil.copy(file, stage / private(soname))) for soname, file in libraries.items()}

    renames = [word for soname in libraries for word in ("--replace-needed", soname, private(soname))]
    for copy in copies.values():
        run("patchelf", "--set-soname", copy.name, copy)
    run("patchelf", *renames, module, *copies.values())
    run("patchelf", "--set-rpath", "$ORIGIN", *copies.values())
    run("patchelf", "--set-rpath", "$ORIGIN/../cairn.libs", module)

    extras = {f"cairn.libs/{copy.name}": copy for copy in copies.values()} | licenses([*libraries.values()])
    glibc = platform.libc_ver()[1].replace(".", "_")
    return write_wheel(build, f"manylinux_{glibc}_{platform.machine()}", module, extras)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        print("Wrote", pack(Path(sys.argv[1]), Path(folder)))
