# An archive of 0.5.0 never got the new reserve

- **Found by** a tester (a model).
- **How it showed.** Once such an archive was out of files, `prune` exited 6 and freed nothing.
- **Cause.** The first part stands for all 16, and 0.5.0's single file has its name.
- **Fix.** It stands for them only if it has a part's size.
- **Test.** `TheOneFileOfAnEarlierReleaseIsNoWholeReserve`.
