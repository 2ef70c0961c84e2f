# The hooks of `cairn exec` differed from the real calls

- **Found by** a tester (a model): `exec-*errno*`, `exec-netcdf-restart-starts-afresh`, `exec-size-is-stale-*`, `exec-hides-files-from-nftw`, `exec-refuses-fseek-in-shared-file`, `exec-hangs-*`, `exec-cannot-read-a-replaced-open-file`.
- **Showed** as netCDF finding no file, as fields that overwrote each other, as restarts with no particles, and as hangs.
- **Cause:** hooks were added one by one as programs needed them. They changed `errno`, ended a collective write early, and took any communicator of the right size for the world.
- **Fix:** each call of the C library's families, and each of MPI's, has a hook or a stated reason for none. A meeting begins on the program's own communicator, so a rank that passed the barrier in another thread can decline it. That ends the known hang with `MPI_THREAD_MULTIPLE`. It costs a barrier after each collective write, and an allreduce after a barrier of all ranks in a second thread.
- **Test:** `test_exec_families.py`, which reads the libraries' own symbols, and `test_exec_rules.py`. The barrier with spawned ranks has none: a test of it once hung in Open MPI, in its run without Cairn.
- **Wrong guess:** refusing `fts`, as a trial did. That would stop a program that only deletes an old checkpoint with it, so it is translated.
