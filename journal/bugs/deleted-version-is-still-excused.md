# A deleted version was left out of a quota twice

- **Suspected by** a tester (a model) who read the code. A unit test showed it, and it was not staged on a cluster.
- **How it showed.** A save waited at its archive quota for a prune. The user deleted an unfit version, which had not counted, and the save committed, one version past the quota.
- **Cause.** The bytes that do not count are summed when the run's rule is applied, which comes after the commits of each step. So for one step the version was gone from the use, and still taken off it. A save that waits is judged in every step, so it never missed that one.
- **Fix.** A commit counts on no such sum of a run that has changed since. Refusals still go by the last sum, so nothing is refused for this.
- **Not chosen.** To apply the rules before the commits too. That moves every prune, and misses a second commit in the same step.
- **Test.** `ArchiveQuota.DoesNotExcuseAnUnfitVersionThatHasJustBeenDeleted`.
- **Cost.** A commit that needs those bytes can come one step later.
