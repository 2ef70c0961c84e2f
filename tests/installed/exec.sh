#!/usr/bin/env bash
# The installed `cairn exec` finds its library, which gives a program only its hooks and takes nothing from it.
set -euo pipefail
# shellcheck source=tests/installed/exec.bash
source "$SOURCE/tests/installed/exec.bash"
# shellcheck source=tests/installed/host.bash
source "$SOURCE/tests/installed/host.bash"

echo "== A program's own symbols change nothing"
make_traps
# Open MPI has its own use for zlib.
exported "$(cc -print-file-name=libz.so.1)" | grep -vwFf - traps.c >some_traps.c
run_exec_job "$PREFIX/bin/cairn" -rdynamic some_traps.c

echo "== It defines only names of the C library and of MPI, and its copies only private ones"
mapfile -t hosts < <(ldd view | grep -oE '/[^ ]*/lib(c|mpi)\.so[^ ]*')
# Only MPICH has the calls of MPI 4.
known=$({ exported "${hosts[@]}" && exported "$(cc -print-file-name=libmpich.so)" | grep -E '^P?MPI_'; } | sort -u)
if exported "$PREFIX/lib/cairn/exec/libcairn-exec.so" | comm -23 - <(echo "$known") | grep .; then exit 1; fi
if exported "$PREFIX"/lib/cairn/exec/cairn-* | comm -23 - <(exported "${hosts[@]}") | grep -vE "^(cairn_|$of_cpp)"; then
  exit 1
fi
