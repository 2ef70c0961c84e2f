# A default world of one hid a launcher that gives no count

- **Found by:** a tester (a model), on the work for 0.4.0.
- **How it showed:** Under PALS, a program that set RANK=0 and WORLD_SIZE=1 had rank 0 commit its part as the whole
  version.
- **Cause:** A sign with the same rank and no count was taken to agree with any other.
- **Fix:** It does not agree with a script's or torchrun's world of one.
- **Test:** `AWorldOfOneDoesNotHideALauncherThatGivesNoCount` in tests/unit/client/launcher_test.cpp.
- **Cost:** Such a process must name its rank, as all the others had to.
- **Tried:** At first no such sign agreed. A tester (a model) showed that this refused the only rank of `mpirun -n 1`,
  whose `PMIX_RANK` has no count. A sign now counts as one process if its launcher says so in another variable.
