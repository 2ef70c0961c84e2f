# Two clusters that nothing tells apart

- **Found by** testers (models). `old-hosts-serve-beside-a-copy`, `twin-answers-an-old-file`.
- **How they show.** After other hosts have recovered from a copy of the archive, the old hosts start on the original and serve the older state. And a client gets "no such run" from another cluster that has its cluster's secret and hosts.
- **Why the first has no fix.** The old hosts see their own disks, each other and the original, and the recovery has touched none of those. They see the same after a trial recovery on a copy, when they must serve.
  Where the two sides do meet, [`recover` refuses](recovery-takes-a-stale-copy.md) or the old catalog stops.
- **The second is [fixed for new files](twin-takes-over-the-hosts.md).** A file of 0.3.0 has only addresses and a credential, and the twin answers to both. So does its own cluster after every disk was replaced, when the file must go on working.
  A twin that is made from a copy of `cluster.toml` has the name too, and a changed `url` is also what a moved archive looks like.
- **Why a twin with the name has no fix.** Its first start is on empty folders and an archive with no log, from a file whose `url` may have been edited since `init`. So is a true cluster's.
  Between the two there is only the original's life, which has left nothing on the twin's disks, in its archive or in the client's file. To bind the name to the `url` would refuse that edit, and still miss a twin at the same `url`.
- **The way round.** Make the original unreachable, and give each cluster the secret that `cairn init` draws.
- **Outcome.** The first, and a twin with a copy of the name, are [stated limits](../../docs/reference/promises.md#what-nothing-can-tell). A file with no name is now refused. A first trial refused only `client.toml`,
  but `cluster.toml` serves clients too, and a node without the name could serve nobody.
- **Scripts.** Both are listed as open: `old-hosts-serve-beside-a-copy` and `twin-answers-with-a-copied-name`. The deleted `twin-answers-an-old-file` was run again, and passes.
