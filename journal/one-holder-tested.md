# Testing the archive's holder, and whose a folder is

A tester (a model) that had written neither attacked [the rule of one holder](one-holder.md) and [a node's start](node-start.md), on one loaded machine.

## Races

Three clusters of four nodes shared one archive. Each had two writers and a reader, whose every command was recorded with its start, end and exit code.
In each round one or two rivals ran `recover`, with the usual waits. Meanwhile the holder was paused wholly, partly or in bursts, killed, or left alone, and a rival might pause just before its verdict.
A directory archive went away for some seconds. The object service hung, failed, lost writes and replies, omitted names from listings, was slow, or was full.

The check took each takeover's time from its verdict's file. No command may succeed on a cluster that did not hold the archive at some time during it. No holder that is acknowledging may be replaced.
No persisted version may be missing at the end, nor any other commit unless its cluster was replaced afterwards.

| | Runs | Commits | Recoveries | Takeovers | Findings |
|---|---|---|---|---|---|
| 0.6.0, to show that the check can fail | 1 | 369 | 12 | 2 | 3 |
| This release | 9 | 4,148 | 160 | 27 | 0 |

Nine commits that were not yet persisted went with a paused or dead cluster that was then replaced, as a recovery says they may. The two scripts that first showed the bugs passed three times each, of four tries a time.

## What single cases found

Faults that hit all clusters alike found nothing. These did, and each was tried again after its fix.

| Case | What happened | Now |
|---|---|---|
| A full directory, whose other user takes all that is freed | The rival spent the reserve and the holder did not, so a live holder was replaced with 88 commits | The holder spends it too, and the rival is refused |
| Only the holder's mount is read-only | It took a claim that it could see for an outage, and acknowledged after the verdict | It is silent while the claim may win. A dead recovery's claim then costs 60 s in each term |
| Folders cloned to other hosts | Both acknowledged, and then both halted | The clone gives way. Moved folders serve after 9 s |
| A listing that omits the counter | A recovery did not know that it ran on a copy, and the old hosts served | The counter is also read by name |
| `--trial` with the url still at the original | It replaced a production cluster that was down | Refused, also for a copy that is mounted at the same path |
| Every `node-name` damaged | A new cluster answered from another's folders | It waits |

So the proof that nothing can tell the old hosts stands only where the original did not answer, or the copy has no counter. A listing that lies was not such a case.
With an archive 1 s away, refusing a stray recovery held up one commit for 18 s.

The manual's steps worked on a cluster made by 0.6.0 and upgraded: a lost disk, `add`, `replace`, `retire`, a move of the archive, the loss of all folders, new hosts, and both ways of restoring a backup of 0.6.0.
Deleted runs stayed deleted through a restore that keeps the buffer, also with the name used again. Two things differ from 0.6.0, and the manual now says so.
With no backup, blank nodes exit 7 if they start before any node that has its folder. And where the original of a backup is read-only, only `--trial` goes on.

## The tests' short waits

Of the tests that recover with the short waits, those with a second cluster or a pause were read. Two recovered a copy beside its live original, without `--trial`.
Half a second is less than a look's period, so by chance that would either halt the original or be refused. They now give the flag. In the others no cluster is awake to object, so none relies on the wait.

## What `save` cannot see

On two real NFS 4.2 clients, `save` exited 0 with old bytes while the other client held a write that had returned. The proof that nothing can tell was attacked by reasoning, and stands.

| Possible sign | Why it is none |
|---|---|
| Size and times, asked of the server | The server has not heard of the write either |
| A read lease, which needs a delegation | Its refusal says nothing, as a server need grant none |
| A lock, as HDF5 takes | A writer that has synced holds the same lock, and its files must be saved |

The other half, that closed and synced files are saved, was not quite true. The saving host remembered sizes and times from an `ls`, so the other's write first showed when the file was opened, and `save` exited 4.
It passed twice with the default caching, probably since the emulated machine was so slow that the cache had expired. With `actimeo=600` it failed at once.
The scan now asks the server for each entry, unless the folder is on a local disk. That is one more call for each; its cost on Lustre is not measured.

## Not tried

Separate hosts, cuts of the network, more than four nodes in a race, a job's buffer as a rival, frozen clocks, a real S3 server, and all tests with the usual waits.
