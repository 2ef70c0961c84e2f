# Tests of `cairn exec` could fail after a stall

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

Found by reading and by injected delays. Neither was seen in CI.

- **Eleven cases need two calls within 2 s.** A build with that limit at 0 named them. `needs_no_stall` now repeats one that fails, twice at most, and only if its job lasted 2 s or more. No assertion has changed. With 2.2 s injected into first tries, 11 were repeated, and all passed.
- **Five tests of the spool pause all nodes, and expect a barrier to commit.** With 2.5 s between the sign and that barrier, the watchers came first and waited for the nodes, so all five failed. Rank 1 now gives a sign for the first checkpoint only, which keeps the watchers from committing the second. All pass with the same delay.
- **Eight scripts of open bugs** did not say "cannot judge" when their job had not run. They do now.
