# The metrics called a dead version fully protected

- **Found by** a tester (a model): MO5, MO6, MO8, `metrics-call-a-dead-version-protected`.
- **How it showed.** `cairn_spare_nodes` went from 0 back to 2 when a version lost a third shard, so the alert ended.
- **Cause.** A version with no figure counted as whole. That was also so while nodes were down and its repair could not end, and for runs that the scraper's credential cannot read.
- **Fix.** The coordinator gives one figure for all runs. A failed repair counts as 0. Until a survey has ended, the last figure stands, and each failure domain with a node down counts as one loss.
  The coordinator's `cairn_node_needs_operator` is 1 for a version that only a recovery ends.
- **Test.** `Overview.AVersionThatIsDeadOrUncheckedIsNotCalledProtected`.
