# `outcome` denied the commits that the archive had not heard of

- **Found by** a tester (a model).
- **How it showed.** After the loss of the buffer behind a slow archive, it said "never began" of the last commits.
- **Cause.** It took the last commit that the archive knew of for the last.
- **Fix.** For a job that the recovery has shut out, and that had saved last or is known to have lost commits, it says that it cannot tell, and exits 1.
- **Test.** `test_so_may_one_that_the_archive_had_not_heard_of`. Its neighbour demanded "never began" of the next ID, from an archive that would be the same if that had committed. It now demands that of another job.
- **Cost.** An attempt of that job which really never began gets the same answer.
- **Later: a job that the archive had not heard of at all** looks like one that never ran. So in a run from before the recovery, a later ID of a job that has no attempt up to that ID gets "cannot tell" too. The same test shows it.
  A tester (a model) showed the same for a job that had only claimed the run, and that a second recovery ended the doubt. So the line is now that of the job's own catalog, or else the run's first.
  That costs the answer "never began" for the first save of each new job in such a run.
- **Left** (`outcome-denies-an-unheard-job`): a run that the archive had not heard of, and an unheard job that has since saved a lower ID. Catalog and archive are then just those of a run or job that began after the recovery,
  so no rule can answer both rightly. To doubt both would end "never began" for good on every cluster that was once recovered, even with its catalog whole. Only a wait for the archive before each job's first commit could tell them apart.
