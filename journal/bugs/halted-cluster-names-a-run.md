# A halted cluster told every user the name of another's run

- **Found by** a tester (a model): `halted-cluster-names-anothers-run`.
- **Cause.** The reason for a halt named the version that showed the catalog to be behind. It reaches users through answers, verdicts and each node's status, all before any check of the credential.
- **Fix.** Neither of the two reasons has a run's name any more. Filtering it in three places would have left a fourth.
- **Test.** `test_a_halted_cluster_names_no_run`.
- **Cost.** The owner sees only the version's ID. The cure, `cairn recover`, does not depend on the run.
