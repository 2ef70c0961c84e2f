"""Makes a program of an existing build again, with some of its source edited. The build is not touched."""

import json
import re
import shlex
import subprocess
from pathlib import Path

from .cluster import BIN, ROOT
from .planted import Edit, edited


def with_output(command: list[str], output: Path) -> list[str]:
    at = command.index("-o") + 1
    return [*command[:at], str(output), *command[at + 1:]]


def files_of(unit: Path) -> list[Path]:
    """The source files that the build compiles as this unit. See cmake/units.cmake."""
    if not unit.name.startswith("UnifiedSource"):
        return [unit]
    return [(unit.parent / name).resolve() for name in re.findall(r'#include "(.*)"', unit.read_text())]


def relink(edits: list[Edit], program: str, folder: Path) -> Path:
    """The edits must be in .cpp files. `folder` then has the shape of a build. Returns the program."""
    build = BIN.parent
    copies = {}
    for file, text in edited(edits).items():
        copy = copies[ROOT / "src" / file] = folder / file.replace("/", "-")
        copy.write_text(text)

    objects = []
    for entry in json.loads((build / "compile_commands.json").read_text()):
        files = files_of(Path(entry["file"]))
        if not copies.keys().isdisjoint(files):
            unit = folder / f"unit-{len(objects)}.cpp"
            unit.write_text("".join(f'#include "{copies.pop(file, file)}"\n' for file in files))
            objects.append(unit.with_suffix(".o"))
            command = shlex.split(entry["command"])
            command[command.index("-c") + 1] = str(unit)
            subprocess.run([*with_output(command, objects[-1]), "-O0", "-w"], cwd=build, check=True)
    assert not copies, f"the build does not compile {list(copies)}"

    (folder / "lib").symlink_to(build / "lib")
    (folder / "bin").mkdir()
    for other in BIN.iterdir():
        if other.name != program:
            (folder / "bin" / other.name).symlink_to(other)
    last = subprocess.check_output(["ninja", "-t", "commands", "-s", f"bin/{program}"], cwd=build, text=True)
    linker, *rest = with_output(shlex.split(last.split("&&")[1]), folder / "bin" / program)
    # Objects that come first keep those of the same symbols in the libraries out.
    subprocess.run([linker, *objects, *rest], cwd=build, check=True)
    return folder / "bin" / program
