# One holder of an archive

## The problem

Up to 0.6.0, each member of a serving catalog listed the archive's reservations every 3 s and made them void, and a recovery waited 10 s for that. Nothing tied a commit to those looks.
Testers (models) found three ways in which two clusters acknowledged commits.

| Case | Cause |
|---|---|
| A cluster is paused while another recovers its archive. It wakes, and acknowledges a second version 2 | The commit raced with the next look, and a look that found a winner stopped nothing. Only the next entry of the log did |
| Two new clusters recover one archive half a second apart. Both exit 0, and one loses a commit | Each had a verdict of its own, 2 and 3, and only a catalog that served made others void. So both won, 2 served until 3 entered the log, and "the later one counts" |
| In that race, `recover` sometimes hung | By our reading: a catalog that was superseded at its founding fails every question, and `recover` waited ten minutes for a success |
| Hosts recover from a copy, and the old ones start on the original | Nothing touched the original |

A job's own buffer makes all of these common: every job begins with a takeover, and schedulers suspend jobs.

## Options

They were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Each commit asks the archive | A round trip in every stall, and no checkpoints in an outage |
| A chain of objects, each created only if absent, which the holder and a successor compete for | 43,000 names a day. Deleting them frees the positions again, and leaves delete markers that slow a bucket's listing. A holder on a full or read-only archive would lose its turn |
| One object, replaced only if unchanged | A directory has no such call, and `If-Match` is newer than many servers |
| A successor watches an overwritten counter stand still | The holder's next write can follow the successor's last read. It needs a claim that the holder reads in any case |
| A lease that ends at a date in the archive | It would spare the 9 s after a killed job, but one wrong clock gives two holders |
| **The lease comes from a read, the claim is the reservation, and the counter only informs** | |

So safety needs no write while nobody claims, and the verdict that already decided between a recovery and its old catalog decides here too. [The rule](../docs/internals/ownership.md) replaced the members' looks.

## Decisions

- **Without a lease, the coordinator stands still,** as if its thread were paused. That case was already handled: no deadline runs, and nobody is condemned. Holding back only commits would have let a replaced cluster name an old version as the newest.
- **The lease is checked after the write.** A pause can always follow the last check. But the commit was then durable before the successor won, which equals an acknowledgement that was slow on the network.
- **The count rises only if the catalog has changed.** With a write to the catalog for each beat, snapshots of an idle cluster would count as old, and full disks would end every term.
- **Any node runs the errand.** A coordinator that alone is cut off from the archive must not take that for an outage.
- **A look reports a claim before it deals with it.** That takes a dozen round trips, which a slow archive would have turned into an "outage", and so into a lease, just when a successor had won.
- **A bucket with versioning** gets a delete of the version before, by its ID. If the keys may not do that, the counter is written only when it has changed.

## Clocks

The steady clock stands still while a host is suspended, and the coordinator's own gains at most 200 ms from a pause, by design. So leases count by the boot clock or the date, whichever has moved more.
A paused virtual machine can have all its clocks stand still. Each request therefore carries its sender's date, and one that is ahead of all that were heard counts as time that has passed.
A wrong date can only end a lease early: once a term for a clock that is ahead, and once in 4 s for one that races.

What is left is a pause that no clock shows, neither the nodes' nor the client's. The nodes then get the same inputs as without it, until their next look within 2 s. Only a round trip in each commit could tell.
A client whose clock is ahead also hides shorter pauses of that kind for the rest of the term.

## Copies

The counter names its archive. That name comes from data, so it gets little trust: an endpoint from it would receive signed requests, with the key's ID and any session token, and a bucket from it could be anybody's.
So only directories and the configured endpoint are opened, and nothing is written unless the log there names the copy's cluster. A reservation that shows in both places proves that they are one.

To take the original over is the default, since the other default gives two histories in silence. A forgotten `--trial` costs little: a live original refuses, and one that was down comes back with its own `recover`.

If the original does not answer, nothing can tell its old hosts. The recovery has changed no byte that they can read, and they get no message from it. So they see just what they see after a trial, or with no recovery at all, when they must serve.
To ask the owner at every start would end the unattended return from a power cut. `recover` names the original in that case.

## A holder that cannot object

The rule above needs one write from a live holder. One whose mount was read-only fell silent and was replaced, and one that was cut off went on acknowledging. Both lost their unpersisted commits to a `recover` on other hosts, and a job lost them to the next `--accept-loss`.

