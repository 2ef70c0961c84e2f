#!/usr/bin/env bash
# The Debian package, unpacked here rather than installed, so that the test needs no root.
set -euo pipefail
trap '[[ ! -d cluster ]] || root/usr/bin/cairn down cluster' EXIT

env -C "$SOURCE" scripts/deb.sh "$PWD"
dpkg-deb --raw-extract cairn_*.deb root

echo "== It follows Debian's policy"
lintian --fail-on error,warning cairn_*.deb

echo "== It takes SQLite from Debian, holds no program but its own, and starts nothing"
dpkg-deb --field cairn_*.deb Depends | grep -o libsqlite3-0
if find root/usr -type f -executable ! -name 'cairn*' | grep . || dpkg-deb --field cairn_*.deb | grep etcd ||
  grep -E 'invoke.* (re)?start' root/DEBIAN/postinst; then
  exit 1
fi

echo "== systemd has no complaint about the unit"
sed "s|^ExecStart=|&$PWD/root|" root/lib/systemd/system/cairn-node.service >cairn-node.service
systemd-analyze verify --man=no --recursive-errors=no ./cairn-node.service

echo "== It runs the main job"
env -i PATH=/nonexistent root/usr/bin/cairn up cluster --nodes 4 --capacity 256MiB
root/usr/bin/cairn bench --config cluster/client.toml --ranks 4 --bytes 16MiB --versions 3 --json | grep '"wrong_bytes":0'

echo "== A program's own symbols change nothing in its library"
# shellcheck source=tests/installed/host.bash
source "$SOURCE/tests/installed/host.bash"
CAIRN_CONFIG=cluster/client.toml run_c_host root/usr

echo "== It runs an unchanged program"
# shellcheck source=tests/installed/exec.bash
source "$SOURCE/tests/installed/exec.bash"
CAIRN_CONFIG=cluster/client.toml run_exec_job root/usr/bin/cairn
