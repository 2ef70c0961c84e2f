# The recorded check of release 0.5.0

A tester (a model) who wrote none of the code listed what the manual promised at 62a913c. It then recorded what clients sent and got back while nodes failed under load, and judged the
record by rules. The checker is its own, apart from [the project's harness](../docs/internals/testing.md), and is not in this repository. Each node had a network namespace on one busy machine, with TLS.

## The promises

| Promise | What the record has | Not covered |
|---|---|---|
| P1 to P6; "not found" only when sure; outcomes, fences, IDs | Chains of jobs, readers and an operator, under about 60 kinds of fault. At the end every kept version is read, also from the archive alone | Power cuts, full disks, clocks that jump, racks, and losses of several disks: the checker has them, but these runs did not |
| Bases, marks, prunes, the line, arrays, `save` and `restore`, `watch`, credentials | As in earlier checks | Other types and dimensions; expiry |
| A restart is a meeting: one version for all, nothing claimed if a rank is missing, and no mix of tries | Jobs restart while some or all of their ranks commit. Rivals lack a rank | Ranks that move between processes |
| Nothing is evicted until it is seen in the archive | A buffered version's packs are deleted while all nodes are down. It must come back to the archive, past `evict` and busy writers | A purge while nodes run; `versions_ahead` |
| The spool: memory is reusable after a put, a bad disk costs only that version, and its files have no names | Versions larger than the memory. Bytes change in the spool, and the writer is killed | A full or hung spool |
| Every bit comes back through the codec, and with `reuse` | Boxes of doubles with derived variables, NaNs, infinities and cells that break the relation, at every effort | Other types and processors |
| Segments are placed anew | Two nodes die, pause or are cut from the writer in a version. Mostly, a third then loses its disk | |
| A job of 256 ranks that leaves a late shard out survives one failure | A node's writes are late and the archive is paused. After the commit, that node crashes and another is wiped | The ranks are threads, each with its own `Store` |
| `cairn exec`: whole checkpoints, and a restart from the last saved | An MPI program with one file or a folder, with and without a spool, killed at random | Open MPI, HDF5, the refusals |
| `rm` deletes just what it names, for good; a name starts afresh, and keeps its fences and log | One user's commands, with a listing after each, a rival writer and a reader with old handles. A recovery from the archive must list the same | A recovery in the middle of an `rm` |
| `--keep-within` spares the young; `rewind` copies and abandons; `step:N` | The same | Unfit versions among the steps |
| Quotas refuse just what passes them and delete nothing; `du` | Up to three jobs at once under changing quotas | Fair shares; the buffer quota's sum at each moment |
| The host's proxy; queued gets | Ten processes on one core, whose proxy is killed or paused. Queues of pieces in any order | |

Nothing here covers C, Fortran, launchers, `mount`, the analysis tools, devices, upgrades, installation, monitoring, the limits or any figure.

A run passes only if its record shows that it reached each feature. For that, the checker reads shards' headers on the disks: those placed anew, those with modelled frames, and those left out.
Sixty faults were planted in a passing record, one at a time, and each was caught by the rule that it aimed at. No bug was planted in the system.

## The runs

*Old* has the first two rows' loads, and *new* the rest. Two trials of under a minute came before and between these.

| Commit | Seed | Nodes and loads | Faults | Versions | Violations |
|---|---|---|---|---|---|
| 1878c16 | 1 | 6 old, 6 new | 51 | 2,166 | The purge |
| 1878c16 | 2 | 12 new | 42 | 2,235 | The late prune; the ten readers |
| 1878c16 | 3 | 6 new, with faults of the catalog, links and archive | 43 | 1,740 | None |
| f4620df | 4 | 6 old, 6 new | 49 | 1,297 | None |
| 652de1d, the final code | 5 | The same | 74 | 2,749 | None |

No read gave a wrong byte, and the store lost no version.

## The finds

| Seen | Cause | Now |
|---|---|---|
| `prune --keep-within 3s` kept a version of 5 s | The coordinator's date leaves out its own pauses, and commits are dated by the host's clock. So each pause makes deletions by age that much later, for the rest of the term. None comes early | A known issue. The rule counts what the staged pauses can explain, and fails on more |
| Ten readers on one core had no answer in two minutes | Most likely starvation: other work took the machine's load to 1,900, and these processes had needed half a minute just to start. **That is not proved** | The rule stays. Each job picks its core anew, and a hang records its CPU time and the load |
| A version was lost after the checker purged its packs | The checker's fault. The buffer was full, and the version was no longer in it just after the purge. A look from before a purge may rightly be used after it | The purge comes while no node runs, and only if the shards are on the disks |
| An unpersisted version was not `buffered` | With `reuse` it borrows from an evicted version, as the manual allows for a base | The rule spares a version with `reuse`, unless all its ranks report that they reused nothing |
