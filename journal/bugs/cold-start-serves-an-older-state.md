# A cold start without the archive served an older state

- **Found by** testers (models): P28, S9; `old-disks-and-no-archive`, `old-hosts-serve-after-recovery`.
- **How it showed.** With all disks put back, or on hosts that a recovery had replaced, `newest` gave an older version and new ones were acknowledged, while the archive was away.
- **Cause.** The first failure of the archive ended the wait for it.
- **Fix.** Until the log has been read, the coordinator admits no writer, stops the deadlines, and has questions for the newest or for what is absent asked again. Reads by ID and repair go on.
  Once the archive has failed, the wait ends if any node has been served in the last 30 s, so a failover or a restart in turn has none. `cairn recover --without-archive` ends it too.
- **Test.** `test_cold_start.py`, `Halting.AColdStartNamesNoNewest*`, `Halting.ANodeThatWasServedLately*`, `Halting.AnotherMark*`, and the model's `await_its_return`.
- **The first fix fell short,** as a tester (a model) found. Any node that had ever been served ended the wait, even before the archive was tried, so one long-paused spare let old disks serve (`one-spare-ends-the-cold-start`).
  A mark during the wait took the revision of one in the archive, which hid that for good (`mark-hides-old-disks`); revisions now wait too, and another mark under the same revision halts the catalog.
  The list of runs and "nothing is next" did not wait (`cold-start-says-nothing-is-next`).
- **Cost.** When all nodes restart while the archive is down, jobs wait for it or for the operator. Two more fields on the wire.
- **What is left.** Unpersisted versions are gone without a trace if every disk is put back, as only those disks knew of them.
