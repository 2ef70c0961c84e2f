# A rank that was killed in a restore put the old files back when it was launched again

- **Found by** a tester (a model): `relaunched-restore-undoes-work`.
- **How it showed.** Rank 1 died while it waited. Rank 0 ended the restore and went to work. Rank 1's next process restored all files again, and the mix was saved.
- **Cause.** A record did not count for a rank that had come to its round, though that rank had never seen the end.
- **Fix.** It counts until the rank has left it. That also replaces a special case for a rank's own round.
- **Test.** `test_a_rank_killed_before_the_end_is_only_late`.
- **Cost.** If such a rank comes back alone after the deadline, it is refused, as a late one is.
