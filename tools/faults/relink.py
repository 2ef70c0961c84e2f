"""Makes a program of an existing build again, with some of its source edited. The build is not touched."""

import shlex
import subprocess
from pathlib import Path

from .cluster import BIN, ROOT
from .planted import Edit, edited
from .units import units_of


def with_output(command: list[str], output: Path) -> list[str]:
    at = command.index("-o") + 1
    return [*command[:at], str(output), *command[at + 1:]]


def relink(edits: list[Edit], program: str, folder: Path) -> Path:
    """The edits must be in .cpp files. `folder` then has the shape of a build. Returns the program."""
    build = BIN.parent
    copies = {}
    for file, text in edited(edits).items():
        copy = copies[ROOT / "src" / file] = folder / file.replace("/", "-")
        copy.write_text(text)

    objects: list[Path] = []
    for unit in units_of(build):
        if not copies.keys().isdisjoint(unit.files):
            source = folder / f"unit-{len(objects)}.cpp"
            source.write_text("".join(f'#include "{copies.pop(file, file)}"\n' for file in unit.files))
            objects.append(source.with_suffix(".o"))
            subprocess.run([*unit.compiler, "-O0", "-w", "-c", source, "-o", objects[-1]], cwd=build,
                           check=True)
    assert not copies, f"the build does not compile {list(copies)}"

    for name in "lib", "compile_commands.json":
        (folder / name).symlink_to(build / name)
    (folder / "bin").mkdir()
    for other in BIN.iterdir():
        if other.name != program:
            (folder / "bin" / other.name).symlink_to(other)
    last = subprocess.check_output(["ninja", "-t", "commands", "-s", f"bin/{program}"], cwd=build, text=True)
    linker, *rest = with_output(shlex.split(last.split("&&")[1]), folder / "bin" / program)
    # Objects that come first keep those of the same symbols in the libraries out.
    subprocess.run([linker, *objects, *rest], cwd=build, check=True)
    return folder / "bin" / program
