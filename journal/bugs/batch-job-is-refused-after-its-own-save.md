# A batch job was refused after its own save

- **Found by** a tester (a model), in 4 of 56 submissions under random kills.
- **How it showed.** A job restored while a killed job's version was still open. Its first save passed, and its second exited 7: "this job's state is older than its restart point".
- **Cause.** A read is dated by the ID above all readable and open versions. The dead version was aborted and the new job took its ID, so the restore seemed later than that save.
- **The same mistake elsewhere,** shown in unit tests. With `--history branch`, the second save abandoned the first. An abort between two restores reversed their order, so a branch continued the wrong one. By reading, looks have the same dates, a take-over picks its rivals by them, and a loss or a deletion frees an ID too.
- **Fix.** When a version opens above all others, no read stays dated after it. A restore does the same for its job's earlier reads. That costs a catalog write only if a date changes.
- **Rejected, untried.** Counting only the job's own open versions misses a batch job whose own launch was killed. Changing the dates at an abort misses losses and deletions.
- **Tests.** `Lines.ASaveOutdatesARestoreThoughItsIdWasOpenThen`, `Lines.ABranchKeepsASaveWhoseIdWasOpenAtTheRestore`, `Lines.AnAbortBetweenTwoRestoresKeepsTheirOrder`.
