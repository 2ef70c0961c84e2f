# A changed client could fill the room that is kept for repairs

- **Found by** a tester (a model), reading the journal. The test below showed it.
- **Cause.** A node took a shard for a repair's or an index's if the sender said so, by a flag, a priority or the index's rank.
- **Fix.** Only a node's credential may say any of the three.
- **Test.** `Scoped.AWriterCannotTakeTheRoomOfRepairsAndIndexes`.

Four more suspicions of that reading are no bugs. Each was settled by reading the code.

| Suspicion | Why not |
|---|---|
| Plain text through a forwarded port that looks local | Without TLS, both proofs cover both ends' addresses, so the handshake fails before any message is sent. `tests/unit/net/tls_test.cpp` stages that |
| Another local user holds the ranks' turns | No byte passes through a turn, and the wait ends after 2 s, or 20 s if the line moves |
| A secret that a group can read is accepted | That is how a site gives one file to a service or a project. No command makes a file so |
| A silent node honours a revoked credential for 30 s | `revoke` does not exit 0 before that time is over |
