# The manual's caveats, and what each hid

Every warning, limit and caveat in `README.md` and `docs/` was read with one question: can it give a wrong result, a loss or a
leak without telling anyone? `files.md`, and the marks and pruning in `versions.md`, were reworked with their code and are not listed.
A verdict comes from reading the code unless a test or a trial is named.

## A second loss of the catalog

After a recovery each node rewrites its notes of the unpersisted versions, one file at a time. The next recovery took one note of the
new incarnation as proof that all versions with older notes had been given up.

It was staged on 0.2.0 with four real nodes and 200 unpersisted versions. The catalog was deleted and recovered. All nodes got SIGKILL
10 ms after the first note changed, and the catalog was deleted again. Two of the 800 notes were new, and **`recover` kept 2 of the 200 versions**.
A version that the new incarnation has persisted served as the same proof, so no note had to be new at all.

| Option | Verdict |
|---|---|
| One file with a node's whole list, replaced in one step | Up to 42 MB a node, and a second format. It leaves the proof by a persisted version |
| A marker when a node's list is whole | The same hole, and old notes that are already overwritten cannot be told apart |
| Nodes serve only when their notes are rewritten | 10,000 syncs before the first checkpoint |
| **The new catalog names in the log what it took over, before it serves** | About 10 bytes a version, and nothing to wait for. Only this was built |

An old note now counts if the last incarnation that served has named its version. The restored records are made durable before that
entry, so a founding that is repeated has at least the same versions, and the entries add up. Logs of 0.2.0 name none, and are read as before.
`test_recover.py` stages both proofs, and both cases fail on 0.2.0.

## Fixed

| Caveat | What it hid | Now |
|---|---|---|
| 1,048,576 ranks | Above about 880,000 the order for the build cannot be sent | The limit is 800,000. A shorter name for a writer would change every report, for a count eight times the headroom's |
| A reader that a prune overtakes is told so | With a holder of a small version dead, it waited 60 s for "unavailable" | If the archive lacks the segment and the version is pruned or lost, it is told at once |
| `buffered` | `ls` got the records before it asked the nodes, so a version that was persisted and evicted in between was "committed, not buffered" | It asks again about such a version. An heir whose index is slow to come counts as buffered, as other unpersisted versions do |
| `Survives: the loss of any one node` | It was said whenever there was a coordinator | Only with every node serving, the catalog at full strength and no repair due |
| A change of domains applies to later segments | Status claimed the loss of a rack while an unpersisted version had three shards of a segment in one | It says `node` until those are persisted |
| A wrong shard can return if its replacement fails | A segment had one parity shard less than `verify` had last shown. On one disk too, if there was no room | The wrong shard's header is erased. At a start, copies on two disks whose checksums differ are both dropped, and repair rebuilds the shard |
| A version whose packs are gone stays listed | Unless the log was purged too, only `verify` or a restart showed it | Each audit of the log looks for the root pack of 16 versions: the oldest, the newest and others in turn. Status names what is missing |

Dropping every shard that is on two disks would be simpler. But a failed disk that returns has a right copy of all that repair has rebuilt, and
after a restart of all nodes several such disks would cost the version.

The audit does not notice the loss of some of a version's other packs, or of those that it borrows from a pruned base. That takes the segment
tables and a listing of 1.2 million packs a version, which is what `verify` does.

## Changed with their own subjects

| Caveat | Now |
|---|---|
| A prefix `ada` also covers `adam` | It ends at a separator |
| A directory archive follows the umask | It is private unless it is shared |
| After a recovery over a gap, a run with no fit version starts from the beginning | Its restart is refused |
| `recover` forgets versions of which no node can tell | Its report says that it cannot know |
| An asynchronous commit goes on only while the `Store` lives | The `Store` and the exit wait for it |
| A `Store` must not be used across `fork` | The child gets an error |

## Harmless

