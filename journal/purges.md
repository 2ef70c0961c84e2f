# Surviving a purge of the archive

Most scratch file systems, and many buckets, delete files by age. In 0.2.0 a reader needed the log from its first entry, and that entry
also marked a directory as an archive. So the first purge made the newest version unreadable, and `recover` failed. With one entry gone,
status was healthy and `verify` exited 0. `tests/system/test_purge.py` shows each of these on 0.2.0.

## What a purge can do

Every entry holds whole records, and a mark or a prune is younger than the version's packs. So a purge that goes strictly by age leaves a
suffix of the log that is right for every version whose packs remain. That needs no new format, and works for the archives of 0.1.0 and 0.2.0.

Real purges are not that tidy. Lifecycle rules delete over days and in any order, some sites go by access time, and people delete one file.
So the design assumes that any set of old objects may be gone.

Fences, rules, credentials and members were never in the log, so a purge does not touch them.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Touch or rewrite old entries on a timer | It must know the purge's age, rewrites an object for each version, and does nothing for a cluster that is down or for an old archive |
| A periodic snapshot | The same two faults, a second format, and 15 MB a period at 100,000 versions whether anything is purged or not |
| One manifest for each version, overwritten by marks | No history to lose, but no fence either: a late write undoes a mark. Opening takes a request a version |
| Use only what follows the last gap | Simple and safe, but one lost recent entry would discard every older version |
| **Read past gaps, and append all records again when one is found** | It needs no clock and no setting. After a copy nothing older is needed, so a nightly purge costs one copy for each purge age |

The copy goes through the ordinary append, so it is fenced like any entry, and the highest revision still wins.

## What a gap can hide

My first guess was that everything after the last gap could be believed. It cannot. A pin of version 3 may survive while the entries of
4 and 5 do not, and 3 then looks like the newest. A run's versions are persisted in order, so the reader trusts "newest" only from the first
version that was *persisted* after the gap. For old entries that is a record of revision 1. New entries also list those that were marked before
they were persisted, or a job that pins every version would have none.

Versions below that point are kept, and marked unfit. Marking them lost was the alternative, but a later prune deletes a lost version's packs.
A prune that was lost matters only while its packs remain, so each entry repeats the prunes that await deletion. The list stops at 1,024:
unbounded, a prune of 100,000 versions would add about 700 MB to the log, by calculation.

A recovered catalog can now hold an heir without its base. The sweep and the repair plan would have thrown on the missing record. Worse, with the middle
of a chain unknown, pruning its start would have deleted packs that its end borrows. So nothing up to an unknown base is freed.

## The fence

A superseded cluster stopped because its next position was taken, and a purge frees that position. Listing the log before each append
would close that, but reads the whole folder on a file system. Trusting a recent check would rest on a timer. Instead each incarnation keeps
a head, a copy of its latest entry, in a small folder that is listed before and after each append. The head also covers the loss of the last
entry, which 0.2.0 answered with an older version in silence, and it marks a directory as an archive.

A cluster does not mend an archive in which nothing is left. It cannot tell that from a wrong prefix, where it would report versions persisted
that no recovery would find.

## Cost

On a 32-core VM with two to four times its cores in load, so the times are rough. S3 is the object service at 20 ms a request.

| | 0.2.0 | Now |
|---|---|---|
| `cairn mark`, which waits for one append; median of 11 | 0.17 s (0.15 to 0.41) | 0.29 s (0.25 to 0.46) |

`bench/purge.py`, with 100,000 versions in 11,740 entries; `cairn newest` with no cluster, median of 5:

| | A directory | S3 |
|---|---|---|
| The whole log | 1.6 s (1.4 to 2.2) | 2.2 s (1.8 to 2.6) |
| Without its oldest tenth | 2.7 s (1.7 to 3.4) | 3.5 s (3.2 to 4.3) |
| Mended, beside the running cluster | 7.9 s (4.5 to 9.7) | 8.4 s (4.9 to 10.0) |

The mend took 11.5 s, and 58 entries of 15.1 MB in all. A reader then decodes most records twice, until the purge has taken the entries before
the copy. That explains a factor of two at most, and I did not separate the rest from the load. Starting at the copy would avoid it, for two more requests in every open.

## Heads in a bucket with versioning

Release 0.3.0 wrote `N.head` again for every entry. A bucket with versioning keeps each, and MinIO with a limit of 30 versions stopped persisting at the 30th.

| Option | Verdict |
|---|---|
| Write the head only now and then | It would no longer cover the loss of the last entry, nor be the youngest object |
| A new name for every entry | One more request for each append, and a delete marker for each, which every listing of `incarnations/` must pass |
| Delete old versions by their IDs | Object Lock forbids it, and it needs another permission |
| **A new name every 8 entries** | Built. An append makes the same requests as before, and every eighth a listing and a delete more |

The name before the latest stays, since a listing that runs during the change could otherwise miss both. The sign of a reservation (`.seen`) had the same fault, and has the same cure.

