# Under `cairn exec`, a signal can end a checkpoint halfway

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model): `exec-commits-a-checkpoint-that-ctrl-c-cut-short`.
- **Showed** as a fit restart point with half of each file, after SIGINT to Python, or SIGTERM with a handler that exits 143.
- **Cause:** Python closes its files as it unwinds, and that close is the sign. [A failure](exec-ignores-a-failure-after-the-close.md) marks a smaller checkpoint only for a status under 64, or 255.
- **Built and undone:** a status above 128 counted too. That cured the case of SIGTERM. But a program that saved a whole checkpoint, one byte smaller than its last, and exited 143 had it marked unfit. That is how programs answer a time limit, so a requeued job might never get further, [as happened once](exec-watchers-misjudge.md).
- **Not built:** a hook on `kill`, with which Python ends after SIGINT. A program that saves in `finally` ends the same way.
- **Open:** both programs write, close and leave with one status. An `--end` that names a marker or a rename avoids it.
