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

## The rules in full, as of 0.5.0

[A lease](one-holder.md) has since replaced the members' looks at the archive, and the rule that the later of two recoveries counts.

Each catalog of a cluster is an *incarnation*. Ballots order by incarnation first, and records of a lower one count as empty; they stay in
`catalog/retired-N.db` until you delete them. Node 0 founds the first on the first five nodes, once they all answer, no node has records, and the archive is unused. Its first election also takes all of them.

`cairn recover` founds a later one. **It is an election in which the archive has the deciding vote.** It and the old catalog compete for one
object, its *verdict*, which is created once and says "won" or "void". Until it has won, it changes no records.

1. **Poll.** If no coordinator answers, every node must answer or be named with `--stopped`. One that refuses a connection or the secret has not answered.
   The recovering node then asks each for its life and promise. Three must answer.
2. **Reserve.** It reserves the new incarnation's number in the archive, unless another node's archive has entries that this one lacks. The named nodes count as *stopped*.
3. **Wait.** It gives the catalog 20 s of its own running time to answer, or 10 s if that is known to be lost or halted. It waits at least 10 s and 24 of the archive's round trips. If it answers, nothing is replaced.
   Then every node must again answer or be named.
4. **Promise.** Every node that answers adds the number to its promise, on disk, and from then on stores and confirms nothing for the old catalog.
   Once all have answered, each confirms its promise. While they hear the recovery's heartbeats, they neither stand nor answer another's poll.
5. **Count.** Three must have confirmed, and at most two nodes may be neither among them nor stopped. A node that promised in the life and at the promise of step 1 is a *witness*.
   There must be three witnesses, and at most two nodes that are neither witnesses nor stopped. Failing that, the promises must be enough for an ordinary election,
   so that nothing is lost: a catalog that halts may keep electing. The same counts are made on a poll before any node is asked to promise.
6. **Adopt.** It reads the records with the highest stamp among those nodes. A first state ranks as the state that it was made from.
7. **Decide.** Unless its command's connection has closed, it creates the verdict "won". If the verdict is "void", it ends. If it ends for another reason, it makes itself void.
8. **Install.** It copies the new first state to the new seats. A node takes it only in the life and at the promise of step 4, and never passes it on.
   An ordinary election follows. Its winner enters the archive's log, and adds the log and the nodes' notes of commits to the records before it serves.

Every election, and every rejoin, keeps two rules in return:

- A node that has promised a recovery above the candidate's incarnation counts as silent, until the archive has said that this recovery is void. Its next promise ends that.
- Without three steady members, either all nodes but one must promise, or the archive must be asked after the poll.

A candidate that asks the archive, and has the votes otherwise, makes every undecided recovery void. If a later incarnation has won, or has entered the log, the candidate does not stand, and a coordinator resigns.
So a catalog that returns during a recovery either takes the promise of a witness, or meets the recovery at its verdict. Only one of them goes on.
Like the log, the verdict needs an archive that can create an object only if it is absent. Cairn refuses one that cannot.

| A recovery dies or pauses | Result |
|---|---|
| Before its verdict | The old catalog serves as soon as its members are back. If nodes have promised, that takes the archive |
| After it, before enough seats have the first state | No catalog serves. `cairn status` says so, and `cairn recover` starts again from the latest records |
| Later | The new catalog serves when its members are back. The old one never does |

