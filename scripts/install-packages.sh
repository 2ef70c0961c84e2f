#!/usr/bin/env bash
# Installs the Debian packages in packages.txt that are missing. With none missing, it needs no root.
# It never removes a package: if one is in the way, apt names it and stops.
# That file's paragraphs are for: the library alone, as pip builds it; the rest of a build; the tests and lint.
# The argument `build` leaves out the last. NAME:MACHINE is only for that kind of processor.
set -euo pipefail

if ! command -v dpkg-query >/dev/null; then
  echo "This is not Debian, so nothing is installed for you. scripts/packages.txt lists what Cairn needs." >&2
  exit 0
fi

installed=$(dpkg-query -W -f '${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p')
# Debian's releases of Boost conflict with each other, and any of them will do.
! grep -qx 'libboost[0-9.]*-dev' <<<"$installed" || installed+=$'\n'libboost-dev
[[ ${1:-} == build ]] && paragraphs=2 || paragraphs=3
mapfile -t missing < <(awk -v RS= "NR <= $paragraphs" "$(dirname "$0")/packages.txt" |
  sed "s/:$(uname -m)\$//; /:/d" | grep -vxF -e "$installed")
((${#missing[@]} > 0)) || exit 0

echo "Installing: ${missing[*]}" >&2
as_root=()
if ((EUID != 0)); then
  if ! command -v sudo >/dev/null; then
    echo "There is no sudo here. Run $0 as root, then try again." >&2
    exit 1
  fi
  as_root=(sudo)
fi

# Tests start their own Prometheus and Slurm. The packages' services would be open to every user.
for service in prometheus munge slurmctld slurmd; do
  [[ " ${missing[*]} " == *" $service "* && -d /run/systemd/system ]] || continue
  echo "Masking $service.service, which Cairn does not use. To undo: systemctl unmask $service.service" >&2
  "${as_root[@]}" systemctl mask $service.service
done
"${as_root[@]}" apt-get update -q
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
  apt-get install -qy --no-remove --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing[@]}"
