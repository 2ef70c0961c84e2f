# A note on an old step took the run back

- **Found by** a tester (a model): `note-on-an-old-step-becomes-the-restart-point`.
- **How it showed.** `put next note=FILE --base step:100`, by a job that had read nothing, made that state the restart point. A rule then pruned steps 200 and 300.
- **Cause.** A save with no step was excused if it had any base. The reason, that it only adds to the run's state, holds only for a base that has that state.
- **Fix.** If the restart point has the line's last step, itself or through its bases, the base must have it too.
- **The first fix** took an abandoned try of that step for it, and refused puts on a mesh in a run that had given up steps. A tester (a model) found both, and then that a prune of the last step's own version hid it.
- **Tests.** `test_a_note_has_the_step_of_its_pruned_base`, and from `Lines.ANoteOnAnAbandonedTryOfTheLastStepDoesNotGoBack` to `Lines.ANoteOnAnOlderStepDoesNotGoBack`.
- **Left.** A job that has had the restart point may still name any base, as a differential checkpoint does. In a run without steps, this is [a fresh start](fresh-start-without-steps-prunes-the-run.md).
