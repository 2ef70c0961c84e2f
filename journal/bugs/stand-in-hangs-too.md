# A read waited when its stand-in hung too

- **Found by** a tester (a model): by reading, in [late-nodes-checked](../late-nodes-checked.md).
- **How it showed.** With mock nodes: one shard and the first parity shard never come, and the read does not ask for the second.
- **Cause.** A stand-in counted as coming from when it was asked for.
- **Fix.** One that takes twice the patience for a straggler gets another beside it.
- **Test.** `Fetch.AStandInThatHangsTooIsReplaced`.
