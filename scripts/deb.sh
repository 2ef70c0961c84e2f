#!/usr/bin/env bash
# Packs the installation as a Debian package, in the folder given or the build's. Run it as `make deb`.
set -euo pipefail
CAIRN_BUILD=$(realpath "${CAIRN_BUILD:-build}")
export CAIRN_BUILD
output=${1:-$CAIRN_BUILD}
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

mkdir "$stage/cairn"
cp -r "$(dirname "$0")/../packaging/debian" "$stage/cairn"
version=$("$CAIRN_BUILD/bin/cairn" --version | cut -d' ' -f2)
cat >"$stage/cairn/debian/changelog" <<END
cairn ($version) unstable; urgency=medium

  * See CHANGELOG.md.

 -- $(sed -n 's/^Maintainer: //p' "$stage/cairn/debian/control")  $(date -R)
END

env -C "$stage/cairn" -u MAKEFLAGS dpkg-buildpackage --build=binary --no-sign --no-pre-clean >"$stage/log" 2>&1 ||
  { cat "$stage/log" && exit 1; }
package=$(basename "$stage"/*.deb)
cp "$stage/$package" "$output"
echo "Wrote $output/$package"
