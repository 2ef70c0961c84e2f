#!/usr/bin/env bash
# Runs array_bench with these arguments against a local cluster of its own, such as: run.sh bulk --edge 512
set -euo pipefail
bin=${CAIRN_BUILD:-$(dirname "$0")/../../build}/bin
work=$(mktemp -d)
trap '"$bin/cairn" down "$work/cluster" >/dev/null; rm -rf "$work"' EXIT
"$bin/cairn" up "$work/cluster" --nodes 6 --capacity 6GiB --archive-rate 4GB/s >/dev/null
CAIRN_CONFIG=$work/cluster/client.toml "$bin/array_bench" "$@"
