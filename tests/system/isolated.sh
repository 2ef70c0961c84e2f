#!/usr/bin/env bash
# Runs a command as the same user, with a session, process IDs, a loopback network and temporary folders of its
# own. All that it starts ends with it. Linux shares the cores equally among sessions, and each node has one.
set -euo pipefail

if (($$ != 1)); then
  TMPDIR=$(mktemp -d --tmpdir cairn-XXXX)
  export TMPDIR
  chmod 1777 "$TMPDIR"
  trap 'rm -rf "$TMPDIR"' EXIT
  as_user=()
  ((EUID == 0)) || as_user=(--map-current-user --keep-caps)
  setpriv --pdeathsig KILL unshare "${as_user[@]}" --net --pid --mount-proc --kill-child setsid "$0" "$@"
  exit
fi

ip link set lo up
# Slurm listens at the address of the host's name, and looks up no name on a host that has only 127.0.0.1.
ip address add 127.0.1.1/8 dev lo
echo "127.0.1.1 $HOSTNAME" | cat - /etc/hosts >"$TMPDIR/hosts"
mount --bind "$TMPDIR/hosts" /etc/hosts
# Open MPI names its files after process IDs.
mount -t tmpfs none /dev/shm
exec setpriv --inh-caps -all --ambient-caps -all "$@"
