# Running on the systems that supercomputers have

## The problem

A tester (a model) could start the bundle neither on glibc 2.28 (RHEL 8) nor on 2.34 (RHEL 9). The wheel and `libcairn.so` also needed
g++ 12's libstdc++. Under conda, `import cairn, matplotlib` failed: Cairn loaded the system's libstdc++ first, which was too old for
matplotlib. The source compiled only with clang.

## An old C library

| Option | Outcome |
|---|---|
| Ship glibc and its loader in the bundle | Serves the programs, but not a library in somebody else's process, nor the host's name services |
| Build in a container of RHEL 8 | Needs a container engine, and that system has few of our libraries |
| conda-forge's sysroot 2.28 and libraries, with Debian's clang | Chosen. It installs in 3 s from a warm cache, and a second build costs 590 core-seconds |

Five calls or constants were too new. `make bundle` and `make wheel` take that way by default, since an artefact for other hosts that
does not start there is no default. The wheel's tag comes from the symbol versions that its files need.

Its cipher is OpenSSL 3.6's, not libipsec-mb's. On an idle EPYC with AVX-512, 4 GB of random bytes with TLS from 32 ranks to 16 nodes stalled
the bundle for 0.69, 0.57 and 0.59 s, and the usual build for 0.61, 0.56 and 0.56 s, in turn. So it costs 2 to 12%, and 6% in the median.

Three traps:

- **Paths inside the libraries.** OpenSSL reads `openssl.cnf` and loads providers from the prefix that it was installed to. For a build under
  `/tmp`, any user of the target host could have created that. `--relocate-prefix /etc/cairn` makes it a place of root's. pkg-config then
  needs the true prefix.
- **Authorities.** For the same reason curl's built-in file does not exist on the target. We had asked curl on Debian and searched elsewhere.
  Now we always search, which is less code.
- **No note segment.** `isolate.py` put its longer string table in the place of a note's header, and conda-forge's libraries have no notes.
  A trial took `GNU_RELRO`'s header, which leaves OpenSSL's tables writable. Moving the headers to the file's end does not survive `strip`.
  So it joins the first two segments, tables and code, as linkers did before 2018.

## Its size

The bundle had grown to 81 MB, and each rank mapped 57 MB from it. It held ICU three times, for curl's list of public suffixes and for SQLite.

| Step | The bundle | A rank maps |
|---|---|---|
| A SQLite without ICU, and `packaging/no_suffixes.c` in the place of libpsl | 39 MB | 24 MB |
| One set of files for the private libraries of `libcairn.so` and `cairn exec`, a stripped object service, and `--gc-sections` | 27 MB | 23 MB |

curl asks libpsl only about cookies, which Cairn never turns on. conda-forge's last curl without it is 8.21, and pinning that would have ended its security fixes. Building curl would have slowed every CI.

The goals were 25 and 15 MB. What stands in the way of the first is the programs' own set of OpenSSL, libstdc++ and curl, about 6 MB packed: `isolate.py` renames a whole set at once, and takes no program.
Of the second, libcrypto has 6.8 MB, Cairn 5.4 and libstdc++ 3.6. Loading curl only for a read from S3 would save 3.3, which is not enough, so OpenSSL would have to be linked statically too. Neither was tried. `gzip -9` saves 0.2 MB for 9 s.

## An old or a new C++ runtime

| Option | Against it |
|---|---|
| Demand a new libstdc++, and ship it beside the library | A program's older one has the same soname, and is loaded first |
| Link it statically, hidden | A throw counts in our copy and the catch in the program's, so `std::uncaught_exceptions` drifts in both, and a commit that borrows memory relies on it. fmt, pugixml and ICU would still need a shared one |
| Link the old one, and take only the newer symbols from an archive, as Red Hat's toolsets do | The same three libraries |
| A private, renamed copy, like every other library, but for the exception machinery, RTTI's classes, `new` and `delete` | Chosen: one regular expression in `isolate.py` |

Only the last was built. The unrenamed symbols bind to the program's runtime if it has one, and otherwise to the copy. Types are
compared by name, so `catch (const std::exception&)` works. `tests/installed/catch.cpp` throws both ways and checks the count, when compiled
by g++ 8.5 and run on its runtime under glibc 2.28's loader. The kernel there is a recent one; nothing has run on Linux 4.18.

## g++

Six built-ins were clang's. Their twins are loops over the lanes. One core, 1.9 MB of Athena++ data, one run each on a loaded machine, MB/s:

| | clang 19, before | clang 19 | g++ 14 |
|---|---|---|---|
| `fast`, AVX-512: encode, decode | 3,460, 3,940 | 4,390, 4,530 | 3,020, 4,110 |
| `best`, AVX-512 | 1,410, 1,720 | 2,180, 2,370 | 1,330, 1,920 |
| `fast`, AVX2 | 3,410, 4,090 | 3,420, 4,430 | 1,220, 4,250 |
| `best`, AVX2 | 900, 1,980 | 1,070, 1,840 | 480, 1,520 |

The first two columns differ by noise: their kernels have 305,409 and 305,073 bytes. The ratios are equal in all three.
We had hoped to make the bundle with g++, so that one extra build in CI would prove both. Its encoder on AVX2 decided against that.
The build with g++ costs 210 core-seconds, and also covers `CAIRN_SYSTEM_TLS`. It evaluates arguments from right to left, where clang goes from left to right, so CI runs system tests on it.

g++ 12 and 13 lack `__builtin_clzg`, and are refused. The source has no coroutines, so g++ 12's known faults there were not the reason.

## The system's OpenSSL and curl

`CAIRN_SYSTEM_TLS` stops the copying at those three libraries. It is not the default: the wheel and the bundle must work on hosts with OpenSSL 1.1,
and a program's own OpenSSL would take Cairn's place. Turning all isolation off was simpler, but gives up ISA-L's, whose lack once committed wrong parity.
