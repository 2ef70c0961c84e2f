#!/usr/bin/env python3
"""Gives a shared library private copies of all that it uses, but for the C runtime.

    isolate.py LIBRARY FOLDER [--search FOLDERS] [--share NAME]...

The loader has one namespace for files and one for symbols, and the host program comes first in both. So
the copies, which go into FOLDER, get names that nothing else has, and so does each of their symbols.
LIBRARY is changed in place, and must have been linked with FOLDER in its search path.
"""

import argparse
import hashlib
import os
import re
import struct
import subprocess
import sys
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

RUNTIMES = re.compile(r"lib(c|m|dl|rt|pthread|resolv|gcc_s|[a-z]+san)\.so|ld-linux")
# Exceptions and memory pass between a C++ program and the library, so both use the first C++ runtime's.
PROCESS_WIDE = re.compile(rb"__cxa_|__gxx_personality|__dynamic_cast|_Z\w*10__cxxabiv1|_Zn[wa]|_Zd[la]|"
                          rb"_ZSt9terminatev")
PT_LOAD, PT_NOTE, PF_W, PF_R = 1, 4, 2, 4
SHT_DYNAMIC, SHT_DYNSYM, SHT_GNU_VERNEED = 6, 11, 0x6FFFFFFE
DT_NEEDED, DT_STRTAB, DT_STRSZ, DT_SONAME, DT_RUNPATH = 1, 5, 10, 14, 29
HEADER = struct.Struct("<32xQQ8xH2xH")  # Where the segments and the sections are listed, and how many.
SEGMENT = struct.Struct("<IIQQQQQQ")  # Type, flags, offset, two addresses, two sizes, alignment.
SECTION = struct.Struct("<4xI16xQQII16x")  # Type, offset, size, link, info.
SYMBOL = struct.Struct("<I2xH16x")  # Name, section.
DYNAMIC = struct.Struct("<QQ")  # Tag, value.


