# `recover` left out the nodes that only the newer files listed

- **Found by** a tester (a model).
- **How it showed.** Hosts had retired and returned under new numbers, and then every folder was lost. After the recovery, they had "not been added to the cluster".
- **Cause.** With no map left, each node went by its own file, and the one that recovered had an old one.
- **Fix.** Nodes that have no map pool their lists: the longest counts, with every retirement that one of them has.
- **Test.** `test_a_recovery_takes_the_nodes_of_every_file`.
- **Cost.** `GetKeptMap` and `KeepMap` may carry a list with no stamp. To recover on fewer nodes, shorten every host's file, or name the others with `--stopped`.
