#!/usr/bin/env python3
"""Gives a shared library private copies of all that it uses, but for the C and C++ runtimes.

    isolate.py LIBRARY FOLDER

The loader has one namespace for files and one for symbols, and the host program comes first in both. So
the copies, which go into FOLDER, get names that nothing else has, and so does each of their symbols.
LIBRARY is changed in place, and finds FOLDER by a relative path. Prints the files that were copied.
"""

import hashlib
import os
import re
import shutil
import struct
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

RUNTIMES = re.compile(r"lib(c|m|dl|rt|pthread|resolv|stdc\+\+|gcc_s)\.so|ld-linux")
SHT_DYNSYM = 11
SYMBOL_BYTES = 24


class Symbol(NamedTuple):
    name: bytes
    defined: bool
    position: int  # Of its entry in the file, which starts with the offset of its name.


class Elf:
    """The dynamic symbols of a 64-bit, little-endian file."""

    def __init__(self, path: Path):
        self.data = bytearray(path.read_bytes())
        table, entry_bytes, count = struct.unpack_from("<Q10xHH", self.data, 40)
        sections = [struct.unpack_from("<4xI16xQQI", self.data, table + n * entry_bytes)
                    for n in range(count)]
        _, start, size, link = next(section for section in sections if section[0] == SHT_DYNSYM)
        _, strings_start, strings_size, _ = sections[link]
        self.strings = bytes(self.data[strings_start:strings_start + strings_size])
        self.symbols = []
        for position in range(start, start + size, SYMBOL_BYTES):
            name, section = struct.unpack_from("<I2xH", self.data, position)
            if name != 0:
                self.symbols.append(
                    Symbol(self.strings[name:self.strings.index(0, name)], section != 0, position))

    def defined(self) -> set[bytes]:
        return {symbol.name for symbol in self.symbols if symbol.defined}


def gnu_hash(name: bytes) -> int:
    value = 5381
    for byte in name:
        value = (value * 33 + byte) % 2**32
    return value


def private_symbol(name: bytes, tag: str) -> bytes:
    """Ends in seven digits of base 33 that keep the name's hash, so the file's hash table stays right."""
    stem = f"cairn_{tag}_".encode() + name + b"."
    missing = (gnu_hash(name) - gnu_hash(stem + b"A" * 7)) % 2**32
    return stem + bytes(ord("A") + missing // 33**place % 33 for place in reversed(range(7)))


def patchelf(file: Path, *words: str) -> None:
    subprocess.run(["patchelf", *words, file], check=True)


def rename_symbols(file: Path, names: set[bytes], tag: str) -> None:
    renamed = {name: private_symbol(name, tag) for name in sorted(names)}
    # patchelf has no command to add strings, but leaves those of a needed library that it removes.
    for option in "--add-needed", "--remove-needed":
        patchelf(file, *(word for name in renamed.values() for word in (option, name.decode())))
    elf = Elf(file)
    offsets = {string[0]: string.start() for string in re.finditer(rb"[^\0]+", elf.strings)}
    for symbol in elf.symbols:
        if symbol.name in renamed:
            struct.pack_into("<I", elf.data, symbol.position, offsets[renamed[symbol.name]])
    file.write_bytes(elf.data)


def isolate(library: Path, folder: Path) -> list[Path]:
    listing = subprocess.check_output(["ldd", library], text=True, env={"PATH": os.defpath})
    if "not found" in listing:
        sys.exit(f"{library} lacks a library:\n{listing}")
    needed = {Path(file).name: Path(file).resolve() for file in re.findall(r"(/\S+) \(0x", listing)}
    originals = {name: file for name, file in sorted(needed.items()) if not RUNTIMES.match(name)}
    shared = set[bytes]().union(*(Elf(needed[name]).defined() for name in needed.keys() - originals.keys()))
    # Two builds of Cairn in one process share their copies only if those are the same.
    tag = hashlib.sha256(b"".join(file.read_bytes() for file in originals.values())).hexdigest()[:16]
    copies = {name: folder / f"cairn-{tag}-{name}" for name in originals}
    links = [word for name, copy in copies.items() for word in ("--replace-needed", name, copy.name)]

    folder.mkdir(parents=True, exist_ok=True)
    for old in folder.glob("cairn-*.so*"):
        old.unlink()
    provided: set[bytes] = set()
    for name, copy in copies.items():
        elf = Elf(shutil.copyfile(originals[name], copy))
        provided |= elf.defined() - shared
        patchelf(copy, "--set-soname", copy.name)
        patchelf(copy, *links)
        patchelf(copy, "--set-rpath", "$ORIGIN")
        # Also those that nothing defines: zstd, for one, calls a tracing hook if the program has it.
        rename_symbols(copy, {symbol.name for symbol in elf.symbols} - shared, tag)

    patchelf(library, *links)
    patchelf(library, "--set-rpath", f"$ORIGIN/{os.path.relpath(folder, library.parent)}")
    rename_symbols(library, {symbol.name for symbol in Elf(library).symbols if not symbol.defined} & provided,
                   tag)
    return list(originals.values())


if __name__ == "__main__":
    print(*isolate(Path(sys.argv[1]), Path(sys.argv[2])), sep="\n")
