# A million packs in one version

The lab's version has 1.2 million packs, and moves at 45 to 90 GB/s. AWS allows a prefix 3,500 writes and 5,500 reads a second. All figures here are by count; nothing was run on AWS or Lustre.

| At 90 GB/s, a second | 0.3.0: one prefix | Now: each of 64 |
|---|---|---|
| The drain's `PUT`s and `HEAD`s | 2,600 and 5,200 | 40 and 40 |
| A restart's `GET`s | 12,000 | 200 |
| The same with no cluster | 86,000 | 1,400 |
| Files in a folder | 1.2 million | 19,000 |
| A prune's requests, in all | 1.2 million | 4,800 |

## How a reader knows the folder

A pack's name must follow from its ID alone, since an heir borrows packs that any release may have written.

| The sign of the new layout | Why not |
|---|---|
| None: try both names | Two requests for each old pack, and absence would need two answers |
| A field in the version's record | Whoever reads a borrowed pack would need the base's record, which a purge may have taken |
| A bit of the nonce | Those of 0.1.0 and 0.2.0 are random |
| A bit of the transaction's ID | It is chosen before the size is known, and the free bits are the incarnation's |
| **A bit of the pack's number** | It adds up to three bytes to an index entry, before compression |

No older writer reached bit 24, which would take 512 TiB from one rank. The writer chooses, so a small version keeps its one folder. An older release would call the spread packs lost, so the log's format went up, and it refuses instead.

## A directory

Lustre 2.15 takes one lock for the whole file system to rename across folders. A pack is now written under a hidden name in its own folder, where it also gets that folder's striping.

What a crash leaves there must still be found. To walk a million files is too slow, and to wait for the prune would leak them for as long as the version is kept. So `.Uploads/` has a symbolic link to each.
The link is not synced, so a power cut can leave a hidden file that nothing deletes.

Each pack also synced the folders above it, in case their maker had died first. To remember them would be wrong once a prune or a purge has removed a folder and another node has made it again. So a process remembers
the last pack that it put in each folder. If that is still there, the folder is the one that it made durable. A pack now costs one sync of a folder, not three.

## Deleting

`DeleteObjects` takes 1,000 names, but we assume that each counts against its prefix. Sorted names would send all nodes to the same folder at once, so each batch takes from all folders, and a task deletes 1,000 names a second.
Sixty-four nodes then prune the lab's version in under 20 s. Not every server has the call, so whatever it does not confirm is deleted singly.

## The rules in full, as of 0.5.0

A pack is written in its own folder as `.Upload-*`, synced and renamed; then that folder is synced. So it has the striping that is set on `data/`,
and no rename crosses folders, which on Lustre would lock the whole file system. An entry of the log is written in `.Uploads/` and linked into place.
A pack that is found there already counts only once its folder has been synced again.
`.Uploads/` has a folder for each host, with a link to each unfinished file, and those that a crash left are deleted by a later writer once they are an hour old.
