# A version at full nodes aborted other users' small checkpoints

- **Found by** a tester (a model): QU6, `narrow-version-aborts-other-runs`.
- **How it showed.** After one node's restart, a large version had filled the others. Every 10 s another user's save of 1 MiB was aborted for it, and then it was aborted too.
- **Cause.** Of the two ways to choose a victim, only one spared other users' modest runs.
- **Fix.** Both use `immune_to`.
- **Test.** `Standstill.FullNodesCostNoOtherUsersModestRun`.
- **Left.** The same user's small runs still go first.
