#!/usr/bin/env bash
# Packs the installation and every shared library but the C library. Run it as `make bundle`.
set -euo pipefail
output=${CAIRN_BUILD:-build}/cairn-bundle.tar.gz
build=${CAIRN_BUILD:-build}/portable
toolchain=$(sed -n 's/^CAIRN_TOOLCHAIN:[A-Z]*=//p' "$build/CMakeCache.txt")
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
root=$stage/cairn

DESTDIR='' cmake --install "$build" --prefix "$root" --strip >/dev/null
mapfile -t ours < <(find "$root/bin" "$root/lib" -maxdepth 1 -type f \( -name 'cairn*' -path '*/bin/*' -o -name '*.so*' \))

# The C library must be the host's own, as it goes with the host's loader and name services.
mapfile -t libraries < <(LD_LIBRARY_PATH=$root/lib${toolchain:+:$toolchain/lib} ldd "${ours[@]}" |
  awk '$2 == "=>" && $1 !~ /^(lib(c|m|dl|rt|pthread|resolv)\.so|libcairn|cairn-)/ { print $3 }' | sort -u)
for library in "${libraries[@]}"; do strip --strip-unneeded -o "$root/lib/cairn/${library##*/}" "$library"; done
strip --strip-unneeded "$root"/lib/cairn/*/cairn-*.so*
find "$root/lib" -name '*.a' -exec strip --strip-debug {} +
"$(dirname "$0")/../packaging/licenses.py" "$build" "$root/share/licenses" "${libraries[@]}" "$root"/lib/cairn/*/cairn-*.so*

# The library and the one that `cairn exec` preloads have the same private copies.
for copy in "$root"/lib/cairn/exec/cairn-*.so*; do
  for twin in "$root"/lib/cairn/[0-9]*/"${copy##*/}"; do
    ! cmp -s "$twin" "$copy" || ln -f "$twin" "$copy"
  done
done

tar -czf "$output" --owner=0 --group=0 -C "$stage" cairn
echo "Wrote $output"
