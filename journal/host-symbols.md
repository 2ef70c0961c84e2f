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

`packaging/isolate.py` first ran at installation and when a wheel was packed, so that the package, the bundle and both ways to pip
shared it. patchelf renames symbols from 0.18 on, and Debian 12 has 0.14. So the script repoints each symbol at a new string,
whose last seven characters are chosen to keep its GNU hash. No table or relocation moves. The names hold a digest of the
originals, so two builds of Cairn in one process do not meet either.

Weak references that nothing defines are renamed too. zstd calls `ZSTD_trace_compress_begin` if the program has it.

The C and C++ runtimes stay the process's own, on purpose: a program may bring its allocator or an I/O profiler.
The `cairn` program has no host, and uses the system's libraries. The Fortran archive holds only module procedures, and calls libcairn.

## Costs, as first built

| | |
|---|---|
| Disk | 20 MB for an installation |
| `make install` | 1.3 s |
| Starting a C program | 8.8 ms in place of 6.6 (medians of 60, on a busy machine) |
| Updates of OpenSSL and curl | Reach the library only when it is installed or packed again, as with static archives |
| lintian | `embedded-library`, which is overridden. `Built-Using` names the sources |

`tests/installed/host-symbols.sh` has a host define all those symbols to abort, and offer a library of them under each file
name. The library of 0.2.0 aborts there, and also with the symbols alone.

## The library in the build folder, and `strip`

Isolating at installation left two faults. A program linked with `-Lbuild/lib -lcairn` still committed wrong parity; the manual
only said not to do that. And `strip` exited 0 and left an installed library that did not load, because patchelf lays out a
file in a way that binutils does not keep.

| Option | Outcome |
|---|---|
| Static archives where Debian has them, and something simpler for the rest | Debian has them for OpenSSL, zstd, pugixml and curl, and fmt and toml++ can be headers. That leaves ISA-L, which computes the parity, and curl's Kerberos and LDAP. The renaming would stay for those, beside a second mechanism and a list of which library gets which |
| Drop curl from the client, and with it 26 of the 33 copies | A reader of a bare archive needs HTTP with proxies. The script does not get shorter with fewer copies |
| Rename each symbol within its own bytes | The linker lets `free` share the tail of `CRYPTO_free`, and the hash table would need building again |
| Tell packagers not to strip | `dh_strip` and rpm do it by default |
| Run the script as part of the link, and have it write the files itself | Chosen |

`cairn_isolate` in `cmake/parts.cmake` makes it the link's last step, so no library exists without it, and installing or packing
only copies files. It takes whatever `ldd` shows, so a new dependency needs no entry anywhere. The link also depends on
dpkg's status file, or `make install` would miss an update of OpenSSL: packages keep their files' old times.

The script appends a longer string table as a last segment, and points the table's section at it. Its header takes the place of
a note's, and a copy's search path takes that of its soname, so no table grows and nothing moves. The files load after GNU
`strip` with `-g`, `--strip-unneeded` or nothing, and after `llvm-strip`, also when stripped twice. The bundle's programs get
their search path from the linker, so the project no longer needs patchelf.

The parts' static archives, such as `libcairn_client.a`, are steps of the build: they have no dependencies of their own to hide,
are not installed, and only the project's programs link them.
