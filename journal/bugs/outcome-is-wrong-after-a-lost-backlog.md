# `outcome` denied the commits that the archive had not heard of

- **Found by** a tester (a model).
- **How it showed.** After the loss of the buffer behind a slow archive, it said "never began" of the last commits.
- **Cause.** It took the last commit that the archive knew of for the last.
- **Fix.** For a job that the recovery has shut out, and that had saved last or is known to have lost commits, it says that it cannot tell, and exits 1.
- **Test.** `test_so_may_one_that_the_archive_had_not_heard_of`. Its neighbour demanded "never began" of the next ID, from an archive that would be the same if that had committed. It now demands that of another job.
- **Cost.** An attempt of that job which really never began gets the same answer.
- **Left.** A job that the archive had not heard of at all looks like one that never ran (`outcome-denies-an-unheard-job`). Only a wait for the archive before each job's first commit could tell them apart.
