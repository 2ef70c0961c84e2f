# A disk from before a deletion put the old run's versions into the new run

- **Found by** a tester (a model).
- **How it showed.** It took a recovery over a purge of the log, and then a second with that disk.
- **Cause.** Any adopted record that had been logged and that the log lacked counted as purged from it.
- **Fix.** That no longer holds once a later catalog has logged all its records, and has written the run.
- **Tests.** `Surviving.ALaterCatalogsWholeLogEnds*`.
