# What became of a version with lost packs was settled too early, and for good

**Found by** a tester (a model): `paused-node-makes-a-staged-version-lost`, `mended-pack-stays-lost`, `rule-takes-the-last-archived-version`,
`retire-drops-a-version-draining-again`, and the status in `restart-drops-the-only-staged-copy`.

**How it showed.** A version was called lost while a paused node had it, and stayed so when its bytes were put back. A rule deleted it before a later one was persisted. `retire` took its last shards away.

**Cause.** A recorded loss was taken for certain and final, though the packs may come back, and the buffer may have the only copy.

**Fix.** No verdict while a node is down, and a new one when the nodes have changed. Samples read the packs that were damaged, and `verify` asks for a new look.
Rules spare the run's fallback even with a loss. Such a version counts as unpersisted, holds back `retire`, and as a restart point makes `survives` null.

**Test.** Four in tests/system/test_lost_packs.py, from `test_wrong_bytes_that_are_put_right_end_the_loss` on.

**Cost.** With a dead node that is not retired, a lost version stays `committed`, and `persist` of it waits.

**Tried.** At first `retire` waited only for a node that was up. A coordinator that has just handed over counts as down for a moment, and slipped through.

The repair of such a version has [its own entry](kept-version-is-not-repaired.md).
