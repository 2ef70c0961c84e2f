# Under `cairn exec`, a link can lead to the checkpoint before the restart point

- **Found by** a tester (a model).
- **Showed** after `cairn mark unfit`. Each job started one checkpoint too early, and was stopped before it saved.
- **Cause:** a version records links at its commit, and the program sets `latest` after that.
- **Open:** no fix was built. Pointing the link at the restart point is a guess, as it may be `best` or `first`. Saving again needs hooks on links that match no pattern, and doubles the saves. Nothing is lost, and setting the link by hand should cure it.
