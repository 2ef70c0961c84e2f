# A second recovery forgot that a gap was in doubt

- **Found by** a tester (a model), as a lead.
- **How it showed.** The first recovery's catalog mended the log. After another, a run that the gap hid was "not found", though nobody had given `--accept-gap`.
- **Cause.** The doubt was only in the catalog's own record, which no recovery carries over.
- **Fix.** The adopted records bring it along, and each entry of such a catalog says whether it stands. The later word counts.
- **Test.** `test_a_second_recovery_keeps_a_gap_in_doubt`.
- **Cost.** A field in `LogPayload`. If every catalog is lost before the next entry, `--accept-gap` must be given again.
