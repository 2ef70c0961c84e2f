# shellcheck shell=bash
# For tests of a host program that has every symbol of every library that Cairn uses. Each of those aborts.

# The library shares a C++ program's memory and exceptions.
# shellcheck disable=SC2034
of_cpp='_Zn[wa]|_Zd[la]|_ZSt9terminatev|__cxa_|__gxx_personality|__dynamic_cast|_Z\w*10__cxxabiv1'

exported() { nm -D --defined-only --without-symbol-versions "$@" | awk 'NF == 3 && $2 != "A" { print $3 }' | sort -u; }

# Writes traps.c, and a folder `traps` with a library of the same under the name of each real one.
make_traps() {
  local runtime='/(lib(c|m|resolv|stdc\+\+|gcc_s)\.so|ld-linux)' files libraries runtimes library
  # The program uses the system's own copy of each.
  files=$(ldd "${CAIRN_BUILD:-$SOURCE/build}/bin/cairn" | grep -o '/[^ ]*')
  mapfile -t libraries < <(grep -vE "$runtime" <<<"$files")
  mapfile -t runtimes < <(grep -E "$runtime" <<<"$files")
  {
    cat <<'END'
#include <stdio.h>
#include <stdlib.h>
void trap(void) {
  fputs("Cairn called a function of its host\n", stderr);
  abort();
}
END
    # No library defines zstd's hooks. It calls them if the program does.
    { exported "${libraries[@]}" && echo ZSTD_trace_{de,}compress_begin | tr ' ' '\n'; } | sort -u |
      comm -23 - <(exported "${runtimes[@]}") | grep -vxE '_end|_edata|__bss_start|_init|_fini' |
      sed 's/.*/__asm__(".globl &; .set &, trap");/'
  } >traps.c
  grep -q ' gf_inv;' traps.c
  mkdir traps
  gcc -shared -fPIC traps.c -o traps/libtraps.so
  for library in "${libraries[@]}"; do ln -s libtraps.so "traps/${library##*/}"; done
}

# run_c_host PREFIX saves and restarts from C, with the library in PREFIX/lib.
run_c_host() {
  [[ -d traps ]] || make_traps
  gcc -rdynamic "$SOURCE/tests/installed/c/host.c" traps.c -I"$SOURCE/include" -L"$1/lib" -lcairn \
    -Wl,-rpath,"$(realpath "$1/lib")" -o host
  sed '/^tls =/d; 1i tls = "always"' "$CAIRN_CONFIG" >with-tls.toml
  ARCHIVE=$(dirname "$CAIRN_CONFIG")/cluster.toml env CAIRN_CONFIG=with-tls.toml LD_LIBRARY_PATH=traps ./host "$SRANDOM"
}
