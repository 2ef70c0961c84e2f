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
