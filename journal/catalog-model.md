# Model-checking the catalog's quorum register

The register replaced etcd because one old disk could lose a commit. Its design had been reasoned and searched in part,
and the code then changed it in nine places. So it has a model of its own, written from the design and only then compared with the code.

## Why the last model missed the loss

`guard.pml` (last at fb764b1) took Raft on trust: an election and its first commit were one step, and a disk had a log but no vote.
Two leaders in one term could not be written down in it. Its journal listed that as a limit, and nobody asked whether the fault
under test breaks the very thing that was assumed. The new model assumes no consensus. A promise is on the disk that goes back,
every message is a step, and `one_winner` is a property.

## The tool

Spin stores whole states, and knows nothing of nodes that can change places. The guard's model sorted its nodes by hand, which once hid a
fault, and its largest finished search had 5.6 million states. `model/search.hpp` is a small explicit-state search that stores 8 bytes a state, on
several cores. A state's fingerprint is a sum over its nodes, so symmetry needs no sorting. Two of n states share a fingerprint with a chance of
about n²/2⁶⁵: 1 in 100,000 for CI's largest search, and 1 in 120 for the largest of all. That would hide one state. No Spin model of the register was built.

Three arguments make the larger searches fit. Each is a setting, so smaller searches run without it.

| Setting | Argument | States, for 2 ballots, a change from 5 seats to 4, and one bad disk |
|---|---|---|
| `DISKS=any` | It allows more than can happen: a bad disk has the lowest stamp and promise, and a winner may adopt any state that was ever sent. So the model need not remember what each disk has held | 15,877,284 without it, and 1,928,811 with it |
| `STEPS=ballot` | A node serves ballots in the order of their polls, because a promise is a compare-and-swap and bound to a life. So any run can be sorted into one in which each ballot ends before the next is polled | 7,925 with both |
| `RESTARTS=0` | A restart with a sound disk only takes abilities away, which lost messages do too | |

Two more hold in every search. A poll is one step, since an answer that goes out of date leads to no promise. A note goes only to a bad
node, since to a sound one it can only stop an election; the check of availability allows for the worst note instead.

## Properties

| Name | Meaning |
|---|---|
| `write_survives` | Every winner of a higher ballot has adopted every acknowledged write of its incarnation |
| `confirm_is_fresh` | No ballot can confirm once a higher one has a write acknowledged |
| `one_winner` | A ballot has one winner |
| `stamp_names_one_state` | An incarnation has one first state, and a member that shows a stamp has exactly its records |
| `term_has_one_life` | Two lives never serve one term |
| `recovery_is_final` | Once a higher incarnation has served, no later poll elects in a lower one without three steady members |
| `restart_elects` | From every state, a restart of all nodes with any one dead and any one disk bad can elect |

## What it found

No search broke a property of safety under the stated faults, within one incarnation. Three things were wrong around that, and are mended.

| Rule now | Before |
|---|---|
| `noted_not_empty` | A wiped member stores a note before its copy ends, so it is repaired, but still counted as empty. All restart with a second wiped disk and one node dead: two are empty, and nobody is elected. A note bounds all that the node forgot, so it is as good as records |
| `heard_is_promised` | A cold election skips the archive if at most one node is unheard. The code counted answers to the poll, and those lives need not have run together: two of a recovery's three nodes come back empty, one after the other, within one poll. It counts promises now. Likewise the archive's word was kept for 5 s, and is now asked for after the poll |
| `current_repair` | The fault model was too generous. A node goes back to before a recovery, and an old coordinator that is cut off writes to it. That counted as a repair, so one more old disk lost a write of the new incarnation. Only the highest incarnation that a node has seen repairs it, and a first state makes it unproven again |

Reading the code against the model found one more. A first state could empty the coordinator's own store while it loaded its records, and
members without that state would still confirm. Each page is now checked for its incarnation.

## Each rule removed

`model/expected.txt` has a search for each of 46 rules of the register and 9 of catching up. All but three break a property when removed.
Four of those matter only for availability: `copy_first`, `anyone_stands`, `noted_not_empty` and `acknowledged_note`.
The design's six mends are `never_lower`, `joint_again`, `rejoin_adopts_own`, `exact_stamp`, `first_over_empty` and `ask_archive`.

| Not shown to be needed | Why, and what it is for |
|---|---|
| At most one empty (`one_empty`) | A defence beyond the fault model. With it, two wiped disks at once lose nothing; without it they do. Two old disks lose a write either way |
| A confirm counts in the new set too (`confirm_in_new`) | Whoever follows a change has been elected in the old set as well. The code never confirms during a change, and uses one count for both purposes |
| A first state raises the promise (`first_promises`) | It deposes an older incarnation sooner, and lets the code tell a higher incarnation by the promise alone |

These rules are absent from the model, which holds without them. They make a refusal or a failover quicker, or defend beyond the fault model:

- A higher stamp or note stops a candidate. It is enough that the reply does not count, since it could have been lost.
- A cold election waits for every reachable node. A node that hears a coordinator refuses polls. A candidate needs its own promise to rejoin.
- A first state is bound to a life; its holder stands only when no answering seat lacks it; the first founding waits for five blank nodes and an unused archive.
  The model offers a first state to any seat at any time. It does assume that every founding of incarnation 1 names the same seats.
