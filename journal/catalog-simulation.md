# Simulating the real catalog

## The problem

Release 0.2.0 could lose a commit after one old disk, and over a million seeds of [the simulator](simulator.md) had not
shown it. Its stand-in for Raft held an election, or a round of replication, in one step. It kept no votes, so no disk
could forget one, and its logs were shared lists, so two members could not differ at one index. The fault lay in what
the stand-in left out.

## The choice

Both simulators now run `Replica` and `Proposer` themselves. Only the store (a map), the clock and the network are
simulated, in `tests/sim/catalog/host.cpp`.

| Option | CPU for a seed | Outcome |
|---|---|---|
| The whole system alone | 29 ms. It was 9 ms with the stand-in | Kept. It has 4 ballots a seed, and none of its first 12,000 seeds found a bug in the catalog |
| The catalog alone, with harsher faults and ticks of up to 100 ms | 5 ms | Kept. It found every bug below but one |
| Scripts on the same hosts and oracle | 0.1 s for all | Kept, for races that take five or more exact steps |

The oracle counts no votes. It builds each state from the writes that proposers send, and demands that:

- every disk holds exactly the state that its stamp names;
- every later winner has every acknowledged write;
- a term is claimed once, loads what it adopted, and gets no success for a call that began after a later term's claim;
- a node is steady or proven only above all that was acknowledged before its life began.

The last rule catches in a few seeds what takes thousands to show as a loss.

## What it found

None of these lost a write.

| Fault | Fix |
|---|---|
| With three members alive and calls slower than a turn, two candidates split the promises, restarted their timers together, and met again for ever | A candidate that loses rests for a random time of up to 1 s |
| While a deposed coordinator still refused polls, its successor won a new ballot every 100 ms to take it in | A rejoin goes on only if an outsider granted the poll |
| A new coordinator counts nobody as silent for 2 s. With two members dead and one leaving, it wrote a new set with two live nodes, and the catalog stopped. A script found this by accident | A change begins only when three of the new set are caught up |
| A poll's answers are of different moments. Blank disks with a later word from the archive, or members' stamps with a later note, read as "lost: run `cairn recover`" | A loss counts only if two polls in a row find the same |
| Of four nodes, one never written to, one wiped and two silent read as lost | Two silent nodes may be the sound holders, so that takes at most one |

## Wrong guesses

- The first oracle demanded that every state above an acknowledged write hold it. But a write that reached one disk can
  be adopted and acknowledged two ballots later, while the winner of the ballot between rightly lacks it. The oracle now
  knows as of which stamp a write was acknowledged.
- The first fix for the false loss used the archive's word from the election before. 150,000 seeds then showed the same
  race with a note. Two polls cover both.
- The whole system's oracle took a base that a later coordinator had swept for one that was never archived, when a paused
  coordinator woke and decided a commit that no catalog would take (seed 1,035,070). It now excuses that; a commit that
  does land on deleted packs still fails `check_data`.
- Random changes of members hardly tested the joint step: without it, no seed in 10,000 failed. Partitions that part
  the old set from the new one during a change brought that to one in about 5,000.

## Limits

- **An old disk and a second bad one in the same election can lose a write** that was on only three disks. That is past
  the promise. It cannot be told from one bad disk and a dead node, which must elect. The whole system's faults do go past
  the limit, so such a seed ends and is counted, if two bad nodes promised one ballot and one of them had records. The
  simulator of 0.2.0 needed no such excuse. Wiped disks alone, in any number, get none.
- A member that a recovery has never written to counts as empty. With it, a wiped member and a dead one, the cluster waits for
  the dead one. The catalog's seeds do not demand service there.
- SQLite, the threads of `catalog.cpp` and states imported from 0.1.0 and 0.2.0 are not simulated.

## Each rule removed

`python3 -m tools.faults plant-catalog` takes out one rule at a time. "Seed" is the first that was seen to fail, of the
first 5,000.

