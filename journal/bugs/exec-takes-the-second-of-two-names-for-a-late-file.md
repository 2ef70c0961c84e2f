# Under `cairn exec`, the second of two names joined the first checkpoint

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model), with `chk.odd` and `chk.even`, a barrier before each marker, and none in the steps.
- **Showed** as versions that paired each checkpoint with the marker of the one before.
- **Cause:** a new kind of name with no other number counted as late, even in the rank that had given the sign. The barrier in the middle of the next checkpoint then committed both.
- **Fix:** if a meeting came between that rank's first file and its sign, whatever it opens next begins a new checkpoint. A rename is excepted, as each field may have one.
- **Test:** `meets_before_each_sign` in test_exec_watchers.py.
- **A regression, mended:** a tester (a model) added `chk.1.index` late, and it joined the next version. A name with the sign's number is late as before, and so is any after a sign that the first file's own close gave: `test_a_file_with_the_signs_number_is_late`.
- **Cost:** with a wrong `--end` that has no number, a file that this rank adds after the watchers' commit joins the next version (`exec-gives-an-unnumbered-late-file-to-the-next`). One that it adds sooner stops the job, as before. Up to the barrier, `chk.index` makes the calls of `chk.even`.
- **Why the fix stays:** both mix two steps in silence. The cost needs an `--end` that is not the last file, against the manual, and a right one cures it. The bug came with a right `--end`, and could leave a marker alone as the restart point, for which a rule pruned the data.
- **Open:** a rank that gives no sign can open its new name first, and so mark the last version unfit (`exec-takes-a-new-kind-of-name-for-a-late-file`). The next version is whole. Those are the calls of a rank that is really late, as in `late_file`, where the mark must stay.
