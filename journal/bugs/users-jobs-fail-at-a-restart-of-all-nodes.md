# Users' calls failed at the moment that all nodes were back

**Found by** a tester (a model), in the manual's move of an archive. Release 0.5.0 did not have it.

**How it showed.** A `restore` with an issued credential waited while the nodes were down, and then exited 6 with most of its timeout left. A second later it would have worked.

**Cause.** Our own fix, which makes credentials wait until the catalog has been compared with the archive. Its refusal lacked the flag that makes a client ask again. The tests had only looked for exit 6, with a short timeout.

**Fix.** The answer has the flag for as long as that comparison is awaited.

**Test.** `test_a_users_command_outlasts_the_wait_for_the_archive` in `tests/system/test_ended_access.py`.
