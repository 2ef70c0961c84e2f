# Old disks and a still older archive revived a credential

**Found by** a tester (a model), who put back a whole site: snapshots of the nodes, and an earlier backup of the archive.

**How it showed.** A credential that was revoked after both rightly waited. `recover --older-archive` ended the wait in silence, and the credential deleted a run.

**Cause.** After a restart of all nodes, the doubt about the disks ended with the first entry that got into the log. An archive that is behind the catalog proves nothing about the disks.

**Fix.** If the order comes while that doubt lasts, it does what a recovery does, by the same function: credentials wait for the owner, and rules spare the present versions. The command names them.
It costs a `credential confirm` also where the disks were current, which the store cannot know.
The next tester (a model) showed that we had left out the fences, so a job that had lost its run saved again. That is open.
We made the order end all known jobs too, and the tester's script passed. But it then refused every rightful job that had waited through the restore of an archive, as the script of an earlier bug showed, so we undid it.
Nothing tells the two apart. A credential that waits can be confirmed, but a job that is refused is gone. The script is `older-archive-lets-a-fenced-job-save` in `tests/known_bugs`.

**Test.** `test_old_disks_and_a_still_older_archive_vouch_for_nobody` in `tests/system/test_ended_access.py`.

**Weighed for the fences, and not built:** letting the known jobs wait until they restore again or the owner confirms. They already wait for the owner: on a real cluster the old job's save exited 6 until `recover --older-archive`, and 0 after it.
A second confirmation would know no more than the first, since both copies are from before the take-over, and equal those of a site where none happened. The script's operator confirms at once, so it would still fail.
