# A handled signal failed a call in the mount

- **Found by:** a tester (a model), as `signal-fails-a-lookup-in-the-mount`.
- **How it showed:** bash's `test -e` called a committed file absent when a background job ended.
- **Cause:** The server answered EINTR to any signal after 2 s, and the kernel never repeats such a call.
- **Fix:** It does so only if the caller is being killed.
- **Test:** `test_a_signal_that_is_handled_fails_no_call`.
- **Cost:** A program that handles Ctrl-C itself waits up to the mount's `--timeout`.
- **Wrong at first:** It looked only for SIGKILL, which signals that dump core do not add. A tester (a model) showed it.
