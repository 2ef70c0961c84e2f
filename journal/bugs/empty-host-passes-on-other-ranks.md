# An empty host passed after the ranks had changed

- **Found by:** a tester (a model), as `empty-host-passes-on-other-ranks`.
- **How it showed:** Half a checkpoint became the restart point.
- **Cause:** A rank looked only at the last version's folder of its own number.
- **Fix:** It does so only if that version has the folder and as many ranks. Otherwise any data counts, since nothing
  tells which folder was this host's.
- **Test:** `test_an_empty_host_is_noticed_on_other_ranks`.
