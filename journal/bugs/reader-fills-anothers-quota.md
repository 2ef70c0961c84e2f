# A reader filled another user's quota

- **Found by:** a tester (a model).
- **How it showed:** A colleague left a version from `peek` open. The rule spared it, so a quota of four versions stayed full and every checkpoint exited 5.
- **Cause:** The quota counted a version that its owner could not delete.
- **Fix:** What the run's rule spares only for readers does not count. The owner could be that reader, so this goes up to the quota's own size.
- **Not chosen:** A time limit for readers. It would prune a version under a long restore.
- **Cost:** `du` shows what is stored, which can then be more than the quota.
- **Test:** `WhatStaysOnlyForAReaderCountsAgainstNoQuota` in `tests/unit/commit/retention_test.cpp`.
