# A look at the newest version let a running job undo a `rewind`

- **Found by** a tester (a model): `look-lets-a-running-job-undo-a-rewind`.
- **Cause:** any read after the rewind counted as going back, also a restore into another folder for a plot.
- **Fix:** a job that saves the folder into which it has restored goes back only by a restore into that folder.
- **Test:** `Lines.OnlyARestoreIntoItsFolderAnswersARewind`.
- **Open:** a run's first job has restored nothing, so its look equals going back through an input folder.
- **A regression, mended:** a job that restored elsewhere and copied the files over was refused (`restore-and-copy-after-a-rewind-is-refused`). It passes if it made the rewind itself, or its step is below its abandoned one: `Lines.AStepThatHasGoneBackAnswersARewindToo`. Otherwise it looks like the plot, and must restore in place.
- **Why the rest stays** (`first-job-undoes-a-rewind`): the only sign left is a step above the job's abandoned one. But a script that restores into one folder, runs for a fixed time and saves another can rightly get that far after a short rewind. It would be refused at the end of its work.
- **Built and undone:** that sign, for every job that saves a folder. The script passed. But its twin, which restores the restart point into `in`, computes `out` from it and saves that, was refused at every round, where today it goes on. Both send the same requests, so no rule can serve both.
- **Since 0.7.0** [one rule](../never-choose-a-parent.md) replaces this fix, and ends what it left open.
