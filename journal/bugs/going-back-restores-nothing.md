# A rank that still writes into a shared folder while another restores it

- **Found by** a tester (a model): `going-back-restores-nothing`.
- **How it shows.** Rank 1 is launched again and restores the whole folder. Rank 0 has not heard, and writes its file once more. Its own restore is then taken for a late one, and writes nothing. The mix is saved.
- **Cause.** A late rank must not undo the work of those that were on time, so it leaves a changed folder alone.
- **Why no rule for late ranks could mend it.** Let rank 1 make that same write in place of rank 0. The calls, their times and the folder are then the same, and to write nothing is right. No file system says which process has written.
  To refuse every late rank that finds a change would break ranks that run in turn, which 0.3.0 documents. To refuse only under a token that has restored before would miss a job that raises its attempt, as it is told to.
- **Fix.** [All ranks meet](../restore-meeting.md), so ranks in turn are refused after all.
- **Test.** `test_what_a_rank_writes_until_it_comes_is_undone`.
