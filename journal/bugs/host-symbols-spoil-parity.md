# A program's own function spoilt the parity

- **Found by** a tester (a model): `symbol-clash`.
- **Showed** as a version that committed, and could not be read with one node dead.
- **Cause:** the dependencies were isolated only at installation, so with the build folder's library, ISA-L called the program's `gf_inv`.
- **Fix:** isolating is the last step of the link.
- **Test:** `tests/installed/host-symbols.sh`.
- **Cost:** the link depends on dpkg's status file, so that it sees an update of OpenSSL.
- **Design, and what was rejected:** [host-symbols.md](../host-symbols.md).
