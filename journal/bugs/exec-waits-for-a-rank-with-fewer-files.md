# Under `cairn exec`, a rank with fewer files than last time held the commit for ever

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model): `exec-never-commits-after-a-rank-has-fewer-files`.
- **Showed** in a program with no barriers whose mesh had coarsened. The checkpoint was never saved, and the next one stopped the job.
- **Cause:** the only evidence that a rank had finished was last time's count of files.
- **Built and undone:** a rank also counts the calls of MPI in the thread that writes. With fewer files it has finished once it has made more than twice as many since its last file as it made between two files of this checkpoint or the last. The watchers then wait 5 s, not 1, and the version is provisional as any of theirs. A rank that has once been late gets no such credit.
- **Rejected:** any call after the last close, as the tester proposed. A rank that gathers each file's cells makes one between all its files. Also committing when the next checkpoint begins: a slow rank's rest would then join the wrong version.
- **Why it was undone:** a tester (a model) let a mesh grow, so that a rank made three times the calls between its files, and killed the job while it was slow. Half a checkpoint was the fit restart point (`exec-commits-half-after-a-longer-gather`). Any factor has such a case, and a stop with a message is the lesser harm.
- **Open:** such a rank needs a meeting, as its calls are those of a rank that lags. For the same reason, a rank that was idle last time and is late now cannot be waited for: until it opens its file, it does what an idle rank does, and waiting would never commit for GROMACS's PME ranks (`exec-commits-without-a-late-rank`).
