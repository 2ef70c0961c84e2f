# Three lists outgrew a message

- **Found by** a reading of the project's own record, as K41: `lists-outgrow-a-message`.
- **How it showed.** By the encoding, a prune failed at 500,000 spared versions, a node's return at 800,000 versions in its buffer, and a base's sweep at 400,000 heirs.
- **Cause.** Each list went in one message.
- **Fix.** A prune is planned and carried out in pages of 32,768 versions. A heartbeat names as many of the versions that the node does not know as committed, and all that it knows as open; the rest follow as fates come.
  The sweep of a base with over 100,000 kept heirs is refused, and status says why. That task names nothing to delete, so a node that ignores the refusal does no harm.
- **Test.** `Sweeps.APruneIsPlannedAndReportedInPages`, `Sweeps.TooManyHeirs*`, `Counts.ANodeReturnsWithAMillionVersionsInItsBuffer`. None runs real processes at those counts.
- **Cost.** The coordinator plans the whole run for each page. A prune of several pages that fails may have carried out the first.
