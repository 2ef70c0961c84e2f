# A cluster that had been recovered before took in a stranger's archive

- **Found by** a tester (a model): `recover-merges-a-strangers-archive`.
- **How it showed.** Its catalog was lost, and its url named another cluster's archive. `recover --yes` made the other's version its newest, and stopped the other.
- **Cause.** A log of an earlier incarnation passed for a backup, and only `--older-archive` compared versions.
- **Fix.** That of [the case with a later incarnation](recovered-strangers-archive-is-taken.md).
- **Test.** `test_a_lost_catalog_is_rebuilt_only_on_its_own_history` in `test_discarded_versions.py`.
- **Cost.** As there. With no copy of the catalog left there is nothing to compare, and the archive is taken as it is.