One command makes one try at replacing the catalog. The names of `--stopped` must be true when the number is reserved, and the try fails if that takes over 30 s.
Three members that were running then, unheard, [need not ask the archive](../docs/reference/promises.md#beyond-one-failure).
Each member of a catalog that serves looks at its archive every 3 s, and makes undecided recoveries void. That is a help against a false name, and against a recovery
by other hosts that know nothing of this cluster.

**What is kept.** The new catalog has the adopted fences, owners, rules, credentials, marks and committed versions. Open and aborted attempts are forgotten, and so is a prune that the log lacks.
Of two records of one attempt the higher revision counts. If a later incarnation has written a run since the adopted records or a note were written, their unpublished commits and marks in that run do not count,
and `recover` names those commits. The log adds its fences, and the owners of their runs. Unless the records are the last catalog's, come from a member of every quorum and are not seen to be behind,
every owner and every job with a version is fenced too.
If a note or the log shows that they are behind, they may lack a revocation or a change of a rule. Then, unless the log [vouches for them](../docs/reference/promises.md#beyond-one-failure), the credentials are revoked, and the rules
end.

## What a recovery promises, in full

A node that is down may return with its disk, and nodes that are cut off, paused or on another secret could still be the catalog. So `recover` gives up no version
for want of a silent node's shards, and replaces no catalog, until every node answers or is named with `--stopped NODE`. Keep the named nodes off for the command's first minute.
If a node stops answering meanwhile, `recover` waits 20 s, and then starts again or fails. A failure says what it had changed by then.
Given true names, a recovery that dies, pauses or has a rival never loses what a catalog has acknowledged since it began.
If the members return in time, they serve and nothing is replaced. If they return too late, they do not serve, and `cairn status` says whether to run `recover` again.

If the catalog is gone too, `recover` makes a new one, on three nodes or more. It starts from the latest records that those nodes have,
and adds the archive's log and the nodes' notes. With three whole members of five, or two of four, no acknowledged fence, rule, credential, mark or commit is missing. With fewer, or with an old disk among them:

- Whatever only the others had is forgotten, but for the fences, rules, quotas, credentials and entries of `cairn log` that the archive's log has. `recover` cannot list that, and says so.
- With fewer, or if the records are seen to be behind, every job that is known to have owned a run is fenced. A job that is still running needs a new token.
- If the records are gone or behind, a credential or rule ends unless the log has it, and has lost no entry since. `recover` names the runs of those rules. A change that the archive never had, as in an older backup, is undone.
- A commit that was under way when their catalog stopped may count, even if other members have since aborted it.

Aborted attempts, and prunes that had not reached the archive, are always forgotten. A cluster that serves from the same archive
makes `recover` exit 7, so try a recovery out on a copy. One that was down or could not reach the archive stops when it next tries to persist a version or checks the log.
Its own `recover` then keeps its unpersisted versions in every run that the other has not written. If two
recoveries run at the same time, each gets its own incarnation, and the later one counts.

### When every disk is put back

A catalog can go back to an older state if several disks do, as from snapshots, or if the `-wal` files of its databases are deleted. It *halts* when it finds that out:

| It lacks | Found |
|---|---|
| Something that the archive has | Before a starting cluster names a newest version or takes a new one |
| A commit or a mark of which a node has a note | Before the first answer, if the node is up within a second of the coordinator. Otherwise as soon as it returns |

A halted catalog answers "unavailable", lets no lease or deadline end, and has nothing deleted, however long it waits. `cairn status` names the version, and `cairn recover` ends the halt.

When three or more of the catalog's members have restarted together and the archive does not answer, or cannot give the end of its log or its `mounts`, `newest`, restarts, listings, marks, prunes and new versions wait for it, each up to its timeout, and nothing is "not found".
`cairn status` says so, and versions can still be read by ID. `cairn recover --without-archive` lets the cluster go on with what its disks have.
A failover, or a restart of nodes in turn, does not need the archive: it is enough that one node has been served in the last 30 s.

Until a node with a later note is heard, the cluster serves the older state. A node notes a commit or a mark just after it is acknowledged, until the archive has it. Versions and marks that are in no note
and not in the archive are gone without a trace, and so are later rules, and fences that the archive lacks.
A fence enters the archive's log with the next entry: after 5 s at most, or 60 s while a version is on its way.
A revocation enters the archive's log just after it is acknowledged. Old disks honour that credential only while the archive is away, or lacks the entry.

A client that stays alive does notice. If the cluster lacks a commit, mark or prune, in any run, that it had when it last answered a
`Store`, that `Store` gets `Lost` from `newest`, `restart`, `open`, listings, waits and every other question but `status`. `cairn watch` exits 1.
It can still write, but a version that was open ends with "outcome unknown". What others commit or mark later does not hide the loss.
The errors end when the newer disks are back, or `cairn recover` has made a new catalog. A client that connects
afterwards has nothing to compare with, and sees the older state.

### What nothing can tell

In these cases the store sees just what it would see if all were well.

| Limit | Why | What to do |
|---|---|---|
| If every disk is put back to before a commit that the archive lacks, a new client gets the older version with no error | Disks and archive equal those of a cluster that stopped before the commit. It is the loss of the whole buffer. A record in the archive before each acknowledgement would tell, but every commit would wait for it, and stop in an outage | Persist what must outlive the buffer |
| After a recovery from a copy of the archive, the old hosts serve too if they start on the original | The recovery touches nothing that they can see. They see the same after a trial on a copy, when they must serve | Make the original unreachable |
| Processes that `ssh` or a loop starts without `--rank` and `--ranks` each count as a whole job, so the first one's part commits as the version, and the others are refused | That process has the arguments and the variables of a job of one rank. To demand `--ranks 1` would break every plain `put` and `save` | Give `--rank`, `--ranks` and `--job` |
| On a network file system, `save` misses what another client has not flushed | The bytes are only in that client's memory, like those in a program's own buffer | Close or sync files before `save` |
| A cluster on the same hosts with a copy of both the secret and the `cluster` line answers the first one's clients | Those two are all that a client knows its cluster by | Give each cluster the files that `cairn init` writes |
| After the loss of all catalogs, a token that never reached the archive counts as a new job, even if it had been fenced | No record of it is left | End old jobs before `cairn recover` |
| An upgrade from 0.2.0 or earlier whose members had diverged cannot keep a commit whose base is gone | The bytes that it borrows went with the base, before the upgrade | `diverged.txt` names it |
