# shellcheck shell=bash
# launch N PROGRAM... runs N ranks on this host alone.
launch() {
  mpirun --allow-run-as-root --oversubscribe --bind-to none --host localhost \
    --mca plm isolated --mca pml ob1 --mca btl self,vader --mca btl_vader_single_copy_mechanism none \
    --mca oob_tcp_if_include lo --mca mpi_yield_when_idle 1 -n "$@" </dev/null
}
