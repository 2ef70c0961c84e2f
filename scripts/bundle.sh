#!/usr/bin/env bash
# Packs the installation and every shared library but the C library. Run it as `make bundle`.
set -euo pipefail
build=${CAIRN_BUILD:-build}
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
root=$stage/cairn

DESTDIR='' cmake --install "$build" --prefix "$root" --strip >/dev/null
mkdir -p "$root/lib/cairn" "$root/share/licenses"
mapfile -t ours < <(find "$root/bin" "$root/lib" -maxdepth 1 -type f \( -name 'cairn*' -path '*/bin/*' -o -name '*.so*' \))

# Debian's record of a file's copyright and licence travels with the file.
add_license() {
  local package
  package=$(dpkg-query -S "*/$(basename "$(dirname "$1")")/$(basename "$1")" | sed -n '1s/:.*//p')
  cp "/usr/share/doc/$package/copyright" "$root/share/licenses/$package"
}
cp -r /usr/share/common-licenses "$root/share/licenses/"

# The C library must be the host's own, as it goes with the host's loader and name services.
LD_LIBRARY_PATH=$root/lib ldd "${ours[@]}" |
  awk '$2 == "=>" && $1 !~ /^(lib(c|m|dl|rt|pthread|resolv)\.so|libcairn|cairn-)/ { print $3 }' | sort -u |
  while read -r library; do
    cp "$library" "$root/lib/cairn/"
    add_license "$(realpath "$library")"
  done

tar -czf "$build/cairn-bundle.tar.gz" --owner=0 --group=0 -C "$stage" cairn
echo "Wrote $build/cairn-bundle.tar.gz"
