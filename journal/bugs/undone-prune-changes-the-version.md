# A version whose prune a recovery undid came back changed

- **Found by** a tester (a model).
- **How it showed.** `revived-version-loses-its-attributes`, `revived-heir-is-fit-on-an-unfit-base`. In `deleted-version-comes-back-as-lost`, the prune had even been logged.
- **Cause.** A version is gone only once the log has its prune, but the prune at once cleared its attributes, and marks passed it by. `join_lives` raised the revision of a logged prune, which then looked unlogged.
- **Fix.** It keeps its attributes and takes its base's mark until then. A logged prune gets no new revision.
- **Tests.** `Site.APruneThatARecoveryUndoes*`, `Surviving.ALoggedPruneStaysSo*`.
