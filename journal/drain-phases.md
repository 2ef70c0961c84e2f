# One phase for each version's drain

## The problem

A review found that `DrainPlan` tracked versions in eight containers, and the log in four flags. The rules for lanes were mixed with the starting of tasks. The next work on the drain would have changed all three.

## What it became

| Part | Holds |
|---|---|
| `VersionDrains` | One entry for each version that has had a turn: waiting, held, uploading, unchecked or drained |
| `LanePass` | The choice of who uploads, from plain values. It starts nothing |
| `LogPublisher` | The entry under way, and the log's state: untried, sound, failing or behind |
| `DrainPlan` | The order of these in a step, and the answers about eviction |

Three things would not fold in:

- Whether a version was ever sent to the log must outlast a repeated drain, so it is a flag of the entry.
- Giving way applies also to heirs that have had no turn, so it stays a set that each step computes.
- Whether the log has been compared in this term, and the order to go on in an older archive, are independent of the log's present state. One enum for all would have had a dozen values.

The set of begun versions went. A version is fresh if it has no entry and this term committed it.

## The check

The simulator's traces of seeds 1 to 1,000 are the same before and after, in all 1.2 million lines. It has no older archive and no lost packs, which the unit and system tests cover.

The review had hoped for 100 lines fewer. It is about 250 more, mostly three new headers, though the largest file fell from 540 lines to 240.

## Where the speed work starts

`bench/capped_loop.sh` with its defaults, on release 0.6.0, used 0.905 of the archive's rate, in cycles of 12.5 s. That is one run, on 32 cores under a load of 120. Of the 1.2 s that each cycle lost,
1.0 s lay neither just before nor just after the commit: the timeline dips in the last 3 s of each cycle.
