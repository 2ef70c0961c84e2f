# A user saw a waiting cluster as healthy

- **Found by** a tester (a model): CA4, MO1, NO6, `users-see-a-waiting-cluster-as-healthy`.
- **How it showed.** A cluster that waited for its archive was healthy to a credential for a prefix, and `wait` exited 0.
- **Cause.** `redact` copied the fields that it knew, and a later one was missed.
- **Fix.** It replaces the two lists that may name runs, and keeps the rest.
- **Test.** `test_every_credential_is_told_that_the_cluster_waits`.
