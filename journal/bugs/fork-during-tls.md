# A forked child hung when it connected

- **Found by** a tester (a model): `fork-during-tls`.
- **Showed** mostly within the first hundred forks, while two threads connected over TLS.
- **Cause:** the child inherited one of OpenSSL's locks from a thread that it did not have.
- **Fix:** a shared lock around each use of OpenSSL, which a fork takes exclusively.
- **Test:** `test_processes.py::test_a_child_connects_whatever_its_parents_threads_were_doing`.
- **Cost:** a lock for each batch of TLS records. Its users pause for up to 10 ms while a fork waits.
- **Design, and what was rejected:** [fork-and-openssl.md](../fork-and-openssl.md).
