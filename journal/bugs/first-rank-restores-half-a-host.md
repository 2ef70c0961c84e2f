# With `--per host`, a host's first rank exited 0 with a part of the host's files

- **Found by** a tester (a model), under Slurm: `first-rank-restores-half-a-host`.
- **How it showed.** Four hosts' folders were restored by four ranks on two hosts. The second rank of each was refused, but the first replaced the files and exited 0.
- **Cause.** Each rank judged only the folders that fell to itself.
- **Fix.** Each judges its whole host, as far as the launcher shows it. So a host's other ranks no longer wait for a first that was refused.
- **Test.** Three more cases of `test_no_rank_is_given_an_empty_folder`.
- **Cost.** None.

## Outside Slurm

Only Slurm names a host's ranks. Elsewhere a first rank knows at most their count, so the bug stayed there.

- **Fix.** Each list now stores its host's count of ranks. If a first rank has another count, or the launch another size, it writes nothing until the host's other ranks have shown that no folder falls to them (`files/neighbours`). Otherwise it exits 6 at the deadline.
- **Test.** `test_no_host_is_given_a_part_of_its_folders`, and `test_hosts_whose_first_ranks_get_all_folders_restore` for what must still work.
- **Cost.** One more field in a list, which older releases skip. With ranks placed otherwise than they saved, all of a host's ranks must run the restore at once, in one network namespace.
- **Mended since.** With `--take-over` it waited only after it had fenced the live job (`doubting-restore-fences-the-live-job`, from a tester (a model)). The test is `test_a_first_rank_hears_from_the_others_before_a_take_over`.
  That mend named the meeting by the newest version, so a commit between two ranks' starts stalled it (`take-over-beside-a-commit-stalls`). It now names none (`test_a_commit_between_the_starts_of_a_hosts_ranks_stops_no_take_over`).
  The other ranks then showed that name too briefly for a later first rank (`second-take-over-misses-its-neighbours`, `late-first-rank-stalls-a-take-over`). They now show it until they end (`test_a_first_rank_finds_the_others_after_they_have_taken_the_run`).
- **Rejected.** To refuse on the count alone: hosts `0 1 0 1 0` are rightly restored on `0 1 0 1 1`. To wait for the others always: they may come late or never.
- **What is left.** A host with as many ranks as before but other ones, a launcher that gives no count, and a version from before the count was stored. The first rank then restores its own folder whole and exits 0, while a rank that a folder falls to exits 2. The script now shows the first of these.
- **Ended** when [all ranks came to meet](../restore-meeting.md): one refusal refuses all, and `files/neighbours` is gone.
