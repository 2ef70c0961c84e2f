# Skipping versions that the archive has no time for

## The problem

Every committed version drained, oldest first. A tester (a model) cancelled a job after its fifth commit: versions 1 to 3 survived, though 5 alone would have fitted in the time. Under `--keep-last 1`, two versions were uploaded only to be pruned.
A job that saves faster than the archive takes it waits for room, so its period becomes the drain's.

## What a skipped version is

It is `pruned` and `swept` from the start, with a `passage` that says that it was never persisted. So listings, the log, restarts and recoveries needed almost nothing new. It enters the archive's log like any prune, which is how a recovery knows that it is no loss.

| Question | Options | Chosen, and why |
|---|---|---|
| How does a new coordinator know that an upload has begun? | Look in the archive; store "begun"; store "not begun" | "Not begun" (`optional`), cleared before any node hears of the task. Runs without a rule then write nothing more, and a version of unknown history is never skipped. A look cannot see an upload in flight |
| When do nodes drop the shards? | Once the log has the skip; once the catalog has it | The catalog. The log is slowest exactly when the rule matters, and the job goes on through an outage of the archive |
| The version before the newest | Upload it when the drain is idle; keep it as evictable cache of a pruned version; keep it committed | Committed, and `aside`. An idle upload would hold up the next version by a whole drain. A pruned one could not become the restart point when the newest is marked unfit |
| How does room count it? | As taken, and skip when a writer is blocked; as free | As free. Quotas, fair shares and advice then need no change. It is skipped when a version opens that would need its room, if that is as large as the run's last |
| What supersedes? | Any newer fit version; only one on the same line | The line. A wrong turn then costs one more drain, and not the old line's tip |
| One rule or two? | More fields in `Retention`; a rule of its own | Its own. A `Retention` with no numbers means "keep nothing", and a program that sets its retention at each start would have ended the drain rule |
| Loans (`reuse`) | A lender is a base, so nothing would be skipped; no loan from one that may be skipped | No loan |

An `optional` version is not started as a held upload, and not while its run has one that is small or failing. Otherwise an outage would begin up to eight, and each would keep its room.

`persist --first` and a job's hurry are one mechanism: the passage `first`. The hurry used to live in the coordinator's memory. In a site's cluster only the run's own older versions wait; in a job's buffer, all do.

## What the checks found

- The simulator (`cairn-sim --first 500000000`): in 9 of the first 300 seeds, a node never retired. It waited for a version that was aside to be "persisted, or whole on other nodes", and too few nodes were left to make it whole. Such a version now drains.
  The first fix drained it after any repair that fell short, which a busy node's short silence is enough for.
- By reading: `recover` gives up the newest version first. That made the one that was aside the restart point, and so a loss. It now goes first.
- By reading: once all above it are lost, a skipped ID can be written again in the same incarnation, and the next recovery preferred the pruned record to the committed one. A skipped record now yields like a lost one.
- `model/skipping.cpp` holds in 2.6 million states with four versions, and in 6.7 million with three versions, three orders and two failovers. It fails without any one of its ten rules.

## Figures

`bench/skipping.py`, on 32 cores under a load of 80: 30 versions of 256 MiB, a period of a third of a drain of 4.2 s, and room for 3.2. No save waited for room, 11 versions were persisted, and the archive was at most 1.99 drains behind.

## What a tester (a model) tried

On running clusters, with checks written from the manual. Nothing was skipped or lost against the rule.

| Tried | Count |
|---|---|
| Random histories of saves, heirs, rewinds, pins, marks, `persist`, `--first`, changes of the rule and killed coordinators, with a slow archive. A third had a tight buffer, and about half `--keep-last`. Each ended with the loss of all disks, a recovery, and a read of every kept byte | 36, with 870 versions, 273 skips and 33 failovers |
| Pins and `persist` that race with commits and new disks. Each that succeeded had to be readable from the archive alone | 112 orders for 240 versions, of which 154 were skipped |
| A version that is aside, through four new disks in turn, a restart of all nodes, a `rewind`, and the purge of the newest | One each |
| `--keep-last 2` beside one that is aside; `--first` and then the loss of all disks; `--keep-within` with a pin and an undrained heir | One each |
| New seeds of the simulator, from 500,731,000 | 400 |

- **Found:** once the next version [started by the bytes sent](full-archive.md#the-change-of-versions), an archive that took uploads and rejected them had up to four begin. None could then be skipped, and the job waited.
  One that may be skipped now begins only when three quarters of the shares before it are confirmed. That leaves the archive idle for two round trips a version.
- Before that fix, with an archive 100 ms away and room for 3.2 versions, 24 stalls at a third of a drain's period took 1.2 to 1.7 s. With no distance they took 1.3.
- If the log's head is put back ten saves and the six entries after it are deleted too, a reader of the archive now exits 1 and names a gap. The scan that listed the log found the newest version. Neither answers wrongly.

Not tried: `cairn exec` or `cairn job` under a rule, a partial loss of disks, and a log of over 10,000 entries.
