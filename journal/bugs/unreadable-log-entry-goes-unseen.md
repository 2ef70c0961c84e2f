# An entry that answered 500 made the archive unreadable, unseen

- **Found by** a tester (a model).
- **How it showed.** Status was healthy and versions were called persisted, but no reader of the archive got past that entry.
- **Cause.** The audit took only wrong bytes for damage, and tried all else again in silence.
- **Fix.** An entry that fails twice while the head answers before and after counts as a gap. It may yet answer, so it is deleted only after the mend.
- **Tests.** `Publishing.AnUnreadableEntryIsAGapAndGoesOnlyAfterTheMend`.
- **Missed.** A tester (a model) failed the last entry too, which was the first fix's witness. And with six bad entries, each took an audit of its own while status was healthy. One audit now deletes all, and the gap shows until then.
