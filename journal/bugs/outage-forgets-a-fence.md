# The loss of every catalog forgets a fence that the archive lacks

- **Found by** a developer (a model), on reading [the fix that logs fences](lost-catalogs-forget-a-fence.md): `outage-forgets-a-fence`.
- **How it shows.** A job takes a run over in an outage of the archive, or within a minute before every disk is lost. After `recover`, the old job saves again.
- **Cause.** Only the lost disks knew of the fence.
- **Why it stayed open.** The recovery is given the very same archive and empty disks as if nobody had taken the run. A claim that waits for the archive would mend it, but no job could then restart in an outage.
- **Fix.** The other side gives way: a recovery fences every job that it knows, unless it has the whole records of the last catalog to serve. That takes a member of every quorum, no sign that they are behind,
  and no later incarnation in the log. A first trial fenced only where no catalog was left, but one member of four may lack the fence just as well. The guess of the owner from the newest version is gone.
- **Cost.** A job that outlives the buffer needs a new token. A token that never reached the archive is still not known.
- **Tests.** `test_a_fence_that_only_lost_catalogs_had_holds`, `Surviving.*Fence*`.
- **Later.** [The bulletin](../bulletin.md) takes each fence and its new owner to the archive at once: `test_a_fence_that_the_log_lacks_outlives_the_catalogs`. What is left is a job that both began and lost its run in an outage.
- **Ended** by [the rules on old disks and forgetful recoveries](../old-disks.md): `test_a_job_that_was_fenced_in_an_outage_stays_out`.
