# An heir was given up by its base's name

- **Found by** testers (models): S13, S23; `whole-heir-is-given-up`, `heir-of-a-base-in-a-gap`.
- **How it showed.** `recover` marked a version lost that restored exactly, or whose base had lost only its entry. In the second case it did not list it.
- **Cause.** Every heir of a lost or unknown base was lost, whatever it needed.
- **Fix.** An heir that borrows nothing from a lost version is kept, and takes that version's base as its own, so that prunes still spare what it borrows from there. An heir whose base a gap may hide is kept, and its drain checks the packs.
- **Test.** `test_an_heir_that_needs_nothing_of_a_lost_base_is_kept`, `test_an_unpersisted_heir_outlives_its_bases_record`.
- **Cost.** `cairn ls` shows another base for such an heir.
- **Replaced since.** The heir keeps its base, and [may borrow from it](heir-of-a-partly-lost-base.md).
