# An heir's abort blamed its own shards for its base's loss

- **Found by** a developer (a model), and confirmed by a tester (a model).
- **How it showed.** A version on a base whose data was gone was told that it had lost shards while open, and to write it again. That cannot help.
- **Cause.** [The survey of what it borrows](heir-of-a-base-that-drains-again.md) passed on the reader's words.
- **Fix.** If the base has a loss, the reason names inherited data too, and advises a version without a base.
- **Test.** `test_a_later_recovery_judges_what_is_borrowed_from_a_lost_base` demands that advice.
- **Cost.** None.