| Caveat | Why |
|---|---|
| With `tls = "off"` the catalog's records cross in clear | None holds a secret. A credential's key is an HMAC of the cluster's secret and its ID, and a `Grant` has only the ID. In a trial, no file of any node had a key or the secret. Names and attributes cross, as they do from clients |
| With `tls = "off"` a key crosses when it is issued or shown to the page | The setting is for a trusted fabric, and is not the default |
| The object service has no TLS | Another host's `http://` endpoint is refused by default |
| A file with a secret may be readable by its group | Cairn writes none so; its owner chose it |
| Jobs that share a credential trust each other; credentials outlive their issuer | The administrator chooses both, and `credential list` shows the issuer |
| A new catalog ends all credentials and retention rules | Access is refused, and versions are kept |
| A node that is cut off honours a revoked credential for 30 s | It is bounded, and nothing commits without the coordinator |
| An unpersisted version counts as buffered while a node is silent | Reads do not go by it, and status shows the reduced protection |
| `cairn wait` can miss a loss in a node's last 0.2 s | The commit checks which boot synced each shard, so the version is repaired or aborted |
| `retire` does not check that later checkpoints fit; it waits for the drain on up to 16 nodes | Writers are told that the buffer is full |
| An archive alone may lag the cluster, and restarts only one rank | It shows only persisted versions; several ranks are refused |
| Rank 0's attributes are kept | `agreed` is for what must match, and `begin_next` compares the step |
| Uncovered cells; `history` leaves out a version that is pruned meanwhile | Each call returns the gaps or fails, and each sample names its version |
| Fortran drops trailing blanks, has negative IDs from 2^63, and refuses pointers to components | The first is the language's own rule; the others are refused where they could mislead |
| `put_borrowed` needs unchanged memory; no `longjmp` out of a callback; AMReX's `Geometry` is not saved | The caller's contract. `put` is the default |
| Glacier; a server without `If-None-Match`; a bare mount point; old configuration files; a newer format | Each is refused with its cause |
| Another user's cluster may take a stopped node's port | The handshake refuses it |
| A coordinator that dies may miss a line of its log; forecasts can be off | Neither is a record of the store |
| Limits on prunes and on versions for each node | The call fails, and deletes nothing. They are now in `limits.md` |

## Left, and stated

| Caveat | Why it stays |
|---|---|
| Two nodes' disks can take an unpersisted version; two bad disks can cost a write of the catalog | Beyond the promise. The first is always reported |
| If all disks are put back, a new client sees the older state while the archive is down; revocations and fences go back too | Nothing that can be reached knows better. Refusing to start without the archive would stop every restart during an outage |
| A new catalog forgets the fences | They were in no other place. A fenced job that is still alive can claim a run that has no live writer |
| The log's last entry and its head can be lost together with no cluster running | Nothing is left to show it |
| An etcd member that is dead during the upgrade is not compared | Its commits are covered by the nodes' notes |
| No encryption at rest, no quotas, 80 MiB of heads a connection, floods of packets | Features that Cairn does not have |
| Space that is not freed: a bucket with versioning, packs that no record names, a run's newest version, `retired-N.db`, temporary files beyond `capacity` | Each errs towards keeping data |
| A hung file system cannot be timed out; AWS, Lustre and Slurm are untested | They cost time, or are unknown |

## Wrong guesses

- That the danger lay only in half a list of notes. The second proof, by a persisted version, was open as long as any note was old.
- That killing any holder of a pruned version shows the slow answer. The first test passed on 0.2.0, because its node held only the index.

## Where 0.3.0's manual promised less than the design

Each of the 31 places was looked up in the manual of 0.4.0. "Limit" means that it breaks no promise: it lies beyond one failure, is a
refusal with its cause, or is the caller's part. "Open" means that it is in the README's known issues. Only the scripts named here were run.

