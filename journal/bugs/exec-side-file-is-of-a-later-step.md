# The watchers paired a checkpoint with a later step's side file

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model): `exec-watcher-copies-side-file-of-a-later-step`.
- **Showed** as the checkpoint of step 1 beside the `--also` file of step 10, in a program with no barriers and short steps.
- **Cause:** the watchers read the file at their commit, 1 to 5 s after the sign.
- **Built and undone:** a rank that is about to replace such a file while a sign is pending keeps the old bytes, and the watchers save those. Meetings save what they find, as before.
- **Rejected:** always keeping the bytes as of the sign. A program that writes the note just after its checkpoint would get the step before. So the write that is nearer in time to the checkpoint counts. And a file that is replaced only twice may say "writing" and then "done", so the copy is used only from three replacements on.
- **Why it was undone:** a tester (a model) wrote a note at each step, just before the checkpoint, that names the last checkpoint. Each version then named one that was deleted, and none could be restarted from (`exec-saves-a-note-that-names-the-checkpoint-before`).
- **Open:** a clock needs the earlier bytes and such a note the later ones, and their calls are the same. The later ones are what a kill without Cairn would leave.
- **A second form:** with long steps, a log that grows just before the next barrier has the last checkpoint saved again beside it. Those are the calls of a note that is written late.
