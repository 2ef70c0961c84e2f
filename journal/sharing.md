# Two users on one buffer

## The problem

A tester (a model) ran a small job beside one that saved back to back, and its stall rose from 0.2 s to 11. Room went in opening order, and the drain in
commit order, so the small job waited for the large one twice. `bench/two_users.py` repeats that: 20 MiB every 5 s beside 100 MiB, 600 MiB of buffer, 10 MB/s. Each row is one
run on a busy machine, with the medians of seven versions. The archive ran at over 0.99 of its rate in all.

| Design | Stall, s | Persisted after, s |
|---|---|---|
| The small job alone | 0.03 to 0.09 | 2.1 |
| Before | 7.5 | 27.4 |
| A lane for each run, and pauses | 7.6 | 2.7 |
| Lanes and kept room | 0.07 | 18.4, and 3.4 more with each version |
| **All three** | 0.10 | 2.7 |

So neither half does alone. Without pauses the small job's backlog grows until it is no longer modest. With 2 MiB every 2 s, begun in a full buffer, the stall fell from 8.7 s to 0.03, against 0.02 alone.

A lone job is unchanged: `bench/loop.py --nodes 8 --ranks 16 --bytes 300000000 --rate-mb 50 --period 0.6 --versions 7` gave a share of 0.943 before and after, and stalls within 0.1 s.

## Room

The options but the last were dropped by argument.

| Option | Against it |
|---|---|
| Serve the run that holds least first | Room returns a whole version at a time, and the large job takes it all. The small one still waits for the next drain |
| Keep a fixed part for small jobs | The main job's buffer holds just two versions |
| Reserve the last version's size at `begin`, and let only the oldest overdraw | It would remove the leader and the half. But first versions take turns, so a small one waits behind a large one in an empty buffer, and one thread that writes two new runs never ends. Nor does it keep room between two checkpoints |
| **Keep room for active modest runs, and let them overdraw a little** | A first version of over a 64th of a full buffer waits once: 9.0 s with `--latecomer`, and then 0.07 |

Room for one version would not do. The large job takes whatever a drain frees beyond what is kept, so a small job that saves again before its own drain has ended would wait.

The benchmark first showed no wait for that latecomer. It had measured the small job alone just before, under another name, and the room kept for that run served the new one.

The simulator now fills the buffer with a run that never drains, and demands that a small one saves and is persisted. That found two faults in 34 of 600 seeds. Eight versions of under 4 MiB took the
whole small lane. And the last segments of the large run could fall so unevenly that the overdraft was gone before any small run came.

## The drain

An archive shares its link among uploads. A version of one pack has one, against four or more on each node.

| Option | Against it |
|---|---|
| Turns in each node's window alone | The small version first waits for the end of a pack of up to 512 MiB, and then has one stream |
| Cap the large run's rate | The cap would come from the measured rate, which the cap lowers |
| Stop the large run until the small one is done | One stream of 90 MB/s would idle a link of 44 GB/s |
| **Stop it for the time that the small one's bytes need at the whole rate, twice over** | It can lose that time in vain, where the small one is slow for other reasons |

On a fast archive that time is under 100 ms, and there is no pause. Nodes report one sum of sent bytes for all runs, so beside another run a lane's next version starts later than it could. The link is busy then anyway.

## Counting

Usage comes from the records, so it costs no request and is the same after a failover. Cached data is left out: no user can control it, and a quota on it would refuse versions for room that is free.
The records do not say which packs of a pruned base stay. Counting none would let a chain of heirs store without bound, and counting all would charge a chain for ever, so it is capped by the heir's size.

A begin is not refused on the size of the last version, since the next may be smaller. Ranks report what they have stored, because room is up to three times that, by the stripes.

## Advice that an empty buffer was full

Seed 7250 of the simulator, at f79659a, was no fault of counting room. One version had been written while nodes failed, with narrow stripes and a segment placed again, and took 4.67 disk bytes for each of its own.
Advice took the worst of the last three versions for the run's cost, against a true 1.5. It now takes their worst compression, but their best striping, and no more than three copies.

## The rules in full, as of 0.5.0

| A version that would pass | Is |
|---|---|
| The archive quota, which is already used up | Refused at `begin` |
| The archive quota, by its own bytes | Aborted once its ranks have sent that much, and at the latest instead of its commit |
| The buffer quota, alone | Aborted when it asks for that much |
| The buffer quota, with unpersisted versions | Held back until they have drained, as in a full buffer. With `--when-full refuse` it is aborted |
| The buffer quota, with other open versions | Held back: jobs take turns. If all wait for it, as those of one job or of over half the quota may, the last is aborted |

Half of the buffer is divided equally among the users, and then among each one's active runs. A user is a credential and a login name. What one does not need goes to the others. A run whose share covers
its unpersisted versions and its next one is *modest*. It is served first, and room for two versions like its newest is kept for it.
Beside one large run, that holds for up to a quarter of the buffer.

- A run is active while a program holds it, and after a commit for twice its last interval: at least 10 s, and at most 2 hours.
- A lone run has the whole buffer. A version that needs the kept room gets it when no large run has anything left to drain.
- Nothing can have been kept for a run's first version. In a full buffer such versions may take a 64th more together; a larger one waits once for the drain.

Up to four runs of like size drain side by side, with equally many of each node's uploads. None waits for a version of over twice its own size, and a user's first waits only for four other users.
Within a run, the oldest version has the whole share.

A version of a few packs cannot use many uploads, so larger ones pause for it: for twice the time that its bytes need at the drain's rate, or until it is
sent, and for at most half of the time.

`bench/two_users.py` runs a small job beside one that saves 100 MiB back to back, on six local nodes with 600 MiB and an archive of 10 MB/s.
These are medians, on one busy 32-core machine:

| The small job | Stall alone | Beside the large one | Persisted after, alone | Beside the large one |
|---|---|---|---|---|
| 20 MiB every 5 s | 0.09 s | 0.10 s | 2.1 s | 2.7 s |
| 2 MiB every 2 s, begun in a full buffer | 0.02 s | 0.03 s | 0.2 s | 0.3 s |

## Room for a newcomer (open)

`first-small-version-waits-for-the-drain` would pass if a version that must wait for the drain anyway stopped an eighth short of the limit. That was not built.
It keeps nothing in a buffer that two versions just fill, which is the usual case. Only a standing reserve would, at the cost of every lone run.
