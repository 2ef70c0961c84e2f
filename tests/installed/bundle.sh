#!/usr/bin/env bash
# The bundle, unpacked and run as on a host with nothing installed, by a user who is not root.
set -euo pipefail

home=$(mktemp -d)
cd "$home"
trap '[[ ! -d cluster ]] || cairn/bin/cairn down cluster; rm -rf "$home"' EXIT
cp "${CAIRN_BUILD:-$SOURCE/build}/cairn-bundle.tar.gz" .
user=()
if ((EUID == 0)); then
  chown -R nobody .
  user=(setpriv --reuid=nobody --regid=nogroup --clear-groups)
fi
"${user[@]}" tar -xzf cairn-bundle.tar.gz
bare=("${user[@]}" env -i PATH=/nonexistent CAIRN_CONFIG=cluster/client.toml)

echo "== It takes nothing but the C library from the host"
if ldd cairn/bin/* cairn/lib/libcairn.so |
  grep '=>' | grep -vE "=> $PWD/|^\s+lib(c|m|dl|rt|pthread|resolv)\.so"; then
  exit 1
fi

echo "== It holds no program but its own, and SQLite comes with its licence"
diff <(ls cairn/bin) <(printf '%s\n' cairn cairn-mount cairn-object-service)
ls cairn/lib/cairn/libsqlite3.so.0 cairn/share/licenses/libsqlite*

echo "== It has no ICU, which would double it"
if find cairn -name '*libicu*' | grep .; then exit 1; fi

echo "== It runs the main job, also after strip"
strip --strip-unneeded cairn/bin/* cairn/lib/libcairn.so.*.*.* cairn/lib/cairn/*.so* cairn/lib/cairn/*/*
"${bare[@]}" cairn/bin/cairn up cluster --nodes 4 --capacity 256MiB
"${bare[@]}" cairn/bin/cairn bench --ranks 4 --bytes 16MiB --versions 3 --json | grep '"wrong_bytes":0'

echo "== A program links its library"
read -ra flags < <(PKG_CONFIG_PATH=$PWD/cairn/lib/pkgconfig pkg-config --cflags --libs cairn)
g++ -std=c++17 "$SOURCE/tests/installed/catch.cpp" "${flags[@]}" -o catch
"${bare[@]}" ./catch

echo "== That program's own symbols change nothing"
# shellcheck source=tests/installed/host.bash
source "$SOURCE/tests/installed/host.bash"
CAIRN_CONFIG=cluster/client.toml run_c_host cairn

echo "== It runs an unchanged program"
# shellcheck source=tests/installed/exec.bash
source "$SOURCE/tests/installed/exec.bash"
CAIRN_CONFIG=cluster/client.toml run_exec_job cairn/bin/cairn
