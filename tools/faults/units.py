"""What a build compiles. Most units are made of several source files: see cmake/units.cmake."""

import json
import re
import shlex
from dataclasses import dataclass
from pathlib import Path

from .cluster import ROOT


@dataclass
class Unit:
    files: list[Path]
    compiler: list[str]  # With its flags, but with no input or output. It runs in the build's folder.


def files_of(source: Path) -> list[Path]:
    if not source.name.endswith(".unit.cpp"):
        return [source.resolve()]
    return [ROOT / name for name in re.findall(r'#include "(.*)"', source.read_text())]


def units_of(build: Path) -> list[Unit]:
    units = []
    for entry in json.loads((build / "compile_commands.json").read_text()):
        command = shlex.split(entry["command"])
        if entry["file"].endswith((".c", ".cpp")):
            units.append(Unit(files_of(Path(entry["file"])), command[:command.index("-o")]))
    return units
