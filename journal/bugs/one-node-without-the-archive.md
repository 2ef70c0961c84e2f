# One node that could not use the archive stopped evicted reads

**Found by** a tester (a model): T14, `one-node-without-its-mount`, `node-cut-from-archive` and `archive-silent-for-one-node`.

**How it showed.** Reads failed with that node's refusal, or waited 20 s again and again. Status was healthy.

**Cause.** No node knew whether its trouble was its own.

**Fix.** After a failure, or a fetch of over 2 s, a node looks for the log's last entry. If that fails twice while another node succeeds, it answers "unavailable"
at once for all work in the archive, and status names it (`ArchiveWatch`). That also makes `cairn wait` object when an archive is moved by restarts in turn (O1).

**Test.** `test_reads_go_around_a_node_without_the_archive` in tests/system/test_archive_reach.py.

**Cost.** A `HEAD` at each start, and one a second while fetches are slow or fail. A silent link is found after about 9 s.

**Not covered then.** [A directory whose calls hang on one host](hung-mount-stops-the-drain.md).
