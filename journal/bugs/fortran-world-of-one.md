# Fortran took a copy of a false world for a job of one rank

- **Found by:** a tester (a model), as `fortran-world-of-one`.
- **How it showed:** Under another MPI's launcher each process has a world of one. With a duplicate of it, process 2 of 4 became rank 0 of 1, and could commit its part as a whole version.
- **Cause:** The compiled module serves every MPI library, so it lacks the constant `MPI_COMM_WORLD`. It knew the world only by its name, which a copy does not have.
- **Fix:** `MPI_Comm_get_parent` gives `MPI_COMM_NULL`, whose value tells Open MPI, MPICH's family and the standard ABI apart. Each has a fixed handle for the world, whose size is then asked, as in C.
- **Rejected:** Refusing every communicator of one rank but `MPI_COMM_SELF`, which would stop an ensemble that splits the world.
- **Test:** `ranks copy` in tests/installed/fortran.sh, with Open MPI only.
- **Cost:** None. With an MPI of none of these families, only the name counts, as before.
