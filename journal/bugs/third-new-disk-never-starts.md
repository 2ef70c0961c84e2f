# In an outage, the third replaced disk never started

**Found by** a tester (a model). CI had met it before, and the fault harness had been made to avoid it.

**How it showed.** Disks were replaced in turn, each after `cairn wait`, while the archive was away. The third node waited until it was back.

**Cause.** A folder that has replaced another [counts as blank](../blank-folders.md) until the archive knows of it, since all nodes that know might be hidden by late mounts too.

| Option | Verdict |
|---|---|
| The catalog records it | No gain: the catalog lies in the same folders |
| `cairn wait` objects after two | Safe, but it would stop a plain restart in turn during the outage too |
| **Two nodes with older folders stand in for the archive** | Chosen. Their folders are not among those that a mount can hide, and one of them may be down |

**Fix.** Each answer to the census names the replacements that its node has heard of. A new folder counts as shown if two nodes whose own folders the archive knows have heard of it.
So all nodes but two can get new disks in one outage. The harness now wipes that many before it lets the archive back.

**Cost.** If three bare folders have served in an outage, and their mounts come while both witnesses are down and before the archive was told, the old folders pass for current. That is four faults.

**Test.** `test_in_an_outage_two_older_folders_stand_in_for_the_archive` in `tests/system/test_hidden_folders.py`. It replaces one that demanded the third's wait. It demands the fifth's, and that four late mounts are found out with no archive.
