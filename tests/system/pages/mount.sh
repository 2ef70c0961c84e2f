# shellcheck shell=bash
mkdir state
/usr/bin/python3 -c 'import h5py; h5py.File("state/chk.h5", "w")["density"] = [1.0]'
cairn save sim next state
trap '! mountpoint -q ~/runs || fusermount3 -uz ~/runs' EXIT
block 'cairn mount' >shown
wait $!
grep -q 'DATASET "density"' shown