## The rules in full, as of 0.5.0

**A running cluster mends the log.** It reads the log, as a recovery would, when a coordinator starts, and then every 10 s, or every 10 ms
for each entry if that is longer. It mends a gap by appending all its records again, about 150 bytes a version. Until then
`cairn verify` exits 1, and once the cluster has seen the gap, `cairn status` is not healthy. It mentions the repair for a day.
An entry that it has twice read with a wrong checksum is deleted, and mended like a gap. A log that ends too early is [an older copy](../docs/admin/backup.md#restore).

**With no cluster to mend it,** `cairn recover` and readers of the archive alone go on after the last gap. `recover` and `verify` tell of it.

| A version | After `recover`, and for a reader |
|---|---|
| Persisted after the gap | As it was |
| Persisted in the gap | Found by the copy of its record, and marked as in the next row. Versions of releases up to 0.3.0 get theirs when this release first checks the log. With no copy it is gone, and `recover` names its folder. A reader that asks for it gets exit 1, and not "not found" |
| Not yet persisted | Kept, also if its base is gone from the log. `unfit` if its run has no version from after the gap |
| Persisted before the gap | Readable and `unfit`, since the gap may hide that mark or a newer version. Also `pinned`, unless it was marked after the gap. `cairn mark` takes both back |
| Pruned in the gap | Pruned, or listed like the row above if its packs were already deleted. |
| On a base that was recorded only in the gap | Readable as far as the packs are there. Reading what it borrows from that base takes a credential for all runs. A prune frees no data of that base or of earlier versions |

If a run has no version from after the gap, a reader cannot tell its newest, and gets exit 1. After `recover`, such a run has no fit
version, so a restart is refused until you mark one. While there are packs that no record names, a reader's `ls`, `watch` and `history` fail where they could pass over a version.

After `recover`, a run or an ID that the gap may hide gives exit 1 too, so no job starts afresh by mistake. When you have checked the runs,
`cairn recover --accept-gap` makes those "not found" again.

An idle cluster appends an empty entry every six hours, so a purge never takes its whole log. If the cluster is down for longer than
the purge's age, nothing is left, and the archive looks like a wrong bucket or a bare mount point. The cluster then persists nothing, and says so.
Run `cairn init` with the same `--archive` and a spare folder to start a new log there. The cluster then looks for its versions' packs, as in [an older copy](../docs/admin/backup.md#restore).
If both the last entry and its `.head` are lost while no cluster runs,
the copy of a version's record shows that as a gap. A mark or a prune rewrites that copy, so it is shown too. Without the `.head`, readers and `recover` fetch every version's copy.

After each entry its writer stores the same bytes as `incarnations/NNNNNNNNNN.POSITION.head`, and only then is the entry acknowledged.
POSITION is the entry's, rounded down to a multiple of 8, so that a bucket with versioning keeps few versions of any object. The highest counts, and
all but the last two are deleted. The first entry under a new name also overwrites the name before, which so shows that it is not the latest. The name has no POSITION if that is 0, or if release 0.3.0 wrote it.
A late write may put it back, so it shows only how far the log has come at least.

After an entry that persists, marks or prunes a version, its writer also stores that record alone as `copies/TXN`, in the form of an entry whose position is the transaction's ID.
It may be stored before the head, and the entry is acknowledged only once both are. The copy is deleted with the version's index.

A payload is a [`LogPayload`](../docs/formats/log.md#an-entry). These of its fields say what a gap can hide. Entries of 0.1.0 and 0.2.0 lack them.

| Field | Meaning |
|---|---|
| `marked_early` | The entry's records that are persisted here although their revision is above 1. From the first version that is persisted in its turn after a gap, no higher one is missing |
| `unswept` | Up to 1,024 versions that earlier entries pruned, and whose packs are not yet deleted |
| `copies` | Records of earlier entries, up to about 256 KiB. They count as `records` do, but show nothing about the order |
| `whole_from` | If not 0, the entries from that position to this one hold every record. A gap before it hides nothing. If an incarnation's entries begin just after a gap, earlier entries' records then no longer count, nor do their copies |
| `doubted_gap` | Only from a catalog that was founded over a gap: its description until `recover --accept-gap`, and then empty |
| `revoked` | The IDs of all revoked credentials, after a revocation and when a gap is mended |
| `fences`, `owners` | Runs and the jobs that have lost them, and those runs' owners. Each new fence is in two entries in a row, and a mend repeats all |

A new catalog's first entry has no records. If it takes over unpersisted versions, it then names them in `adopted`, up to 16,384 an entry, before it serves.
The next recovery keeps such a version even if the nodes' notes of it are still those of an earlier incarnation.

An entry is created only if its position is free, so a cluster stops at the first entry of the one that replaces it. A purge frees
that position again, so the writer also lists `incarnations/` before and after, and stops if a higher incarnation has a head. If its own head is
at the position or beyond, it first reads to the end. With no head of its own, it appends only if the log's last entry is its own or the first.
