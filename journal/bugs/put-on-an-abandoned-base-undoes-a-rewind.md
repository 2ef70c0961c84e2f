# A `put` on an abandoned base undid a `rewind`

- **Found by** a tester (a model): `put-on-its-abandoned-base-undoes-a-rewind`.
- **How it showed.** A batch job restored step 300, and someone rewound to step 100. The job's `put RUN 400 --step 400 --base 300` passed, and the abandoned state was the restart point again.
- **Cause.** To let notes pass, the check of [an abandoned restore](renamed-folder-hides-a-restore.md) excused every `put` on a base.
- **Fix.** It excuses only a note: the base is on the line, and the step is not higher than the run's. The base alone would not do, since a job may put each step on its mesh, or on `restart`.
- **Test.** `Lines.AJobWhoseRestoreWasAbandonedMayOnlyAddANoteToTheLine`.
- **Left.** A job that puts its state on a base on the line, and gives no step, sends the same requests as one that adds a note. Refusing those was tried, and a tester (a model) had correct jobs refused. `stepless-put-undoes-a-rewind` in `tests/known_bugs/scripts` shows it.
- **Since 0.7.0** [one rule](../never-choose-a-parent.md) replaces this fix, and ends what it left open.
