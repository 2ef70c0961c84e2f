# A version with no data became the restart point

- **Found by** a tester (a model): `put-of-nothing`.
- **Showed** as exit 0 from a `put` whose list of files was empty.
- **Cause:** only `save` checked for that.
- **Fix:** the coordinator aborts a version with no bytes if the newest fit one has some, in every language.
- **Test:** `test_all_or_nothing.py::test_a_put_of_nothing_does_not_displace_data`, `tests/python/test_runs.py::test_an_empty_version_does_not_displace_data`.
- **Cost:** a version of attributes alone needs `allow_empty`.
- **Design, and what was rejected:** [all-or-nothing.md](../all-or-nothing.md).
