# A lost last entry hid a mark

- **Found by** reading the manual's caveats: [W6](../caveats.md).
- **How it showed.** With the entry and its head deleted, a restart from the archive alone got the unfit version.
- **Cause.** A mark changed nothing else in the archive, so what was left was the log of a cluster that never made it.
- **Fix.** A mark rewrites the version's `copies/TXN`. If the last writer's head is lost, a reader or a founding fetches the copies of all versions, and a revision that the log lacks is a gap at its end.
  When the head moves to a new name, the earlier name is overwritten too, so that it cannot pass for the latest.
- **Test.** `test_a_mark_outlives_the_last_entry_and_its_head`.
- **Cost.** Two requests for each mark, one for every eighth entry, and two for a reader's first question. With no head, as in the archives of 0.1.0 and 0.2.0, a reader makes one more for each version.
- **Weighed and not built.** Refusing every log without a head: the loss of the head alone would cost the restart point.
- **What it takes now.** The loss of three objects in three folders: the entry, the head and that version's copy.
