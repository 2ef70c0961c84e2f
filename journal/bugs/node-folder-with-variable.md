# `folder = "$SCRATCH/node-0"` made a folder of that name

- **Found by** a tester (a model): B2, `node-folder-with-variable`.
- **How it showed.** The nodes stored their shards beside cluster.toml, which may be one shared disk.
- **Cause.** It is a valid relative path. An earlier fix had refused only `~`.
- **Fix.** `check_expanded` refuses `~` at the start, and `$NAME`, `${` and `$(` anywhere, in each path and archive URL of a configuration. The commands that write one use it too, before they make anything.
  A `$` that no shell would expand, as in `/mnt/c$`, passes. Expanding was rejected: a node's data would move with its environment.
- **Test.** Three rows of the configuration's table of errors in `config_test.cpp`, and one of `test_bad_arguments`.
