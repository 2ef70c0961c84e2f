# A new administrator's trial

The question: does the manual alone lead from a checkout to a protected cluster that can lose, gain and restart nodes under load?
The first run was made without reading the source.

## Machines

Eleven virtual AMD EPYC machines, 2 to 3 ms apart through tunnels that use their own cores, so the speeds say little. Eight had 2
cores, for nodes. One of 2 cores ran the object service and the administrator's commands. Two of 4 cores were clients. Everything ran
from `make bundle` as a user who is not root, with default settings and a 12 GB buffer. So TLS was on, except to the trial archive.

Each client ran `tools.faults load` under a credential for two prefixes, and half of a 16-rank `cairn bench --data field --period 4s`
under another. Files were copied and commands were run by other means than `scp` and `ssh`. The package, systemd and a directory
archive were not tried, and the metrics were read with `curl`.

## First run, at a7d38d4

The archive was capped at 10 MB/s, at 25 MB/s from 2:43, and not at all from 4:50, so at times 1.9 GiB had no other copy. Times count
from the start of the load, which lasted 8 minutes.

| At | Step | Took |
|---|---|---|
| | Unpack, `cairn init`, start 6 nodes | They served within 1 s of their start |
| | The manual's `bench` of 1 GiB, then one on two hosts | No wrong byte |
| 0:30 | Destroy the coordinator's machine | The worst stall of the run, 1.01 s |
| 0:43 | `cairn replace 0 node6`, and start it with an old file by mistake | It exited |
| 0:56 | `cairn retire 0`, not knowing that | About 60 s, waiting for the drain |
| 2:23 | Start it with the right file | Healthy 7 s later, at the first look |
| 2:31 | `cairn add node7`, and start it | Healthy 5 s after its start, at the first look |
| 3:10 | Restart all 7 in turn | 2 to 3 s to stop, and 1.5 to 7.8 s until `cairn wait` returned |
| 4:50 | `cairn retire 3`, alive | 15 s |
| 5:53 | Destroy node 4; 47 s later, start a new machine under its name | `cairn wait` returned in 0.3 s |

```
faults=0 acknowledged=7859 aborted=1202 restarts=1443 reads=44079 newest=42078 evictions=559 on_a_base=1638 pruned=1033 waits_for_room=0 violations=0
```

`faults` counts only the harness's own. The aborts are those that the load dooms: the checker ran with its rule that one failure aborts
nothing. `bench` committed all 120 versions, and found no wrong byte in 11.3 GiB.

## What confused, and what changed

`cairn status` answered most questions at once: which node, which versions were exposed, what each checkpoint and each retirement waited for.

| Seen | Change |
|---|---|
| Seven restarts made seven failovers: the role went to the next higher node, which was the next to stop | It goes to the next lower. Restarting downwards would now meet the same chase |
| The dead host was "not serving: the call was cancelled" | "silent for 1s" |
| "no node in the configuration has an address of this host", for which the manual blamed name resolution | Both name the old copy of the file |
| Once `retire` had begun, nothing said that the successor was not running, only that the drain was awaited | `status`, `retire` and `wait` say so |
| 10 `Reduced:` lines "and 90 more", when 214 versions awaited repair | "at least 90 more" |
| One log gave a term as 4294967297 and as 100000001 | Always decimal |
| A node logged `resign` for a term that it had only tried to claim | Only a coordinator does |
| A retired node, started again with an old file, ran without a word | It logs that it has retired |
| A user's `cairn bench` was refused a run that they had not named | The message names `--run` |
| "Buffer: 0% full" above nodes whose `USED` equalled their `CAPACITY` | Explained in the manual |
| No page began from "a node has died" | A section in `operations.md` |

A wrong guess: eight uploads failed with "no answer in time" while the archive worked, which looked like a starved drain. The likely
cause is the trial itself. The object service shrinks a socket's buffer for a low cap only when it accepts the connection, and the cap was
lowered later. With the cap set from the start, the second run had none, though it also had a much smaller backlog.

Two things were left as they were:

- When live node 3 retired, its etcd panicked with "failed to find local ID in cluster members": the node asked it for its status just
  after it had applied its own removal. It was leaving anyway, and nothing waited for it, but the log reads like a crash.
- With a `cluster.toml` that still lists a destroyed node, each `cairn wait` takes a second longer.

## Second run, at 1936398 with the changes of 295016b

New machines, and the archive at 15 MB/s. In 175 s of load: the coordinator's machine was destroyed and replaced, a node was added,
and all 7 restarted in turn. The restarts made one failover, and `cairn wait` returned 1.1 to 1.7 s after each start; the backlog was
much smaller than in the first run, so those times do not compare. `bench` committed all 44 versions of 32 MiB, with a worst stall of 0.89 s.

```
faults=0 acknowledged=3436 aborted=504 restarts=631 reads=19148 newest=18044 evictions=338 on_a_base=655 pruned=380 waits_for_room=0 violations=0
```
