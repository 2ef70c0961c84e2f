# Release 0.3.0 served the folders of an upgraded cluster

- **Found by:** a tester (a model), on the work for 0.4.0.
- **How it showed:** After a rollback, 0.3.0 counted a rule's steps as IDs and pruned every long-term checkpoint. It
  also drained a large version under names that 0.4.0 does not look for.
- **Cause:** 0.4.0 gave stored records new fields that old decoders skip, and raised only the format of the archive's
  log.
- **Fix:** A node marks its buffer folder as format 2 when it starts, and 0.3.0 exits 7 on that. This was tried with a
  build of 0.3.0.
- **Test:** tests/system/test_formats.py demands the mark on every release's sample, and test_newer_formats.py the
  refusal of a higher one.
- **Cost:** A change of format: there is no way back to 0.3.0.
