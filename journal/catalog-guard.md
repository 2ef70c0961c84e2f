# Guarding etcd against old disks

All timings are from `Figures.DISABLED_Print` in `catalog_test`, on a 32-core virtual machine that other work kept
at a load of 25 or more. Compare only within a table.

## The problem

`OldDisk.PlainEtcdLosesAnAcknowledgedWrite` shows it: two of three members acknowledge version 2, one stays down,
the other returns with an old folder, and a linearizable read gives version 1 with no error. The design's answer
was three rules that had only been reasoned. `docs/catalog.md` has them as they are now.

## When is a record on a member's disk?

In etcd 3.4.23, `etcdserver/raft.go` hands committed entries to the apply loop before it saves the same batch's new
entries, which looked unsafe. But `shouldWaitWALSync` saves first whenever the two overlap, and earlier batches are
saved before the next is taken. So a member that shows a revision has synced it. This is read from the source; the
tests here cut no power. The *commit index* is not synced, which mattered later.

## How to ask the members

Median of 1,000 writes, two interleaved runs:

| After the transaction | ms | With one member paused |
|---|---|---|
| Nothing (unsafe, for scale) | 4.8, 4.7 | 4.0 to 6.9 |
| A local read on each member, repeated until it shows the revision | 6.6, 6.3 | 5.8 to 7.0 |
| One linearizable read on each member | 6.5, 7.8 | 6.9 to 8.7 |

The two differed by one flag of the request. Local reads stay: they are no slower, and need
no leader. Neither waits for a heartbeat, because the leader sends out each new commit index at once.

A lone linearizable read takes 2 to 3 ms, so the gateway and its two layers of TLS are most of a write. Wrong
guesses: that connections were being remade (14 connects in a whole run), that it was the disk (5.5 to 6.0 ms on
tmpfs), and that fewer Go threads would help (1, 2 and 4 gave 4.3 to 5.7, 6.2 to 6.4 and 5.5 to 5.7 ms).

## What the three rules left open

These were found by reasoning, before the code was written.

- **Four of which five?** A promotion can precede a record while the writer still counts four voters. So each write
  also lists the members, in parallel with the probes.
- **Shrinking to regain writes.** With two of five dead, three of four may write. If the keepers then crash before
  saving the smaller roster, the two dead and one old disk look like a majority. Hence *settled* rosters, and the
  limits on disks with older voters.
- **"The others have no quorum" is true during every election.** A leader that restarts quickly would vote with its
  old disk. So a running majority counts as a quorum until it has stalled for 3 s.
- **A new member takes its ID from whichever peer answers first,** by matching its URL. A lagging peer would give an
  empty member its predecessor's ID and vote. A random token in the URL makes that match fail. It also lets a node be
  added twice in one second, which etcd's IDs (a hash of the URL and the second) otherwise forbid.
- **A late first claim could land in the next incarnation's empty catalog.** Each catalog has its own TLS authority.

## What failed

- **Resuming a bare majority.** To keep old disks out, the first version resumed them only until a majority ran. 3 of
  48 runs of the `Storm` test never recovered from a restart of all nodes in the middle of a rejoin. The logs fit one
  cause: a killed etcd forgets that the last change of voters committed, and needs a quorum of the voters before it.
  G members are a quorum of either set, and still include at most one old disk once the new voters have confirmed a
  write. With that, and help for a stalled majority, 80 of 80 runs passed.
- **Founders that start together** sometimes took 4.3 s instead of 0.2 s. Each etcd listens, then asks the four others
  whether it has run before, and waits a second for each that is doing the same. The first now goes ahead.
- **Timeouts that grew for every member** left a write waiting 1.1 to 1.6 s when the leader paused. With two patient
  tries and the rest short and spread out, it was 0.4 to 0.5 s on tmpfs. The shared disk adds stalls of its own.

etcd's 5 s wait before a change of members is `--strict-reconfig-check`. With it off, and the keeper checking
instead, a small catalog's remove, add and promote take 0.2 s.

## What the model and the simulator found

The rules above passed every test with real etcd processes. `journal/model.md` has the four ways in which they
still lost a record. How each cure went into the code:

- **Holders by revision** (`same_record`). The probe now reads `head` in place of a key that does not exist, so a
  write is still one round of probes.
