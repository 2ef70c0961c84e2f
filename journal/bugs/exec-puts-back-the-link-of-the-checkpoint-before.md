# Under `cairn exec`, a link can lead to the checkpoint before the restart point

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model).
- **Showed** after `cairn mark unfit`. Each job started one checkpoint too early, and was stopped before it saved.
- **Cause:** a version records links at its commit, and the program sets `latest` after that.
- **Built and undone:** taking the link from the record of the next version, which was committed after the link was set. That cured the script, but only one of four ways to the bug. After a kill before the link was set, or in a folder that has lost it, there is no next version. It failed after a `rewind` too. Each of those jobs was stopped before it saved.
- **Open:** pointing the link at the restart point is a guess, as it may be `best` or `first`. Saving again needs hooks on links that match no pattern, and doubles the saves. Nothing is lost, and setting the link by hand should cure it.
