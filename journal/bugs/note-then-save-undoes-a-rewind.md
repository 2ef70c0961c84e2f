# A note lets its job undo a `rewind`

- **Found by** a tester (a model).
- **How it shows.** A job restored step 300, and someone rewound. The job added a note, and its `save` of the old folder then passed.
- **Cause.** The note counts as the job's last save, which is on the line and later than its restore. `last_saved` skips notes only for a branch.
- **Open.** No fix was tried, as it was found too late for a tester to try one, and most of the changes to this check have first refused correct jobs. The next step is to skip notes there for a job whose restore was abandoned.
- **Test.** `note-then-save-undoes-a-rewind` in `tests/known_bugs/scripts`.
- **Since 0.7.0** [one rule](../never-choose-a-parent.md) replaces this fix, and ends what it left open.
