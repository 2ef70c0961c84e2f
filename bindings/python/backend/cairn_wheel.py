"""Writes the wheel for the interpreter that runs this."""

import base64
import hashlib
import re
import subprocess
import sys
import sysconfig
import tempfile
import tomllib
import zipfile
from pathlib import Path

PACKAGE = Path(__file__).resolve().parents[1] / "cairn"
ROOT = PACKAGE.parents[2]
VERSION = re.findall(r"project\(cairn VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[0]
NAME = f"cairn-{VERSION}"
DIST_INFO = f"{NAME}.dist-info"
PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]


def metadata() -> bytes:
    fields = ["Metadata-Version: 2.1", f"Name: {PROJECT['name']}", f"Version: {VERSION}",
              f"Summary: {PROJECT['description']}", f"Requires-Python: {PROJECT['requires-python']}",
              *(f"Requires-Dist: {dependency}" for dependency in PROJECT["dependencies"]),
              "Classifier: Typing :: Typed", "Description-Content-Type: text/markdown"]
    return "\n".join([*fields, "", ""]).encode() + (ROOT / "docs/reference/python.md").read_bytes()


def entry_points() -> bytes:
    return "".join(f"[{group}]\n" + "".join(f"{name} = {target}\n" for name, target in points.items())
                   for group, points in PROJECT["entry-points"].items()).encode()


def private_libraries(module: Path) -> list[Path]:
    """The copies that the build has made for the module."""
    return sorted(module.with_suffix(".libs").iterdir())


def stripped(library: Path) -> bytes:
    with tempfile.TemporaryDirectory() as stage:
        subprocess.run(["strip", "-o", Path(stage, library.name), library], check=True)
        return Path(stage, library.name).read_bytes()


def record_line(name: str, content: bytes) -> str:
    digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
    return f"{name},sha256={digest},{len(content)}\n"


def write_wheel(folder: Path, platform: str, module: Path, extras: dict[str, Path]) -> Path:
    """`extras` are more files, by their names in the wheel."""
    python = f"cp{sys.version_info.major}{sys.version_info.minor}"
    tag = f"{python}-{python}{sys.abiflags}-{platform}"
    sources = {f"cairn/{file.name}": file for file in sorted(PACKAGE.iterdir())
               if file.suffix in (".py", ".pyi", ".typed")}
    files = {name: file.read_bytes() for name, file in (sources | extras).items()}
    for file in private_libraries(module):
        files[f"cairn/{file.relative_to(module.parent)}"] = stripped(file)
    files[f"cairn/_native{sysconfig.get_config_var('EXT_SUFFIX')}"] = stripped(module)
    files[f"{DIST_INFO}/METADATA"] = metadata()
    files[f"{DIST_INFO}/entry_points.txt"] = entry_points()
    files[f"{DIST_INFO}/WHEEL"] = (
        f"Wheel-Version: 1.0\nGenerator: cairn\nRoot-Is-Purelib: false\nTag: {tag}\n".encode())
    record = f"{DIST_INFO}/RECORD"
    files[record] = "".join([*map(record_line, files, files.values()), f"{record},,\n"]).encode()

    path = folder / f"{NAME}-{tag}.whl"
    with zipfile.ZipFile(path, "w") as wheel:
        for name, content in files.items():
            entry = zipfile.ZipInfo(name)
            entry.external_attr = 0o100644 << 16
            wheel.writestr(entry, content, zipfile.ZIP_DEFLATED)
    return path
