# A recovery is an election that the archive decides

## The problem

In 0.3.0 a recovery was outside the protocol. It checked once that the old catalog was gone, reserved a number, and put an empty first state on three nodes.
Any holder passed that state on, and it beat every ballot of the old incarnation. So nothing tied the replacement to the moment of the check.
`tests/system/test_recovery_races.py` has four cases on real processes, and each fails on 0.3.0: a recovery that dies, one that pauses while the members return,
one that outlives its command, and one that throws away three whole members. The model and the simulator had missed them, since both compared writes only within one incarnation.

## Options

They were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| A first state names the ballot that it replaces | Nodes 5 to 7 of eight never see the later ballot of nodes 0 to 4. Only the archive is common to both sides |
| A reservation alone stops the old catalog | Every recovery that is refused or interrupted would stop a later cold start, for good |
| Decide in the archive, and then take promises | The old catalog can elect between the two without the archive, and then serves under a verdict that says it is replaced |
| Promises in the new incarnation | A void recovery would leave promises above every ballot of the living catalog |
| The old catalog jumps to a new incarnation | An automatic recovery, with all its costs to open versions |
| **Promises marked with the number, then one verdict that both sides may create** | The mark is a third field of the promised ballot. So the replica's compare-and-swap, its refusal of writes and the clearing of the mark needed no new code |

The price: a recovery that dies between its verdict and its copies leaves no catalog until `recover` runs again. Every design has such a point. This one loses nothing there.

The adopted versions do not go straight into the new ledger. They wait under `survivors/` and are a third source for `restore_versions`, beside the log and the notes.
So one function still decides who holds an ID, and a founding can be repeated after a crash.

## The attack on the page

Someone who had not written `docs/catalog.md` attacked it before any code was written.

| Finding | Answer |
|---|---|
| `--stopped` goes stale before the reservation | A try ends with its connection, which the command closes after 2 s of silence. Names last 30 s, and only a command's first try may replace. The rest is stated in the promises. "A node that accepts connections is not stopped" was not taken: a frozen machine does |
| A first state that never served outranks whole members | It ranks as its origin |
| No verdict does not mean undecided: older releases, purges | An entry in the log counts as won |
| Some services ignore "create only" | They are refused already, and the log needs the same. With two objects in place of one, both sides can lose |
| A listing may omit the reservation; a purge may take "void" | Reservations are also probed by name. A recovery checks that its older reservation is still there |
| Two silent nodes and an old disk undo a revocation | It looks the same as three whole members, so it is stated in the promises. Where a lag can be seen, credentials end and rules spare what exists |
| The recovering node's list of nodes may be old | Seats that the answers name count too. A node that is in no list and no seat of any answer stays unknown |
| A halted catalog makes its own cure void | Heartbeats keep the nodes from standing, and a halted coordinator makes nothing void |
| A late promise stops a living catalog | A promise is a compare-and-swap on a fresh poll, and the counts are made on that poll first |
| A refused recovery leaves traces | It reserves nothing if the first poll already refuses, and otherwise makes itself void |
| When is the promise taken back? | By the next ordinary promise |
| Delete the way round the witnesses | Kept, or a catalog that elects for ever and never loads could not be recovered. It loses nothing, and the node also gives up if a coordinator has announced itself meanwhile |
| A rejoin does not ask the archive | It does now. Two members that slept through a recovery could otherwise take in two that had restarted, and serve |

## What the checks found

- **The model found a loss that the author and the critic had both missed.** Nodes 0 and 1 promise. Node 0 returns with an old disk, and helps 2, 3 and 4 to elect and write.
  Then node 4 promises, and the recovery counts three. An ordinary election survives this because it must write to the same lives, but a recovery's verdict comes before its write.
  So the promises are now confirmed after the last has been given.
- The whole system's simulator showed that a recovery, like an election, may adopt a commit that was never acknowledged. Its oracle had demanded an acknowledged one, and now demands one that a coordinator
  had decided. Such a commit may have been made again with another index, so a node's note wins a tie with it.
- It also showed an adopted prune that had never been acknowledged. Members that are lost may have let an heir build on that version, so a prune now counts only once the log has it.
- The catalog's simulator showed a half-installed first state for which status named a silent node, and not `recover`.
- The simulator used to excuse any loss in a seed in which two bad disks had ever met. It now excuses only the loss that their own ballot made.
  It also allowed "needs recovery" and "proven with a bad disk" after any attempt at a recovery. The first now takes one that has won, and the second is never allowed.

12,000 seeds of the catalog's simulator had 1,136 recoveries installed, 1,138 refused and 25 made void. Void ones are rare there, so scripts cover them.
`model/expected.txt` has a search for each of 18 rules removed; that for `rank_by_origin` takes 18 million states and is in `deep.txt`.
So are the largest that hold: 12 million states for five seats with a restart and an old disk, 28 million for two recoveries, and 46 million for seven nodes.
The model takes an election's promises as one step, has fixed seats, and has no search with eight nodes.

## Wrong guesses

- That checking the stopped nodes after the reservation was enough. The first poll must come before it, or members that return in sight of all nodes change no promise that the recovery has seen.
- That the command could try another node, as it did. On one host the second try finds the members stopped again, and replaces what they acknowledged between the tries.
