# A second recovery overlooked what heirs borrow from a lost base

- **Found by:** a tester (a model), beside [`lost-base-is-not-repaired`](lost-base-is-not-repaired.md).
- **How it showed:** `recover` gave up a base and kept its heir. When the borrowed segments were lost too, reads sent the user to `recover`, which said "Nothing to recover".
  A further version on that heir was acknowledged, and could never be read. The repair of borrowed segments has since made such a version wait.
- **Cause:** `recover` judged borrowed segments only if it had found their owner unreadable in the same call.
- **Fix:** It judges all that is borrowed from a lost version, whenever that was given up. What is borrowed from a persisted one is still left to the checks of the archive.
- **The same mistake elsewhere:** An heir that outlived a second base had only that base's shards kept and repaired, and not those of the first. It now takes over what was kept for its base.
- **Tests:** `test_a_later_recovery_judges_what_is_borrowed_from_a_lost_base` and `test_an_heir_that_outlives_two_bases_in_turn_keeps_what_it_borrows`.
- **Cost:** `recover` reads each unpersisted heir's table of borrowed segments, and asks the catalog once for each version that lends.
