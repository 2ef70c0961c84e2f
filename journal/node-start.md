# A node's start is one rule

## A folder names its cluster

Testers (models) found three wrong answers in 0.6.0.

| What happened | Cause |
|---|---|
| A cluster from a new `init`, with a new archive, restarted a job from another project's leftover folders | An empty archive may replace a lost one, so the nodes voted, and the leftovers agreed with each other |
| A recovery on an earlier job's folders brought back a run that `rm --all` had deleted | The same adoption, and a second cause below |
| A cluster with copies of the secret and the `cluster` line told the first one's clients that their run did not exist | Any unused archive could be founded under any name |

Folders had only the random number of their catalog, which a configuration cannot know. Now each folder's and disk's mark also has the `cluster` line, and a node with another line exits 7 before it asks anybody.
Nodes also check each other's line in the handshake, as clients did, so that a leftover node that still runs gives no data either.

A folder of an earlier release has no line, and its own cluster must still open it.

| Option | Verdict |
|---|---|
| Any cluster may take a folder with no line | Leaves the bug for every folder that exists today |
| The archive says whether the name is new | It may be away at the start, and the nodes then vote as before |
| A higher `format` in the configuration | Rewriting the file would change it, and a line that is copied back would lose it |
| **New names start with `c7-`, and take no folder of an earlier release** | Chosen. The fact travels with the name |

Two clusters that are both of earlier releases are told apart only as before, until each has started once with this one.
A mark that is damaged or was never written proves nothing, since one bad sector must not end a node. The archive and the votes then decide as before, and the tests of those guards now delete the mark first.
A tester (a model) damaged the marks of all four nodes. Their folders then voted for each other, a new cluster answered from them, and it wrote its own line, which locked their owner out.
So where a `c7-` cluster finds no mark at all in a used node's places, it needs the archive, a node that already serves, or `cairn recover`.

### The deleted run

With the line checked, that script passes, but the same cluster can still return to its own old hosts. A recovery drops an old note only if a later catalog has *written* that run, since it may never have heard of the note.
A deletion writes no version, so the note counted. Now a grave that a later catalog has logged ends the notes of that life of the run. Counting the grave as a write of the whole run would be shorter,
but a mended log repeats old graves, which would then drop commits of the name's next life.

### The twin

| Option | Verdict |
|---|---|
| The name ends with a digest of the archive's url | A trial ended the script so. But hosts may mount one archive at different paths, a url may be corrected before the first start, and an archive that is made again at the same path passes |
| The log's first entry has the name | It is created once, so a second `init` on an unused archive could never start |
| **`init` leaves an object for its name, and an archive that has some takes no other founder** | Chosen. It also stops a twin of a cluster from an earlier release |

Blank nodes exit 7, unless another node's folder names a catalog, as when an empty archive replaces a lost one. Folders that the operator has called new pass the start, and the catalog then refuses to be founded.
`cairn recover --yes` still goes on from there: that is the owner's word that all is lost, and it is all that a real loss of both folders and archive shows.

The first version had no way to prepare an archive for a name of one's own, and so stopped `bench/site.sh`, which writes its files on each host. A site that makes them from a template would have met the same. `init --cluster` is for those.

## One rule

Five classes judged a start, in an order that only `serve` knew. Three had a waiting server of their own, two had their own client for the other nodes, and no decision could be tested without a cluster.
Now `judge_start` maps evidence to a decision, `Start` gathers the evidence, and one server waits. A test compares the rule with a table of 24 rows over all 3.5 million combinations.
The reasons for the guards are in [blank-folders.md](blank-folders.md) and [wrong-disks.md](wrong-disks.md).

The archive's word and the nodes' answers are optional parts of the evidence, and the rule names the one that it needs next. That keeps the two orders that matter.
A blank folder asks the nodes first, so that a replaced disk needs no archive and a wrong url lets nothing pass. A named folder asks the archive first, and usually no node.
A node that was not asked counts as silent. So a start could ask a few nodes, and more only while the rule says to wait; it does not yet.

A job's buffer asks nobody. Its marks say that it is one, so adding `[job]` to a standing cluster's file admits none of its folders, and a used folder with no mark is refused too.

`FolderMounts` and `MissingDisks` remain, as they watch a node that serves. The first now hands what it has learned to the next start as evidence.

### Not done

The review expected 300 lines fewer. With the new checks of names, `src/node` has about 370 more. The duplicated servers and clients were small, and spelling the evidence out as types costs more than they did.

A node that has once served on a stray mount still waits for that disk. The evidence is the same as for a real disk that is late, and the stray one may hold shards, so no row can tell them apart.
