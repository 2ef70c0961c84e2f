# Past retirements hold up `wait` in an outage

- **Found by** a tester (a model).
- **How it showed.** Two of seven nodes died and were retired, and a finished run's restart point passed its check. In a later outage the coordinator restarted, and `wait` exited 6.
- **Cause.** At first nothing stored that the check had passed. Once the catalog did, each node still dated the retirement by when it had heard of it, a moment after the coordinator. Those dates were read only at the next upheaval, and so passed for a new disk.
- **Fix.** The coordinator takes the nodes' dates for 10 s after a retirement, which costs one more check.
- **Test.** `test_but_retirements_that_were_checked_hold_up_no_later_term` in `test_last_copy.py`.
