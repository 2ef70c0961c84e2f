# A rank on a late link was called dead, or never admitted

- **Found by** a tester (a model): `far-writer-is-never-admitted`, `rank-begins-on-a-slow-link`, `late-heartbeats-abort`, `writer-hangs-up-before-the-lease`.
- **Showed** as "no node has answered" from 150 ms of delay up, and as "rank 0 died or lost contact" within the lease.
- **Cause:** four timers could end a rank sooner than the lease: for a home's answer, for connecting, for silence, and for a message.
- **Fix:** only the lease ends a rank. A late home keeps getting heartbeats, while other nodes are tried beside it.
- **Test:** `test_slow_links.py::test_the_version_is_saved`.
- **Cost:** none recorded.
- **Design, and what was rejected:** [slow-ranks.md](../slow-ranks.md).
