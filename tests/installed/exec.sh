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
# This MPI lacks the forms of its calls that end in _c.
hooks=$(exported "$PREFIX/lib/cairn/exec/libcairn-exec.so" | sed -E 's/^(P?MPI_.*)_c$/\1/' | sort -u)
if comm -23 - <(exported "${hosts[@]}") <<<"$hooks" | grep .; then exit 1; fi
if exported "$PREFIX"/lib/cairn/exec/cairn-* | comm -23 - <(exported "${hosts[@]}") | grep -vE "^(cairn_|$of_cpp)"; then
  exit 1
fi