- **Old sightings** (`settled_first`). The holders are dropped when other voters settle. That includes the member
  that answered the transaction, and answers still on their way.
- **Growing from three to four** (`grown_settles`). The model knows each roster's predecessor, but a keeper may have
  missed rosters, and etcd does not list them. So every voter that the last settled roster lacks is taken as the
  promoted one. With no settled roster that asks for all four of four, and a restart with one node dead would
  shrink to three voters. So the settled roster is now stored. The model's way out of a promotion that cannot settle
  was to remove any silent voter; the code does so only if too few others work, since otherwise every rejoin would
  unseat a node that is briefly away.
- **Forgotten commits** (`lasting_roster`). The proposed cure was to wait until the member has applied a later index.
  By reasoning that is too weak: the later entry may have been synced before the change was known to have committed.
  It also never comes in an idle catalog. So the keeper itself proposes an entry after it has seen the change: the
  deletion of a key that does not exist, which leaves the revision, and so the test against the floor, alone.

The simulator found two ways for `cairn recover` to hang. A plan made on a node beyond the first eight was never
fetched by members that saw no trouble. And one offer could be seated both by the old leader and by the plan, so
that the old members passed for the new catalog.

## Removed members that run on

`journal/model.md` has the five counter-examples. All end with an old disk that resumes beside members that it should
not vote with. The options were:

| Option | Why not |
|---|---|
| A member stops itself when a lease from its keeper ends | It trusts clocks, and a keeper that hangs is the very case |
| Shut removed members out by TLS | A list of the revoked needs the same history of departures. etcd reads a list of the trusted only at its start, so it would shut out the next learner |
| No second change until the removed member is seen stopped | One dead node would end all rejoins |
| Apply `old_voters` to every roster since the disk's | The counter-example with five voters passes it |
| Resume an old disk only when all the removed are seen stopped | A power cut just after a dead node's removal would stop the catalog |

The last was kept for disks two or more changes behind. So that those stay rare, a second change waits until a majority
of disks show the first. That majority had to commit the change anyway.

For the promotion that a writer's keeper has missed, nothing that the keepers tell can help, since that is what is
stale. The note is in etcd, and the write's own transaction reads it, so a write still takes the same rounds.

The simulator then found two stalls. In one, the keepers knew a promotion that a rolled-back disk had undone, and no disk
could become current until the log passed its index. A real keeper adds an entry in each round while its disk is not
current, and the simulated one now does too. In the other, a recovery seated a node that had retired, and its seat
stayed dead for `replace_after`.

The changes that `cairn add`, `retire` and `replace` cause are the same single removals and promotions, which the model
allows at any time, so they needed no rule of their own. A leaving node now stops its member before the removal, because
etcd 3.4.23 panicked when a request reached a member that had applied its own.

## Two recoveries at once

Each took the log's last incarnation plus one, so two could take the same. The log then let only one serve, but the
keepers chose between the two catalogs by their random IDs. The simulator's operator had avoided this. With a recovery
on each side of a partition, seed 198 of the first 600 lost a guarded record.

Reserving the number with an entry in the log would stop a healthy cluster whenever someone ran `recover` on a node that
was cut off, even though that recovery then fails for lack of nodes. So the reservation is a create-only object of its
own, which no cluster reads. A failed recovery wastes a number. The loser of a race is not refused, because it cannot
tell a live rival from one that died.

One object was not enough. On a service that ignores "create only", six rivals got four numbers among them, since reading
back proves nothing about a later write. A second object and a last look at the first make it Lamport's splitter, which
needs only that a read shows the last write.

## Rare failures in long campaigns

None came in more than four seeds of 100,000; `journal/simulator.md` says at which commits they replay. The traces showed only
what keepers did, so they now also show what each knows.

### The lost record was an empty entry

Seed 24893 at 54c09ae reported a lost record after a roll-back and wipes. The first guesses were the two bad disks, and
a promotion that had not settled. Neither mattered. The write was entry 45, and every voter had it throughout. Behind
it came a promotion's note (46), the promotion (47) and an empty entry (48). The simulated coordinator passed the
*last* entry of the leader's log to the oracle, which then demanded all 48. Two voters that lagged and the old disk
had 47, and rightly elected a leader. The real guard claims only the write, so the oracle now gets the entry that wrote
`head`. What follows it holds no record, and is demanded as soon as a later write is guarded.

