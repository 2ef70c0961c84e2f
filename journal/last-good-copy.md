# The last good copy

## The problem

`nothing-unseen.md` has a look before each eviction and prune. Testers (models) showed two faults that it could not see: a pack with the right size and wrong bytes,
and a purge in the 30 s for which a look may count.

## Reading back

Reading every version would double the archive's traffic. So only two things are read.

**What the restart point needs, before it is evicted.** The read goes by the restart point's index, and covers only the packs of the version that is to go. A base whose blocks have all been replaced costs nothing.

- Nodes ask about 16 or more versions ahead, which in a small buffer includes the restart point. That would have read every checkpoint back. So a question now tells what a put waits for from what is only next in line,
  and those are read only once the line has come to their like.
- A read that takes over 5 s sends its version to the end of the line, and shows in status.
- Cold storage passes, as it does for prunes. Otherwise finished runs could fill the buffer for good.
- Comparing S3's stored checksum was rejected: it tells what was uploaded, not what the server has now.

**What has been evicted of a run's only fit version, before the others are deleted.** A rule that prunes in the step in which a version is persisted reads nothing, as that version is still buffered.
What it borrows from an evicted base was at first not read, since that seemed to cost the whole base for each checkpoint. A tester (a model) lost a run so, and saw that the read is needed only
when a version goes that shares nothing with it (`bugs/kept-versions-share-a-rotten-pack.md`). That had to be judged for each writer (`bugs/constant-file-hides-the-last-spare.md`).

A job whose buffer holds two versions needs neither read. One whose buffer holds fewer reads each checkpoint back while the next one waits.

## Looking again

| Option | Verdict |
|---|---|
| A whole look counts for only a second | A version of a million packs could hardly ever be evicted |
| One look for each version, when a put needs it | 30 small versions cost 30 round trips in series |
| Start a glance four times a second, whether or not the last has ended | No gaps, but the most requests just when the archive is slowest |
| **A look counts as before, but clears only within a second of its end or of a glance** | Chosen |

A glance is one round of requests: the first pack and 47 others of the table's first stretch, which for most versions is all. It skips the check that the node has the right archive, so it records no loss. It only ends
the look, and a whole one follows. While the archive answers within half a second, glances overlap and writers notice nothing. If it is slower, writers that need evictions get a second in each round trip.

## Tests that had to differ

`test_calls_on_a_file_system` evicted a restart point. It keeps its limit for any other version, and allows 8 more calls for each pack that is read back.
`ASlowLookHoldsOnlyWhileNodesGoOnAsking` demanded a clearance for 10 s with no new answer, which was the bug. It now gives each glance a tick.
