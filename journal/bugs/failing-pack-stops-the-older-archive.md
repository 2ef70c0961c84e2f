# `recover --older-archive` never ended while one pack answered 500

- **Found by** a developer (a model), by reading.
- **How it showed.** The log's gap was never mended. This was shown on the coordinator alone.
- **Cause.** The look for the latest versions took each such error for an outage.
- **Fix.** It leaves a version to the samples once that has long been failing while the archive has answered for 30 s. An eviction still looks first.
- **Test.** `FailingPacks.OneKeepsNoOlderLogFromBeingMended` and `AnOutageDoes`.
