# A retired host came back as a rack of its own

- **Found by** a tester (a model).
- **How it showed.** `cairn add` took the last retired host back without `--rack`. Two shards of a stripe could then share its real rack, while `status` said that a rack may fail.
- **Cause.** The check was skipped for a repeat of the last `add`, which it knew by the address alone.
- **Fix.** A retired entry is no repeat.
- **Test.** `test_a_retired_host_that_is_added_again_needs_its_rack`.
