# A cold start without the archive served an older state

- **Found by** testers (models): P28, S9; `old-disks-and-no-archive`, `old-hosts-serve-after-recovery`.
- **How it showed.** With all disks put back, or on hosts that a recovery had replaced, `newest` gave an older version and new ones were acknowledged, while the archive was away.
- **Cause.** The first failure of the archive ended the wait for it.
- **Fix.** Until the log has been read, the coordinator admits no writer, stops the deadlines, and has questions for the newest or for what is absent asked again. Reads by ID and repair go on.
  The wait ends if any node has been served since it started, so a failover or a restart in turn has none. `cairn recover --without-archive` ends it too.
- **Test.** `test_cold_start.py`, `Halting.AColdStartNamesNoNewest*`, `Halting.AStartIsNotCold*`, and the model's `await_its_return`.
- **Cost.** When all nodes restart while the archive is down, jobs wait for it or for the operator. Two more fields on the wire.
- **What is left.** Unpersisted versions are gone without a trace if every disk is put back, as only those disks knew of them.
