# Leads on history, jobs and access

These suspicions were about 0.5.0. "Ran" means a try on real processes, and "test" that the named fix's system test was run again.

| Lead | Did | Verdict |
|---|---|---|
| A script's own `rewind` fences it | Test | [Fixed earlier](bugs/rewinds-copy-was-an-ordinary-save.md) |
| An unfit copy falls to its original | Script | [Fixed earlier](bugs/rewinds-copy-was-an-ordinary-save.md) |
| `mark step:N unfit` misses abandoned versions | Test | Fixed earlier: `test_a_step_is_unfit_in_abandoned_versions_too` |
| A repeated save gets the old verdict, with no word of `--attempt` | Ran | [Fixed](bugs/old-verdicts-mislead.md) |
| A meeting's refusal is lost in a failover | Unit test | [The message is fixed](bugs/old-verdicts-mislead.md), and the wait stays |
| Two launches under one token pair crosswise | Ran | Programs are safe: their tickets differ, so the save is aborted. So are commands whose launches share their folders. With a commit between the two meetings, and other folders for each launch, one restored steps 1 and 2 and saved them together. No promise is broken, as each launch must have a new token. To see it would take a stored entry for each rank and folder |
| A restore under a reader's credential is not noted | Ran | None. A reader must not change what a writer may save. The refusal names `trust`, which works, and the guide now lists the case |
| Forked children count as one job | Ran | None. That is how a program leaves its saves to children. A lower step is still refused |
| A read of a deleted run counts for the new one, by a `Store` or by `restore` | Ran both | None now: both saves are refused |
| `carry_over` keeps a deleted run's reads; half a deleted run returns | Ran the first; test | None now. A read is known by its transaction, and [a recovery finishes a deletion](bugs/half-deleted-run-comes-back.md) |
| `verify` and `stage` call a deleted version damaged | Test | [Fixed earlier](bugs/deleted-version-is-called-damaged.md) |
| `put --base` compares IDs | Ran | [Fixed](bugs/put-follows-a-rewritten-base.md) |
| `save --base` or `rewind` follows a lost ID that is written again | Ran, with a pause across a recovery | None. Both exit 7 |
| A name that is used again: pickled and open handles, the host's proxy, late orders | Ran the handles; read the rest | None. The pickle gave `Lost`, and the handle its own bytes. The rest go by transaction |
| `watch --after` skips a new run's versions | Test | [Fixed earlier](bugs/watch-started-in-the-wrong-place.md) |
| A process's IDs do not start again | Test | [Fixed earlier](bugs/ids-do-not-start-again-in-a-process.md) |
| `SentBlocks` grows with the runs | Ran | None. With `reuse`, 60 runs of 1,000 blocks took 1.5 MB, which the next saves need |
| Fences and graves are never dropped | Read | None. A fence is promised for good, and a save adds a record that stays anyway |
| `rm` finds no saver after 1,000 aborts | Ran | None now. `cairn log` is empty then, as the manual says |
| `rm` with an empty variable deletes the run | Test | [Fixed earlier](bugs/rm-took-silence-for-an-ended-job.md) |
| `rm` is refused for 10 s after a failover | Ran | [Fixed](bugs/rm-after-a-failover-sees-a-restore.md) |
| An `open` counts a look as a job | Ran | It is no read for the check of history. But it hid running jobs from `rm`: [fixed](bugs/rm-forgets-a-running-job.md) |
| `forget_before_newcomer` leaves `ousted` | Read | None. A list is used only with a fence, and each of the newcomer's brings its own. [A bug beside it](bugs/late-entry-forgets-an-ousted-job.md) is fixed |
| `abort` succeeds on a committed version | Test | [Fixed earlier](bugs/abort-succeeds-on-a-committed-version.md) |
| Ranks without `--ranks` commit a part | Script | [Open](bugs/unmarked-ranks-commit-a-part.md) where the parts do not overlap |
| A first `retain` rule deletes old versions at once | Ran | None: [it is the user's order](history-rules.md#what-stays-a-guess) |
| `trust` lets a fresh start with a higher step pass | Ran | None: it is the user's word. A lower step is refused |
| A run's holder stays the token's first user | Test | [Fixed earlier](bugs/refusal-names-the-first-user.md) |
| `revoke` misses what an earlier key issued | Test | [Fixed earlier](bugs/issued-credential-outlasts-its-issuer.md) |
| On old disks, a revoked administrator gives `--without-archive` | Test, and ran | Fixed earlier. If the owner gives it, the old disks' credentials do work, and the manual now says so |
| One user's refused jobs fill `turned_away_` | Read | None. Beyond 1,024 teams, a late rank only waits for its deadline |
| A changed client takes the room of repairs | Read | [Fixed earlier](bugs/client-takes-the-room-of-repairs.md) |
| Another user holds the ranks' turns | Read | None. No byte passes, and the wait is bounded |
| Expiry goes by each node's clock; the owner's credential cannot be revoked | Read; ran the second | None. The refusal names the way: a new secret |
| A silent node honours a revoked credential | Test | [Fixed earlier](bugs/cut-off-node-serves-the-revoked.md) |
| A secret that a group can read is accepted | Ran | None: [that is how a project shares one](bugs/client-takes-the-room-of-repairs.md) |
| Plain text through a forwarded port | Ran | None. The handshake was refused, and not even the run's name passed |
| A restore is misdated after its job's newest version was deleted | Ran | None by `rm`, which spares the newest. But so it was after a loss: [fixed](bugs/lost-save-outdates-a-restore.md) |
