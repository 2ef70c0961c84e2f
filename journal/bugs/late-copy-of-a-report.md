# A late copy of a report took a run, or aborted a version

Found by a tester (a model): R4 `refused-begin-aborts-the-next`, R5 `refused-job-takes-the-run` and C22 `closed-run-still-keeps-jobs-out`.

**How it showed.** A client moved from a paused home to another, where it was refused or left. The first home resumed and passed on its copy. A refused job
took the run, a refused `begin` aborted the next, and a closed `Run` kept other jobs out.

**Cause.** The coordinator forgot a party as soon as it ended, so the copy looked like a new party.

**Fix.** `Parties` remembers each ended party's serial and refusal for at least a minute. A report that has never been admitted brings in a party only with a date, the
coordinator's term and clock, of this term and under 30 s old. A live client renews the date from its home's notices. A party that leaves also tells its former homes.
Remembering alone leaves the bug after a failover or a long pause.

**Test.** `LateCopy.OfARefusedClaim*`, `OfARefusedBegin*` and `OneTerm.AClaimThatHasLeft*` in tests/unit/commit/late_copies_test.cpp; tests/system/test_late_copies.py.

**Cost.** One more round trip to the home for a `Store`'s first claim, and for one after a failover or a long rest. About 150 bytes at the coordinator for each party that ended in the last two minutes.
Reports, notices and rulings have a new field.

Another tester found that a process which went on reading kept such a copy alive for good (`closed-run-is-held-while-its-process-reads`). A `Store` with no parties now closes its connections to former homes.
Its test is `test_a_run_closed_beside_a_paused_node_is_free_while_its_process_reads` in tests/python/test_closed_runs.py.
