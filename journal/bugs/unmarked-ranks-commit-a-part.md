# Ranks that no launcher marks commit a part

- **Found by:** a reading of the manual's caveats, [W18](../caveats.md).
- **How it showed:** Of two plain `put` commands for one version, the first committed alone, and the second was refused.
- **Cause:** Each has the arguments and the variables of a job of one rank. For one release that was called a limit, although there often are signs.
- **Fix:** `--ranks` is demanded where there is one. A `put` or `save` exits 2 if ssh's command spells it out, also behind a shell or `timeout`; one inside a script does not. If two lone commands write one ID, or one step under `next`, at once, neither commits. The aborted record then refuses the loop's later parts. Commands with different batch jobs or tokens of their own are surely two jobs, and are left alone.
- **Test:** tests/system/test_unmarked_ranks.py; `ALoneWriterThatFinishesBesideAnotherDoesNotCommit` in tests/unit/commit/line_test.cpp.
- **Rejected:** Refusing the second writer at once: it may be the retry of a command that has just been killed, so it waits half a second, in which the first cannot commit. Doubting two `put next` without a step: a checkpoint in the background may overlap the next.
- **Cost:** Here alone a refused command changes something: a stray `put` aborts a plain one of the same ID.
- **Open:** If the first part commits before the second starts, the store has seen exactly a plain `put`, and may not take back a commit. Holding every plain `put` back would only move that moment: `unmarked-ranks-commit-a-part`.
- **Second cases,** by a tester (a model) of the fix: parts that all gave one `--job`, or all `--take-over`, aborted each other in other ways, and the last committed. They are in doubt too.
  So is an orphan with ssh's variables, as after `ssh HOST 'cairn put ... &'`. That also takes in a remote script that ends before its background `put` has started. Only a stand-in for sshd was tried.
- **Since 0.7.0** [one rule](../never-choose-a-parent.md) replaces this fix, and ends what it left open.
