# The new looks and reads could wait for ever

- **Found by** a tester (a model) who tried to break `../fresh-evidence.md` and `../last-good-copy.md`. Those changes had caused all of these.

| How it showed | Cause | Fix |
|---|---|---|
| With one node's mount hung, heirs were aborted and restart points never evicted | A task that hangs never fails, so it stayed on that node | A slow search, and the parts of a read that lag far behind the first, move to other nodes for ever longer turns |
| Every save with `--when-full refuse` was refused | A read was dropped 5 s after its writer gave up | It runs to its end, and counts for 100 times its length |
| `prune` and `evict` outlasted their timeout by days on a hung mount | They gave a read time for its size unless it failed | The coordinator probes the archive meanwhile, and its silence is a failure |
| `persist(v, 3)` was never True if a check took 4 s | It threw away the check that had just ended | A recent one counts whatever the limit |

- **Tests.** `Loans.ASearchThatHangsOnOneNodeMovesToAnother`, `Clearances.AReadBackGoesOnAfterItsWriterHasGivenUp` and `Clearances.AnOrderThatAwaitsAReadHearsThatTheArchiveHangs`. The move of a read's parts and the last row have none yet.
- **Left.** A read of one part, or before a prune, stays on a node that hangs. Only reports of progress would tell that from a slow archive. A pack that always fails to be read is not uploaded again, and `stage` does not wait for a read.
