# On fewer ranks, `exec` marks replaced checkpoints unfit

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model).
- **How it shows.** Each rank deleted its file, passed a barrier and wrote it anew. After a restart on fewer ranks every new version turned unfit, and after a kill the job went back to the larger job's last.
- **Cause.** `review_last_version` takes the files of the vanished ranks, which nobody deletes, for an older checkpoint that the program prefers.
- **Open.** No fix was tried, as it was found last. Three earlier changes to that one condition each traded this loss for a restart from a withdrawn checkpoint, or back. Whether a file with the same kind of name is another rank's or an older step's cannot be seen from the name.
- **Test.** `exec-marks-checkpoints-unfit-on-fewer-ranks` in `tests/known_bugs/scripts`.
