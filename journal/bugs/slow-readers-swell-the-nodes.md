# Readers of an evicted version made a node hold any amount of memory

- **Found by** a tester (a model): `slow-readers-swell-the-nodes`.
- **How it showed.** With 32 ranks on a link slower than the archive, a node with 32 MiB of `node_memory` grew to over 200 MiB.
- **Cause.** A fetch gave back its share of memory when it ended, though its bytes still waited in replies.
- **Fix.** A bulk read from the archive takes a share for its reply first, under its client's name, and holds it until the reply is sent. Clients that have stopped reading lose their replies when others wait.
- **Test.** `test_the_version_is_saved[slow_readers]`.
- **Cost.** Ranks that want the same segment each hold a share, so fewer segments are fetched at once for them.
