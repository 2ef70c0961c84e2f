# `verify` of everything stopped at a silent node

- **Found by** a reviewer (a model), by reading.
- **How it showed.** With a node down, it exited 6 at the first unpersisted version. It checked no later one, printed no JSON, and did not exit 1 for damage that it had found.
- **Cause.** Since a silent node no longer counts as damage, its error ended the loop as an outage does.
- **Fix.** It goes on past such a version, and exits 6 at the end unless there was damage. An outage of the archive still ends it at the first persisted version.
- **Cost.** Up to 15 s for each unpersisted version.
- **Test.** `test_verify_of_everything_goes_on_past_those_shards`.
