# A job that had renamed its folder undid a `rewind`

- **Found by** a tester (a model): `renamed-folder-hides-an-older-restore`.
- **How it showed.** A job restored into `state.part`, and renamed that. Someone rewound. The job's first save, under its own ID, passed as the successor of the copy. So it did if only the restore had `--per host`.
- **Cause.** A folder is known by its path. Beside that, only an abandoned *save* made a job count as left behind.
- **Fix.** So does its last restore, into any folder, if that has been abandoned and the job has neither read nor saved since. A note on the line is [not judged by this](put-on-an-abandoned-base-undoes-a-rewind.md).
- **A regression, mended.** At first any restore counted, if it was older than the restart point. A tester (a model) had jobs refused that had restored again, or had looked at a version long after it was abandoned.
- **A gap, mended.** A `get` from before the rewind passed for having its copy. Only a restore does.
- **Tests.** `Lines.OnlyARestoreFromBeforeARewindStandsForItsCopy`, `Lines.ARewindAbandonsARestoreIntoAnyFolder`, `Lines.AnAbandonedRestoreThatWasAnsweredRefusesNothing`.
- **Open.** A renamed restore of an older version on the line: `renamed-folder-hides-an-older-step`. Its requests equal those of a job that looks at that version, and adds a result.
- **Built and undone.** Knowing a folder by its inode alone. That script passed, but a job that deleted its plot's folder and made another was refused in 3 runs of 5, as ext4 gave it the same number.
  The time of birth would tell those apart. But hosts may differ in whether a network file system shows it, and a folder that is known today would then not be. That was not built.
- **Since 0.7.0** [one rule](../never-choose-a-parent.md) replaces this fix, and ends what it left open.
