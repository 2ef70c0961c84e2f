#!/usr/bin/env bash
# Installs the peers that are missing, builds them and Cairn in build-peers, and compares them: docs/figures.md.
# The arguments are compare.py's. With --lint instead, it runs clang-tidy with the peers' headers in reach.
set -euo pipefail
here=$(realpath "$(dirname "$0")")
root=$(realpath "$here/../..")
build=$root/build-peers

"$root/scripts/install-packages.sh" >&2
mapfile -t packages <"$here/packages.txt"
if ! dpkg -s "${packages[@]}" &>/dev/null; then
  as_root=()
  ((EUID == 0)) || as_root=(sudo)
  if [[ -d /run/systemd/system ]] && ! dpkg -s ceph-base &>/dev/null; then
    echo "Masking ceph-crash.service, which this does not use. To undo: systemctl unmask ceph-crash.service" >&2
    "${as_root[@]}" systemctl mask ceph-crash.service
  fi
  "${as_root[@]}" apt-get update -q >&2
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qy --no-remove --no-install-recommends "${packages[@]}" >&2
fi

if [[ ! -x $build/conda/bin/mpirun ]]; then
  if ! command -v micromamba >/dev/null; then
    echo "ADIOS2 comes from conda-forge. Put micromamba on the PATH, then try again." >&2
    exit 1
  fi
  micromamba create -qy -p "$build/conda" --override-channels -c conda-forge 'libadios2=2.12.*=mpi_openmpi*' >&2
fi

[[ -f $build/build.ninja ]] ||
  CC=clang-19 CXX=clang++-19 LDFLAGS=-fuse-ld=lld cmake -G Ninja -S "$here" -B "$build" >&2
if [[ ${1:-} == --lint ]]; then
  exec clang-tidy-19 -p "$build" --quiet "$here"/*.cpp
fi
cmake --build "$build" -j "${JOBS:-$(nproc)}" --target all cairn cairn-object-service >&2
exec /usr/bin/python3 "$here/compare.py" --build "$build" "$@"
