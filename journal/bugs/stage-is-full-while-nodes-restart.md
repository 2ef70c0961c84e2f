# `stage` could not tell a full buffer from nodes that restart

**Found by** a tester (a model): `stage-is-full-while-nodes-restart`. CI then found the first fix wrong.

**How it showed.** Exit 5 for 96 MiB in an idle buffer of 5 GiB, in 2 of 5 tries, while nodes restarted in turn.

**Cause.** `stage` took passes that keep fetching for a lack of room. They also do so whenever the segments' owners change.

**The first fix** counted only passes during which the cluster's map had not changed, and exited 6 after 30 others. But the map also
changes with hints, such as that a node's puts wait for a look in the archive, which is just what a full buffer brings about.
So a version that did not fit could get exit 6. `test_a_chain_that_does_not_fit_is_refused` failed that way once, under ASan, and had
passed in all our own runs. With an archive that is 60 ms away, it failed at the first try, after 83 s.

**Fix.** The map is no evidence. A node that fetches a segment for the second time has pushed its copy out, and a new owner has not.
`stage` exits 5 after three passes with such a fetch. There are only so many pairs of node and segment, so it always ends, and exit 6 is gone.

**Not chosen.** A count of nodes' comings and goings in the map would miss owners that change because a node is slow or silent.

**Tests.** `test_a_chain_that_does_not_fit_is_refused[60]`, and `test_nodes_that_restart_in_turn_do_not_make_the_buffer_full`.
