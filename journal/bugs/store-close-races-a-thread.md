# Closing a Python Store raced with other threads

- **Found by:** a tester (a model), as L20 (`store-close-races-a-thread`).
- **How it showed:** `close` raised RuntimeError and closed nothing.
- **Cause:** It iterated over a weak set that another thread was adding to.
- **Fix:** The handles are listed in one step, and one that is opened after that closes itself. There is no lock for a
  fork or a handler to meet.
- **Test:** tests/python/test_sharing.py.
- **Cost:** None.
