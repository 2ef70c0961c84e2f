# A host program cannot replace what Cairn calls

## The problem

A program that defined its own `gf_inv` got ISA-L to call it. Its version committed with wrong parity and passed `verify`.
The loader looks for every symbol in the program first, also for a library's calls to itself: Debian's ISA-L makes 198 such
references and its libcrypto 4,048. It also shares libraries by file name, so a program's own `libzstd.so.1` becomes Cairn's.
The client uses 33 libraries, most of them through curl, with about 13,400 symbols.

0.2.0 hid its own symbols and gave the wheel's libraries private file names. We took that for isolation, but no test had a host
that defined anything.

## Options

Only the last was built. The others fail on facts that `readelf` and the package lists show.

| Option | Against it |
|---|---|
| Static archives, hidden | Debian has none of ISA-L, nor of the Kerberos that its `libcurl.a` needs. We would write our own parity and CRC, and curl's other libraries would stay shared |
| `-Bsymbolic`, protected visibility | Binds a library's calls to itself, but not ours to it, nor curl's to OpenSSL |
| Symbol versions | A definition with no version satisfies a reference with one. ISA-L and zstd have none anyway |
| `dlopen` with `RTLD_DEEPBIND` | A library that the program has already loaded stays bound to the program. It also bypasses the program's `malloc`, while libc's `strdup` does not |
| `dlmopen` | A second libc, with its own heap, thread keys and fork handlers |
| Check the parity of a known input at start | Covers one library and one input |
| Private copies, with every symbol renamed | Chosen |

`packaging/isolate.py` runs at installation and when a wheel is packed, so the package, the bundle and both ways to pip
share it. patchelf renames symbols from 0.18 on, and Debian 12 has 0.14. So the script repoints each symbol at a new string,
whose last seven characters are chosen to keep its GNU hash. No table or relocation moves. The names hold a digest of the
originals, so two builds of Cairn in one process do not meet either.

Weak references that nothing defines are renamed too. zstd calls `ZSTD_trace_compress_begin` if the program has it.

The C and C++ runtimes stay the process's own, on purpose: a program may bring its allocator or an I/O profiler.
The `cairn` program has no host, and uses the system's libraries. The Fortran archive holds only module procedures, and calls libcairn.

## Costs

| | |
|---|---|
| Disk | 20 MB for an installation |
| `make install` | 1.3 s |
| Starting a C program | 8.8 ms in place of 6.6 (medians of 60, on a busy machine) |
| Updates of OpenSSL and curl | Reach the library only when it is installed or packed again, as with static archives |
| lintian | `embedded-library`, which is overridden. `Built-Using` names the sources |

`tests/installed/host-symbols.sh` has a host define all those symbols to abort, and offer a library of them under each file
name. The library of 0.2.0 aborts there, and also with the symbols alone.