| Option | Verdict |
|---|---|
| Stop committing when the archive cannot be written | Commits from before are lost all the same, and a site would have no checkpoints in an outage |
| Refuse whenever the counter lists unpersisted versions | That is also what a dead cluster leaves, and a holder that cannot write cannot list them |
| Refuse if anything listens at the holder's addresses | Ports are used again, most of all by jobs |
| Put a credential in the counter, and ask the coordinator | Every reader of the archive would have one. And a holder in a failover, or with two nodes left, would not answer |
| **Put the nodes' public key in the counter, and greet them** | Chosen |

A node gives its cluster's name before the client has proved anything, and TLS has by then proved the node. So the successor needs no secret, and an address from a forged counter gets only the start of a handshake.
Any one node is enough, serving or not, since its disks may hold what was acknowledged. The successor's own nodes are left out by address, and under another spelling by the random ID of their process.

What is left has no sign. The holder changes no byte of the archive, and no answer comes from its addresses, which is just what a cluster that has burnt down gives. To refuse there would end all recovery on new hosts.
A paused holder does leave a sign, as a tester (a model) showed: all its ports accept the connection and stay silent. At first it was replaced all the same, on the owner's word that it accepts the loss, so that no hung host could hold the archive for good.
That was wrong: every job of a chain gives that word, and schedulers suspend jobs. Now such ports refuse the successor, and `--even-if-paused` is the way past a host that nobody can end.
Silence proves no name, so it takes half of the ports. With one, by our count, MPI's idle listeners on 64 reused hosts of 128 ranks would stop three chains in ten, if all drew from 28,000 ports.
A tester (a model) then filled a paused holder's listen queues, as eight waiting clients would in 85 minutes, and it looked dead again. So a port that does not answer counts as silent if its host refuses port 0.
The counter's list is as old as its last write, so a holder that has moved all its nodes during the outage is not found, nor one that has never written a counter.

## Figures

Six nodes on one loaded machine, with an archive 500 ms away. One run each.

| | 0.6.0 | Now |
|---|---|---|
| A `put` of 1 KiB, median and worst of 60 | 63 and 179 ms | 73 and 188 ms |
| Requests of an idle cluster in 30 s | 94 | 119 |
| From the coordinator's death to the next commit | 0.66 s | 1.09 s |
| The same while the archive hangs | 0.53 s | 3.48 s |

The last two are the price: a new term may follow a pause, so it asks first.

## What the checks found

`model/ownership.cpp` holds in 1.0 million states, and fails without any one of its seven rules. The seeded test runs the real code of two to four clusters in simulated time. It passed 3,600 seeds, and finds each of three planted faults.

- **Writing that test's oracle showed a hole.** An outage for all could use up a successor's wait, so that it won against a live holder the moment the archive returned. Now the wait begins again after a silence, and a claim ends the lease that an outage gave.
- Its first oracle was wrong twice. It expected a job's catalog to note that it ran on, which a job never does. And it expected a site to speak between refusing the claims that it met after an outage and its next look.

A tester (a model) then found these on real processes.

| Finding | Answer |
|---|---|
| On a full archive the successor spent the reserve and the holder did not, so a live holder was replaced and lost 88 commits | Both spend it. If a third party takes all that is freed, they race for it: the holder lost one of two tries, but falls silent first |
| A holder whose mount was read-only took the claim that it could not refuse for an outage, and acknowledged after the verdict | It is silent for 60 s first. For good, one dead recovery would stop a site whose archive is read-only |
| Cloned folders have the same incarnation, so both acknowledged for 2 s, and both halted | The counter has addresses, and the clone waits. An exact rule would need a claim, and so a recovery for every move |
| A listing that omitted the counter hid the original | It is also read by name |
| `--trial` with the url still at the original replaced its cluster | Refused |

Wrong guess: that making earlier rivals void was needed for safety. The model holds without it, since the earlier winner meets the later claim at its first look. It is needed so that one of two is refused, and not both told that they have won.

**Asking, with generated cases.** The seeded test now also gives each cluster 4 to 8 nodes, some dead, paused or out of the successors' reach, and has successors ask them by the real rule. In 60 seeds none that gave a sign was replaced, and none that gave none was spared. It finds a planted fault that takes silence for death.
A system test shows the holder that is cut off from everything, with its successor in a network of its own. That proof is exact for up to 64 nodes. Beyond that, a later node might answer, and is not asked.