| | Caveat | In the manual | Verdict |
|---|---|---|---|
| W1 | A job that never restarted may save after the newest | No | Fixed: [one history](one-history.md). Open for scripts without a token: `two-scripts-take-turns` |
| W2 | An evicted version needs the archive | Yes | Limit. The error is "unavailable" |
| W3 | Timeouts, Glacier, a directory that hangs | Yes | Fixed for a reader of the archive alone. A node still cannot end such a call, which costs time |
| W4 | A purge takes persisted versions | Yes | Fixed where the buffer has them: [lost packs](lost-packs.md). Open: `room-drops-copy-of-unnoticed-loss` |
| W5 | Persisted versions are not repaired; only `verify` finds wrong bytes in a pack | Yes | Limit, since the archive is trusted. Open for a version that drains again |
| W6 | A gap in the log with no cluster | Yes | Versions are found by copies of their records. So is [a mark in the last entry](bugs/lost-last-entry-hides-a-mark.md) |
| W7 | What S3 and a directory must provide | Yes | Limit. A server that lacks it is refused |
| W8 | A commit with one parity shard missing | Yes | Limit. It survives one more failure |
| W9 | Racks count only where status says so | Yes | Limit |
| W10 | One bad disk at a time | Yes | Limit. Open: `unwritten-member-stops-the-catalog` |
| W11 | Every disk is put back | Yes | Fixed for all that the archive or a note shows. Open: `old-disks-forget-a-commit`, `old-disks-undo-a-revocation` |
| W12 | A new catalog forgets | Only if its members are gone | Fixed by [the recovery's election](recovery.md). Open: `lost-catalogs-forget-a-fence` |
| W13 | Shards of nodes that are down count as gone | No | Fixed: `recover` waits until they answer or are named. The names must be true |
| W14 | A replaced cluster goes on; the archive alone lags | Yes | `recover` refuses beside one that serves. Open: `old-hosts-serve-beside-a-copy`. The lag is a limit |
| W15 | The deadline stops, and starts again | Yes | Open: `failover-restarts-the-deadline`. The rest are bounded waits |
| W16 | Other causes of an abort | Yes | Limit: the writer is told. Open: `open-version-is-not-repaired` |
| W17 | "Outcome unknown"; a failed commit at exit | The first | The program now exits 1. The first is a true answer |
| W18 | Ranks that no launcher marks | Yes | Open: `unmarked-ranks-commit-a-part` |
| W19 | Another rank count; only rank 0's labels | Yes | Different steps now abort. The rest is a limit |
| W20 | `peek` and `restore` agree for 64 jobs, and claim nothing | Not the count | Fixed: [the restart rule](restart-rule.md). Several ranks on an archive alone are refused |
| W21 | Ranks agree only until the next commit or call | In part | Refused where they might differ. Open: `extra-restart-lets-tries-mix` |
| W22 | What `save`, `put` and `restore` leave out | Owners and NFS | Pipes and arrays are now refused. Open: `save-misses-unflushed-writes`. Owners are a limit |
| W23 | AMReX's `Geometry`; symbols in a build folder | The first | The library is now shielded there too. The first is a limit |
| W24 | Early eviction; staged copies end at a start | Yes | Limit. Only persisted versions are concerned |
| W25 | No quotas | Yes | Limit. Writes wait or are refused |
| W26 | Packs that stay; no command deletes a run | Yes | Limit. Open: `packs-of-a-lost-drain-stay` |
| W27 | Fortran and IDs from 2^63 | Yes | Limit, refused with its cause |
| W28 | `wait` misses a fresh loss; `retire` and upgrades | Not the first | [Fixed](bugs/wait-misses-a-fresh-loss.md). The rest costs time |
| W29 | A dead or diverged member in an upgrade | Yes | The upgrade now waits for one that matters. A rewritten commit gets a run of its own |
| W30 | What was never run; live nodes count as down on capped links | The first | The second did not show in four runs of `bench/repair.sh` on 8 nodes. Its cause was never measured, and it was not tried on separate machines again |
| W31 | Records stay; lists of over 400,000 versions | Yes | The lists are open. The rest is a limit |

Why W11 and W18 stay open is told in [bugs/](bugs), under the names of their scripts.

## Tests that excused too much

| Excuse or gap | Now |
|---|---|
| Two bad disks excused any later divergence | Only one that their ballot caused |
| Any coordinator could decide on a swept segment | Only one whose successor has taken office |
| Shards on stand-ins were not demanded after a recovery | They are. With the row above, 21,000 seeds showed no loss |
| One outage excused a whole history's errors | Only those of calls and versions that it met. A purge excuses only errors that name its gap |
| No replacement among racks, no run with only unfit versions, no damaged bytes, no more than 16 nodes | The harness has the first three, and ran 12 faults on 18 nodes. That showed two mistakes of the harness, and none of the store |
| Repair under a trickle; refusals during a deletion | `test_repair_pace.py` and `SlowDeletions.*`. Each fails with its rule taken out |
| The planted bugs had not been run on this catalog | All nine fail the harness. The planted election now ends in a halt, so another rule catches it |

Still unchecked under random faults: wrong parity, full disks, `peek`, `begin_next` and `buffered`. The last depends on how soon nodes answer, so a
rule for it would fail on a busy machine. No power cut has tested a directory archive or a restore.
