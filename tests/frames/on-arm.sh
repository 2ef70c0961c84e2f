#!/usr/bin/env bash
# on-arm.sh CLANG FLAG...: an emulated Arm processor must decode the samples, which an x86 one wrote.
set -euo pipefail
[[ $(uname -m) == x86_64 ]] || exit 77
cd "$(dirname "$0")/../.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
"$@" --target=aarch64-linux-gnu -fuse-ld=lld -static -std=c++20 -O2 -DFMT_HEADER_ONLY -Isrc -Iinclude -Itests \
  -ffunction-sections -Wl,--gc-sections tests/frames/*.cpp src/format/codec/model/*.cpp \
  src/base/{buffer,result}.cpp -o "$work/samples"
qemu-aarch64 "$work/samples" tests/frames