class Elf:
    """A 64-bit, little-endian shared library, whose names can be changed."""

    def __init__(self, path: Path):
        self.data = bytearray(path.read_bytes())
        self.segments_at, sections_at, self.segment_count, count = HEADER.unpack_from(self.data)
        headers = [sections_at + n * SECTION.size for n in range(count)]
        self.sections = {kind: rest for kind, *rest in (SECTION.unpack_from(self.data, at) for at in headers)}
        self.strings_header = headers[self.sections[SHT_DYNSYM][2]]
        _, start, size, _, _ = SECTION.unpack_from(self.data, self.strings_header)
        self.strings = self.data[start:start + size]

    def entries(self, section: int, layout: struct.Struct) -> Iterator[tuple[int, ...]]:
        """Each one's position in the file, and then its fields."""
        start, size, _, _ = self.sections[section]
        return ((at, *layout.unpack_from(self.data, at)) for at in range(start, start + size, layout.size))

    def string(self, offset: int) -> bytes:
        return bytes(self.strings[offset:self.strings.index(0, offset)])

    def add_string(self, text: bytes) -> int:
        self.strings += text + b"\0"
        return len(self.strings) - len(text) - 1

    def symbols(self, defined: bool) -> set[bytes]:
        return {self.string(name) for _, name, section in self.entries(SHT_DYNSYM, SYMBOL)
                if name != 0 and (section != 0) == defined}

    def needed(self) -> list[str]:
        entries = self.entries(SHT_DYNAMIC, DYNAMIC)
        return [self.string(name).decode() for _, tag, name in entries if tag == DT_NEEDED]

    def rename(self, position: int, names: Mapping[bytes, bytes]) -> None:
        """`position` holds the offset of a string."""
        if (old := self.string(*struct.unpack_from("<I", self.data, position))) in names:
            struct.pack_into("<I", self.data, position, self.add_string(names[old]))

    def rename_symbols(self, names: Mapping[bytes, bytes]) -> None:
        for at, _, _ in self.entries(SHT_DYNSYM, SYMBOL):
            self.rename(at, names)

    def rename_needed(self, files: Mapping[bytes, bytes]) -> None:
        for at, tag, _ in self.entries(SHT_DYNAMIC, DYNAMIC):
            if tag == DT_NEEDED:
                self.rename(at + 8, files)
        # The list of the symbol versions that it needs names the files again.
        at, _, _, count = self.sections.get(SHT_GNU_VERNEED, (0, 0, 0, 0))
        for _ in range(count):
            self.rename(at + 4, files)
            at += struct.unpack_from("<I", self.data, at + 12)[0]

    def replace_entries(self, old_tag: int, tag: int, value: int) -> None:
        for at, found, _ in self.entries(SHT_DYNAMIC, DYNAMIC):
            if found == old_tag:
                DYNAMIC.pack_into(self.data, at, tag, value)

    def write(self, path: Path) -> None:
        """The longer string table gets a last segment, in the place of another. Nothing else moves, and the
        table's section says where it is, so `strip` keeps the file loadable."""
        segments = [SEGMENT.unpack_from(self.data, self.segments_at + n * SEGMENT.size)
                    for n in range(self.segment_count)]
        drop_a_segment(segments)
        last = max(n for n, segment in enumerate(segments) if segment[0] == PT_LOAD)
        _, _, _, start, _, _, length, page = segments[last]
        offset, size = len(self.data), len(self.strings)
        address = -(-(start + length) // page) * page + offset % page
        segments.insert(last + 1, (PT_LOAD, PF_R, offset, address, address, size, size, page))
        for n, segment in enumerate(segments):
            SEGMENT.pack_into(self.data, self.segments_at + n * SEGMENT.size, *segment)
        struct.pack_into("<QQQ", self.data, self.strings_header + 16, address, offset, size)
        self.replace_entries(DT_STRTAB, DT_STRTAB, address)
        self.replace_entries(DT_STRSZ, DT_STRSZ, size)
        path.write_bytes(self.data + self.strings)


def drop_a_segment(segments: list[tuple[int, ...]]) -> None:
    """Drops the last note, or else joins the first two segments, which hold the tables and the code."""
    if notes := [segment for segment in segments if segment[0] == PT_NOTE]:
        return segments.remove(notes[-1])
    first, second = [segment for segment in segments if segment[0] == PT_LOAD][:2]
    _, flags, offset, address, _, size, _, page = second
    if (flags | first[1]) & PF_W or address != offset or any(first[2:4]):
        sys.exit("a library has no room for another segment")
    segments[segments.index(first)] = (PT_LOAD, flags, 0, 0, 0, offset + size, offset + size, page)
    segments.remove(second)


def symbols_of(files: Iterable[Elf], defined: bool) -> set[bytes]:
    return set[bytes]().union(*(elf.symbols(defined) for elf in files))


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


def isolate(path: Path, folder: Path, search: str, share: list[str]) -> None:
    library = Elf(path)
    if any(name.startswith("cairn-") for name in library.needed()):
        return  # The build has only made its links to the file again.
    environment = {"PATH": os.defpath, "LD_LIBRARY_PATH": search}
    listing = subprocess.check_output(["ldd", path], text=True, env=environment)
    path.unlink()  # A failure from here on leaves no library that is not isolated.
    if "not found" in listing:
        sys.exit(f"{path} lacks a library:\n{listing}")
    found = {Path(file).name: Path(file) for file in re.findall(r"(/\S+) \(0x", listing)}
    copies: dict[str, Elf] = {}
    kept: dict[str, Elf] = {}
    pending = library.needed()
    for name in pending:
        if name in kept or name in copies:
            continue
        if RUNTIMES.match(name) or name.partition(".so")[0] in share:
            kept[name] = Elf(found[name])
        else:
            copies[name] = Elf(found[name])
            pending += copies[name].needed()
    provided = symbols_of(copies.values(), defined=True)
    shared = symbols_of(kept.values(), defined=True) | set(filter(PROCESS_WIDE.match, provided))
    # Two builds of Cairn in one process share their copies only if those are the same.
    tag = hashlib.sha256(b"".join(elf.data for elf in copies.values())).hexdigest()[:16]
    files = {name.encode(): f"cairn-{tag}-{name}".encode() for name in copies}
    # Also those that nothing defines: zstd, for one, calls a tracing hook if the program has it.
    wanted = symbols_of(copies.values(), defined=False)
    symbols = {name: private_symbol(name, tag) for name in (provided | wanted) - shared}

    folder.mkdir(parents=True, exist_ok=True)
    for old in folder.glob("cairn-*.so*"):
        old.unlink()
    for name, copy in copies.items():
        copy.rename_symbols(symbols)
        copy.rename_needed(files)
        # With no soname, it is known only by its file's name.
        for tag_to_replace in DT_SONAME, DT_RUNPATH:
            copy.replace_entries(tag_to_replace, DT_RUNPATH, copy.add_string(b"$ORIGIN"))
        copy.write(folder / files[name.encode()].decode())

    called = (library.symbols(defined=False) & provided) - shared
    library.rename_symbols({name: symbols[name] for name in called})
    library.rename_needed(files)
    library.write(path)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("path", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--search", default="", help="where libraries lie that the loader would not find")
    parser.add_argument("--share", action="append", default=[], help="a library to leave to the host")
    isolate(**vars(parser.parse_args()))
