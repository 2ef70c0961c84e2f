# `save --base` failed in an outage on a large base, or if its ranks differed

- **Found by** a tester (a model): EV2, EV8, `save-on-a-large-base-fails-in-an-outage` and `ranks-of-a-save-differ-as-an-outage-ends`.
- **How it showed.** On an evicted base of 33 GiB, `save` waited out its timeout. If an outage ended while the ranks started, the version was aborted.
- **Cause.** The short wait for the base's lists hung on a size limit that was meant for another check. And each rank dropped the base by itself.
- **Fix.** The lists of any persisted base that has not just been confirmed get the short wait, and are loaded only once. The rank that opens the version decides.
  One that has chosen otherwise is refused without harm to the version, scans again with the other choice, and joins.
- **Rejected.** The meeting before a save is not always held. And a rank cannot join a version on a base without its lists, since it must erase the files that are gone.
- **Left.** If an outage begins after the first rank has read the lists, a rank that cannot get them waits for the archive, up to the deadline.
- **Cost.** On a persisted base of over 32 GiB, each rank connects a second time.
- **Test.** `test_the_first_rank_of_a_save_decides_on_its_base`. The large base was tried only with the tester's script, which is too slow for the suite.
