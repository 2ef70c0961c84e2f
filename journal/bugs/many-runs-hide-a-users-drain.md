# One user's 600 runs hid another user's version from the drain

- **Found by** a tester (a model).
- **How it showed.** It waited for most of that backlog, unless its run's name came first (`many-runs-hide-another-users-drain`).
- **Cause.** The plan looked at the first 256 runs by name.
- **Fix.** It looks at so many of each user's.
- **Tests.** `DrainLanes.HundredsOfRunsOfOneUserHideNoOther`.
- **Cost.** With a backlog of over 256 versions, each step walks the runs that have one.