- Notes are repeated every second.

That ballots order by incarnation first is built into the model's numbering, and was not removed. That a confirm is fresh is a rule of `commit.pml`.

## Searches

CI's searches that end in `holds` are all complete. The largest has 17,778,921 states, and all of CI's together take 3 to 4 core-minutes. They have up to
8 nodes, 4 ballots, 2 changes of members and 3 incarnations, though not all at once.
Unless `FAULTS` is given, there is no bound on the number of bad disks, one after the other.

These longer ones, in `model/deep.txt`, each ran once to the end with no error. They took 27 minutes in all, on 8 threads of a crowded machine.

| Search | States |
|---|---|
| `catalog BALLOTS=12 DISKS=any SETS=0123,01234` | 11,241,238 |
| `catalog BALLOTS=12 FAULTS=2 RESTARTS=1 WRITES=1 TERMS=1` | 32,543,387 |
| `catalog BALLOTS=12 DISKS=any SETS=01234,01235 FAULTS=1` | 45,176,389 |
| `catalog BALLOTS=1234 DISKS=any` | 160,107,953 |
| `catalog STEPS=ballot DISKS=any BALLOTS=12/12 SETS=01234/0125` | 6,788,511 |
| `catalog STEPS=ballot DISKS=any BALLOTS=12345 TERMS=1` | 10,756,078 |
| `catalog STEPS=ballot DISKS=any BALLOTS=12 SETS=0123,0124,0145,0456` | 68,951,448 |
| `catalog STEPS=ballot BALLOTS=12 FAULTS=1 SETS=0123,01234 AVAILABILITY=1` | 78,650,978 |
| `catalog STEPS=ballot DISKS=any BALLOTS=123 SETS=0123,0124,0145` | 92,460,131 |
| `catalog STEPS=ballot DISKS=any BALLOTS=12 FAULTS=1 SETS=01234,01235,01256,01567` | 133,516,813 |
| `catalog STEPS=ballot DISKS=any BALLOTS=1234 SETS=01234,01235` | 137,692,961 |
| `catalog STEPS=ballot DISKS=any BALLOTS=12 FAULTS=2 SETS=01234,01235,01256,01567` | 557,456,108 |
| `catch_up WRITES=5 BALLOTS=3` | 92,306,176 |

One more was **partial**: `catalog BALLOTS=12 DISKS=any SETS=01234,01235`, which replaces one of five seats message by message, with any number of bad
disks. It was stopped after 7 minutes with no error, and printed no count. It finishes with one bad disk, and ballot by ballot with any number.

## Limits

- It is a model. The simulator runs the code; only reading keeps the two alike. Timers, duels, and whether an election that can be won is won, are not in it.
- With six or more nodes, three steady members of an old incarnation go on electing and writing while a recovery serves elsewhere. Only the archive's
  log stops them. A rejoin does not ask the archive either. "Unheard" goes by the candidate's own list of nodes, which may lack those that a recovery used.
- `restart_elects` is not searched across foundings. A seat that never got the first state counts as the one bad disk.
- Imported states all name the same seats. An upgrade in the middle of a change of etcd's voters is not modelled.
- Catching up is a model of its own, with one member and three keys. The register's model takes its result as given.

## Wrong guesses

- The first model kept taking steps after its last ballot had been polled. Leaving those out took one search from 1,191,217 states to 152,152.
- `first_unsteadies` and `lower_is_empty` seemed idle with seven nodes and four seats. Each loses a write with eight nodes and five seats.
- `higher_note` seemed idle too, until the search had a change of members and two bad disks in turn.

## All the models, as of 0.5.0

| Model | Has | Checks |
|---|---|---|
| `catalog.cpp` | Elections, writes, confirms, notes, changes of members, founding, recovery and imported states, on 4 to 8 nodes. Messages are lost, late or repeated, and one running node at a time has an old or empty disk | No acknowledged write is lost, and no confirm is stale. A ballot has one winner, and a term one life. A restart of all with one bad disk and one dead node elects |
| `catch_up.cpp` | One member that catches up by missing writes or by pages, across ballots | A stamp names one state |
| `recovery.cpp` | One or two recoveries that stop at any step, against members that return, elect and write, with a restart and an old disk | No write that began after a recovery's reservation is lost to it, and it adopts the latest records |
| `halting.cpp` | A catalog that goes back to any earlier state, nodes with notes that start at any time, failovers, and an archive that is slow, down or another's | No answer is older than the notes or the archive prove, a recovery keeps what they proved, and nothing halts needlessly |
| `meeting.cpp` | Two ranks that call twice, give up or are interrupted, and save. Requests are late or repeated, answers are lost, and the coordinator changes | Ranks go on only if all were inside, and with one version. A refusal is for all, and fences nobody. No version mixes two tries |
| `upgrade.cpp` | Five etcd members, of which one has diverged or is damaged and one is dead, and a merge that is cut short | No write of a member that answers is lost, and no wrong bit deletes |
| `commit.pml`, for Spin | Writers, a reader and a deposed coordinator | An outcome never changes, and no read is stale |

Each line of `expected.txt` says how its search must end. `WITHOUT=` removes one rule, and the search must then break the named property.
`GOAL=` must reach a good state. `catalog_state.hpp` lists the catalog's rules and bounds.