The same slip was in the real code, in a milder form. The floor was the revision of the *reply*. If a write is repeated
after a note has landed, that is the note's revision, which nobody has guarded. One old disk could lose the note, and a
catalog with every record would ask for a recovery. The floor is now the revision that wrote `head`.

### One token in two catalogs

In seed 12867 two recoveries seated the same offer of node 1. The simulated Raft knew members by token alone, so
incarnation 2 took node 1's vote and overwrote its log, though that member ran for incarnation 3. Real members refuse
each other's certificates (`Member.BothPortsAdmitOnlyHoldersOfTheSecret`), and now the simulated ones do.

### A retired node that the catalog still needed

A disk two changes behind resumes only when it sees the removed voters stopped (`removed_stopped`). That was noted as a
limit for dead nodes, but `cairn retire` made such nodes by itself. In seed 47170, and five more of 170,000, one voter lagged
through a promotion and a removal, the removed node retired, the power failed, and another disk went back. Two of four
could resume. That is one bad disk, so it broke the promise.

| Option | Verdict |
|---|---|
| Take a retired node's member for stopped | Unsafe: a node that is cut off can be retired while its member runs |
| Store and spread "seen stopped" with each departure | It changes a rule that safety rests on, and the node can still be switched off before anyone sees it |
| Give up a seat by choice only when the other four disks are current | Done. It cures all six seeds, but a member that merely restarts is removed regardless |
| Do not retire the node while a disk may need it | Done (`witnesses`). It too cures all six, and only delays |

The first form of the last looked only at voters that answer. Seed 89435 then had a voter that was down through the removal. So
a silent voter's disk is taken to be of any age. A node that has been dead for `replace_after` retires anyway: waiting cannot
make it answer. The model now lets nodes retire, and without this rule its restart elects nobody.

### A node that knew nobody

In seed 55621 a wiped node restarted with a file in which every other node had retired. The others called it and gave it the
learner's seat, but nodes only ever *asked* for maps, and it had no address to ask. It was a documented limit, but P6 says that
an empty node catches up. The first cure had the coordinator send its map to nodes that are down. Seed 17658 had two such nodes and
no catalog, so no coordinator, and every recovery seated them in vain. Now a node that asks for a map also hands over its own if that is later.

### A catalog that never served

In seed 157240 a recovery was founded halted, since another cluster had taken the archive, and it missed two versions whose
testimony it could not fetch. Its coordinator still sent testimony for the rest, under its own incarnation. The next recovery took that as
proof that it had served, and dropped the two. A halted coordinator now gives no testimony for what it only inherited.

## Still open

- A claim loads about 36,000 records a second from one member. Pages could be fetched from several at once.

## Two majorities after growing twice

[The seventh check](promise-check.md#two-leaders-in-one-election) found one seed in 30,000 with two leaders in one election. Three voters had grown to five while one lagged, and a second
disk went back. Three of five elected one leader, and the two old disks, as two of three, another. We had guarded the records against that pair (`regrown_settles`), and taken its election to be harmless.
But Raft tells logs apart by index and election alone, so two leaders of one election may leave members with different records.

| Option | Verdict |
|---|---|
| The simulator's followers ignore a removed leader, as etcd's do | All seeds pass, and the two leaders remain. Not kept |
| Only one disk of three voters may run, if it is two or more changes behind | Not kept. After a voter came and went, the three could wait for each other for ever |
| The same, but only among five voters | Kept. No other two sizes have majorities that miss each other, unless a removed member runs, which `removed_stopped` covers |

The seed passes with the simulator unchanged, as do the other seeds from 6,000,000 to 6,199,999. The price is a wait if one of the three newer disks is on a dead node, and another has forgotten its promotion.
The Spin model has no such rule. The rule only forbids starts, so the model's results on safety still hold.

[The eighth check](promise-check.md#the-eighth-check) made up two views in which both old disks still run, and one in which the rule causes a new wait. No run has reached them, and they are open.

So is a related case, which that check found in two seeds of 50,000. A disk that goes back forgets its vote. If all then restart, it resumes and may vote again in the same election, though the first leader has by then
stopped. A record that one leader left unguarded could then stay on some members and not on others. No seed has shown harm from that, and we have not tried it on real etcd.
