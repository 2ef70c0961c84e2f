# A node that was cut off ran out a short deadline

- **Found by** a tester (a model): P6, CO10, `cut-node-runs-out-a-short-deadline`.
- **How it showed.** With a deadline of up to 4 s, a firewall around one node aborted a version for "no progress from" ranks that never stopped writing.
- **Cause.** The deadline's clock ran while ranks' reports could not reach the coordinator. They need 3 s to move to another home.
- **Fix.** It stands while a party of the job is orphaned, or a rank that an earlier coordinator admitted has yet to come back. The lease bounds both.
- **Not chosen.** To stop every clock while any node is silent. A node that keeps restarting would then keep a stalled version open for ever.
- **Test.** `Deadline.StandsWhileARanksHomeIsCutOff` and `StandsWhileARankHasYetToFindTheNewCoordinator`.
- **Cost.** A rank that dies together with its home is missed after the lease, even if the deadline is shorter.
- **Left.** The clock still runs until the home counts as down, which takes 1 s, and 4 s among 256 nodes. A deadline of about that length, or a rank that has yet to be admitted, is not covered.
