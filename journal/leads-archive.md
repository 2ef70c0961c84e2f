# Leads on the archive, recovery and upgrades

These were written about 0.5.0. "Read" means that today's code or journal was read, and nothing was run.

| Lead | Done | Verdict |
|---|---|---|
| An unanswered upload waits 43 s | Read | [Fixed before](bugs/late-answers-stop-persisting.md) |
| Hung packs take all threads for looks | Read | Fixed before for looks: failing ones and entries have their own. Staging was not read. [512 stuck reads](bugs/one-hung-pack-stops-the-whole-archive.md) stay open |
| `spare_needed` stops at a cold base | Read | Fixed before: it leaves those packs to the search for strays |
| A cold index keeps shards buffered | Ran | [Open for a pruned base](bugs/cold-version-is-never-evicted.md), with a script |
| One failing sample clears the rest | Read | [Fixed before](bugs/denied-version-stops-the-samples.md) |
| An entry with 64 drained versions passes the reserve | Read | None: after a failure, the next entry carries no drained version |
| `data/` is removed | Read | [Fixed before](bugs/freeing-removes-the-data-folder.md) |
| A proxy that buffers uploads | Ran | [Slow, and open by reading](bugs/buffering-proxy-stops-large-packs.md) |
| A swept record after a second recovery | Read | [Fixed before](bugs/undone-prune-changes-the-version.md) in `join_lives`. A buried record is always gone for good |
| `mark_heirs_unfit` skips an unlogged prune | Read | [Fixed before](bugs/undone-prune-changes-the-version.md) |
| `persist` throws an old error | Read | [Fixed before](bugs/persist-gives-an-old-verdict.md) |
| `recover` names only 16 rules | Read | [Fixed before](bugs/repeated-recover-says-nothing-is-lost.md) |
| `cairn log` says "pruned" of what a recovery brought back | Read | None: it lists what was done, and the prune was. `ls` shows what there is |
| A stale copy keeps a rule from sparing | Read | [Fixed before](bugs/rule-prunes-after-a-recovery.md) |
| A killed `rm` comes back in part | Read | [Fixed before](bugs/half-deleted-run-comes-back.md) |
| A recovery keeps a deleted run's `starts` | Neither | Not settled |
| One "wrong parent" in the recorded check | Neither | Not traced |
| A purge just after a slow look | Read | [Fixed before](bugs/purge-after-look-evicts-last-copy.md) |
| A read of an unmounted archive exits 7 at once | Ran | None: it names the mount, and the version reads afterwards |
| A node with `disks` has no mark against old releases | Read | Fixed before: `test_earlier_releases_refuse_an_upgraded_catalog_even_without_its_disks` |
| The changelog on `--history` and on complex classes | Read | None: the refusals give the cure |
| A new secret changes the page's authority | Read | The manual now has that step |
| `--when-full refuse` takes 10 s, not 8 | Ran | The store waits 8 s, and the whole command took 10.5 s. The rest was not traced |
| Three ranks that restore into one folder exit 7; a trial's node of 0.4.0 runs on | Neither | Not traced |
| The upgrade gives up a rewritten commit | Ran | None: the deleted script passes once its file has a `cluster` line. [The rest has no cure](bugs/upgrade-gives-up-an-aborted-commit.md) |
| Twins, and old hosts beside a copy | Ran | [Open](bugs/twins-that-nothing-tells-apart.md), with scripts |
| All disks put back, or several while the others are away | Read | [Open](bugs/old-disks-forget-a-commit.md), with a script for the first |
| A fence that the archive lacks | Read | [Open](bugs/outage-forgets-a-fence.md), with a script |
| A backup from between two returns | Read | [Open](bugs/backup-between-two-returns-is-refused.md), with a script |
| Two recoveries strand a drain's packs | Read | Open, with a script. Only the first has the proof that they were never persisted, and to pass it on takes a new field in the log |
| A new `url`, with nodes restarted in turn | Ran | None: `wait` fails after the first node, which ends the manual's loop. If one goes on, `status` says to copy the rest, and evicted versions cannot be read until then |
| `wait` just after a SIGTERM | Ran | None: it exited 6 in 5 of 5 |
| `newest --archive` lags | Read | None: it reads persisted versions, as the manual says |
| With `reuse`, an unreadable lender holds up a version that borrows nothing | Ran | None: a small version that borrowed nothing was persisted past it |
| An open version at a full node waits for the drain; another program takes the reserve; no spare thread; room ahead beside finished runs; a trickling node among slow ones | Neither | Not tried. Each costs time or room |
| Overtaking beside gaps; the early index | Neither | These name code that was only read, and no fault |
| AWS | Neither | It cannot be reached from the tests |

## Leads on the fixes of 0.6.0

| Lead | Done | Verdict |
|---|---|---|
| `remove_lone_uploads` takes a live upload | Ran | It does, if the folder's last object goes meanwhile. No harm: the rename fails, and the upload is repeated (`AnUploadThatLosesItsFileWithItsFoldersLastObjectIsRepeated`) |
| It duplicates `entries_of` | Read | None: it stops at the first object, and `entries_of` would read a whole folder for each batch of a sweep |
| `StandIns::unshown` looks up a deleted record | Read | None: the ledger drops no record, and a deleted run's move to a grave. A failure of one that is no longer archived is dropped earlier in the same step |
| After a retry with the reserve, a verdict reads "overtaken" | Ran | None: the second try finds its own verdict (`AVerdictWhoseReplyWasLostIsStillWonWithTheReserve`). A second reservation only skips a number. Any error may spend the reserve, since servers have no one code for a quota |
| Drains depend on a listing for 10 minutes | Read | None: each entry of the log needs a listing too, so nothing is persisted without one. A denied listing passes. But [a look at one part](bugs/one-bad-reserve-part-stops-all-persisting.md) could stop them |
| A reserve that is all spent passes | Ran | [Fixed](bugs/spent-reserve-passes-for-forbidden.md) |
| A former coordinator repeats a failed write of the mounts for ever | Read | None: each try, once a second, first reads the table, and ends if that lacks nothing. Until then the write is needed, and it only adds what it has read |
| That fix has no test of its own | Read | True, and it stays so. A test would have to change the object within one of the writer's looks, and could fail by chance. Only a proxy that holds one write back would do |
| `verify` of everything stops at a silent node | Ran | [Fixed](bugs/verify-of-all-stops-at-a-silent-node.md) |
| `rm --all` asks without bound | Read | None: it asks about each job once, and a round follows only if a job has come and ended since the last. One that runs is a refusal, and Slurm's first silence ends the questions |
| `recover --older-archive` ends before all losses show | A tester ran it | Open, with no script. Each is judged by its second drain, which may take hours, and is not shown as persisted meanwhile |
| `status` is healthy while the log takes no entry, if nothing drains | A tester ran it | Open, with no script. No fix was tried: it changes what `healthy` means |
| A move leaves `copies/` of pruned versions | A tester ran it | Open, with no script. It costs a record's bytes each |
| The backup's last `rsync` fails if the archive has no `data/` yet | A tester ran it | True, and not changed. Such an archive has no version |