| Rule | Seed | Script |
|---|---|---|
| `talk-only-to-polled-lives` | 3 |  |
| `ballot-above-every-promise` | 398 |  |
| `promise-is-compare-and-swap` | None | `APromiseIsRefusedIfAnotherCameAfterThePoll` |
| `promise-is-on-disk` | 13 |  |
| `only-granted-promises-count` | 0 |  |
| `elect-with-four-of-five` | 1751 |  |
| `three-must-be-steady` | 3 |  |
| `steady-quorum-is-three` | 0 |  |
| `at-most-one-empty` | None | `TwoEmptyDisksDoNotHelpToElect` |
| `adopt-the-highest-stamp` | 3 |  |
| `cold-start-heeds-every-reply` | None | `TwoOldDisksLoseNothingWhileTheThirdHolderAnswers` |
| `no-note-may-be-higher` | None | `ANoteKeepsAnOldSetOfMembersFromElecting` |
| `ask-the-archive` | None | `NodesThatMissedARecoveryAndOneOldDiskElectNobody` |
| `wait-for-the-archive` | None | `NodesThatMissedARecoveryAndOneOldDiskElectNobody` |
| `write-once-before-serving` | 133 |  |
| `a-claim-raises-the-term` | 1 |  |
| `rejoin-never-adopts-another-term` | 90 | `ADeposedCoordinatorDoesNotRejoinItsWayBack` |
| `write-to-three` | 17 |  |
| `write-only-under-the-promise` | 356 |  |
| `copy-only-under-the-promise` | None | `ACopyFromADeposedCoordinatorAcknowledgesNothing` |
| `never-store-a-lower-stamp` | 120 | `ALateCopyDoesNotOverwriteALaterWrite` |
| `differences-only-from-an-exact-stamp` | 3 | `AMemberDropsAWriteThatAnElectionMissed` |
| `copy-continues-at-its-position` | 91 |  |
| `copy-brings-earlier-pages-along` | 11 |  |
| `copy-only-a-state-of-this-ballot` | 1 |  |
| `confirm-with-three` | 1108 | `ACoordinatorWithOneFollowerConfirmsNothing` |
| `confirm-afresh` | 23 |  |
| `confirm-only-under-the-promise` | 23 |  |
| `note-only-a-state-of-this-ballot` | 2 |  |
| `write-old-and-new` | 4547 | `TheNewSetCannotChangeTheMembersAlone` |
| `count-in-the-old-set` | None | `TheNewSetCannotChangeTheMembersAlone` |
| `count-in-the-new-set` | 1282 | `TheOldSetCannotElectAloneWithBothSets` |
| `write-both-sets-again` | None | `WhoeverAdoptsBothSetsWritesBothAgain` |
| `write-new-once-both-are-acknowledged` | 89 | `WhoeverAdoptsBothSetsWritesBothAgain` |
| `first-state-only-over-an-empty-store` | 177 | `ARepeatedFirstStateDoesNotOverwriteAWrite` |
| `first-state-makes-no-node-steady` | 2 | `AFirstStateMakesNoNodeSteady` |
| `first-state-ends-steadiness` | 27 |  |
| `found-only-on-an-unused-archive` | None | `AClusterWithNoDisksLeftIsNotFoundedAgain` |
| `three-steady-suffice` | 0 |  |
| `one-empty-counts` | 25 |  |
| `candidates-back-off` | 289 |  |
| `rejoin-only-for-a-node-that-joins` | 376 |  |
| `change-only-to-a-live-quorum` | 53 | `ANewCoordinatorKeepsALeavingMemberThatItNeeds` |
| `a-loss-takes-two-polls` | None | `APollFromBeforeTheFoundingIsNoSignOfALoss` |
| `two-silent-nodes-are-no-loss` | None | `TwoSilentNodesOfFourAreNoSignOfALoss` |

The last two rows ran at 43c952a, and the others at 2006c07.

Two rules are doubled. A coordinator resigns when any reply has a later stamp, so "confirm only under the promise" and
"a rejoin never adopts another term" are each removed together with that. Likewise, an exact stamp is checked by the
sender and the receiver, and both checks are removed.

## Campaigns

All ran on 10 threads of a busy machine. The first two rows have the catalog of fc593c2, on a base from a few commits before it.

| Simulator | Seeds | Faults | Ballots won | Ended by two bad disks | Failed |
|---|---|---|---|---|---|
| The catalog alone | 1,000,000 to 1,149,999 | 6,949,524 | 977,674 | | 0 |
| The whole system | 2,000,000 to 2,084,999 | 703,884 | 339,338 | 42 | 1 |
| The whole system, at 43c952a | 3,000,000 to 3,037,499 | 311,182 | 150,293 | 12 | 37 |

The first row has 10.5 million writes, 568,000 old or empty disks, 115,000 changes of seats, and 93,750 restarts of all
with a bad disk and a dead node. A calm stage took 0.54 ballots on average.

No failed seed lost anything. Each aborted a version although only one node had failed:

- Seed 2,038,887: a cut of 66 ms dropped a write to the members, and the heartbeats after it passed. The coordinator waited
  for that call's timeout of 10 s, and a lease ran out. TCP would resend the write or break the connection, which the
  simulated network does not do. The leader now sends a write again once a later heartbeat is answered. The seed no longer
  fails on later code even without that, so `leader_test.cpp` scripts the case.
- The 37 began when an unfit version became a refused base. In the one that was traced, 3,031,827, the base is unfit for
  a moment, so one rank is refused and never comes, while the others open the version and wait for its deadline.

## What is checked, as of 0.5.0

| Checked | How |
|---|---|
| One stamp, one state | After each change, a disk's records equal those that its stamp names, byte for byte |
| No acknowledged write is lost | Every later winner of a ballot has it |
| No stale answer | No write or confirm succeeds if a later term was claimed before it began |
| A recovery spares a living catalog | With true names for `--stopped`, its first state has every acknowledged write that began after its reservation |
| Progress of the catalog | It serves after a restart of all with one bad disk and one dead node, after two of five die, and across a lasting cut. It asks for `recover` only after a recovery has won, and wins no ballots when all is quiet |

`cairn-catalog-sim` keeps to one bad running node at a time. `cairn-sim` does not. If two bad nodes promise one ballot and one of them has
records, that ballot may lose a write: such a seed ends there, and is counted apart. It excuses a halt or a recovery only after two bad disks at once or a rival catalog, and a lost
version only if two faults hit a segment before it was whole again. A halted catalog must change nothing.

`catalog_races_test` has scripts for the races that seeds seldom reach. `plant-catalog` takes each rule out of a temporary copy of
`src/catalog`, and fails unless a seed or the expected script notices. CI does that for the recovery's rules only (`test_planted_recovery.py`).
