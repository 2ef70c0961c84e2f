# A staged version was listed as not buffered once the cluster had grown

- **Found by** CI, in `test_copies_are_found_after_their_owners_have_changed`. It repeated in 2 of about 105 runs at a high priority, and in none of 127 on a crowded machine.
- **How it showed.** After `stage` and two more nodes, `ls` said `buffered: no` for good, though every segment had a copy.
- **Cause.** The sum of the copies' IDs settles the usual case, and a second copy of one segment spoils it. The survey that follows asked only each segment's present owner, which changes as the cluster grows.
  A `stage` with a node down makes such copies. In CI they most likely came from the start: for 2 s a node suspects one that was not yet listening, so it picks another owner for an index page than the client does.
- **Fix.** What the owners lack is looked for on every node that has copies of that version. `stage` still asks only the owners, since readers do.
- **Test.** `test_a_version_is_buffered_though_some_segments_have_two_copies`. The test that failed is unchanged.
- **Cost.** One more round of questions in such a listing.
- **Tried before.** [The first source](three-late-folders.md) of those suspicions was removed, and the cause left.
