# Two `cairn add` at once left a file that the cluster contradicted

- **Found by:** a tester (a model), as O12 (`two-adds-at-once`).
- **How it showed:** One exited 0, the file had the other's host under its number, and both were refused from then on.
- **Cause:** Both used one draft, with no lock.
- **Fix:** Commands that change the file take turns on `cluster.toml.lock`. The later one is refused by the catalog, and
  can be repeated.
- **Test:** tests/system/test_member_files.py.
- **Cost:** An empty file beside the configuration.
