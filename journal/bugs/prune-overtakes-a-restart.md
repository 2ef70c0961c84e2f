# A prune overtook a reader of the newest version

Found by testers (models): F9 and P1 `restore-newest-says-nothing-there`, S4 `get-newest-meets-a-prune` and P26 `rule-takes-version-being-restored`.

**How it showed.** A command for `newest` exited 3, on which a script starts afresh, though the run always had a version. `restore RUN restart` failed when a rule took its version.

**Cause.** Only `restore RUN restart` told a prune from "no version", and only a restart that claimed the run was spared.

**Fix.** Every command exits 6 if a version that it chose as the newest has gone, and Python's `open()` chooses again. A `peek` tells the coordinator every 3 s that it is still reading, and prunes spare that version.
A new coordinator knows of a reader only from its next notice, so a prune in between costs a second restore.

**Test.** `test_a_restore_of_the_restart_point_*` in tests/system/test_owners.py; `test_a_prune_during_a_restore_*[newest]` in tests/system/test_going_back.py.

**Cost.** A thread in each rank that peeks, and a question every 3 s. A dead reader delays a prune by 10 s.
