# shellcheck shell=bash
# shellcheck source=tests/installed/mpi.bash
source "$SOURCE/tests/installed/mpi.bash"

# run_exec_job CAIRN [FLAG...] saves and restarts an MPI program with that installation's command. The flags go to
# its compiler.
run_exec_job() {
  local cairn run=exec-$SRANDOM config
  cairn=$(realpath --no-symlinks "$1") config=$(realpath "$CAIRN_CONFIG")
  mpicc "$SOURCE/tests/system/unchanged/view.c" "${@:2}" -o view
  for last in 1 2; do
    launch 2 "$cairn" exec $run --config "$config" --match 'chk*' --end close --restart '{name}' -- ./view $last
  done
  launch 2 ./view 2
  "$cairn" get $run 2 chk2 --config "$config" | cmp - chk2
  rm chk1 chk2
}
