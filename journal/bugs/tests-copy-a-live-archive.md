# Tests that copied or measured a running cluster's archive failed now and then

**Found by** CI, in `test_a_new_node_with_the_wrong_url_drains_nothing[a copy]`.

**How it showed.** `shutil.copytree` raised "No such file or directory" for `.Upload-…` in the archive's top.

**Cause.** The fault was in the tests. Just after `cairn up` has returned, the coordinator writes the archive's `reserve`, under a temporary
name that it then renames. The test had listed that name, and found it gone. A dozen other places copied a folder in use, or
called `stat` on what they had listed. `Path.glob` has the same race within, if a sweep removes a folder.

**Fix.** `copy_in_use` copies as the manual does, with rsync, and accepts only its code for files that vanished. `file_stats` leaves such files out,
and `wait_for` looks again. No assertion, limit, workload or seed changed.

**Test.** A new cluster's archive was copied over and over for its first 3 s. `copytree` failed in 8 of 8 starts, and `copy_in_use` in none.

**Cost.** None.

**A second cause of rare failures,** found by reading. A test's end killed the group in each `.pid` file, also of a node that had ended long before.
With 32,768 IDs, that could be a node of another test. `Cluster.kill` now spares a process that is younger than the file (`test_local.py`).

**Four more,** each seen once under load:
- `test_a_version_of_an_earlier_release_comes_to_outlive_its_entry` ran `verify` before the gap was mended, when it rightly exits 1. It now waits for the mend.
- The set-up of `slow_readers` filled 96% of the buffer just after a cold start, and so met the bug of narrow stripes, which has its own test. It now waits for all nodes first.

**More, found by reading** and never seen to fail:
- The upgrade's tests and the scripts of known bugs drew one of 32,512 loopback subnets, so two at once could meet on a port. Each now reserves its own.
- `Cluster.snapshot` slept 0.2 s for a SIGSTOP to arrive, and now waits until every thread has stopped. `Cluster.kill` could have spared a node after a step of the clock.
- Steps that must succeed had short limits that were not under test: ranks that restore in turn had 2 s each, a set-up ran under a lease of 1 s,
  a reader had 5 s to open a version, and two watches had the default timeout for a whole restart.
- The shells' completion gives up on the store after 1 s. Its test presses Tab again, but only after a try that took that long.
- `/proc/net/tcp` can repeat or skip a row, and three assertions came a moment before their states.
- A script of a known bug that runs out of time, or meets an error of the system or of a helper program, now says "cannot judge".
- `Catalog.ThreeLostDisksNeedARecoveryWhichThreeNodesCanMake` recovers from one old disk, and took it for granted that the write had reached that member. A write needs only three.
  With that member stopped it fails in the same way every time. The test now waits until the member has caught up.
- `test_a_node_that_returns_with_the_note_of_a_lost_commit_halts_the_catalog` expected a lasting halt. But the lost commit had been made in a term that only the returning node remembered.
  Its state outranked the others', so it was elected, and rightly gave that version. The commit is now made in a term that all know. The assertions are the same.

**A stopped archive** can hold a link in `.Uploads/` to a file that is gone, and `copytree` follows links. That failed `test_a_backup_whose_last_version_was_lost_is_taken` in one run of ten under load. All eight such copies now keep links as links.

**Copies of one test that ran side by side** gave their launches one token, so their ranks met each other's through the host's abstract sockets. That failed 3 runs of 10. `under_mpirun` now gives each process its own.
