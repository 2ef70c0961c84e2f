# Bugs

Each file tells of one bug, or a few of a kind: how it was found, its cause, and what was done.

## Jobs, ranks and restarts

- [A note lets its job undo a `rewind`](note-then-save-undoes-a-rewind.md)
- [A `fit` mark gave an open version a parent that its job never had](fit-mark-gives-a-false-parent.md)
- [A look at the newest version let a running job undo a `rewind`](look-undoes-a-rewind.md)
- [`rm` did not see a batch job that had only called `open`](rm-misses-a-job-that-only-opens.md)
- [`rm` deleted the run of a job that later ones had hidden](rm-forgets-a-running-job.md)
- [After a failover, `rm` was refused for a restore that had ended](rm-after-a-failover-sees-a-restore.md)
- [A late copy of an entry let an ousted batch job back in](late-entry-forgets-an-ousted-job.md)
- [A batch job was refused after its own save](batch-job-is-refused-after-its-own-save.md)
- [A job's lost save passed for later than what it did after the recovery](lost-save-outdates-a-restore.md)
- [A note on an old step took the run back](note-on-an-old-step.md)
- [A pruned step let a fresh start pass](pruned-step-lets-a-fresh-start-pass.md)
- [A mark on an abandoned version made the new line unfit](mark-reaches-a-branch.md)
- [A job that had renamed its folder undid a `rewind`](renamed-folder-hides-a-restore.md)
- [A `put` on an abandoned base undid a `rewind`](put-on-an-abandoned-base-undoes-a-rewind.md)
- [`rm` did not see a batch job whose credential may only read](rm-misses-a-job-that-may-only-read.md)
- [A requeued Slurm job counted as its first try, if it had inherited the count](inherited-restart-count.md)
- [`put --base step:N` built on a version of another step](put-follows-a-rewritten-base.md)
- [Two errors named the wrong cause](old-verdicts-mislead.md)
- [In a run without steps, a rule pruned the real versions after a fresh start](fresh-start-without-steps-prunes-the-run.md)
- [`abort` succeeded on a version that had committed](abort-succeeds-on-a-committed-version.md)
- [A script that a task had submitted waited for ranks that did not exist](batch-script-counts-as-a-task.md)
- [A finished version that waited for the archive was never repaired](waiting-heir-blocks-a-replacement.md)
- [In an outage, two new disks abort a save on a base that can still be read](two-new-disks-in-turn-abort-an-heir.md)
- [In an outage, two new disks abort a save on an older base](two-new-disks-abort-an-older-bases-heir.md)
- [xarray gave other cells than those asked for](xarray-places.md)
- [`advise`, the mount and `down` left something out](advice-mount-and-down.md)
- [Python's queue dropped a get that came during another thread's wait](python-queue-drops-another-threads-get.md)
- [A former coordinator's table of mounts could replace a newer one](late-table-of-mounts.md)
- [Three fixes of `exec` took in too much](exec-guesses-too-widely.md)
- [A steady `save` was aborted for making no progress](busy-save-misses-deadline.md)
- [After a job's first commit, a child's save mixed two tries](child-saves-an-earlier-try.md)
- [A jump of the clock made the store forget a job's tries](clock-jump-forgets-tries.md)
- [Commands that went back mixed two tries](commands-going-back-mix-two-tries.md)
- [Deadlines ran while the store was what a version waited for](deadline-runs-while-waiting.md)
- [A default world of one hid a launcher that gives no count](default-world-under-countless-launcher.md)
- [A version with no data became the restart point](empty-version-displaces-data.md)
- [A rank that has called restart once too often can mix two tries](extra-restart-lets-tries-mix.md)
- [A restore that had failed let two tries mix](failed-restore-lets-tries-mix.md)
- [A failed `save` or `put` killed processes that it had not started](failed-save-kills-the-simulation.md)
- [A version's deadline started again at each failover](failover-restarts-the-deadline.md)
- [Commands that started afresh twice mixed two tries](fresh-starts-mix-two-tries.md)
- [`get RUN newest` gave the bytes of an unfit version](get-gives-unfit-newest.md)
- [Going back to a backup left the disks full for good](going-back-leaves-disks-full.md)
- [A version mixed a job's first and second try](going-back-mixes-two-tries.md)
- [A rank that still writes into a shared folder while another restores it](going-back-restores-nothing.md)
- [A launch that had half run its restore costs the next one its save (open)](half-run-restore-aborts-a-fresh-start.md)
- [JSON did not tell apart names that are not UTF-8](json-confuses-run-names.md)
- [A late copy of a report took a run, or aborted a version](late-copy-of-a-report.md)
- [A late copy of an order undid a later one](late-copy-of-an-order.md)
- [A late copy of a question aborted a version](late-copy-of-next-id.md)
- [A late rank accepted another version](late-rank-accepts-another-version.md)
- [With a deadline over 2 minutes, a late rank was told that the store was down](late-rank-is-told-the-store-is-down.md)
- [With `--take-over`, a late rank was refused for the other ranks' new files](late-rank-of-a-take-over-is-refused.md)
- [A rank that saved for all was refused by its own job](lone-saver-refused-by-its-job.md)
- [A mistyped run name was "not found"](mistyped-run-starts-afresh.md)
- [A rank's new process completed a version of an earlier try](new-process-joins-an-earlier-try.md)
- [Two jobs with one token gave a run two histories](one-token-two-histories.md)
- [An open attempt at the same ID let `recover` bring back a discarded version](open-id-revives-a-discarded-version.md)
- [One member that paused made the runs of an ensemble abort each other](pausing-member-aborts-the-ensemble.md)
- [A branch continued another version than its job had read](parent-was-guessed-from-step-and-base.md)
- [Saves under their own IDs abandoned fit versions unasked](own-ids-abandon-without-branch.md)
- [A second history passed the check](saves-without-a-step-were-not-checked.md)
- [`rm` deleted the run of a batch job that had not ended](rm-took-silence-for-an-ended-job.md)
- [A read counted though it had failed, or was forgotten though it had not](reads-counted-before-they-were-whole.md)
- [A restore by ID or step neither held its version nor fixed it](named-version-was-not-held.md)
- [A command that was refused had already taken the run](refused-commands-fenced-the-job.md)
- [A take-over did not stop the old job](take-over-left-the-old-job-in.md)
- [A `rewind`'s copy passed for an ordinary save](rewinds-copy-was-an-ordinary-save.md)
- [A lone `restart` let a version mix two tries](lone-restart-mixes-two-tries.md)
- [Ranks with different times made one version](ranks-differ-on-time.md)
- [Two starts of a job passed for one, and one job for two](batch-job-was-misnamed.md)
- [A job that was run again could not delete its own run](rerun-cannot-delete-its-own-run.md)
- [A step named too few versions](bounds-by-step-missed-versions.md)
- [`watch` started in the wrong place](watch-started-in-the-wrong-place.md)
- [`étoile` was a new run beside `Étoile`](run-name-in-another-case-beyond-ascii.md)
- [A process went on with a deleted run's IDs](ids-do-not-start-again-in-a-process.md)
- [A refusal named the token's first user](refusal-names-the-first-user.md)
- [A run named `/` had questions about the cluster refused](cluster-is-taken-for-a-mistyped-run.md)
- [A branch after several reads cost the good version](branch-after-several-reads.md)
- [A pool's saves were aborted, and a higher attempt did not help](pool-keeps-an-old-restart.md)
- [Ranks in a pool of workers got different versions, one of them unfit](pool-splits-a-restart.md)
- [A `put` outlived its aborted version](put-outlives-its-aborted-version.md)
- [One version held parts of two steps](ranks-differ-on-step.md)
- [Ranks of one job restarted from different versions](ranks-restart-from-different-versions.md)
- [Ranks stayed one ID apart, and threads shared one](ranks-stay-one-id-apart.md)
- [Ranks that asked twice for the restart point could not save](ranks-that-ask-twice.md)
- [A begin_next that was refused had taken the run over](refused-begin-next-fences-the-job.md)
- [A call that failed had taken the run](refused-call-fences-the-job.md)
- [Ranks waited out their deadline for one that had been refused](refused-rank-leaves-others-waiting.md)
- [A restore that was refused in one rank took the run over in the others](refused-rank-of-a-restore-fences-the-job.md)
- [A restore that was refused had taken the run over](refused-restore-fences-the-job.md)
- [A relaunch under one token got a stale restart point](relaunch-gets-a-stale-pick.md)
- [A restore took the run over, and was then refused as its ranks met](restore-fences-before-ranks-meet.md)
- [`restore` of an ID ignored `--take-over`](restore-ignores-take-over.md)
- [Ranks that restored in turn are refused on their second try](restore-in-turn-refused-after-a-failure.md)
- [A restore that could not begin had still taken the run over](restore-still-fences.md)
- [Ranks that connected anew after an abort could not save that step](retry-after-reconnect.md)
- [A second job took a live job's run](rival-takes-a-live-jobs-run.md)
- [A run's name with a decomposed accent was "not found"](run-name-spellings.md)
- [A rank that skipped one checkpoint cost all later ones](skipped-step-costs-all.md)
- [A rank on a late link was called dead, or never admitted](slow-rank-is-called-dead.md)
- [Ranks that were short of CPU were called dead](starved-ranks-are-called-dead.md)
- [A token that came again restored an older version](token-comes-again.md)
- [Two halves of an MPI launch shared a version](two-communicators-mix.md)
- [Of two puts on the newest version, one key was lost](two-puts-on-newest.md)
- [Two scripts outside a batch job can save into one run in turn](two-scripts-take-turns.md)
- [Jobs of two Slurm clusters shared a token](two-slurm-clusters-one-token.md)
- [Two torchrun worlds shared srun's token](two-worlds-share-sruns-token.md)
- [Ranks that no launcher marks commit a part](unmarked-ranks-commit-a-part.md)
- [`wait` missed the loss of shards that had just come](wait-misses-a-fresh-loss.md)
- [`watch` skipped versions whose IDs were written again](watch-skips-after-a-loss.md)
- [Of several launchers, the wrong one gave the rank](wrong-launcher-counts.md)

## Saving and restoring files

- [Open: `save` misses what another host has not flushed](save-misses-unflushed-writes.md)
- [Ranks that stalled in `restore --archive` undid a later restore](stalled-archive-restore-undoes-a-later-one.md)
- [A `put` over a folder of folders left a version that could not be restored](put-replaces-a-folder-of-folders.md)
- [A restore stopped midway in a folder with the sticky bit](restore-stops-in-a-sticky-folder.md)
- [A `put` on a saved folder left a version that could not be restored](put-spoils-a-saved-folder.md)
- [A handled signal failed a call in the mount](signal-fails-a-lookup.md)
- [The mount gave a name its former bytes](mount-keeps-a-name-too-long.md)
- [`save --base` missed two changed signs](base-digest-misses-two-signs.md)
- [An empty host passed after the ranks had changed](empty-host-passes-on-other-ranks.md)
- [`restore` replaced a file that was mapped for writing](restore-replaces-a-mapped-file.md)
- [`save` dropped and `restore` deleted a user's `.cairn-restored-from`](restore-takes-names-for-its-own.md)
- [`--exclude` left out the checkpoint by a second reading](pattern-has-two-meanings.md)
- [Another user's mapping was saved in two states](another-users-mapping.md)
- [`save` left out a checkpoint that lay behind a link](checkpoint-behind-a-link.md)
- [A command took the pipe of a producer that had failed for an empty input](command-takes-a-failed-pipe-for-empty.md)
- [A change of an excluded name aborted a save](excluded-names-abort-a-save.md)
- [With `--per host`, a host's first rank exited 0 with a part of the host's files](first-rank-restores-half-a-host.md)
- [Output that did not arrive gave exit 0](get-over-quota-exits-0.md)
- [A C++ `get` overwrote a range adaptor, and not its elements](get-overwrites-an-adaptor.md)
- [A half-restored folder could be saved](half-restored-folder-is-saved.md)
- [A second name of a link led to another file](hard-linked-link-changes-target.md)
- [`--extra move` moved excluded and kept files](kept-files-are-moved.md)
- [A link through another link led to the original folder](link-through-a-link-leaves-the-copy.md)
- [`save` resolved the links that an absolute link passed through](link-through-a-link.md)
- [A mapped file was saved in two states](mapped-files-in-two-states.md)
- [A mistyped `--exclude` saved what it was meant to leave out](mistyped-exclude.md)
- [One cut link stopped every large index](one-cut-link-stops-large-indexes.md)
- [An overtaken restore moved the other's files](overtaken-restore-moves-files.md)
- [A stalled producer outlived its `put`](producer-outlives-its-put.md)
- [Putting one name of a hard-linked file changed the others](put-changes-another-name.md)
- [`put --command` took a device for empty](put-command-drops-a-device.md)
- [`put --command` stored other bytes than were meant](put-command-input-and-output.md)
- [`put` committed the torn output of a producer that had failed](put-from-a-failed-pipe.md)
- [A rank that was killed in a restore put the old files back when it was launched again](relaunched-restore-undoes-work.md)
- [A replaced file kept its old time](replaced-file-keeps-its-time.md)
- [Readers on a full link timed out](restart-over-a-full-link-fails.md)
- [A restore stopped midway at a project quota](restore-across-project-quotas.md)
- [`restore` misjudged which names the version lacks](restore-extras.md)
- [Ranks were given empty folders in silence](restore-gives-empty-folders.md)
- [`restore` left out a version's arrays](restore-leaves-out-arrays.md)
- [`restore` missed a failed write that another program had seen](restore-misses-a-failed-write.md)
- [A restore lost modes, or gave one group's rights to another](restore-modes-and-groups.md)
- [A restore into FUSE synced nothing](restore-on-fuse-is-not-synced.md)
- [A restore into a folder with a mount point failed midway](restore-over-a-mount.md)
- [`restore` exited 0 with other files than it named, or undid work](restore-takes-absence-for-success.md)
- [A save on a base hid its own links from every version on it](save-hides-a-link-from-its-heirs.md)
- [`save --base` kept the base's arrays](save-inherits-arrays.md)
- [A script's start-up output was stored](script-stores-its-start-up-output.md)
- [SIGTERM to `put` left its `--command` running](stopped-put-leaves-its-command.md)
- [Two ranks that erased the same link aborted the version](two-ranks-cannot-erase-a-link.md)
- [A save mixed two steps if a mapping ended during it](unmapped-file-saved-in-two-states.md)
- [A hidden mapping was saved in two states, and a closed file aborted a save](unseen-mapping-on-a-network-folder.md)
- [Where time stamps have whole seconds, a file was saved in two states](whole-second-stamps.md)

## Unchanged programs

- [On fewer ranks, `exec` marks replaced checkpoints unfit](exec-marks-checkpoints-unfit-on-fewer-ranks.md)
- [Two restarts under `cairn exec` failed every time](exec-restart-after-a-note-or-a-rewind.md)
- [A checkpoint that the program deleted as bad stayed the restart point](exec-revives-a-deleted-checkpoint.md)
- [Under `cairn exec`, one rank's checkpoint could go on after its commit unnoticed](exec-checkpoint-goes-on-after-a-meeting.md)
- [A first job under `cairn exec` that saved nothing left the real files changed](exec-first-job-is-not-undone.md)
- [`cairn exec` stopped a program whose second checkpoint came at once](exec-stops-at-a-quick-second-checkpoint.md)
- [The watchers paired a checkpoint with a later step's side file](exec-side-file-is-of-a-later-step.md)
- [Under `cairn exec`, a rank with fewer files than last time held the commit for ever](exec-waits-for-a-rank-with-fewer-files.md)
- [`cairn exec` dropped a checkpoint that no meeting followed](exec-drops-ended-checkpoint.md)
- [The watchers of `cairn exec` took the wrong files for one checkpoint](exec-watchers-misjudge.md)
- [Under `cairn exec`, a sign that could not come went unnoticed](exec-sign-never-comes.md)
- [Under `cairn exec`, an early sign saved half a checkpoint, or a temporary name](exec-sign-comes-early.md)
- [Under `cairn exec`, a fresh start passed for a restart](exec-fresh-start-passes-for-restart.md)
- [`cairn exec` destroyed real files](exec-destroys-real-files.md)
- [A restart under `cairn exec` saw another folder than the commit had](exec-restart-sees-half-the-folder.md)
- [A restart under `cairn exec` opened files to other users](exec-opens-files-to-others.md)
- [`cairn exec` took opening for writing, and missed buffered writes](exec-misjudges-what-is-written.md)
- [Under `cairn exec`, a spool lost a checkpoint that was reported as written](exec-spool-loses-reported-checkpoint.md)
- [The hooks of `cairn exec` differed from the real calls](exec-hooks-differ-from-real-calls.md)
- [Under `cairn exec`, descriptors, memory and time grew as products](exec-resources-grow.md)
- [Flags of `cairn exec` meant something else than they seemed to](exec-flags-mislead.md)
- [Under `cairn exec`, closing a stream in memory could end a checkpoint](exec-trusts-a-memory-streams-descriptor.md)
- [A restart under `cairn exec` mixed up files on two file systems](exec-mixes-up-two-file-systems.md)
- [Under `cairn exec`, a failure did not count once the close had committed](exec-ignores-a-failure-after-the-close.md)
- [Under `cairn exec`, a meeting split a checkpoint that threads were writing](exec-splits-a-checkpoint-of-background-writers.md)
- [Under `cairn exec`, a restart on more ranks saved each wave as a version](exec-on-more-ranks-saves-each-wave.md)
- [Under `cairn exec`, a deleted marker stayed in its version](exec-brings-back-the-unfinished-marker.md)
- [Under `cairn exec`, a deleted backup was in a restart's way](exec-brings-back-a-deleted-backup.md)
- [Under `cairn exec`, any `--restart` kept a first name](exec-restart-flag-keeps-the-temporary-name.md)
- [`cairn exec` took `gold.rst` for a backup](exec-takes-gold-for-a-backup.md)
- [Under `cairn exec`, a link can lead to the checkpoint before the restart point](exec-puts-back-the-link-of-the-checkpoint-before.md)
- [A job that had lost its run marked the restart point unfit](exec-fenced-job-marks-the-restart-point-unfit.md)
- [Under `cairn exec`, ranks disagreed on whether a pruned file was there](exec-hangs-writing-over-a-pruned-file.md)
- [Under `cairn exec`, making room for a checkpoint spoilt the one before](exec-marks-every-replaced-checkpoint-unfit.md)
- [Under `cairn exec`, the second of two names joined the first checkpoint](exec-takes-the-second-of-two-names-for-a-late-file.md)
- [Under `cairn exec`, a last name or a marker came too late for its version](exec-misses-a-late-name-or-marker.md)
- [Tests of `cairn exec` could fail after a stall](exec-tests-fail-after-a-stall.md)
- [Under `cairn exec`, a signal can end a checkpoint halfway](exec-commits-a-checkpoint-that-ctrl-c-cut-short.md)
- [Under `cairn exec`, writers that take turns share a version](exec-mixes-checkpoints-of-writers-in-turn.md)
- [Two calls did not find a file under `cairn exec`](exec-two-calls-miss-a-stub.md)
- [Open bugs of `cairn exec` that only a guess or speed work would cure](exec-cannot-tell.md)

## Libraries and languages

- [Open: loops of `get` on an archive alone fetch nearly twice their bytes](archive-readers-fetch-bytes-twice.md)
- [Open: a Store says `Lost` after the cluster has gone back past a recovery](store-stays-lost-after-going-back.md)
- [An attribute with no name, or a time of NaN, spoiled an export](export-of-odd-attributes.md)
- [An export replaced an attribute that had one of its own names](export-replaces-an-attribute.md)
- [A JAX array could be saved before it was filled](jax-array-is-saved-before-it-is-filled.md)
- [yt's covering grids had wrong cells from a ratio of 4 on](yt-covering-grids-misplace-cells.md)
- [A failed export to HDF5 crashed the Python program that had called it](failed-export-crashes-its-caller.md)
- [With the best effort, puts needed memory for their uncompressed bytes](best-effort-waits-uncompressed.md)
- [`export` left out symbolic links and empty folders](export-drops-links.md)
- [gfortran gave a box wrong cells from a function that returns a component](fortran-box-from-a-pointer-function.md)
- [`verify` and `stage` called a deleted run's version damaged](deleted-version-is-called-damaged.md)
- [A write to the spool that hung aborted the version](hung-spool-write-aborts.md)
- [A forked worker kept its dead parent's run](child-keeps-connections.md)
- [A save at the interpreter's end hung or failed](python-saves-as-it-ends.md)
- [Fortran dropped queued gets in silence](fortran-drops-queued-gets.md)
- [Sound reals could not be read as complex numbers](wide-frame-splits-a-complex-number.md)
- [One split particle used up AMReX's IDs](split-particle-uses-up-ids.md)
- [A child that was forked beside a `begin` hung](fork-inherits-a-guard.md)
- [The library tripped floating-point traps in two more places](library-trips-traps-again.md)
- [Histories hid old complex cells, and made unsigned ones negative](history-misreads-cells.md)
- [Python saved other numbers where no type showed it](untyped-values-change.md)
- [Renaming a result's fields changed later reads](shared-dtype-is-renamed.md)
- [Reads changed memory that they did not name](reads-change-other-memory.md)
- [An HDF5 export appeared although a write had failed](hdf5-export-keeps-a-failed-write.md)
- [Zarr exports lost their zeros](zarr-export-loses-zeros.md)
- [An index beyond the end gave another cell in xarray](xarray-index-wraps-around.md)
- [Two openings of a run shared dask's keys](dask-mixes-two-openings.md)
- [Structs were saved as addresses, or cut short](structs-are-taken-at-their-word.md)
- [Some ways out dropped a background commit in silence, or never ended](ways-out-drop-a-commit.md)
- [An exit committed memory that its destructors had freed](exit-reads-freed-memory.md)
- [Borrowed memory that changed was committed, wrong or unreadable](borrowed-memory-is-not-what-was-put.md)
- [A writer crashed once](a-writer-crashed-once.md)
- [A MultiFab whose boxes overlap aborted every checkpoint](amrex-boxes-that-overlap.md)
- [A MultiFab on coarsened boxes did not get its ghost cells back](amrex-coarsened-loses-ghosts.md)
- [A restored hierarchy kept finer levels of another step](amrex-keeps-finer-levels.md)
- [A read with gaps left old values in the caller's memory](array-read-leaves-stale-cells.md)
- [A commit went on reading borrowed memory after its handles were gone](borrowed-commit-outlives-memory.md)
- [A client at its limit of threads was aborted](client-at-its-limit-of-threads.md)
- [C took `__float128` and its kin for raw memory](compilers-own-reals-in-c.md)
- [A data frame's integers were rounded](data-frame-is-rounded.md)
- [Numbers were read as another type with no error](doubles-read-as-floats.md)
- [A program whose last commit failed exited 0](failed-commit-exits-0.md)
- [A forked child hung when it connected](fork-during-tls.md)
- [Fortran read a block into other extents](fortran-get-of-other-shape.md)
- [Fortran read large unsigned cells as negative](fortran-reads-unsigned-array.md)
- [A Fortran read that was tried again read nothing](fortran-retry-reads-nothing.md)
- [Fortran's threads mixed up the lengths of strings](fortran-threads-mix-strings.md)
- [Fortran took a copy of a false world for a job of one rank](fortran-world-of-one.md)
- [One version with other dimensions failed a whole history](history-across-dimensions.md)
- [`history --json` printed -0.0 as 0](history-json-drops-the-sign-of-zero.md)
- [`history` outlasted its timeout and Ctrl-C](history-outlasts-timeout.md)
- [`history` tripped the host's floating-point traps](history-trips-float-traps.md)
- [A program's own function spoilt the parity](host-symbols-spoil-parity.md)
- [A block with the key `.cairn/list/0` broke its version](key-of-a-list.md)
- [Masked cells of dask arrays, and of variables in a list, were stored as numbers](lazy-values-lose-their-masks.md)
- [The library ended a program that was short of address space](out-of-memory-ends-the-host.md)
- [A put from inside a stream's source spoiled the stream](put-inside-a-stream.md)
- [A put of views saved their addresses](put-of-views-saves-addresses.md)
- [A Python list was rounded or lost its masks](python-list-is-rounded.md)
- [Python's help said that `keep_every` counts IDs](python-retention-help.md)
- [A Python signal handler deadlocked the call that it interrupted](signal-handler-deadlocks.md)
- [Closing a Python Store raced with other threads](store-close-races-a-thread.md)
- [The installed library did not load after `strip`](strip-breaks-the-library.md)
- [A view was taken for its own bytes, or for dense memory](views-taken-for-their-bytes.md)
- [Wide numbers were read as others](wide-numbers-read-as-others.md)

## The archive, eviction and pruning

- [`verify`'s report leaves out a damaged version while a node is down](verify-json-leaves-out-a-damaged-version.md)
- [`status` says healthy while the log takes no entry](status-is-healthy-beside-a-stuck-prune.md)
- [One pack that answered 500 stopped a run at its quota](unreadable-kept-pack-stops-a-run-at-its-quota.md)
- [A lost version among a rule's last stopped the run at its quota](purged-version-fills-the-archive-quota.md)
- [A prune looked for only some of the versions that it kept](prune-looks-for-only-some.md)
- [A copy of the archive kept half uploads for good](moved-archive-keeps-half-uploads.md)
- [`verify` of all runs stopped at one that was deleted meanwhile](verify-stops-at-a-deleted-run.md)
- [Hundreds of unreadable versions stop their run's drain (open)](many-unreadable-versions-stop-the-drain.md)
- [A proxy that buffers whole uploads can stop the drain (open)](buffering-proxy-stops-large-packs.md)
- [One pack that hung used up the threads for the whole archive](one-hung-pack-stops-the-whole-archive.md)
- [A prune counted versions whose packs were gone](prune-counts-a-purged-version.md)
- [Readers took a restart point's room, and the next checkpoint's](readers-take-a-restarts-room.md)
- [Deleting the last run removed `data/`](freeing-removes-the-data-folder.md)
- [A deleted run kept its lost version's packs](deleted-run-keeps-its-lost-packs.md)
- [A kept version that could not be read stopped all freeing in its chain](kept-base-stops-all-freeing.md)
- [A prune on a full archive exited 0 and freed nothing](reserve-serves-one-prune.md)
- [Small deletions used up the reserve of a full archive](small-deletions-use-up-the-reserve.md)
- [A recovery never ended in a full archive](recover-on-a-full-archive.md)
- [A purge of empty folders closed a shared archive to its group](purge-of-empty-folders-unshares-the-archive.md)
- [Reads failed where one node could find packs but not read them](one-node-cannot-read-packs.md)
- [An archive that answered after 12 s persisted nothing](late-answers-stop-persisting.md)
- [One node's hung mount stopped the drain and cold reads](hung-mount-stops-the-drain.md)
- [A small read of the archive alone needed gigabytes of address space](archive-reader-needs-64-threads.md)
- [A version was acknowledged on a base whose packs were gone](base-on-unseen-purge-is-acknowledged.md)
- [A commit waited an hour for a base with no index](base-without-an-index-stalls-the-commit.md)
- [With no thread to spare, a commit waited behind another version's read of its base](build-waits-behind-a-base.md)
- [A prune of a base in cold storage deleted what a kept version borrowed](cold-base-over-gap.md)
- [A damaged entry of the log was neither seen nor mended](damaged-log-entry.md)
- [A version that no node could look for was evicted while others could have gone](denied-version-is-evicted-unseen.md)
- [One denied version stopped the others' samples](denied-version-stops-the-samples.md)
- [A read reports damage while the node with the only staged copy is down](down-nodes-staged-copy-is-called-damage.md)
- [Eviction for room took the last copy of packs that had just vanished](eviction-does-not-ask.md)
- [Eviction went on without its look, or with a sample](eviction-gives-up-on-its-look.md)
- [The wait for a look before eviction counted against the writer, and came in series](eviction-wait-is-not-the-stores.md)
- [A job that started afresh had the real run deleted, and two jobs took turns in one run](fresh-start-prunes-the-run.md)
- [A node whose file system was nearly full evicted with no look at the archive](full-file-system-evicts-unchecked.md)
- [A file system without hard links across folders looked like a matter of rights](hard-links-across-folders.md)
- [A cluster with no archive was called healthy](healthy-with-no-archive.md)
- [Eviction dropped what an heir borrowed if the heir before it had lost its index](heir-behind-a-lost-index-is-not-looked-at.md)
- [A pruned base was evicted with no look if another version lay before its heir](heir-beyond-a-full-version-is-not-looked-at.md)
- [An heir was given up by its base's name](heir-given-up-by-its-bases-name.md)
- [An heir's abort blamed its own shards for its base's loss](heir-is-blamed-for-its-bases-loss.md)
- [A version was acknowledged on a base whose loss was already known](heir-of-a-base-that-drains-again.md)
- [An heir was given up though all that it borrowed had survived](heir-of-a-partly-lost-base.md)
- [A backup that was cut short stayed so](interrupted-copy-stays-cut.md)
- [`--keep-every` kept a lost version in place of a sound one](keep-every-counts-a-lost-version.md)
- [`--keep-every` deleted the steps that it named](keep-every-counts-ids.md)
- [`--keep-within 1M` kept one minute](keep-within-reads-months-as-minutes.md)
- [A prune kept two versions that shared a pack with wrong bytes](kept-versions-share-a-rotten-pack.md)
- [`save --base` failed in an outage on a large base, or if its ranks differed](save-drops-its-base-unevenly.md)
- [A slow prune neither deleted a version nor said why](slow-prune-omits-a-version.md)
- [A constant file kept a prune from reading what the kept versions shared](constant-file-hides-the-last-spare.md)
- [A base that was still draining hid a known loss](draining-base-hides-a-loss.md)
- [The buffer dropped the last copy of a version that the archive had lost](last-copy-is-dropped.md)
- [A prune, rule or sweep took a run's last readable version](last-readable-version-is-pruned.md)
- [The late copy of an old record could undo a prune](late-copy-undoes-a-prune.md)
- [What an heir borrowed from a lost base was never repaired](lost-base-is-not-repaired.md)
- [A lost entry of the log cost a version, or hid it](lost-entry-costs-a-version.md)
- [A lost last entry hid a mark](lost-last-entry-hides-a-mark.md)
- [After `init` on a lost archive, the cluster was healthy too early](new-log-hides-lost-packs.md)
- [The new looks and reads could wait for ever](new-looks-wait-for-ever.md)
- [A node with an old file could not start while the archive was away](old-file-needs-the-archive.md)
- [An old loss in the archive kept a version at full nodes for ever](old-purge-keeps-full-nodes-stuck.md)
- [A version of 0.3.0 or earlier went with its entry of the log](old-versions-have-no-copy.md)
- [One node that could not use the archive stopped evicted reads](one-node-without-the-archive.md)
- [One node with another secret failed its share of all calls](one-refusal-was-final.md)
- [One node's or one version's silence counted as an outage of the archive](one-silent-look-is-an-outage.md)
- ["Persisted" was believed, not checked](persisted-without-a-look.md)
- [A version was persisted though its packs' folder was never synced](persisted-without-a-sync.md)
- [A prune just after a failover took a version that was being restored](prune-after-a-failover-takes-a-restore.md)
- [A prune went on though its record's copy had not been rewritten](prune-ignores-a-failed-copy.md)
- [A prune freed nothing in a full archive](prune-on-a-full-archive.md)
- [A prune overtook a reader of the newest version](prune-overtakes-a-restart.md)
- [An old, pruned record took the ID of a later version](pruned-record-hides-a-version.md)
- [Prunes came back over a gap](prunes-come-back-over-a-gap.md)
- [A version was evicted seconds after its packs had been purged](purge-after-look-evicts-last-copy.md)
- [After a purge, the search for stray packs kept failing](purge-stops-the-search-for-strays.md)
- [A purge of old files took today's checkpoint](purge-takes-the-newest-with-its-base.md)
- [Readers made the store forget a job's restore](readers-push-out-a-restore.md)
- [A restart deleted staged copies that were the only ones](restart-deletes-staged-copies.md)
- [A restart deleted the only copy of a version](restart-drops-the-only-staged-copy.md)
- [Other jobs' restores made the store forget one](restores-push-out-a-restore.md)
- [Nodes that retired took the last good copy with them](retire-drops-the-last-good-copy.md)
- [`rm` took the last whole version](rm-takes-the-last-whole-version.md)
- [A node with a wrong clock could not use S3](s3-clock-skew.md)
- [An S3 server that failed only on trailers stopped the drain](s3-fails-on-trailers.md)
- [An S3 server that pages by marker made the archive unreadable](s3-listing-by-marker.md)
- [A pack with wrong bytes cost the last good copy](same-size-damage-takes-the-last-copy.md)
- [A version that was saved on a base borrowed packs that a purge had taken](save-borrows-a-lost-pack.md)
- [A version that had a loss was evicted with no look for more](second-purge-is-evicted-unseen.md)
- [A request that had waited for its turn was refused for its date](signed-before-waiting.md)
- [A slow archive stalled the drain for ever](slow-archive-stalls-the-drain.md)
- [A slow clock had young versions pruned, and a pause had old ones kept](slow-clock-prunes-young-versions.md)
- [An archive that took over 20 s to answer could not be read through the nodes](slow-first-byte.md)
- [`stage` failed in an empty buffer with several small nodes](stage-beside-small-nodes.md)
- [`stage` said that a version did not fit in a nearly free buffer](stage-fails-beside-a-writer.md)
- [A `stage` under way failed with one node's disk](stage-fails-on-one-failed-disk.md)
- [`stage` says that a version does not fit while nodes restart in turn](stage-is-full-while-nodes-restart.md)
- [`stage` took a node's new disk for a full buffer](stage-is-full-beside-new-disks.md)
- [`stage` exited 0 with a part of the version evicted](stage-leaves-a-part-out.md)
- [`stage` called an unpersisted version damaged while disks failed its reads](stage-takes-failing-reads-for-damage.md)
- [Staged copies were looked for only on today's owner, or not at all](staged-copies-go-unseen.md)
- [Near the host's limits, a commit waited for a drain](staging-stops-commits-under-ulimit.md)
- [A job's next try was told that its committed base was not found](stale-refusal-of-a-base.md)
- [Sweeps that kept failing stopped all others](stuck-sweeps.md)
- [A staged version was listed as not buffered once the cluster had grown](two-copies-hide-a-staged-version.md)
- [Two wrong urls among four nodes stop all persisting](two-wrong-urls-stop-persisting.md)
- [An upload that the server had not checked counted as stored](unchecked-upload-is-skipped.md)
- [An unchecked upload counted as stored after a crash](unchecked-upload-outlives-a-crash.md)
- [Status was healthy though the nodes could not write in the archive](unwritable-archive-is-healthy.md)
- [What became of a version with lost packs was settled too early, and for good](verdicts-on-lost-packs.md)
- [Wrong bytes in a base left its heir listed as whole](verified-damage-misses-the-heirs.md)
- [`wait` returned while only staged copies held a version](wait-passes-a-staged-only-copy.md)
- [Eviction dropped what an unpersisted heir borrowed from a purged base](waiting-heir-loses-its-base.md)
- [An old read-back let the last good copy go](stale-read-back-clears-an-eviction.md)
- [`persist` said True although its own check had failed](persist-passes-over-a-failed-check.md)
- [A staged heir that needs part of a lost pack was never safe again](staged-heir-cannot-drain-again.md)
- [New disks in turn took the last good copy of a restart point](new-disks-take-the-last-good-copy.md)
- [New disks in an outage took the last good copy of a restart point](new-disks-in-an-outage-take-the-last-copy.md)
- [Retirements in an outage took the last good copy of a restart point](retiring-in-an-outage-takes-the-last-copy.md)
- [Old disks in turn take the last good copy of a restart point](old-disks-in-turn-take-the-last-copy.md)
- [Packs could take the room of a reserve that was all spent](spent-reserve-passes-for-forbidden.md)
- [Beside a dead node, `verify` exited 6 for damage that it had found](verify-loses-the-damage-that-it-found.md)
- [`verify` of everything stopped at a silent node](verify-of-all-stops-at-a-silent-node.md)
- [Status missed one run that could not drain, and an outage after a failover](healthy-while-part-stands-still.md)
- [A draining restart point did not share its base's loss](draining-heir-misses-its-bases-loss.md)
- [`verify` called a version damaged when a node paused](verify-takes-silence-for-damage.md)
- [`stage` exited 5 while a read-back was making its room](stage-is-full-during-a-read-back.md)
- [`reuse` tied versions to lenders that it should not have](reuse-ties-versions-too-closely.md)
- [A cluster was healthy while the archive gave its log but no pack](healthy-while-no-pack-answers.md)
- [Enough failing mends or drains stopped all others](failing-work-keeps-its-place.md)
- [One object that answered 500, or hung, stopped a run or all of them](one-bad-object-stops-the-drain.md)
- [A version that lacked a dead node and two disks was never passed](dead-node-and-lost-disks-stop-the-drain.md)
- [One user's 600 runs hid another user's version from the drain](many-runs-hide-a-users-drain.md)
- [Shards of versions in cold storage were never evicted](cold-version-is-never-evicted.md)
- [`persist` confirmed a version that a restored backup's log lacked](persist-confirms-what-an-older-archive-lacks.md)
- [The mark of an unpersisted version gave no warning in an outage](mark-of-an-unpersisted-version-is-silent.md)

## Recovery, backups and the catalog

- [`recover` counted none of the losses that it logged](recover-counts-none-of-the-losses-it-logs.md)
- [`recover` gives up a readable version whose base is lost](recover-gives-up-a-readable-heir.md)
- [A move leaves the record copies of pruned versions](move-leaves-copies-of-pruned-records.md)
- [`recover --older-archive` ends before versions show as lost](older-archive-ends-before-versions-are-lost.md)
- [The manual's backup failed before the first version was persisted](backup-fails-before-the-first-version.md)
- [A second recovery denied a commit that the first had named as lost](repeated-recovery-denies-a-lost-commit.md)
- [`outcome` denied the commits that the archive had not heard of](outcome-is-wrong-after-a-lost-backlog.md)
- [`outcome` said "aborted" while the disks might be old](outcome-says-aborted-on-doubted-disks.md)
- [Two recoveries in a row strand an unfinished drain's packs](second-recovery-strands-packs.md)
- [An archive of 0.5.0 never got the new reserve](upgraded-archive-keeps-a-one-file-reserve.md)
- [One unreadable part of the reserve stopped all drains](one-bad-reserve-part-stops-all-persisting.md)
- [Doubted disks serve a deleted run's bytes](doubted-disks-serve-a-deleted-runs-bytes.md)
- [`stage` fetches what cannot fit many times](stage-refetches-what-cannot-fit.md)
- [A backup on a full file system could not be taken](older-archive-in-a-full-archive.md)
- [`recover --older-archive` never ended while one pack answered 500](failing-pack-stops-the-older-archive.md)
- [`recover` exited 0 and left nodes with new disks waiting](recover-leaves-added-nodes-waiting.md)
- [A recovery forgot what it could not keep](recovery-forgets-what-it-cannot-keep.md)
- [An open reader spliced a restored backup to the log that it had read](archive-reader-misses-a-restored-backup.md)
- [A recovery let a batch job save that had been shut out](recovery-lets-an-ousted-batch-job-save.md)
- [A backup passed its check without a version that a purge had taken](backup-passes-with-a-lost-version.md)
- [An issued credential could not `recover`, and was not told why](administrator-cannot-recover.md)
- [After going back twice to one backup, a backup from between cannot be taken](backup-between-two-returns-is-refused.md)
- [A catalog that had gone back gave an older version, though nodes had notes of a newer one](catalog-behind-its-notes.md)
- [The catalog trusted pages whose sync had failed](catalog-trusts-a-failed-sync.md)
- [A cold start without the archive served an older state](cold-start-serves-an-older-state.md)
- [A coordinator that slept through a recovery served the old catalog](coordinator-sleeps-through-a-recovery.md)
- [A deposed coordinator denied a committed base](deposed-coordinator-refuses.md)
- [A prune's dry run answered from records that were in doubt](dry-run-during-the-cold-wait.md)
- [One failed read made a node discard its copy of the catalog](failed-read-empties-the-catalog.md)
- [A new coordinator let nodes retire while an older archive was away](failover-lets-retire-pass-an-older-archive.md)
- [A catalog that lacked only a fence did not count as behind](fence-halt-revives-a-rule.md)
- [A full file system stopped the cluster, which had shards to evict](full-file-system-stops-the-catalog.md)
- [A halted catalog had a committed version deleted](halted-catalog-deletes.md)
- [The loss of all disks just after `--older-archive` brought back discarded versions](loss-before-the-mend-revives-versions.md)
- [The loss of every catalog forgot a fence](lost-catalogs-forget-a-fence.md)
- [`--older-archive` refused a backup whose last incarnation had only a lost version](lost-version-disowns-a-backup.md)
- [A version was persisted again in a prefix that had no log](mend-into-a-prefix-with-no-log.md)
- [A trial's entry hid a mark for good](move-into-a-tried-copy.md)
- [A new coordinator forgot `recover --older-archive`](new-coordinator-forgets-older-archive.md)
- [A new mark hid the loss of another](new-mark-hides-lost-mark.md)
- [Notes and maps were read and written only once](notes-and-maps-were-tried-once.md)
- [Old disks forget an unpersisted commit](old-disks-forget-a-commit.md)
- [Versions that a backup lacked stayed `persisted` after the restore](older-archive-forgets-to-drain.md)
- [A backup brought back versions that the cluster had gone back from](older-archive-revives-discarded-versions.md)
- [`recover --older-archive`, run again as told, exited 7](older-archive-run-again-exits-7.md)
- [`recover --older-archive` took another cluster's archive](older-archive-takes-a-strangers.md)
- [`recover --older-archive` took the archive of a cluster that was recovered from a copy](older-archive-takes-a-twins.md)
- [With an archive from before its last recovery, a cluster persisted nothing and was called healthy](older-backup-is-called-healthy.md)
- [No node started with a copy of the archive from before a recovery](older-backup-locks-out-all-nodes.md)
- [A cluster erased the backup that it was given](older-copy-is-erased.md)
- [A paused coordinator vouched for the old disks of all other members](paused-coordinator-skips-the-cold-start.md)
- [After a purge, `recover --yes` refused the cluster's own backup](purge-makes-a-backup-look-discarded.md)
- [A recovery on other hosts replaced a living cluster, and cost it a version](recover-beside-a-living-cluster.md)
- [`recover` threw away the records of three whole members](recover-discards-whole-members.md)
- [`recover` forgot fences, and marks that the archive lacked](recover-forgets-fences-and-marks.md)
- [A recovery that had replaced the catalog said "Nothing to recover"](recover-hides-a-new-catalog.md)
- [A cluster that had been recovered before took in a stranger's archive](recover-merges-a-strangers-archive.md)
- [`recover` joined the history that a cluster had gone back from to its own](recover-revives-a-discarded-archive.md)
- [`recover` brought back a rule that had been ended](recover-revives-an-ended-rule.md)
- [`recover` took silence for death](recover-takes-silence-for-death.md)
- [`recover` took a failed disk for an empty one](recover-trusts-a-failed-disk.md)
- [`recover` merged two clusters](recovered-strangers-archive-is-taken.md)
- [A recovery just after `--older-archive` brought back discarded versions](recovery-before-the-mend-revives-versions.md)
- [`recover` left out the nodes that only the newer files listed](recovery-by-one-old-file.md)
- [A recovery that died or raced replaced a catalog that had served since](recovery-replaces-a-serving-catalog.md)
- [`recover` went on from an old copy of the archive](recovery-takes-a-stale-copy.md)
- [Nodes retired with the only copy of a version that an older archive lacked](retire-beside-an-older-archive.md)
- [A rule that was set again after a recovery deleted what it had spared](rule-after-recovery-takes-spared.md)
- [A second recovery forgot that a gap was in doubt](second-recovery-forgets-a-gap.md)
- [A second recovery overlooked what heirs borrow from a lost base](second-recovery-overlooks-heirs.md)
- [Nothing committed while the catalog was slow](slow-catalog-never-commits.md)
- [Over a gap, an old note passed for the restart point](stale-note-over-a-gap.md)
- [With half the folders lost, the rest never start on a backup from before a recovery](survivors-never-start-on-a-backup.md)
- [A twin on the same hosts answered for a cluster](twin-takes-over-the-hosts.md)
- [Two clusters that nothing tells apart](twins-that-nothing-tells-apart.md)
- [A kept place with no other record of its run stopped every recovery](passed-version-stops-every-recovery.md)
- [A recovered rule deleted versions that a lost pin or a wider rule had kept](rule-prunes-after-a-recovery.md)
- [Marks, rules, quotas, credentials and prunes were confirmed in silence while the archive lacked them](changes-confirmed-ahead-of-the-log.md)
- [A rule pruned persisted versions in favour of ones that only the buffer had](rule-prunes-for-unpersisted-versions.md)
- [The loss of the buffer during `rm` left half a run, or its rule](half-deleted-run-comes-back.md)
- [A long deletion stopped the drain of every run with a rule](long-rm-stalls-a-run-with-a-rule.md)
- [A backup passed its check, and lacked its restart point or cost every credential](backup-passes-and-is-not-whole.md)
- [The manual's way to keep the data of half of the folders lost versions](detour-over-an-empty-archive-loses-versions.md)
- [`--older-archive` did not drain a staged heir of an evicted base](older-archive-drops-a-buffered-heir.md)
- [A recovery that was cut short before its first head cost the next every rule and credential](second-recovery-revokes-every-credential.md)
- [A repeated `recover` said "Nothing to recover", and one report named only 16 runs](repeated-recover-says-nothing-is-lost.md)
- [A recovery from one member made an aborted version the restart point](recovery-shows-an-aborted-version.md)
- [A reader of the archive alone said "not found" of persisted versions](archive-reader-denies-what-a-gap-hides.md)
- [After a gap, a run's own user was told that a sound version is damaged](user-is-told-a-sound-version-is-damaged.md)
- [A version whose prune a recovery undid came back changed](undone-prune-changes-the-version.md)
- [A disk from before a deletion put the old run's versions into the new run](old-disk-revives-a-deleted-run.md)
- [A new setting hid from the cluster that its disks were old](quota-hides-old-disks.md)
- [An entry that was never synced made the archive look like an older copy](unsynced-entry-stops-the-drain.md)
- [An entry that answered 500 made the archive unreadable, unseen](unreadable-log-entry-goes-unseen.md)
- [`persist` answered with the result of an earlier call's check](persist-gives-an-old-verdict.md)
- [With the archive lost, the last folder was shut out](last-folder-is-shut-out.md)
- [A founder that died before its first write counted as a lost disk](unwritten-member-stops-the-catalog.md)
- [One start with the wrong archive stopped a cluster for good](wrong-archive-halts-for-good.md)

## Room

- [A reader filled another user's quota](reader-fills-anothers-quota.md)
- [Room was kept for a revoked credential](revoked-user-keeps-its-room.md)
- [A quota for `ada/*` limited nothing](quota-pattern-limits-nothing.md)
- [A dead node put a version over its quota](dead-node-puts-a-version-over-its-quota.md)
- [Slots never left their racks](slots-never-left-their-racks.md)
- [Every 64th rank wrote to the same group](gathering-ranks-fill-one-group.md)
- [Nodes that take no shards drew writers to their groups](small-nodes-abort-a-version-that-fits.md)
- [One user's ensemble took all open versions](one-user-takes-all-open-versions.md)
- [A version that could never fit cost a modest run its checkpoint](oversized-version-aborts-a-modest-run.md)
- [Another user's job with the same token stopped a deadline](same-token-stops-anothers-deadline.md)
- [A stalled version kept other users' room for an hour](kept-room-goes-to-a-stalled-version.md)
- [An idle version hid a deadlock behind it](idle-version-hides-a-deadlock.md)
- [A small node that is down counts as large (open)](dead-small-node-counts-as-large.md)
- [`du` showed a full quota as empty](du-shows-a-full-quota-as-empty.md)
- [A version that had filled some nodes waited for an hour](full-nodes-hang-a-version.md)
- [Another job's small saves kept a version waiting at full nodes](full-nodes-hang-beside-another-job.md)
- [An inherited index was given no room](index-without-room.md)
- [Spilled keys do not count towards a node's capacity (open)](spilled-keys-pass-the-capacity.md)
- [A version at full nodes aborted other users' small checkpoints](full-nodes-abort-modest-runs.md)
- [An index that had found no room waited for as long as other runs saved](index-waits-for-every-drain.md)
- [`advise` counted as free what the buffer keeps](kept-data-counts-as-room.md)
- [Jobs that waited for a small buffer aborted each other's versions](many-jobs-starve-each-other.md)
- [A node that was stopped while a put waited for an eviction never exited](node-with-full-buffer-never-stops.md)
- [A quota guessed what versions borrow](quota-guesses-borrowed-bytes.md)
- [Going back locked a run out of its quota](going-back-fills-the-quota.md)
- [`reuse` locked a run out of its quota](reuse-fills-the-quota.md)
- [Open: `save --base` can lock a run out of its quota](save-on-base-fills-the-quota.md)
- [What a second heir borrowed was not counted](second-heir-is-not-counted.md)
- [A deleted version was left out of a quota twice](deleted-version-is-still-excused.md)
- [Two rewinds locked a run out of its quota](copies-fill-the-quota.md)
- [A small run's first version waits for a large run's drain](first-small-version-waits-for-the-drain.md)
- [Lost versions counted against the archive quota](lost-versions-fill-the-quota.md)
- [A node that came back too small left a version short of parity](repair-finds-no-room.md)
- [Nodes that all start on a wholly full file system stay down (open)](restart-on-a-full-file-system-stays-down.md)
- [A job that tried again kept a version at full nodes for ever](retrying-job-keeps-full-nodes-stuck.md)
- [A node's return aborted a version beside a small node](room-shared-by-stale-flags.md)
- [Ranks that had waited for a large node went to the small ones](segment-placed-before-its-room.md)
- [A small node shrank the buffer when only three large ones were there](small-node-shrinks-the-buffer.md)
- [Status did not say that a version waited for room through its job](status-hides-a-wait-for-room.md)
- [A version that was said to fit hung on nodes of two sizes](unequal-nodes.md)

## Nodes, disks and the network

- [Past retirements hold up `wait` in an outage](past-retirements-hold-up-wait-in-an-outage.md)
- [A fault in `cluster.toml` was reported for `cluster.toml.new`](message-names-a-draft.md)
- [After a storm, nodes came back to each other's slots](nodes-return-to-each-others-slots.md)
- [A read called a version lost while two of its nodes were only down](read-forgets-a-silent-holder.md)
- [With a large cluster's timers, three candidates split the vote for ever](large-cluster-elects-nobody.md)
- [A read waited when its stand-in hung too](stand-in-hangs-too.md)
- [Short attributes took forty times their bytes in the coordinator](small-attributes-swell-the-coordinator.md)
- [A version with the most arrays was aborted for the size of a message](many-arrays-overflow-a-message.md)
- [A large version was aborted while its repair advanced](repair-counts-as-lateness.md)
- [One cut link stopped the repair of a third node](cut-link-stops-all-repair.md)
- [A node behind a firewall or a wrong MTU aborted versions](half-reachable-node-counts-as-up.md)
- [A lease ended before its rank had been told to move](lease-ends-before-a-rank-can-move.md)
- [A node that was cut off ran out a short deadline](cut-node-runs-out-a-short-deadline.md)
- [A failover never ended under many ranks](failover-never-ends-in-a-crowd.md)
- [After a failover, a former home's word ended a rank's lease](former-home-ends-a-lease.md)
- [Ranks that had not come took the coordinator's memory](absent-ranks-swell-the-coordinator.md)
- [A node waits for a disk that was mounted once by mistake (open)](stray-mount-strands-the-folders.md)
- [In an outage, the third replaced disk never started](third-new-disk-never-starts.md)
- [A retired host came back as a rack of its own](host-added-again-loses-its-rack.md)
- [A repeated `cairn add` ignored its flags](add-again-ignores-its-flags.md)
- [An added node took an HTTP port that nobody had reserved](add-takes-an-unreserved-port.md)
- [A log that nobody read stopped the cluster](blocked-log-stops-cluster.md)
- [A bare folder behind a bind mount passed for a wiped one](bound-bare-folder.md)
- [A commit counted two nodes that had died](commit-counts-two-dead-nodes.md)
- [A version committed with no shard to spare](commit-with-no-spare-shard.md)
- [A coordinator that nobody could connect to kept its term](coordinator-behind-a-firewall.md)
- [Disks that were mounted late cost their versions](disks-mounted-late.md)
- [Erasing a block that had replaced a link brought the link back](erased-name-comes-back.md)
- [An erasure that named nothing left the base's data in the new version](erasure-of-nothing.md)
- [A node that has never run on its disk takes the bare mount point for an empty folder](first-start-on-bare-folders.md)
- [One folder of an earlier cluster overwrote the catalog](folder-of-another-cluster.md)
- [Ranks that filled their host's link were called dead](full-uplink-aborts.md)
- [Two costs that grow until they fail (open)](growth-with-versions-and-writers.md)
- [Half-done TLS handshakes swelled a node](half-done-handshakes-swell-a-node.md)
- [A hand-over was sometimes logged as a plain stop](hand-over-is-logged-as-a-stop.md)
- [In a bucket with versioning, one object gained a version with every entry](head-gathers-versions.md)
- [A rank stayed at a home that did not take its keys](home-takes-no-keys.md)
- [A directory that hung outlasted the timeout](hung-directory-outlasts-timeout.md)
- [A node whose disk hung was waited for](hung-disk-is-waited-for.md)
- [Idle threads of other nodes could keep one from restarting](idle-threads-keep-a-node-out.md)
- [A version that was being drained again was not repaired](kept-version-is-not-repaired.md)
- [A late mount hid the versions that were saved before it](late-mount-hides-new-versions.md)
- [Nodes went on with a folder that a late mount had hidden](late-mount-over-the-folder.md)
- [Many listings at once swelled the coordinator](listings-swell-the-coordinator.md)
- [Three lists outgrew a message](lists-outgrow-a-message.md)
- [`up` lost sight of nodes' folders](local-folders-forgotten.md)
- [Status was healthy while the restart point could not be read](lost-restart-point-is-healthy.md)
- [Dozens of silent hosts hid a cluster from a new client](many-silent-nodes-hide-the-cluster.md)
- [Unfinished messages' heads swelled a node](message-heads-swell-a-node.md)
- [The metrics called a dead version fully protected](metrics-call-a-dead-version-protected.md)
- [With no thread to spare, no node could coordinate](no-spare-thread-stops-failover.md)
- [No stand-in after an earlier outage](no-stand-in-after-an-outage.md)
- [A node aborted if the host's threads ran out while it opened its disk](node-aborts-when-threads-run-out-at-its-start.md)
- [`folder = "$SCRATCH/node-0"` made a folder of that name](node-folder-with-variable.md)
- [Nodes took other numbers when cluster.toml was edited](nodes-renumbered.md)
- [Old contents below the mount points served an older state](old-folders-below-the-mounts.md)
- [A version was called lost after one set of shards](one-set-of-shards-was-tried.md)
- [The loss of every catalog forgets a fence that the archive lacks](outage-forgets-a-fence.md)
- [A rate in bits was read as bytes](rate-in-bits-read-as-bytes.md)
- [A read error deleted sound shards](read-errors-delete-shards.md)
- [A flapping node starved repair](repair-starved-by-a-flapping-node.md)
- [Bugs of repair and pruning that stay open](repairs-that-wait.md)
- [`retired = false` broke `retire` and `add`](retired-false-blocks-changes.md)
- [A second cluster took the first one's disks](shared-disks.md)
- [A pause of one node aborted a version that had asked to wait](short-pause-costs-a-version.md)
- [Slots forgot the nodes that had their shards](slots-forget-where-shards-are.md)
- [Slow name servers cut clients off](slow-name-servers.md)
- [Readers of an evicted version made a node hold any amount of memory](slow-readers-swell-the-nodes.md)
- [A node that stopped reported its writers as dead](stopping-home.md)
- [A version that had been surveyed ignored a lost disk](surveyed-version-ignores-a-lost-disk.md)
- [Status claimed to survive a rack that had three of the catalog's seats](survives-a-rack-too-early.md)
- [A node at its limit of threads died](thread-limit-kills-nodes.md)
- [Folders that were mounted late hid the shards that were written before](three-late-folders.md)
- [`save` and `persist` outlasted their timeouts](timeouts-overrun.md)
- [Two `cairn add` at once left a file that the cluster contradicted](two-adds-at-once.md)
- [Keys that a home could not read aborted their version](unreadable-keys-abort-the-version.md)
- [`up` deleted a node that lay inside a retired node's folder](up-deletes-a-node-inside-a-retired-one.md)
- [An interrupted `up --nodes` could not be finished](up-interrupted-while-it-adds.md)
- [`cairn up` overwrote a `client.toml`](up-overwrites-a-client-file.md)
- [A fence that waited for the log kept a restarted cluster from reading it](waiting-fence-blocks-the-comparison.md)
- [A client took any node that answered for the one it meant](wrong-node-answers.md)

## Credentials and secrets

- [The library keeps its own OpenSSL and curl](library-keeps-its-own-openssl.md)
- [Users' calls failed at the moment that all nodes were back](users-jobs-fail-at-a-restart-of-all-nodes.md)
- [Old disks and a still older archive revived a credential](older-archive-revives-a-revoked-credential.md)
- [A changed client could fill the room that is kept for repairs](client-takes-the-room-of-repairs.md)
- [The log did not say that a colleague had aborted a version](log-misses-a-colleagues-abort.md)
- [A halted cluster told every user the name of another's run](halted-cluster-names-a-run.md)
- [The list called a credential valid that the nodes refused](list-and-nodes-disagree-on-credentials.md)
- [One's own revocation did not wait for the archive, and a repeat hit the wrong key](revocation-is-confirmed-too-early.md)
- [A credential outlasted the administrator who had issued it](issued-credential-outlasts-its-issuer.md)
- [A job whose credential had ended kept its run](revoked-job-keeps-its-run.md)
- [A revoked credential came back with old disks or a backup](revoked-credential-returns.md)
- [A file's access list was read as a plain mode](access-list-is-read-as-a-mode.md)
- [An abort named another user's run](abort-names-anothers-run.md)
- [A node that was cut off served a revoked credential](cut-off-node-serves-the-revoked.md)
- [A secret key in the archive's url was printed](key-in-archive-url-is-printed.md)
- [A secret that a container's platform had mounted could not be used](mounted-secret-is-refused.md)
- [A shared archive that was moved made its new files private](moved-archive-turns-private.md)
- [An archive that 0.2.0 had left open got new packs that all could read](old-archive-readable-by-all.md)
- [Old disks undid a revocation](old-disks-undo-a-revocation.md)
- [A revoked administrator kept a way in](revoked-administrator-keeps-a-way-in.md)
- [A version committed after its credential was revoked](revoked-version-commits.md)
- [A configuration that every user could change was accepted](secret-that-others-can-write.md)
- [An administrator who revoked itself waited 30 s](self-revocation-waits.md)
- [A user saw a waiting cluster as healthy](users-see-a-waiting-cluster-as-healthy.md)

## Upgrades

- [A copy that 0.5.0's `rewind` made did not stand for its original](old-rewind-copy-falls-to-its-original.md)
- [Release 0.5.0 recovered from an archive of 0.6.0](old-release-recovers-an-upgraded-archive.md)
- [Release 0.3.0 served the folders of an upgraded cluster](old-release-runs-on-upgraded-folders.md)
- [The first start after an upgrade took a bare mount point for a lost disk](upgrade-before-the-mount.md)
- [An upgrade gave up a commit that other members had aborted](upgrade-gives-up-an-aborted-commit.md)
- [One wrong bit in one old member had a pinned version deleted](upgrade-trusts-a-wrong-bit.md)
- [An upgrade aborted a version that only a dead member had as committed](upgrade-without-the-odd-member.md)

## Tests

- [A unit test failed by chance under ThreadSanitizer](test-overwrites-what-was-sent.md)
- [A test of the drain counted lookups that grow with time](drain-test-counts-other-lookups.md)
- [The test of a builder's bad links met its case only by chance](bad-link-test-misses-its-case.md)
- [Tests that copied or measured a running cluster's archive failed now and then](tests-copy-a-live-archive.md)
- [Tests expected every node to be on time](tests-expect-every-node-on-time.md)
- [Tests trusted one look at `cairn status`](tests-take-one-look-at-status.md)
