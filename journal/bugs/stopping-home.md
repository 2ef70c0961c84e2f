# A node that stopped reported its writers as dead

- **Found by:** a tester (a model), as C19 (`stopping-node-calls-a-rank-dead`).
- **How it showed:** A rank that stood still for 3 s lost its version when its home got SIGTERM, though not with
  SIGKILL.
- **Cause:** The node closed the connections itself, and took that for the writers hanging up.
- **Fix:** Connections that end while the node stops say nothing of their writers.
- **Test:** `tests/system/test_stopping_home.py`.
- **Cost:** None.
