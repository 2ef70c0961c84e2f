# Paused holders, restored folders and reads, tested

A tester (a model) who had written none of these tried them as a user, on one busy machine.

| Change | Tried | Found |
|---|---|---|
| [A paused holder](one-holder.md) | Its ports with clients waiting, and with full listen queues | Eight clients add 0.8 connections a second to each. With the queues full it looked dead, and `recover --yes` replaced it. That has since been mended, and was not tried again |
| [A restored folder](never-choose-a-parent.md) | 11 forms of a hidden restore of an older version before a save | Seven were refused, as they should be. Four saved with the wrong parent: a restore into a folder below or above the saved one, another's `restart` in between, and `restore --archive` |
| [An early `--end`](exec-early-end.md) | 12 programs with two parts of one kind | All exit 4. A half stays fit only with no pause and three barriers, as the manual says. By reading: under `--self-contained`, a prune then takes the other half, which a kill would have left |
| [Cells of wide frames](cell-reads.md), and [reads beside slow and dead nodes](restarts-follow-the-sum.md) | 3 seeds on 11 nodes, with one to three paused and then one to four dead: 962 cells and rows, and 24 reads of 100 MB | No wrong byte and no error. With the packs damaged too, reads failed with `Unavailable` |

Not tried: slow links, a version that is not persisted beside dead nodes, and any of the goals' times. Of the reads' changed tests, only `pass_test.cpp` was read, and it lost no demand.
