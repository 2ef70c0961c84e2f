# The log may lag

Testers (models) got every persisted byte back after the loss of the buffer, and then watched the recovered cluster delete some.
Records, settings and deeds went to the log in three queues, so a prefix of it could have a rule without the pin that came first. Nine scripts had that cause or a neighbour of it.

## Options

| Option | Result |
|---|---|
| One ordered queue | A rough one passed three of eight scripts. An `rm` of 3,000 versions stalled another run for over 20 s, against 3 s. Order cannot save a tail that an outage has kept back |
| Strict order within a run | In a full archive, 100 marks blocked the prune that would free room |
| One entry for each change | Entries are bounded, and a version's heirs are not |
| **Five rules** | All nine scripts pass |

1. After a recovery, rules spare every restored version, unless the last catalog survived whole.
2. A rule also keeps what it would keep among the persisted versions alone.
3. Order holds only within a run. No record passes its rule, and no new version its run's marks. Marks go newest first. A run's marks and its prunes are two lanes, and all lanes take turns.
4. `rm RUN` is one key, in the place of the run's rule.
5. A change waits for the log, or its caller is warned.

## The check

After every entry, tests/sim/log_order.cpp runs the real recovery on that prefix, with entries of 1, 3 or 64 records.
With rules 1 to 5 removed in turn from the first trial, 1,051, 576, 18, 79 and 30 of 2,000 seeds failed. It simulates no gaps.

## What the trial got wrong

- Rule 2 made `--keep-last 3` overrun a quota of four versions whenever the drain lagged. To leave the expiring versions out of the count was the smallest cure, but a user would then pass the quota for a whole outage.
  So they are left out only while the version is written, and its commit waits until they are pruned.
- Only the command warned, and libraries did not. A fixed 2 s would also warn of every long prune on a sound archive, so the wait now lasts while the backlog falls.
- A mark on any drained version counted as unlogged. Only one that has been in an entry can be logged without its mark.
- A recovery spared and deleted in silence.

After a failover, a mark on an unpersisted version can still warn needlessly, since the old coordinator's entry may be on its way.
