# A trial's entry hid a mark for good

- **Found by** a tester (a model): `move-into-a-tried-copy`.
- **How it showed.** A cluster moved to a copy in which a trial recovery had taken the position of a mark's entry. Its own recovery kept the mark. After the loss of the buffer, the unfit version was the restart point.
- **Cause.** The adopted record said that the mark was published, and the check of the log finds only absent entries.
- **Fix.** A founding compares what its records say is published with the log that it has just read. If anything lacks, the log is mended as after a gap.
- **Test.** `test_a_mark_whose_entry_a_trial_has_replaced_is_logged_again`.
- **Cost.** A field in `ClusterRecord`.
