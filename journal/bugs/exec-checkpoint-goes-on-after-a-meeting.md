# Under `cairn exec`, one rank's checkpoint could go on after its commit unnoticed

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model): `exec-saves-each-field-as-a-checkpoint`, `exec-mixes-steps-if-a-file-follows-the-sign`, `exec-restart-lacks-a-later-marker`.
- **Showed** with a wrong `--end`, as a version for each field, versions that mixed two steps, or a marker one version late.
- **Cause:** what came straight after the first commit was suspected only if other ranks wrote it.
- **Fix:** the job also stops, and the version turns unfit, if the next sign has the same number under another name, or if a new kind of file is left with no sign for 2 s and three meetings. An empty file with the checkpoint's number has it saved again instead, since programs that never read their marker work as they are. That doubles their saves until `--end` names the marker.
- **Wrong guess:** a marker was first known by a kind of name that the rank had not opened before. That holds only once.
- **Tests:** `test_a_first_checkpoint_may_not_go_on` and `test_an_empty_marker_joins_its_checkpoint` in test_exec_rules.py.
- **Open:** renamed fields with no number look like a program that alternates between `chk.even` and `chk.odd`, and pass (`exec-saves-unnumbered-fields-one-by-one`).
- **A regression, mended:** the 5 of `chk_odd.h5` counted as a number (`exec-stops-even-and-odd-files-with-a-digit`). One or two digits beside a letter no longer do, nor those in a `--match`: `test_the_digit_of_an_ending_is_no_checkpoints_number`.
