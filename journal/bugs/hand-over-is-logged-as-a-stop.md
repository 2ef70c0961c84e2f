# A hand-over was sometimes logged as a plain stop

- **Found by:** `test_the_coordinators_role_goes_to_a_node_that_has_had_its_restart`, which failed once in a whole run.
- **How it showed:** The `resign` event gave the reason "stopping", though the heir had been elected 5 ms before.
- **Cause:** The term's thread looks for its end once a tick, every 20 ms. The heir's election could be over before that, and the node then stopped the thread.
- **Fix:** The thread looks once more as it ends.
- **Test:** That one. Of 25 stops of a coordinator, 3 gave the wrong reason before, and none after.
- **Cost:** None.
