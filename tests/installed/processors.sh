#!/usr/bin/env bash
# TLS on emulated processors that lack vector instructions, or whose kernel has them turned off.
set -euo pipefail
if [[ $(uname -m) != x86_64 ]]; then
  echo "This is no x86 processor."
  exit 77
fi

trap 'cairn down cluster' EXIT
cairn up cluster --nodes 4 --capacity 64MiB --tls always
export CAIRN_CONFIG=$PWD/cluster/client.toml
head -c 1M /dev/urandom >block
for processor in max,-xsave Nehalem; do
  qemu-x86_64 -cpu $processor "$PREFIX/bin/cairn" put run next key=block --ranks 1 --job emulated
  cairn get run newest key | cmp - block
done
