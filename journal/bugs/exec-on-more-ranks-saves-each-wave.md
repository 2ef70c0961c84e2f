# Under `cairn exec`, a restart on more ranks saved each wave as a version

- **Found by** a tester (a model).
- **Showed** with a program that lets two ranks write at a time, when it went from 2 ranks to 4.
- **Cause:** the proof that `--end` fits passed to a job with another number of ranks.
- **Fix:** it passes only to a job with the same number. Any other is stopped as a first job would be.
- **Test:** `test_a_new_number_of_ranks_proves_the_end_again` in test_exec_rules.py.
- **Cost:** [the stop of two quick checkpoints](exec-stops-at-a-quick-second-checkpoint.md) can now come at such a restart too.
