# A `stage` under way fails with one node's disk (open)

- **Found by** a tester (a model), in a run of random faults: `stage-fails-on-one-failed-disk`.
- **How it shows.** `stage` exits 1 with another host's disk error. Nothing is lost, and the next `stage` works.
- **Cause,** by reading. `Stager::stage` passes on the store's `io`, and `call_owner` tries another node only for `buffer_full` and `unavailable`.
- **Fix.** None has been tried. The node could answer "unavailable".
- **Test.** The script, in tests/known_bugs.
