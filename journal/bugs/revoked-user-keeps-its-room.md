# Room was kept for a revoked credential

- **Found by:** a tester (a model).
- **How it showed:** After a revocation, another user's version that fitted was refused, for up to two hours.
- **Cause:** A run counted as active by its times alone.
- **Fix:** No room is kept, or evicted ahead, for a run whose last job's credential has been revoked or has expired, unless a valid one has that name.
- **Test:** `NoRoomIsKeptForARevokedCredential` in `tests/unit/commit/standstill_test.cpp`.
