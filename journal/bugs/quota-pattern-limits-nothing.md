# A quota for `ada/*` limited nothing

- **Found by:** a tester (a model).
- **How it showed:** The command exited 0 and listed the quota. So did those for `Ada/`, `/ada/` and `./ada/`.
- **Cause:** Any text is a prefix.
- **Fix:** A new quota that covers no run is refused if it has a wildcard, or if it would cover one but for how it is typed. Any other may be for runs that are yet to come.
- **Test:** `AQuotaForAPatternOrAMistypedPrefixIsRefused` in `tests/unit/commit/standstill_test.cpp`.
