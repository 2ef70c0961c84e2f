# `history` tripped the host's floating-point traps

- **Found by:** a tester (a model), as L12 (`history-trips-float-traps`).
- **How it showed:** A signalling NaN ended the program, and with flush-to-zero a tiny value came back as 0.
- **Cause:** The cell was widened under the host's modes.
- **Fix:** The default modes are set for that conversion.
- **Test:** `AHistoryKeepsClearOfTheHostsTraps` in tests/system/api/memory_test.cpp.
- **Cost:** None.
