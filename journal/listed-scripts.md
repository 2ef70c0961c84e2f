# Do the testers' scripts still pass?

Testers (models) left 534 scripts that each showed a bug: 225 of 0.5.0, and 309 of earlier releases. They are not part of the project. Each exits 0 where the product is right.
A developer (a model) ran 409 of them on 83949c72, six at a time, on 32 cores that others loaded to averages between 40 and 330. The 125 about `exec`, histories and the libraries are not counted here.

| Scripts | Run | Passed at once | Passed when set up anew | Open bugs | Outdated |
|---|---|---|---|---|---|
| Of 0.5.0: the store, recovery, access, commits, the drain and room | 100 | 94 | 3 | 2 | 1 |
| Of earlier releases | 309 | 307 | 1 | 0 | 1 |

None showed a new bug. Each ran once, so a pass says little of a bug that depends on timing. `takeover-of-a-crowd-never-ends`, `prune-over-quota-frees-nothing` and `many-unreadable-versions-stop-the-drain` passed, though the README listed cases of them as open.

| Script | Why it failed |
|---|---|
| `failover-drowns-in-handshakes`, `second-recovery-strands-packs` | The README listed them as open |
| `purge-takes-the-newest-with-its-base`, `slow-clock-prunes-young-versions`, `sick-archive-link` | The machine lacked `faketime`. They pass with it |
| `retiring-in-turn-forgets-where-shards-are` | It could not judge: at a load of over 300, its 64 nodes had no coordinator during 20 orders of 300 ms each. It passed in a second run, which does not prove that the load was the cause |
| `revoked-job-keeps-its-run` | Outdated. The colleague saves a version without having read the run, which the rule of histories now refuses. With `--history trust` it passes. `test_a_revoked_job_that_keeps_trying_loses_its_run` and its neighbour for an expiry demand the same, but allow 60 s where the script allows 45 |
| `borrowed-commit-outlives-memory` | Outdated. It demands exit status 0 of a program whose exception drops a commit, and [that is now 1](bugs/ways-out-drop-a-commit.md). If 1 is allowed, it passes. `test_a_commit_whose_handles_are_gone_reads_no_more[throw]` is stricter: nothing may commit |
