# A rank that was killed in a restore put the old files back when it was launched again

- **Found by** a tester (a model): `relaunched-restore-undoes-work`.
- **How it showed.** Rank 1 died while it waited. Rank 0 ended the restore and went to work. Rank 1's next process restored all files again, and the mix was saved.
- **Cause.** A record did not count for a rank that had come to its round, though that rank had never seen the end.
- **Fix.** It counts until the rank has left it. A new process of such a rank gives the others 2 s to begin a new round, and is otherwise refused.
- **Tried first.** To take it for a late rank. A second tester (a model) showed that it then skipped the restore if the whole job was launched again (`relaunched-job-skips-a-restore`).
- **Test.** `test_a_rank_killed_before_the_end_does_not_guess`.
- **Cost.** If that rank comes back alone, or over 2 s ahead of the others, the job must raise its attempt.
