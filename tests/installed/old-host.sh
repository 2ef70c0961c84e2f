#!/usr/bin/env bash
# The bundle and the wheel, in a root that has only what RHEL 8 has: glibc 2.28 and g++ 8's runtime.
set -euo pipefail

old=$("$SOURCE/scripts/install-old-host.sh")
python=$("$SOURCE/scripts/install-conda-python.sh")
build=${CAIRN_BUILD:-$SOURCE/build}
if [[ -z $old || -z $python || -L $build/portable ]]; then
  echo "There is no old C library. Install micromamba."
  exit 77
fi

mkdir -p root/{proc,dev,tmp,conda,work}
cp -a "$old"/*/sysroot/lib64 root/
cp -L "$old"/lib/{libstdc++.so.6,libgcc_s.so.1} root/lib64/
ln -s lib64 root/lib
tar -xzf "$build/cairn-bundle.tar.gz" -C root
"$python" -m pip install --quiet --no-index --no-deps --target root/work --find-links "$build" cairn
cp "$SOURCE/examples/minimal.py" root/work/
compile() {
  "$old/bin/$(uname -m)-conda-linux-gnu-$1" "${@:2}" -Iroot/cairn/include -Lroot/cairn/lib -lcairn -Wl,-rpath,/cairn/lib
}
compile g++ -std=c++17 "$SOURCE/tests/installed/catch.cpp" -o root/work/catch
compile g++ -std=c++17 "$SOURCE/examples/minimal.cpp" -o root/work/minimal-cpp
compile gcc "$SOURCE/examples/minimal.c" -o root/work/minimal-c

# The cluster ends with the namespace's first process.
unshare --map-root-user --mount --pid --fork --kill-child bash -euo pipefail -s "$(dirname "$python")/.." <<'END'
mount -t proc proc root/proc
mount --rbind /dev root/dev
mount --bind "$1" root/conda
inside() {
  unshare --root=root --wd=/work "$@" </dev/null
}
export LD_LIBRARY_PATH= CAIRN_CONFIG=/work/cluster/client.toml TMPDIR=/tmp PYTHONDONTWRITEBYTECODE=1
inside /lib64/libc.so.6 | grep 'version 2\.28'

echo "== The programs run the main job"
inside /cairn/bin/cairn up cluster --nodes 4 --capacity 256MiB --tls always
inside /cairn/bin/cairn bench --ranks 4 --bytes 16MiB --versions 3 --json | grep '"wrong_bytes":0'

echo "== C and C++ programs of that compiler use the library"
inside ./catch
for program in ./minimal-cpp ./minimal-c; do
  inside $program
  inside $program | grep 'saved step 60'
done

echo "== Python does, also with the old C++ runtime loaded first"
inside /conda/bin/python minimal.py
inside /conda/bin/python -c "
import ctypes, numpy, runpy
ctypes.CDLL('/lib64/libstdc++.so.6', ctypes.RTLD_GLOBAL)
runpy.run_path('minimal.py')" | grep 'step 6:'
END
