# A rule pruned persisted versions in favour of ones that only the buffer had

- **Found by** a tester (a model).
- **How it showed.** With `--keep-last 3` and the drain two versions behind, the loss of the buffer left one version.
- **Cause.** The rule counted committed versions.
- **Fix.** A rule also keeps what it would keep among the persisted versions alone. A first trial then refused saves under a tight archive quota, so a save now waits for the bytes that its rule is about to free.
- **Missed.** The first fix covered only standing rules, and a tester showed the same with `cairn prune`. That now lists such versions as spared.
- **Tests.** `Site.NoPruneRestsOn*`, `test_a_save_waits_for_the_quota_that_its_rule_frees_*`, and the simulator.
- **Cost.** In an outage, such a save waits as for a full buffer.
