# The watchers paired a checkpoint with a later step's side file

- **Found by** a tester (a model): `exec-watcher-copies-side-file-of-a-later-step`.
- **Showed** as the checkpoint of step 1 beside the `--also` file of step 10, in a program with no barriers and short steps.
- **Cause:** the watchers read the file at their commit, 1 to 5 s after the sign.
- **Fix:** a rank that is about to replace such a file while a sign is pending keeps the old bytes, and the watchers save those. Meetings save what they find, as before.
- **Rejected:** always keeping the bytes as of the sign. A program that writes the note just after its checkpoint would get the step before. So the write that is nearer in time to the checkpoint counts. And a file that is replaced only twice may say "writing" and then "done", so the copy is used only from three replacements on.
- **Test:** `test_a_side_file_is_of_its_checkpoints_step` in test_exec_watchers.py, for all three orders.
- **Limits:** a file that is appended to, deleted before it is written, or written by a child is still read at the commit, as a kill without Cairn would leave it.
