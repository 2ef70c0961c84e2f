# After a failover, `rm` was refused for a restore that had ended

- **Found by** a tester (a model), in the recorded check.
- **How it showed.** For about 10 s, `rm RUN --all` exited 7 with "a job is restoring it".
- **Cause.** A new coordinator gives its predecessor's readers that long to be heard, and `rm` took the doubt for a fact.
- **Fix.** `rm` waits while none of the run's readers has been heard, as it does for a writer that may return.
- **Test.** `Site.ADeletionWaitsForAReaderThatOnlyAnEarlierCoordinatorHasHeard`.
- **Left.** For those seconds, a prune still spares that one version, and so `rm` of it is refused.
