# A version was called lost after one set of shards

- **Found by** a tester (a model): N3, N4, S5 and S21, `damaged-replies-called-lost`, `damaged-replies-cost-version`, `one-wrong-parity-and-one-failure` and `one-wrong-bit-stops-the-run`.
- **How it showed.** With one node's packets damaged and TLS off, or one wrong bit from a writer, reads said "lost", the drain stopped, and `recover` could give the version up.
- **Cause.** After wrong frames, the reader asked the same nodes to check their disks, and took a second wrong result for proof.
- **Fix.** That second read takes all shards, each with a checksum for the way, and tries every set. Damage on the way is "unavailable", also from the archive's owner. The result is a loss only if every shard has answered and no set is right.
- **Test.** `Fetch.EverySetOfShardsIsTried`, `Fetch.DamageOnTheWayProvesNothing`.
- **Cost.** A field on the wire. A read that meets damage fetches k+2 shards. A writer's wrong shard stays until `verify` replaces it.
