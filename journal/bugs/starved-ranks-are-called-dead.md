# Ranks that were short of CPU were called dead

- **Found by** a tester (a model): `many-stores-in-a-process`.
- **Showed** as an abort after about 11 s, with 1,000 ranks on one core.
- **Cause:** a `Store`'s network thread waited over 10 s for locks of the whole process, whose holders had no core.
- **Fix:** any traffic of a process renews its leases, nobody sleeps for the arena of buffers, and timers back off while they fire late.
- **Test:** `BadClient.AHandshakeMayBeginLate` covers one timer. Only the script has the whole case.
- **Cost:** a node waits 30 s, not 5, for a first byte, and for a message while its process is heard. 1,000 ranks on one core with TLS to 16 nodes still failed when last tried.
- **Design, and what was rejected:** [slow-ranks.md](../slow-ranks.md).
