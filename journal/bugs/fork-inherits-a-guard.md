# A child that was forked beside a `begin` hung

- **Found by:** a tester (a model), as `fork-beside-first-begin-hangs-the-child` and
  `fork-beside-reuse-hangs-the-child`.
- **How it showed:** It waited for ever for a static's guard, or a lock of OpenSSL's.
- **Cause:** Another thread held that at the fork.
- **Fix:** `per_process` replaces such statics. Those that a child must share are made while forks are held back, and so
  is each step of a digest.
- **Test:** The case `fork-beside-begins` in tests/system/test_processes.py.
