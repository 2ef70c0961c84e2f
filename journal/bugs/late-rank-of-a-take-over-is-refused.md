# With `--take-over`, a late rank was refused for the other ranks' new files

- **Found by** a tester (a model): `late-rank-of-a-take-over-is-refused`.
- **How it showed.** Rank 0 restored a shared folder, and its program began a log there. Rank 1 came seconds later, and exited 7 for a file that the version lacks.
- **Cause.** The check before a take-over judged the folder without asking whether the rank was late, and so would write nothing.
- **Fix.** What it finds in the folder counts only if the rank is not late by then.
- **Test.** `test_a_late_rank_of_a_take_over_leaves_new_files`.
- **Cost.** None.
