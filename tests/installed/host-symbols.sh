#!/usr/bin/env bash
# A program's own symbols, and its own builds of the libraries that Cairn uses, change nothing that Cairn does.
set -euo pipefail
# shellcheck source=tests/installed/host.bash
source "$SOURCE/tests/installed/host.bash"

echo "== C"
run_c_host "$PREFIX"

echo "== C, with the library in the build folder"
build=${CAIRN_BUILD:-$SOURCE/build}
run_c_host "$build"

for options in --strip-unneeded -g; do
  echo "== C, after strip $options"
  rm -rf stripped && mkdir stripped && cp -a "$PREFIX/lib" stripped
  strip $options stripped/lib/libcairn.so.*.*.* stripped/lib/cairn/*/*
  run_c_host stripped
done

echo "== Fortran"
read -ra flags < <(pkg-config --cflags --libs cairn-fortran)
sed s/minimal-fortran/host-symbols-fortran/ "$SOURCE/examples/minimal.f90" >host.f90
gfortran -rdynamic host.f90 traps.c "${flags[@]}" -o host-fortran
LD_LIBRARY_PATH=traps ./host-fortran | grep 'saved step 30'
if nm --defined-only --extern-only "$build/libcairn_fortran.a" | awk 'NF == 3' | grep -v ' __cairn_'; then exit 1; fi

echo "== Python, beside libcairn.so"
/usr/bin/python3 -m pip install --quiet --no-index --no-deps --find-links "$build" --target site cairn
strip site/cairn/_native.*.so site/cairn/_native.libs/*
PYTHONPATH=site /usr/bin/python3 - <<'END'
import ctypes, os, numpy
ctypes.CDLL("./traps/libtraps.so", os.RTLD_GLOBAL)
ctypes.CDLL(os.environ["PREFIX"] + "/lib/libcairn.so", os.RTLD_GLOBAL)
import cairn
run = cairn.connect("with-tls.toml").run("host-symbols-python")
with run.begin(1) as tx:
    tx.put("key", numpy.arange(100_000) % 7)
assert run.verify(1).bad_shards == 0
run.persist(1)
archive = cairn.open_archive(os.path.dirname(os.environ["CAIRN_CONFIG"]) + "/cluster.toml")
assert (archive.run("host-symbols-python").open(1).get("key") == numpy.arange(100_000) % 7).all()
END

echo "== None of them asks the loader for a name that a program could have"
mapfile -t runtimes < <(ldd "$PREFIX/lib/libcairn.so" | grep -o '/[^ ]*' | grep -v /cairn-)
if nm -D --undefined-only --without-symbol-versions "$PREFIX/lib/libcairn.so" site/cairn/_native.*.so \
  "$PREFIX"/lib/cairn/*/* site/cairn/_native.libs/* "$build"/{,portable/}lib/{libcairn.so,_native.so} |
  awk 'NF == 2 { print $2 }' | sort -u |
  comm -23 - <(exported "${runtimes[@]}") | grep -vE "^(cairn_|_?Py|_ITM_|__gmon_start__|$of_cpp)"; then
  exit 1
fi
