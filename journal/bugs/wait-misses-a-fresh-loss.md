# `wait` missed the loss of shards that had just come

- **Found by** a tester (a model): S18, `wait-misses-a-fresh-loss`.
- **How it showed.** Two nodes lost an open version's first shards, `cairn wait` exited 0, and stopping a third aborted the version.
- **Cause.** A loss showed only as fewer bytes than a node had reported, and these nodes had reported none yet.
- **Fix.** A node that restarts with nothing of an open version, and was last heard about when others got its shards, leaves the version in doubt until it commits. Doubting every restart would make each step of a rolling restart wait for a commit.
- **Test.** `Margin.ANodeThatRestartsJustAsShardsCameMayHaveLostThem`.
- **Cost.** `wait` may hold until that commit though nothing was lost. A disk that keeps the reported shards and loses only later ones is still noticed only at the commit.
