# A recovered rule deleted versions that a lost pin or a wider rule had kept

- **Found by** a tester (a model).
- **How it showed.** `rule-overtakes-a-pin`, `ended-rule-prunes-after-a-recovery`, `one-stale-copy-lets-an-ended-rule-prune`: the recovery itself pruned them, before anyone could look.
- **Cause.** The recovery took a logged version to have come with the marks and the rule of its time. Rules and records went to the log in separate queues, and any tail can be lost.
- **Fix.** Unless the last catalog survived whole, every rule spares all that the recovery restores, and `recover` names those runs. [No record passes its rule](../log-rules.md).
- **Tests.** `test_changes_that_the_archive_lacks_are_not_silent_*`, `Surviving.ACommitForWhichOnlyOneMember*`, and tests/sim/log_order.cpp.
- **Cost.** Those versions stay, and count towards quotas, until a `prune`.
