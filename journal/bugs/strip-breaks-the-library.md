# The installed library did not load after `strip`

- **Found by** a tester (a model): `strip-breaks-library`.
- **Showed** as "ELF load command address/offset not page-aligned".
- **Cause:** patchelf lays out a file in a way that binutils does not keep.
- **Fix:** `packaging/isolate.py` writes the files itself, and moves nothing in them.
- **Test:** `tests/installed/host-symbols.sh`, `tests/installed/bundle.sh`.
- **Cost:** none recorded.
- **Design, and what was rejected:** [host-symbols.md](../host-symbols.md).
